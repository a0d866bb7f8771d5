//! Taking over the records that another region has given up, or that a census has restored.

use std::cmp::Reverse;

use meridian_world::{Object, ObjectId};
use serde::{Deserialize, Serialize};

use crate::{
    Effects, Shipment, attaching,
    commit::{Before, Commit},
    excursion,
    expiry::Silence,
    forest::Forest,
    group::Group,
    handoff::{Handoff, Visit},
    record::Record,
    rulebook::steps,
};

/// Records that arrived when their id had one here already.
///
/// That can't happen unless there is a bug, or was one in an earlier release. Nothing can tell which
/// of the two is the right one, so neither is ever dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Duplicates(Vec<(ObjectId, Record)>);

impl Duplicates {
    /// Each id, with the object that its second record holds.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, Option<Object>)> {
        self.0.iter().map(|(id, record)| (*id, record.object(*id)))
    }
}

pub(crate) struct Arrivals<'a, 'b, E> {
    pub commit: &'a mut Commit<'b, E>,
    pub duplicates: &'a mut Duplicates,
}

impl<E: Effects> Arrivals<'_, '_, E> {
    /// Admits those of a shipment's handoffs that are next in line.
    pub fn admit(&mut self, shipment: Shipment) {
        let heading = Shipment { handoffs: Vec::new(), ..shipment };
        #[cfg(feature = "planted-bugs")]
        if self.commit.bug == Some(crate::Bug::AdmitTwice) {
            self.commit.exchange.rewind_to(&shipment);
        }
        // If it is from another epoch, whichever region is behind will hear of the recovery it missed.
        let Some((admission, handoffs)) =
            self.commit.exchange.admit(shipment, self.commit.forest, self.commit.rulebook)
        else {
            return;
        };
        for handoff in handoffs {
            self.take(handoff, &heading);
            self.commit.write_journal();
        }
        self.commit.effects.received(heading.source, admission);
    }

    /// Takes one handoff, which has come in `shipment`.
    pub fn take(&mut self, mut handoff: Handoff, shipment: &Shipment) {
        let Shipment { source, unbroken_ms, .. } = *shipment;
        let was_stopped = self.commit.horizon.is_far_ahead_of(shipment.horizon);
        if handoff.is_an_excursion() {
            // An earlier note may have settled a census, in which its parent waits to be restored.
            self.conclude_census();
        }
        let Commit { stamp, uptime, .. } = *self.commit;
        let transit_ms = uptime.transit_ms(handoff.departed(), stamp, unbroken_ms);
        for (_, record) in handoff.records_mut() {
            if was_stopped {
                record.retention.spare(stamp);
            }
            if let Some(login) = record.login_mut() {
                login.silence.arrive(uptime, transit_ms, unbroken_ms);
            }
        }
        self.tell_former_audience(&handoff);
        match handoff {
            Handoff::Record { id, record, .. } if self.commit.forest.has(id) => {
                self.meet_duplicates(Group::of_one(id, *record));
            }
            Handoff::Record { id, record, .. } => {
                self.commit.effects.changed(record.arrival(id, None));
                self.put([(id, *record)]);
            }
            Handoff::Group { group, visit: Some(visit), .. } if self.is_new(&group) => {
                self.take_visitor(group, &visit);
            }
            Handoff::Group { group, .. } => self.take_group(group),
            Handoff::Note(note) => steps::heeding_first_parcel(self.commit, |commit| {
                let Commit { exchange, forest, rulebook, .. } = commit;
                exchange.hear(source, note, forest, rulebook, stamp);
                commit.regain_journal_size();
            }),
        }
    }

    /// Ends a census, and restores doubtful records, if either has become due.
    pub fn conclude_census(&mut self) {
        let Commit { exchange, forest, horizon, effects, .. } = &mut *self.commit;
        if let Some(affected) = exchange.end_census_if_due(forest, horizon) {
            effects.census_ended(affected);
        }
        let restored = self.commit.exchange.take_restored();
        if !restored.is_empty() {
            self.commit.journal.note_gap(self.commit.stamp);
        }
        for mut group in parents_first(restored) {
            self.commit.forest.table().effort().add_visits(group.0.len());
            for (_, record) in &mut group.0 {
                record.retention.spare(self.commit.stamp);
                if let Some(login) = record.login_mut() {
                    login.silence = Silence::from(self.commit.uptime);
                }
            }
            if self.is_new(&group) {
                group.0.iter().for_each(|(id, it)| self.commit.effects.restored(*id, it.version));
                self.take_from_anywhere(group);
            } else {
                self.meet_duplicates(group);
            }
        }
    }

    /// The source has told its mirrors that these objects have left. But it may stop before one of them
    /// has heard that, which would then keep the objects where they were, even once they are deleted.
    fn tell_former_audience(&mut self, handoff: &Handoff) {
        let Commit { forest, effects, land, .. } = &mut *self.commit;
        let Some(bounds) = handoff.came_from().filter(|_| E::HEARD) else { return };
        if !handoff.records().any(|(id, _)| forest.has(id)) {
            handoff.arrivals(*land).for_each(|it| effects.arrived_from(bounds, it));
        }
    }

    fn is_new(&self, group: &Group) -> bool {
        !group.ids().any(|id| self.commit.forest.has(id))
    }

    fn put(&mut self, records: impl IntoIterator<Item = (ObjectId, Record)>) {
        let Commit { forest, exchange, passers, .. } = &mut *self.commit;
        forest.put(records.into_iter().map(|(id, mut record)| {
            exchange.note_arrival(id);
            passers.note_arrival(id);
            record.progress_on_arrival = record.progress();
            (id, record)
        }));
    }

    fn take_visitor(&mut self, group: Group, visit: &Visit) {
        let (top, is_an_excursion) = (group.root(), group.anchor().is_some());
        self.put(group.0);
        match is_an_excursion {
            true => excursion::arrive(self.commit, top, Some(visit)),
            false => attaching::receive(self.commit, visit),
        }
    }

    fn take_group(&mut self, group: Group) {
        let (root, record) = &group.0[0];
        let root = *root;
        if !self.is_new(&group) {
            return self.meet_duplicates(group);
        } else if record.residence(root, &self.commit.land) != Some(self.commit.here) {
            return self.take_from_anywhere(group);
        }
        self.put(group.0);
        let Commit { forest, effects, land, .. } = &mut *self.commit;
        forest.arrivals(root, None, *land).for_each(|it| effects.changed(it));
    }

    /// Takes a group that may belong in any region, and sends it there. Even one object goes as a
    /// group, since that counts as progress though it takes no version.
    fn take_from_anywhere(&mut self, group: Group) {
        let (top, is_an_excursion) = (group.root(), group.anchor().is_some());
        self.put(group.0);
        match is_an_excursion {
            true => excursion::arrive(self.commit, top, None),
            false => self.commit.publish_groups(Before::of_visitor(self.commit.forest, top)),
        }
    }

    /// Takes a group of which some ids have records here already. For each of those ids, a live object
    /// that is here goes on, or else the one that has come. It takes a version above both.
    fn meet_duplicates(&mut self, mut group: Group) {
        for (id, record) in &mut group.0 {
            if self.commit.forest.get(*id).is_some_and(|it| it.body.is_none()) {
                let old = self.commit.forest.take(*id);
                record.version = record.version.max(old.progress()).next();
                self.set_aside(*id, old);
            }
        }
        let (rest, seconds) =
            Forest::split(group, |id| self.commit.forest.has(id), &self.commit.land);
        for (id, second) in seconds {
            let before = Before::of(self.commit.forest, id);
            let record = &mut self.commit.forest[id];
            record.version = record.version.max(second.progress()).next();
            self.commit.publish_groups(before);
            self.set_aside(id, second);
        }
        rest.into_iter().for_each(|group| self.take_from_anywhere(group));
    }

    fn set_aside(&mut self, id: ObjectId, record: Record) {
        self.commit.effects.set_aside(id, record.object(id).as_ref());
        self.duplicates.0.push((id, record));
    }
}

/// Orders restored groups so that one on an excursion comes after the one that has its parent. Until a
/// group is put in the table nothing points to it, so the child would take its parent for lost.
fn parents_first(groups: Vec<Group>) -> Vec<Group> {
    let (mut away, mut ordered): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|it| it.anchor().is_some());
    // A child can't leave a parent that is away, so it has always set out before that.
    away.sort_by_key(|it| Reverse(it.anchor().map(|anchor| anchor.began)));
    ordered.append(&mut away);
    ordered
}
