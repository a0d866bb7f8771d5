//! A region's steps in [checking on holders of control](crate::holder_check).

use std::collections::BTreeMap;

use meridian_world::{ObjectId, RegionId, Tenure};

use super::{Region, groups::Before};
use crate::{Command, Effects, HolderCheck, record::Record};

impl Region {
    /// Starts a check on each holder.
    pub(super) fn check_holders(&mut self, effects: &mut impl Effects) {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (&id, record) in &self.records {
            if let Some(Tenure { avatar, term }) = record.tenure() {
                by_holder.entry(avatar).or_default().push((id, term));
            }
        }
        for (avatar, mut held) in by_holder {
            // Replicas' tables differ in order, and what they publish must not.
            held.sort_unstable();
            self.check_holder(HolderCheck::new(avatar, held, self.id), effects);
        }
    }

    pub(super) fn check_holder(&mut self, check: HolderCheck, effects: &mut impl Effects) {
        let Some(avatar) = check.sought() else { return self.end_tenures(&check, effects) };
        match self.whereto(avatar) {
            Some(next) => pass_on(next, check, effects),
            None if self.records.get(&avatar).is_some_and(Record::is_avatar) => {}
            None if check.origin() == self.id => self.end_tenures(&check.turned_back(), effects),
            None => pass_on(check.origin(), check.turned_back(), effects),
        }
    }

    fn end_tenures(&mut self, check: &HolderCheck, effects: &mut impl Effects) {
        for (id, tenure) in check.tenures() {
            if let Some(next) = self.whereto(id) {
                pass_on(next, check.only(id, tenure), effects);
            } else if self.records.get(&id).and_then(Record::tenure) == Some(tenure) {
                let mut before = Before::default();
                before.note(self.forest(), id, false);
                self.record(id).end_tenure(tenure);
                self.publish(before, None, effects);
            }
        }
    }

    /// The other region to ask about `id`, unless this one has the last word.
    fn whereto(&self, id: ObjectId) -> Option<RegionId> {
        (!self.records.contains_key(&id)).then(|| self.next_stop(id)).filter(|&it| it != self.id)
    }
}

fn pass_on(next: RegionId, check: HolderCheck, effects: &mut impl Effects) {
    check.passed_on().into_iter().for_each(|it| effects.passed_on(next, Command::CheckHolder(it)));
}
