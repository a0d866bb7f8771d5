//! The list of seeds that are known to fail, in tests/known-failures.txt.

use std::{collections::BTreeMap, fmt, str::FromStr};

use anyhow::Context;
use rayon::prelude::*;

use crate::Recipe;

/// How many seeds a search tries at once. It takes the lowest that fits, so it always ends alike.
const SEARCH_BATCH: usize = 64;

/// The result of each recipe that a search has run. The searches for neighbouring seeds overlap.
type Tried = BTreeMap<String, Option<Failure>>;

/// A run and how it fails, as one line of the list has them.
#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    /// The seed and its flags.
    pub recipe: Recipe,
    /// What went wrong, such as `late, stale`.
    pub symptoms: String,
}

impl Failure {
    /// Runs `recipe`, and says how it failed if it did.
    pub fn of(recipe: Recipe) -> Option<Self> {
        let symptoms = recipe.scenario().run().failures().join(", ");
        (!symptoms.is_empty()).then_some(Self { recipe, symptoms })
    }

    /// Those in the text of a list.
    pub fn all_in(list: &str) -> anyhow::Result<Vec<Self>> {
        list.lines().filter(|line| is_entry(line)).map(str::parse).collect()
    }

    /// The first of `count` seeds after this one that fails in the same way, and is not `taken`.
    fn find_another(&self, count: usize, taken: &[Self], tried: &mut Tried) -> Option<Self> {
        let is_free = |recipe: &Recipe| taken.iter().all(|it| it.recipe != *recipe);
        let recipes = Vec::from_iter(self.recipe.onward().filter(is_free).take(count));
        recipes.chunks(SEARCH_BATCH).find_map(|batch| {
            let untried = batch.par_iter().filter(|it| !tried.contains_key(&it.to_string()));
            let results: Vec<_> = untried.map(|&it| (it.to_string(), Self::of(it))).collect();
            tried.extend(results);
            let mut failures = batch.iter().filter_map(|it| tried[&it.to_string()].clone());
            failures.find(|it| it.symptoms == self.symptoms)
        })
    }
}

/// The text of `list`, with another seed in place of each that no longer fails as it says. A line
/// stays as it is if none of `count` seeds fails in that way. `tell` is given news of each such line.
pub fn refresh(list: &str, count: usize, mut tell: impl FnMut(String)) -> anyhow::Result<String> {
    let mut known = Failure::all_in(list)?;
    let results: Vec<_> = known.par_iter().map(|it| Failure::of(it.recipe)).collect();
    let (mut text, mut entries) = (String::new(), results.into_iter().enumerate());
    let mut tried = Tried::new();
    for line in list.lines() {
        let Some((at, now)) = is_entry(line).then(|| entries.next()).flatten() else {
            text += &format!("{line}\n");
            continue;
        };
        let old = known[at].clone();
        if now.as_ref() != Some(&old) {
            match old.find_another(count, &known, &mut tried) {
                Some(new) => {
                    tell(format!("`{old}` is now `{new}`"));
                    known[at] = new;
                }
                None => {
                    tell(format!("`{old}` STAYS: none of {count} seeds after it fails in that way"))
                }
            }
        }
        text += &format!("{}\n", known[at]);
        // A seed that fails in a new way is a new case, and must not drop out of sight.
        if let Some(other) = now.filter(|it| it.symptoms != old.symptoms && known[at] != old) {
            tell(format!("`{other}` is NEW: find out why it fails"));
            text += &format!("{other}\n");
            known.push(other);
        }
    }
    Ok(text)
}

fn is_entry(line: &str) -> bool {
    !line.is_empty() && !line.starts_with('#')
}

impl FromStr for Failure {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let parts = line.split_once(": ");
        let (recipe, symptoms) =
            parts.with_context(|| format!("`{line}` is not `SEED FLAGS: SYMPTOMS`"))?;
        Ok(Self { recipe: recipe.parse()?, symptoms: symptoms.to_owned() })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.recipe, self.symptoms)
    }
}
