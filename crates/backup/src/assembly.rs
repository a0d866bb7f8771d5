//! Puts the regions' pages of one cut together, so that each object is there once, in its group.
//!
//! At any instant an object is owned by one region, or is in one handoff that its target has yet to admit.
//! A handoff is a whole group, unless it has a child that has left its parent to look for another. Until it
//! finds that one it still hangs from the first, which may be in any region.
//!
//! A backup is needed when it is too late to take another. So this checks that no object is missing or repeated.

use meridian_world::{
    CutPage, HashMap, HashSet, Holdings, Land, Object, ObjectId, RegionId, Stamp,
    UnconfirmedHandoff,
};

use crate::{
    Export, ExportError, Item, Revoked, Rules, TempFileError, deals::OpenDeals, item::FIRST_LIFE,
    sorter::Sorter,
};

pub(crate) struct Assembly {
    /// Both are by [`channel`]. In a large land, there may be a channel for each object.
    handoffs: Sorter<(RegionId, UnconfirmedHandoff)>,
    admitted: Sorter<u64>,
    groups: Groups,
    /// How many objects have come from each region that has more pages.
    objects_sent: HashMap<RegionId, u64>,
    ruled_until: HashMap<RegionId, Stamp>,
}

/// The objects that are known to belong to the cut.
struct Groups {
    land: Land,
    /// How many have come.
    objects: usize,
    items: Sorter<Item>,
    revoked: Revoked,
    rules: Rules,
    deals: OpenDeals,
    /// The children that have left their parents, each followed by all that hangs from it.
    travellers: Vec<Holdings>,
    /// Each parent that awaits such a child, with the child.
    awaited: HashSet<(ObjectId, ObjectId)>,
    /// Those parents and their ancestors.
    ancestors: HashMap<ObjectId, Object>,
}

impl Assembly {
    pub fn new(land: Land) -> Self {
        let (revoked, rules, deals, travellers, awaited, ancestors) = Default::default();
        let groups = Groups {
            land,
            objects: 0,
            items: Sorter::new(),
            revoked,
            rules,
            deals,
            travellers,
            awaited,
            ancestors,
        };
        Self {
            handoffs: Sorter::new(),
            admitted: Sorter::new(),
            groups,
            objects_sent: HashMap::default(),
            ruled_until: HashMap::default(),
        }
    }

    pub fn add_page(&mut self, region: RegionId, page: CutPage) -> Result<(), ExportError> {
        let sent = self.objects_sent.remove(&region).unwrap_or(0) + page.owned.objects.len() as u64;
        self.objects_sent.extend(page.next.map(|_| (region, sent)));
        if let Some(owned) = page.owned_objects.filter(|&owned| owned != sent) {
            return Err(ExportError::Miscounted { region, owned, sent });
        }
        self.ruled_until.extend(page.ruled_until.map(|stamp| (region, stamp)));
        for (source, next) in page.admitted {
            self.admitted.push(channel(source, region), &next)?;
        }
        for handoff in page.handoffs {
            self.handoffs.push(channel(region, handoff.target), &(region, handoff))?;
        }
        Ok(self.groups.add(page.owned)?)
    }

    /// `None` if a stopped region has kept a child from its parent for so long that the two disagree.
    /// They meet again a moment after all regions run.
    pub fn finish(mut self) -> Result<Option<Export>, ExportError> {
        let (handoffs, admitted) = (self.handoffs.finish(), self.admitted.finish());
        let (mut handoffs, mut admitted) = (handoffs.reader()?, admitted.reader()?);
        let (mut last_channel, mut next_to_admit) = (None, None);
        while let Some((source, handoff)) = handoffs.next()? {
            let channel = channel(source, handoff.target);
            if last_channel.replace(channel) != Some(channel) {
                next_to_admit = admitted.seek(channel)?;
            }
            if next_to_admit.is_none_or(|next| handoff.number >= next) {
                self.groups.add(handoff.holdings)?;
            }
        }
        let objects = self.groups.objects;
        let Some(export) = self.groups.finish()? else { return Ok(None) };
        if export.objects() < objects {
            return Err(ExportError::Unplaced(objects - export.objects()));
        }
        match export.items.repeated_key()? {
            Some(id) => Err(ExportError::Repeated(ObjectId(id))),
            None => Ok(Some(Export { ruled_until: self.ruled_until, ..export })),
        }
    }
}

fn channel(source: RegionId, target: RegionId) -> u64 {
    u64::from(target.0) << 32 | u64::from(source.0)
}

impl Groups {
    fn add(&mut self, mut holdings: Holdings) -> Result<(), TempFileError> {
        let Holdings { objects, lives, revoked, absent_children, rules, pledges, .. } =
            &mut holdings;
        lives.iter_mut().filter(|life| life.0 == 0).for_each(|life| *life = FIRST_LIFE);
        let mut wanted = HashSet::from_iter(absent_children.iter().map(|&(parent, _)| parent));
        for object in objects.iter().rev() {
            if wanted.remove(&object.id) {
                wanted.extend(object.data.parent());
                self.ancestors.insert(object.id, object.clone());
            }
        }
        self.objects += objects.len();
        self.awaited.extend(absent_children.drain(..));
        self.revoked.extend(revoked.drain(..));
        self.deals.add_pledges(pledges.drain(..));
        for mut rule in rules.drain(..) {
            self.deals.note(&mut rule);
            self.rules.insert(rule);
        }
        if objects.first().is_some_and(|top| top.data.parent().is_some()) {
            self.travellers.push(holdings);
            return Ok(());
        }
        Item::of_groups(&holdings, &self.land)
            .filter_map(|item| self.deals.sift(item))
            .inspect(|item| self.rules.note(item))
            .try_for_each(|item| self.items.push(item.object.id.0, &item))
    }

    fn finish(mut self) -> Result<Option<Export>, TempFileError> {
        for holdings @ Holdings { objects, .. } in &self.travellers {
            let top = &objects[0];
            if !top.data.parent().is_some_and(|parent| self.awaited.contains(&(parent, top.id))) {
                return Ok(None);
            }
            let find = |id| objects.iter().find(|it| it.id == id).or(self.ancestors.get(&id));
            for item in Item::each_of(holdings, &self.land, find) {
                let Some(item) = item else { return Ok(None) };
                let Some(item) = self.deals.sift(item) else { continue };
                self.rules.note(&item);
                self.items.push(item.object.id.0, &item)?;
            }
        }
        for item in self.deals.finish(&mut self.rules) {
            self.rules.note(&item);
            self.items.push(item.object.id.0, &item)?;
        }
        Ok(Some(Export { revoked: self.revoked, rules: self.rules, ..Export::of(self.items) }))
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Data, Extras, Layer, Place, Pose, Version};

    use super::*;

    const LAND: Land = Land { columns: 3, rows: 1, region_side_mm: 100_000 };

    fn object(id: u64, parent: Option<u64>, x: u32, layer: u32) -> Object {
        let extras = Extras { parent: parent.map(ObjectId), layer: Layer(layer), ..Extras::NONE };
        let pose = Pose { place: Place::new(x, 0, 0), ..Pose::default() };
        let data = Data::default().with_extras(extras);
        Object { id: ObjectId(id), version: Version(1), pose, data }
    }

    fn holdings(objects: &[Object], absent: &[(u64, u64)]) -> Holdings {
        let absent_children = absent.iter().map(|it| (ObjectId(it.0), ObjectId(it.1))).collect();
        Holdings { objects: objects.into(), absent_children, ..Holdings::default() }
    }

    fn sent(target: u32, number: u64, holdings: Holdings) -> CutPage {
        let handoffs = vec![UnconfirmedHandoff { target: RegionId(target), number, holdings }];
        CutPage { handoffs, ..CutPage::default() }
    }

    /// Each object's id, its x in the world, and its layer.
    fn assemble(pages: &[CutPage]) -> Option<Vec<(u64, u32, u32)>> {
        let mut assembly = Assembly::new(LAND);
        for (region, page) in LAND.regions().zip(pages) {
            assembly.add_page(region, page.clone()).unwrap();
        }
        let export = assembly.finish().unwrap()?;
        let mut items = export.items.reader().unwrap();
        let items = std::iter::from_fn(|| items.next().unwrap());
        Some(items.map(|it| (it.object.id.0, it.world.place.x, it.layer.0)).collect())
    }

    #[test]
    fn pages_that_lack_an_object_or_repeat_one_make_no_export() {
        let outcome = |last_ids: &[u64]| {
            let page = |ids: &[u64]| {
                let objects = Vec::from_iter(ids.iter().map(|&id| object(id, None, 0, 0)));
                CutPage { owned: holdings(&objects, &[]), ..CutPage::default() }
            };
            let mut assembly = Assembly::new(LAND);
            assembly.add_page(RegionId(1), CutPage { next: Some(2), ..page(&[7]) })?;
            assembly.add_page(RegionId(1), CutPage { owned_objects: Some(3), ..page(last_ids) })?;
            assembly.finish().map(|export| export.unwrap().objects())
        };
        assert!(matches!(outcome(&[8, 9]), Ok(3)));
        assert!(matches!(outcome(&[9]), Err(ExportError::Miscounted { owned: 3, sent: 2, .. })));
        assert!(matches!(outcome(&[7, 9]), Err(ExportError::Repeated(ObjectId(7)))));
    }

    #[test]
    fn nor_does_a_page_with_a_child_whose_parent_it_lacks() {
        let owned = holdings(&[object(7, None, 0, 0), object(8, Some(6), 0, 0)], &[]);
        let mut assembly = Assembly::new(LAND);
        assembly.add_page(RegionId(0), CutPage { owned, ..CutPage::default() }).unwrap();
        assert!(matches!(assembly.finish(), Err(ExportError::Unplaced(1))));
    }

    #[test]
    fn an_object_from_before_creations_were_noted_is_known_again_by_a_new_export() {
        let [then, now] = [0, 50_000].map(|x| {
            let owned =
                Holdings { lives: vec![Version(0)], ..holdings(&[object(7, None, x, 0)], &[]) };
            let mut assembly = Assembly::new(LAND);
            assembly.add_page(RegionId(0), CutPage { owned, ..CutPage::default() }).unwrap();
            assembly.finish().unwrap().unwrap().load().unwrap().items.pop_first().unwrap().1
        });
        assert!(then.lives_on_as(&now));
        assert!(!Item { life: Version(0), ..then }.lives_on_as(&now));
    }

    #[test]
    fn a_handoff_counts_until_it_is_admitted_even_if_its_object_is_deleted_since() {
        let source = sent(1, 5, holdings(&[object(7, None, 150_000, 0)], &[]));
        let target = |next| CutPage { admitted: vec![(RegionId(0), next)], ..CutPage::default() };
        assert_eq!(assemble(&[source.clone(), CutPage::default()]).unwrap(), [(7, 150_000, 0)]);
        assert_eq!(assemble(&[source.clone(), target(5)]).unwrap(), [(7, 150_000, 0)]);
        assert_eq!(assemble(&[source, target(6)]).unwrap(), []);
    }

    #[test]
    fn a_child_between_two_parents_is_placed_by_the_first_even_if_that_is_between_two_itself() {
        let pages = |awaited: &[_]| {
            let ship = holdings(&[object(1, None, 1000, 9), object(2, Some(1), 200, 0)], awaited);
            [
                sent(1, 0, holdings(&[object(4, Some(3), 4, 0), object(5, Some(4), 1, 0)], &[])),
                sent(0, 0, holdings(&[object(3, Some(2), 30, 0)], &[(3, 4)])),
                CutPage { owned: ship, ..CutPage::default() },
            ]
        };
        let placed = [(1, 1000, 9), (2, 1200, 9), (3, 1230, 9), (4, 1234, 9), (5, 1235, 9)];
        assert_eq!(assemble(&pages(&[(2, 3)])).unwrap(), placed);
        assert_eq!(assemble(&pages(&[])), None);
    }
}
