//! Switches for rival designs, so that one program can be measured both ways.

use std::sync::LazyLock;

static WORDS: LazyLock<String> =
    LazyLock::new(|| std::env::var("MERIDIAN_TRIAL").unwrap_or_default());

/// Whether `MERIDIAN_TRIAL` has this word. They are parted by commas.
pub fn is_on_trial(word: &str) -> bool {
    WORDS.split(',').any(|it| it == word)
}
