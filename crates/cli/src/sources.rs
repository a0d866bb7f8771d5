//! Flags together with where their values came from.

use clap::{ArgMatches, Args, Command, Error, FromArgMatches, parser::ValueSource};

/// Flags of which some may name one thing in different ways. A flag then beats the environment.
pub struct Sourced<T> {
    pub flags: T,
    matches: ArgMatches,
}

impl<T> Sourced<T> {
    /// Where the flag with this `id` got its value. The more deliberate source is the greater.
    pub fn source_of(&self, id: &str) -> Option<ValueSource> {
        self.matches.value_source(id)
    }
}

impl<T: FromArgMatches> FromArgMatches for Sourced<T> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        Ok(Self { flags: T::from_arg_matches(matches)?, matches: matches.clone() })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|updated| *self = updated)
    }
}

impl<T: Args> Args for Sourced<T> {
    fn augment_args(command: Command) -> Command {
        T::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        T::augment_args_for_update(command)
    }
}
