//! Servers of a joined cluster that ended, though no fault was meant to end them.

use meridian_checker::{Fault, Scope};
use meridian_world::{Moment, timing};

use super::Injected;
use crate::figures::Casualties;

impl Injected {
    /// Describes each of these `ends`, of a server by its number and when, that nothing in the log accounts for.
    ///
    /// A fault accounts for the servers that it names. One that names no server and no server's
    /// host may have hit any, so it accounts for all that ended in the time that it excuses.
    pub fn casualties(&self, names: &[String], ends: &[(usize, Moment)]) -> Casualties {
        let is_aimed = |fault: &Fault| {
            let hosts = names.iter().filter_map(|name| Some(name.rsplit_once('-')?.0));
            hosts.chain(names.iter().map(String::as_str)).any(|name| has_word(fault, name))
        };
        let is_planned = |name: &str, at: Moment| {
            let is_cause =
                |it: &Fault| has_word(it, name) || !is_aimed(it) && at - it.at < timing::RECOVERY;
            let mut blackouts = self.excuses.iter().filter(|it| it.scope == Scope::Everything);
            // A fault may be logged just after it was injected.
            self.faults.iter().any(|it| it.at < at + timing::RECOVERY && is_cause(it))
                || blackouts.any(|it| (it.from..it.until + timing::RECOVERY).contains(&at))
        };
        let ends = ends.iter().filter_map(|&(server, at)| Some((names.get(server)?, at)));
        let crashes = ends.filter(|&(name, at)| !is_planned(name, at));
        let crashes = crashes.map(|(name, at)| format!("{name} by {:.0} s", at.0 as f64 / 1e6));
        Casualties { crashes: crashes.collect(), unready: Vec::new() }
    }
}

fn has_word(fault: &Fault, word: &str) -> bool {
    fault.what.split([' ', ',']).any(|it| it == word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_has_crashed_unless_a_fault_can_have_ended_it() {
        let log = "10 kill east-0\n20 cut west\n30 power loss\n50..60 blackout";
        let injected = Injected::parse(log, |time| Moment(0) + time).unwrap();
        let ends = [(0, 2), (0, 11), (1, 11), (1, 21), (1, 31), (1, 40), (1, 62)];
        let ends = ends.map(|(server, seconds)| (server, Moment(seconds * 1_000_000)));
        assert_eq!(
            injected.casualties(&["east-0".into(), "west-0".into()], &ends).crashes,
            ["east-0 by 2 s", "west-0 by 11 s", "west-0 by 21 s", "west-0 by 40 s"]
        );
    }
}
