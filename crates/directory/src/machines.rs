//! The failure domains of servers that were given none. Those that share a kernel are one domain.
//!
//! A kernel's id changes with each boot, and a domain with a new name would set off a new plan. So
//! the id only says which servers run together just now, and they keep the name that they had.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Ledger, Listing, Profile};

impl Listing {
    /// Takes in what its server says of itself, but for a default domain, which depends on the others.
    pub(crate) fn take_profile(&mut self, said: &Profile) {
        let domain = if said.kernel.is_some() { &self.profile.domain } else { &said.domain };
        self.profile = Profile { domain: domain.clone(), kernel: None, ..said.clone() };
    }
}

impl Ledger {
    /// Gives the `running` servers of each machine one domain, which no other machine has.
    ///
    /// A silent server stays in its domain, so a machine's servers can come back from a reboot one by one.
    pub(crate) fn group_by_machine<'a>(&mut self, running: impl Iterator<Item = &'a Profile>) {
        let running = BTreeMap::from_iter(running.map(|it| (&it.name, it)));
        let (mut kernel_at, mut given) = (BTreeMap::new(), BTreeSet::new());
        let mut machines: BTreeMap<&String, Vec<(&mut String, &String)>> = BTreeMap::new();
        for Listing { profile: listed, .. } in self.listings.values_mut() {
            match running.get(&listed.name) {
                Some(Profile { domain: host, kernel: Some(kernel), .. }) => {
                    // Sandboxes that share an address are on one machine, whatever kernels they show.
                    let kernel = *kernel_at.entry(host).or_insert(kernel);
                    machines.entry(kernel).or_default().push((&mut listed.domain, host));
                }
                Some(Profile { domain, .. }) => _ = given.insert(domain),
                None => {}
            }
        }
        // If a server has left a machine, those that stayed keep the name.
        let mut machines = Vec::from_iter(machines);
        machines.sort_by_key(|(_, servers)| std::cmp::Reverse(servers.len()));
        let mut taken = BTreeSet::new();
        for (kernel, servers) in machines {
            // An operator may put a server into a machine's domain, by giving it that machine's host.
            let listed = servers.iter().filter(|(it, host)| it == host || !given.contains(&**it));
            let mut names = listed.map(|(it, _)| &**it).chain(servers.iter().map(|(_, it)| *it));
            let name = names.find(|it| !taken.contains(*it)).unwrap_or(kernel).clone();
            servers.into_iter().for_each(|(domain, _)| domain.clone_from(&name));
            taken.insert(name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Report,
        coordinator::tests::{profile, town},
    };

    /// Servers with hosts of their own and no domains. Each letter is a kernel, and `-` is silence.
    fn on(kernels: &str) -> Vec<Profile> {
        let running = kernels.chars().enumerate().filter(|(_, kernel)| *kernel != '-');
        running.map(|(n, kernel)| Profile { kernel: Some(kernel.into()), ..profile(n) }).collect()
    }

    fn found(profiles: Vec<Profile>) -> Ledger {
        Ledger::found(7, town(), &Vec::from_iter(profiles.into_iter().map(|it| Report::new(it, 0))))
    }

    fn hear(ledger: &mut Ledger, profiles: &[Profile]) {
        for profile in profiles {
            let id = ledger.id_of(&profile.name).unwrap();
            ledger.listings.get_mut(&id).unwrap().take_profile(profile);
        }
        ledger.group_by_machine(profiles.iter());
    }

    fn domains(ledger: &Ledger) -> String {
        Vec::from_iter(ledger.listings.values().map(|it| it.profile.domain.as_str())).join(" ")
    }

    #[test]
    fn a_machines_servers_come_back_from_a_reboot_in_any_order_and_the_ledger_stays_as_it_was() {
        let before = found(on("aaabc"));
        assert_eq!(domains(&before), "s0 s0 s0 s3 s4");
        let mut ledger = before.clone();
        for kernels in ["---bc", "--xbc", "-xxbc", "xxxbc", "-----", "p--qr", "pppqr"] {
            hear(&mut ledger, &on(kernels));
            assert_eq!(ledger, before, "{kernels}");
        }
    }

    #[test]
    fn an_upgrade_changes_only_the_domains_of_servers_that_turn_out_to_share_a_machine() {
        let before = found((0..4).map(profile).collect());
        let mut ledger = before.clone();
        hear(&mut ledger, &on("abcd"));
        assert_eq!(ledger, before);
        hear(&mut ledger, &on("abcb"));
        assert_eq!(domains(&ledger), "s0 s1 s2 s1");
    }

    #[test]
    fn a_server_that_moves_to_another_machine_leaves_its_domain_to_those_that_stay() {
        let mut ledger = found(on("aaab"));
        for _ in 0..2 {
            hear(&mut ledger, &on("zaab"));
            assert_eq!(domains(&ledger), "z s0 s0 s3");
        }
        hear(&mut ledger, &on("zabb"));
        let [_, stayed, moved, host] = [0, 1, 2, 3].map(|n| domain_of(&ledger, n));
        assert!(moved == host && moved != stayed, "{}", domains(&ledger));
    }

    #[test]
    fn a_lost_server_that_returns_on_anothers_machine_is_no_longer_planned_beside_that_one() {
        let mut ledger = found(on("abc"));
        let (lost, loads) = (meridian_world::ServerId(2), vec![1; ledger.plan().len()]);
        ledger.listings.get_mut(&lost).unwrap().phase = crate::Phase::Lost;
        ledger.replan(&loads);
        assert!(!ledger.is_plan_outdated() && ledger.plan().iter().all(|it| it.contains(&lost)));
        hear(&mut ledger, &on("aba"));
        assert!(ledger.is_plan_outdated());
        ledger.replan(&loads);
        assert!(!ledger.is_plan_outdated() && ledger.plan().iter().all(|it| it.len() == 2));
    }

    fn domain_of(ledger: &Ledger, server: u32) -> &str {
        &ledger.listings[&meridian_world::ServerId(server)].profile.domain
    }

    #[test]
    fn servers_at_one_host_share_a_domain_though_each_shows_a_kernel_of_its_own() {
        let at_one_host = on("ab").into_iter().map(|it| Profile { domain: "host".into(), ..it });
        assert_eq!(domains(&found(at_one_host.collect())), "host host");
    }

    #[test]
    fn a_server_whose_domain_is_taken_away_leaves_it_to_those_that_are_still_given_it() {
        let in_rack = |n| Profile { domain: "rack".into(), ..profile(n) };
        let mut ledger = found(vec![in_rack(0), in_rack(1)]);
        hear(&mut ledger, &[on("a").remove(0), in_rack(1)]);
        assert_eq!(domains(&ledger), "s0 rack");
    }
}
