//! The value of a flag that an environment variable may set.

/// Any other word is refused, so that a slip never turns `--insecure` on.
pub fn parse(word: &str) -> Result<bool, &'static str> {
    match &*word.trim().to_ascii_lowercase() {
        "true" | "1" | "yes" | "on" => Ok(true),
        "false" | "0" | "no" | "off" | "" => Ok(false),
        _ => Err("its environment variable must be true or false, or 1 or 0"),
    }
}

#[cfg(test)]
mod tests {
    use clap::{ArgAction, CommandFactory};

    #[test]
    fn every_flag_that_a_variable_may_set_takes_1_and_0_and_nothing() {
        let mut program = crate::Cli::command();
        program.build();
        let all = program.get_subcommands().flat_map(|it| it.get_arguments());
        let flags = all.filter(|it| matches!(it.get_action(), ArgAction::SetTrue));
        let flags = Vec::from_iter(flags.filter(|it| it.get_env().is_some()));
        assert!(flags.len() > 5);
        for flag in flags {
            let value = clap::Arg::new("value").value_parser(flag.get_value_parser().clone());
            let parse = |word| {
                let command = clap::Command::new("").arg(value.clone());
                Some(command.try_get_matches_from(["", word]).ok()?.get_flag("value"))
            };
            let parsed = ["1", "True", "0", "false", "", "flase"].map(parse);
            assert_eq!(
                parsed,
                [Some(true), Some(true), Some(false), Some(false), Some(false), None],
                "{flag}"
            );
        }
    }
}
