//! The seeds that have missed deadlines, and those of them that still do.

use std::{fmt, str::FromStr};

use anyhow::Context;

use crate::{Harm, Recipe};

/// A run and how it fails.
#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    /// The seed and its flags.
    pub recipe: Recipe,
    /// What went wrong, such as `late, stale`.
    pub symptoms: String,
    /// The gravest kind of thing that went wrong.
    pub harm: Harm,
}

impl Failure {
    /// Runs `recipe`, and says how it failed if it did.
    pub fn of(recipe: Recipe) -> Option<Self> {
        let verdict = recipe.scenario().run();
        let harm = verdict.harms().pop_last()?;
        Some(Self { recipe, symptoms: verdict.failures().join(", "), harm })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} => {}", self.recipe, self.symptoms, self.harm)
    }
}

/// One line of tests/known-failures.txt.
#[derive(Clone, Debug)]
pub struct KnownFailure {
    /// It is always a missed deadline, since nothing graver may be listed.
    pub failure: Failure,
    /// The open bug that it has been traced to, such as `D3`.
    pub bug: String,
}

impl FromStr for KnownFailure {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let parts = || {
            let (recipe, rest) = line.split_once(": ")?;
            Some((recipe, rest.strip_suffix(')')?.split_once(" (")?))
        };
        let (recipe, (symptoms, bug)) =
            parts().with_context(|| format!("`{line}` is not `SEED FLAGS: SYMPTOMS (BUG)`"))?;
        let (recipe, symptoms) = (recipe.parse()?, symptoms.to_owned());
        let failure = Failure { recipe, symptoms, harm: Harm::MissedDeadline };
        Ok(Self { failure, bug: bug.to_owned() })
    }
}

/// Parses each line of a list, but for comments and empty lines.
pub fn entries<T: FromStr>(list: &str) -> Result<Vec<T>, T::Err> {
    list.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).map(str::parse).collect()
}
