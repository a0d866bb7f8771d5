//! Puts one backup together from copies of regions that may be of different ages.

use std::collections::BTreeMap;

use meridian_world::{
    HashMap, Holdings, Land, Layers, ObjectId, Private, Remains, Ruling, SavedRule, Stamp, Version,
};

use crate::{Backup, rules::Subject};

/// The newest that any copy so far has of each thing.
#[derive(Default)]
pub struct Salvage {
    objects: Backup,
    records: HashMap<ObjectId, Record>,
    private: HashMap<ObjectId, (Version, Private)>,
    rulings: BTreeMap<Subject, (Stamp, Ruling)>,
}

/// What was saved beside an id's object at one version.
struct Record {
    version: Version,
    revoked: Option<Layers>,
    rules: Box<[SavedRule]>,
}

impl Salvage {
    /// Adds one copy.
    pub fn add(&mut self, Remains { groups, absent, private, rulings }: Remains, land: &Land) {
        for group in &groups {
            self.objects.add_groups(group, land);
            for object in &group.objects {
                self.add_record(object.id, object.version, group);
            }
        }
        for (id, version, holdings) in absent {
            self.add_record(id, version, &holdings);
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

    fn add_record(&mut self, id: ObjectId, version: Version, from: &Holdings) {
        if self.records.get(&id).is_none_or(|newest| newest.version < version) {
            let revoked = from.revoked.iter().find(|it| it.0 == id).map(|it| it.1.clone());
            let is_its = |it: &&_| matches!(it, SavedRule::Avatar(of, _) | SavedRule::Pin(of, _) if *of == id);
            let rules = from.rules.iter().filter(is_its).cloned().collect();
            self.records.insert(id, Record { version, revoked, rules });
        }
    }

    /// Leaves out what the newest copy has as deleted, freed or lifted.
    pub fn finish(self) -> Backup {
        let Self { objects: mut backup, records, private, rulings } = self;
        backup.items.retain(|id, item| item.object.version == records[id].version);
        for (id, (version, Private { properties, .. })) in private {
            match backup.items.get_mut(&id).filter(|it| !it.is_avatar) {
                _ if version != records[&id].version => {}
                Some(item) => item.object = item.object.clone().with_private(&properties),
                None if properties.is_empty() => {}
                None => _ = backup.rules.insert(SavedRule::Private(id, properties)),
            }
        }
        backup.detach_secrets();
        for (id, Record { revoked, rules, .. }) in records {
            backup.revoked.extend(revoked.map(|layers| (id, layers)));
            for rule in rules {
                backup.rules.insert(rule);
            }
        }
        for item in backup.items.values() {
            backup.rules.note(item);
        }
        for (_, ruling) in rulings.into_values().filter(|(_, it)| !it.is_a_repeal()) {
            backup.rules.insert(SavedRule::Ruling(ruling));
        }
        backup
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Ban, Layer, Object};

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
            revisions.into_iter().for_each(|it| salvage.add(copy(it), &land));
            let newest = SavedRule::Private(ada, [(0, [2])].into_iter().collect());
            assert!(salvage.finish().rules.iter().eq([&newest]));
        }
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
            copies.into_iter().for_each(|copy| salvage.add(copy.clone(), &land));
            assert_eq!(salvage.finish(), Backup::default());
        }
    }
}
