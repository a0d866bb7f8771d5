//! Puts one backup together from copies of regions that may be of different ages.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{
    DealId, HashMap, Holdings, Land, Layers, ObjectId, Pledge, Private, Remains, Ruling, SavedRule,
    Stamp, Verdict, Version,
};

use crate::{Backup, deals::OpenDeals, rules::Subject};

/// The newest that any copy so far has of each thing.
#[derive(Default)]
pub struct Salvage {
    objects: Backup,
    records: HashMap<ObjectId, Record>,
    private: HashMap<ObjectId, (Version, Private)>,
    rulings: BTreeMap<Subject, (Stamp, Ruling)>,
    verdicts: BTreeMap<DealId, Verdict>,
    /// The stamp of the newest copy.
    newest: Stamp,
}

/// A backup, and what its user must know of it.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Salvaged {
    /// It has finished each deal whose verdict and pledges it found.
    pub backup: Backup,
    /// The deals that were under way, with those of their objects whose parts may be missing.
    pub doubtful_deals: BTreeMap<DealId, BTreeSet<ObjectId>>,
    /// The hidden parts that it has detached, as their parents are from a moment when those were on another layer.
    pub detached: Vec<ObjectId>,
}

/// What was saved beside an id's object at one moment.
struct Record {
    version: Version,
    /// The stamp of its copy.
    seen_at: Stamp,
    revoked: Option<Layers>,
    rules: Box<[SavedRule]>,
    pledge: Option<Box<Pledge>>,
}

impl Salvage {
    /// Adds one copy, whose last entry had this `stamp`.
    pub fn add(&mut self, remains: Remains, stamp: Stamp, land: &Land) {
        let Remains { groups, absent, private, rulings } = remains;
        self.newest = self.newest.max(stamp);
        for group in &groups {
            self.objects.add_groups(group, land);
            for object in &group.objects {
                self.add_record(object.id, (object.version, stamp), group);
            }
        }
        for (id, version, holdings) in &absent {
            self.add_record(*id, (*version, stamp), holdings);
        }
        for rule in groups.iter().chain(absent.iter().map(|it| &it.2)).flat_map(|it| &it.rules) {
            if let SavedRule::Verdict(verdict) = rule {
                // An older copy may have pledges that a newer one has seen honoured.
                let kept =
                    self.verdicts.entry(verdict.deal.clone()).or_insert_with(|| verdict.clone());
                if kept.owed.len() < verdict.owed.len() {
                    *kept = verdict.clone();
                }
            }
        }
        for (id, version, private) in private {
            let is_older =
                |(at, it): &(Version, Private)| (*at, it.revision) < (version, private.revision);
            if self.private.get(&id).is_none_or(is_older) {
                self.private.insert(id, (version, private));
            }
        }
        for (stamp, ruling) in rulings {
            let subject = Subject::from(&SavedRule::Ruling(ruling.clone()));
            if self.rulings.get(&subject).is_none_or(|(newest, _)| *newest < stamp) {
                self.rulings.insert(subject, (stamp, ruling));
            }
        }
    }

    /// A pledge takes no version, so of two records at one version, that of the newer copy is kept.
    fn add_record(&mut self, id: ObjectId, (version, seen_at): (Version, Stamp), from: &Holdings) {
        if self.records.get(&id).is_none_or(|it| (it.version, it.seen_at) < (version, seen_at)) {
            let revoked = from.revoked.iter().find(|it| it.0 == id).map(|it| it.1.clone());
            let is_its = |it: &&_| matches!(it, SavedRule::Avatar(of, _) | SavedRule::Pin(of, _) if *of == id);
            let rules = from.rules.iter().filter(is_its).cloned().collect();
            let pledge = from.pledges.iter().find(|it| it.part.id == id).cloned().map(Box::new);
            self.records.insert(id, Record { version, seen_at, revoked, rules, pledge });
        }
    }

    /// The pledges that have no verdict, and the owed parts whose pledges came after any copy of their objects.
    fn doubtful_deals(&self) -> BTreeMap<DealId, BTreeSet<ObjectId>> {
        let mut deals = BTreeMap::<_, BTreeSet<_>>::new();
        for Pledge { deal, part, .. } in self.records.values().filter_map(|it| it.pledge.as_deref())
        {
            if !self.verdicts.contains_key(deal) {
                deals.entry(deal.clone()).or_default().insert(part.id);
            }
        }
        for Verdict { deal, owed, .. } in self.verdicts.values() {
            for (id, given) in owed {
                if self.records.get(id).is_none_or(|it| it.seen_at < *given) {
                    deals.entry(deal.clone()).or_default().insert(*id);
                }
            }
        }
        deals
    }

    /// Leaves out what the newest copy has as deleted, freed or lifted.
    pub fn finish(self) -> Salvaged {
        let doubtful_deals = self.doubtful_deals();
        let Self { objects: mut backup, records, private, rulings, verdicts, newest } = self;
        // An object may have gone from a newer copy to an older one, and be in neither.
        backup.newest_life = Some(Version(newest.0));
        backup.items.retain(|id, item| item.object.version == records[id].version);
        for (id, (version, Private { properties, .. })) in private {
            match backup.items.get_mut(&id).filter(|it| !it.is_avatar) {
                _ if version != records[&id].version => {}
                Some(item) => item.object = item.object.clone().with_private(&properties),
                None if properties.is_empty() => {}
                None => _ = backup.rules.insert(SavedRule::Private(id, properties)),
            }
        }
        let (detached, mut deals) = (backup.detach_secrets(), OpenDeals::default());
        for (id, Record { revoked, rules, pledge, .. }) in records {
            backup.revoked.extend(revoked.map(|layers| (id, layers)));
            deals.add_pledges(pledge.into_iter().map(|it| *it));
            for rule in rules {
                backup.rules.insert(rule);
            }
        }
        for mut rule in verdicts.into_values().map(SavedRule::Verdict) {
            deals.note(&mut rule);
            backup.rules.insert(rule);
        }
        let unpledged = backup.items.into_values().filter_map(|it| deals.sift(it));
        backup.items = unpledged.map(|it| (it.object.id, it)).collect();
        backup.items.extend(deals.finish(&mut backup.rules).map(|it| (it.object.id, it)));
        for item in backup.items.values() {
            backup.rules.note(item);
        }
        for (_, ruling) in rulings.into_values().filter(|(_, it)| !it.is_a_repeal()) {
            backup.rules.insert(SavedRule::Ruling(ruling));
        }
        Salvaged { backup, doubtful_deals, detached }
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Ban, DealPart, Expected, Layer, Object, Patch};

    use super::*;

    #[test]
    fn of_two_copies_at_one_version_the_later_private_properties_count() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let ada = ObjectId(2);
        let copy = |revision: u64| {
            let properties = [(0, [revision as u8])].into_iter().collect();
            Remains {
                absent: vec![(ada, Version(1), Holdings::default())],
                private: vec![(ada, Version(1), Private { revision, properties })],
                ..Remains::default()
            }
        };
        for revisions in [[1, 2], [2, 1]] {
            let mut salvage = Salvage::default();
            revisions.into_iter().for_each(|it| salvage.add(copy(it), Stamp(0), &land));
            let newest = SavedRule::Private(ada, [(0, [2])].into_iter().collect());
            assert!(salvage.finish().backup.rules.iter().eq([&newest]));
        }
    }

    /// Salvages copies of different ages, in which a deal at stamp 5 gives Ada 100. Returns her gold, and whether the
    /// deal is named.
    fn after_a_deal(copies: &[(u64, &str)]) -> (Vec<u8>, bool) {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let (ada, deal, given) = (ObjectId(2), DealId::from("loot"), Stamp(5));
        let mut patch = Patch::of_private([(0, [100])]);
        patch.extras.get_or_insert_default().rules.is_for_avatar = true;
        let part = DealPart { id: ada, patch, expected: Expected::default() };
        let verdict = Verdict { deal: deal.clone(), outcome: Ok(1), owed: vec![(ada, given)] };
        let mut salvage = Salvage::default();
        for &(stamp, has) in copies {
            let (mut id, mut holdings, mut private) = (ada, Holdings::default(), Vec::new());
            match has {
                "verdict" => {
                    (id, holdings.rules) = (ObjectId(9), vec![SavedRule::Verdict(verdict.clone())])
                }
                "pledge" => {
                    holdings.pledges.push(Pledge { deal: deal.clone(), given, part: part.clone() })
                }
                "spent" => private.push((
                    ada,
                    Version(1),
                    Private { revision: 2, properties: [(0, [7])].into_iter().collect() },
                )),
                _ => {}
            }
            let absent = vec![(id, Version(1), holdings)];
            salvage.add(Remains { absent, private, ..Remains::default() }, Stamp(stamp), &land);
        }
        let Salvaged { backup, doubtful_deals, .. } = salvage.finish();
        let has_verdict = backup.rules.iter().any(|it| matches!(it, SavedRule::Verdict(_)));
        assert_eq!(has_verdict, copies.iter().any(|it| it.1 == "verdict"));
        let gold = backup.rules.iter().find_map(|rule| match rule {
            SavedRule::Private(_, it) => Some(it.get(0).to_vec()),
            _ => None,
        });
        (gold.unwrap_or_default(), doubtful_deals.contains_key(&deal))
    }

    #[test]
    fn a_deal_that_was_under_way_is_finished_once_or_else_named() {
        assert_eq!(after_a_deal(&[(5, "pledge"), (6, "verdict")]), (vec![100], false));
        assert_eq!(after_a_deal(&[(5, "pledge"), (6, "verdict"), (9, "spent")]), (vec![7], false));
        assert_eq!(after_a_deal(&[(5, "pledge")]), (vec![], true));
        assert_eq!(after_a_deal(&[(4, "nothing"), (6, "verdict")]), (vec![], true));
        assert_eq!(after_a_deal(&[(6, "verdict")]), (vec![], true));
    }

    #[test]
    fn what_a_newer_copy_has_deleted_granted_or_lifted_stays_so_in_whichever_order() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let ban = |until_s| Ruling::Ban(Ban { account: "eve".into(), until_s, reason: "".into() });
        let (lamp, ada, (pose, data)) = (ObjectId(1), ObjectId(2), Default::default());
        let objects = vec![Object { id: lamp, version: Version(1), pose, data }];
        let revoked = vec![(ada, Layers::from_iter([Layer(7)]))];
        let old = Remains {
            groups: vec![Holdings { objects, ..Holdings::default() }],
            absent: vec![(ada, Version(1), Holdings { revoked, ..Holdings::default() })],
            private: vec![],
            rulings: vec![(Stamp(1), ban(Ban::FOR_GOOD_S))],
        };
        let absent = [lamp, ada].map(|id| (id, Version(2), Holdings::default())).into();
        let new = Remains { absent, rulings: vec![(Stamp(2), ban(0))], ..Remains::default() };
        for copies in [[&old, &new], [&new, &old]] {
            let mut salvage = Salvage::default();
            copies.into_iter().for_each(|copy| salvage.add(copy.clone(), Stamp(0), &land));
            assert_eq!(
                salvage.finish().backup,
                Backup { newest_life: Some(Version(0)), ..Backup::default() }
            );
        }
    }
}
