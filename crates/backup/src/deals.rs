//! Finishing the deals that a cut has caught half done, so that a backup has each of them wholly or not at all.
//!
//! A deal's verdict comes after all its pledges, and before any is honoured. So if a cut has a verdict that makes a deal,
//! it has each part either made or pledged. A pledge that no verdict makes has changed nothing.

use meridian_world::{
    DealPart, HashMap, ObjectId, Pledge, Properties, Provenance, SavedAvatar, SavedRule, Verdict,
};

use crate::{Item, Rules};

#[derive(Default)]
pub(crate) struct OpenDeals {
    pledges: HashMap<ObjectId, Pledge>,
    /// The pledged objects, which are held back until all verdicts have been read.
    items: HashMap<ObjectId, Item>,
    /// The verdicts that have pledges to make.
    verdicts: Vec<Verdict>,
}

impl OpenDeals {
    /// It must have an object's pledge before its item.
    pub fn add_pledges(&mut self, pledges: impl Iterator<Item = Pledge>) {
        self.pledges.extend(pledges.map(|it| (it.part.id, it)));
    }

    /// Leaves a verdict as it will be once its deal is finished.
    pub fn note(&mut self, rule: &mut SavedRule) {
        if let SavedRule::Verdict(verdict) = rule
            && !verdict.owed.is_empty()
        {
            self.verdicts.push(verdict.clone());
            verdict.owed = Vec::new();
        }
    }

    /// Returns an item, unless it is pledged.
    pub fn sift(&mut self, item: Item) -> Option<Item> {
        if !self.pledges.contains_key(&item.object.id) {
            return Some(item);
        }
        self.items.insert(item.object.id, item);
        None
    }

    /// Makes the parts that are owed, and returns the items that were held back.
    pub fn finish(mut self, rules: &mut Rules) -> impl Iterator<Item = Item> + use<> {
        for verdict in &self.verdicts {
            let pledges = verdict.owed.iter().filter_map(|(id, _)| self.pledges.get(id));
            for Pledge { part, .. } in pledges.filter(|it| verdict.makes(it)) {
                let item = self.items.get_mut(&part.id);
                if part.patch.extras.as_ref().is_some_and(|it| it.rules.is_for_avatar) {
                    make_for_avatar(part, rules);
                }
                item.into_iter().for_each(|item| make(part, item));
            }
        }
        self.items.into_values()
    }
}

fn make(part: &DealPart, item: &mut Item) {
    part.patch.apply_to_data(&mut item.object.data).expect("a pledged part can be made");
    let Some(patch) = part.patch.extras.as_ref().filter(|_| !item.is_avatar) else { return };
    let data = &mut item.object.data;
    data.edit_extras(|extras| extras.rules.edit(|it| it.private.apply(&patch.rules.private)));
    if part.detaches() {
        data.edit_extras(|extras| (extras.parent, extras.layer) = (None, item.layer));
        (item.object.pose, item.provenance) = (item.world, Provenance::default());
    }
    if patch.rules.owner.is_some() {
        (item.provenance, item.falls_from) = (Provenance::default(), None);
    }
}

fn make_for_avatar(DealPart { id, patch, .. }: &DealPart, rules: &mut Rules) {
    if let Some(SavedRule::Avatar(_, saved)) =
        rules.remove(&SavedRule::Avatar(*id, SavedAvatar::default()))
    {
        rules.insert(SavedRule::Avatar(*id, saved.after(patch)));
    }
    let mut private = match rules.remove(&SavedRule::Private(*id, Properties::NONE)) {
        Some(SavedRule::Private(_, it)) => it,
        _ => Properties::NONE,
    };
    patch.extras.iter().for_each(|it| private.apply(&it.rules.private));
    if !private.is_empty() {
        rules.insert(SavedRule::Private(*id, private));
    }
}
