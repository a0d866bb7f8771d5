//! A row's turn: look, admit, ration, choose, write.

use std::ops::Range;

use meridian_index::{
    Candidates, Eye, Key, Look, Mask, Order, SEATS, Seat, Seats, Slot, Wish, prefetch,
};
use meridian_protocol::frame::Piece;
use meridian_world::{ObjectId, RegionId, Stamp, Viewpoint};
use smallvec::SmallVec;

use crate::{
    Step, View, Viewer, Written,
    admission::{Awaited, Claims, Moves},
    frame::Draft,
    hearing::Audible,
    key_set::mask_of,
    ration::{LARGEST, Share, rota::Offer},
    seating::{districts::District, row::Row},
    updates::{
        choice::{Choice, Favourites, Updates},
        lists::List,
        plans::Plans,
    },
};

/// A viewer that misses a turn gets plain records for so many ticks, since it is likely to miss more, and
/// each miss empties its lists.
const PROBATION_TICKS: Step = 3;

/// Working memory for [`View::write_frames`]. Keep one for each thread.
#[derive(Debug, Default)]
pub struct Scratch {
    pub(crate) frames: Vec<(Range<usize>, u64)>,
    pub(crate) awaited: Awaited,
    pub(crate) audible: Audible,
    pub(crate) missed: Vec<Key>,
    /// What a prelude has had brought up to date, whatever the viewer's ration.
    pub(crate) repaid: Vec<Key>,
    pub(crate) pieces: Vec<Piece>,
    /// It is taken out while it is in use.
    desk: Option<Box<Desk>>,
    guests_row: Row,
}

impl Scratch {
    /// The frames that were last written: where each is in the buffer, and the digest of the set
    /// that the client holds once it has applied it.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = (Range<usize>, u64)> {
        self.frames.iter().cloned()
    }

    /// The regions that have held something back, each with the floor that it has yet to pass.
    pub fn drain_awaited(&mut self) -> impl Iterator<Item = (RegionId, Stamp)> {
        self.awaited.floors.drain()
    }

    /// Held objects that the mirror can't account for. Read each by id, for [`View::handle_reading`].
    pub fn drain_missing(&mut self) -> impl Iterator<Item = ObjectId> {
        self.awaited.missing.drain(..)
    }
}

/// What is worked out for one row.
#[derive(Debug, Default)]
struct Desk {
    look: Look,
    claims: Claims,
    /// In the order of the row's viewers.
    sheets: Vec<Sheet>,
    favourites: Favourites,
    updates: Updates,
    /// What has changed since the row's last turn, and what any seat sees.
    changed: Mask,
    in_view: Mask,
    spare: [Mask; 2],
}

/// What is worked out for one viewer.
#[derive(Debug, Default)]
struct Sheet {
    seat: Seat,
    /// Its avatar and what that sees from, unless it has no frame in this turn.
    stand: Option<(Key, Viewpoint)>,
    moves: Moves,
    missing: Vec<ObjectId>,
    /// The steps at which its fresh and its aged objects were last all current.
    since: [Step; 2],
    /// What it was still owed after its last look. It is noted only if a prelude may need it.
    arrears: Option<Mask>,
    tally: Tally,
    share: Option<Share>,
}

/// How to count the objects that have stayed in a viewer's set and changed, and those that it is owed.
#[derive(Clone, Copy, Debug)]
enum Tally {
    /// With its row, less so many changed objects that have only just entered.
    Together { entered: usize },
    /// It has done so itself.
    Own { changed: usize, owed: usize },
}

impl Default for Tally {
    fn default() -> Self {
        Self::Together { entered: 0 }
    }
}

/// What is called with each viewer once its frames are in the buffer.
pub trait Done<T>: FnMut(&mut T, Written, &mut Scratch, &mut Vec<u8>) {}
impl<T, F: FnMut(&mut T, Written, &mut Scratch, &mut Vec<u8>)> Done<T> for F {}

impl View {
    /// Appends the frame of each viewer to `out`, if it was in the last step and has anything to be told, and
    /// then calls `done`. A large set is filled by several frames, so find them with [`Scratch::frames`].
    ///
    /// The viewers must be in [order](Viewer::neighbourhood). [Neighbours](Viewer::is_with) cost least in one call.
    /// Nothing may have changed since the step. A client must get every frame that is written.
    pub fn write_frames<T: AsMut<Viewer>>(
        &self,
        mut viewers: &mut [T],
        (scratch, out): (&mut Scratch, &mut Vec<u8>),
        mut done: impl Done<T>,
    ) {
        let mut desk = scratch.desk.take().unwrap_or_default();
        while let Some(neighbours) = split_off_run(&mut viewers, Viewer::is_with) {
            let mut turn = Turn { view: self, desk: &mut desk, scratch, out };
            let first = neighbours[0].as_mut();
            let seating = first.seating.filter(|_| !first.is_guest && first.aimed == self.now);
            let row =
                seating.map(|it| self.neighbourhoods.lock(it)).filter(|it| it.served < self.now);
            match seating.zip(row) {
                Some((seating, mut row)) => {
                    row.served = self.now;
                    let district = self.neighbourhoods.district(seating);
                    turn.serve_row(&mut row, Some(district), neighbours, &mut done);
                }
                None => neighbours.iter_mut().for_each(|it| turn.serve_guest(it, &mut done)),
            }
        }
        scratch.desk = Some(desk);
    }

    /// The same for one viewer.
    pub fn write_frame(
        &self,
        viewer: &mut Viewer,
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Written {
        let mut written = Written::default();
        self.write_frames(&mut [viewer], (scratch, out), |_: &mut _, it, _: &mut _, _: &mut _| {
            written = it
        });
        written
    }
}

/// Takes from the front of `viewers` as many as go together.
fn split_off_run<'a, T: AsMut<Viewer>>(
    viewers: &mut &'a mut [T],
    go_together: impl Fn(&Viewer, &Viewer) -> bool,
) -> Option<&'a mut [T]> {
    let (first, rest) = viewers.split_first_mut()?;
    let first = first.as_mut();
    let count = rest.iter_mut().map(T::as_mut).take_while(|it| go_together(first, it)).count();
    viewers.split_off_mut(..=count)
}

/// One item for each of some seats. They are on the stack, since even the allocator's own tables are cold by each turn.
#[inline(always)]
fn by_seat<T>(items: impl Iterator<Item = T>) -> SmallVec<[T; SEATS]> {
    items.collect()
}

/// The objects in view that a frame must bring up to date, since it has `named` their children.
fn parents_of_sent(
    named: impl Iterator<Item = Slot>,
    eye: &Eye,
    candidates: Candidates,
) -> impl Iterator<Item = Slot> {
    let seen = named.filter(move |&it| eye.seen().contains(it));
    seen.filter_map(move |it| candidates.parent_of(it))
}

struct Turn<'a> {
    view: &'a View,
    desk: &'a mut Desk,
    scratch: &'a mut Scratch,
    out: &'a mut Vec<u8>,
}

impl Turn<'_> {
    fn serve_guest<T: AsMut<Viewer>>(&mut self, guest: &mut T, done: &mut impl Done<T>) {
        let viewer = guest.as_mut();
        // It is served after its neighbours.
        if let Some(it) = viewer.seating.filter(|_| !viewer.is_guest) {
            self.view.neighbourhoods.lock(it).debts.hand_back(it.seat, viewer);
        }
        let mut row = std::mem::take(&mut self.scratch.guests_row);
        self.serve_row(&mut row, None, std::slice::from_mut(guest), done);
        self.scratch.guests_row = row;
    }

    fn serve_row<T: AsMut<Viewer>>(
        &mut self,
        row: &mut Row,
        district: Option<&District>,
        items: &mut [T],
        done: &mut impl Done<T>,
    ) {
        let mut viewers = by_seat(items.iter_mut().map(T::as_mut));
        let is_guest = district.is_none();
        if let Some(candidates) = self.look(row, &mut viewers, is_guest) {
            row.lists.first().into_iter().for_each(List::prefetch);
            self.admit(candidates, row, &mut viewers);
            self.choose(candidates, row, &mut viewers, district);
            if is_guest {
                row.debts.hand_back(0, viewers[0]);
            }
        }
        drop(viewers);
        let Self { view, desk, scratch, out } = self;
        let count = items.len();
        for at in 0..count {
            // The row's work has pushed its viewers out of the cache again.
            items.get_mut(at + 2).into_iter().for_each(|later| prefetch::<Viewer>(later.as_mut()));
            if let Some(next) = items.get_mut(at + 1).map(T::as_mut) {
                next.ration.prefetch_oldest();
                next.hearing.departures.prefetch();
                view.expect_place_of(next);
            }
            let item = &mut items[at];
            // In two stages, since an entry must be read to find the rest of its object.
            let moves = |ahead: usize| {
                desk.sheets[..count]
                    .get(at + ahead)
                    .filter(|it| it.stand.is_some())
                    .map(|it| &it.moves)
            };
            moves(2).into_iter().for_each(|later| view.expect_entries(later));
            moves(1).into_iter().for_each(|next| view.expect_moves(next));
            let sheet = &mut desk.sheets[at];
            let Sheet { seat, ref mut moves, since, ref arrears, .. } = *sheet;
            scratch.frames.clear();
            let written = sheet.stand.take().map(|(avatar, from)| {
                let mut plain = std::mem::take(&mut desk.updates.plain.0[seat]);
                let (scripts, news) = (desk.updates.scripts(), desk.updates.news[seat] as usize);
                let draft = Draft {
                    avatar,
                    from: &from,
                    moves,
                    plain: &mut plain,
                    since,
                    arrears: arrears.as_ref(),
                    scripts,
                    seat,
                    news,
                };
                let written = view.write_changes(item.as_mut(), draft, scratch, out);
                desk.updates.plain.0[seat] = plain;
                written
            });
            if !scratch.repaid.is_empty() {
                row.debts.forgive(seat, item.as_mut(), &mask_of(scratch.repaid.drain(..)));
            }
            scratch.awaited.missing.append(&mut sheet.missing);
            done(item, written.unwrap_or_default(), scratch, out);
        }
    }
}

impl<'a> Turn<'a> {
    /// Has those that can have a frame look together, if there are any.
    fn look(
        &mut self,
        row: &mut Row,
        viewers: &mut [&mut Viewer],
        is_guest: bool,
    ) -> Option<Candidates<'a>> {
        let (view, Desk { sheets, look, changed, in_view, updates, .. }) =
            (self.view, &mut *self.desk);
        sheets.resize_with(sheets.len().max(viewers.len()), Sheet::default);
        for viewer in &*viewers {
            prefetch::<Viewer>(viewer);
            view.expect_place_of(viewer);
        }
        let (mut candidates, mut settled) = (None, 0);
        for (viewer, sheet) in viewers.iter_mut().zip(sheets.iter_mut()) {
            sheet.seat = viewer.seating.filter(|_| !is_guest).map_or(0, |it| it.seat);
            sheet.stand =
                self.scratch.awaited.noting(&mut sheet.missing, |it| view.stand(viewer, it));
            if sheet.stand.is_some() {
                let candidates =
                    candidates.get_or_insert_with(|| view.index.candidates(&viewer.eye));
                settled |=
                    Seats::from(candidates.carries_on(&row.party, &viewer.eye)) << sheet.seat;
                viewer.ration.prefetch();
            }
        }
        let (candidates, settled) = (candidates?, settled & row.debts.holders());
        row.debts.keep_only(settled);
        let present = viewers.iter().zip(&*sheets).filter(|(_, sheet)| sheet.stand.is_some());
        let eyes = by_seat(present.map(|(viewer, sheet)| (sheet.seat, &viewer.eye)));
        candidates.look(&mut row.party, &eyes, settled, look);

        row.party.seen().any(in_view);
        candidates.changed(look, changed);
        changed.intersect(in_view);
        if let Some(first) =
            sheets.iter().zip(&*viewers).find(|(it, _)| settled >> it.seat & 1 == 1)
        {
            view.drop_unchanged(changed, first.1.looked, |slot| candidates.key(slot));
        } else {
            row.debts.owed.clear();
        }
        row.debts.owed.intersect(in_view);
        for (viewer, sheet) in viewers.iter().zip(sheets) {
            let is_needed = viewer.hearing.may_meet_a_child(&view.events)
                && viewer.ration.oldest() < viewer.looked;
            sheet.arrears = is_needed.then(|| row.debts.of(sheet.seat).unwrap_or_default());
        }
        updates.aged.trace(&row.debts.owed);
        updates.all_aged = 0;
        updates.urgent.clear();
        row.debts.owed.add_to_all(changed);
        candidates.remove_entered(look, &mut row.debts.owed);
        Some(candidates)
    }

    /// Decides each viewer's enters and leaves, and brings its debts up to date.
    fn admit(&mut self, candidates: Candidates, row: &mut Row, viewers: &mut [&mut Viewer]) {
        let (view, Desk { sheets, look, claims, changed, updates, spare, .. }) =
            (self.view, &mut *self.desk);
        let (settled, mut holders) = (row.debts.holders(), 0);
        let reparented =
            Vec::from_iter(candidates.reparented(look).filter(|&it| changed.contains(it)));
        for at in 0..viewers.len() {
            if let Some(next) = viewers.get(at + 1) {
                for &(_, key) in candidates.expect(sheets[at + 1].seat, &next.eye, look) {
                    prefetch(view.objects.tag(key));
                }
            }
            let (viewer, sheet) = (&mut *viewers[at], &mut sheets[at]);
            let Sheet { seat, ref mut moves, ref mut missing, .. } = *sheet;
            let (Some(stand), bit) = (sheet.stand.take(), 1 << seat) else { continue };
            let (avatar, _) = stand;
            if settled & bit == 0 {
                row.debts.hand_back(seat, viewer);
            }
            sheet.stand = self.scratch.awaited.noting(missing, |awaited| {
                view.admit(viewer, stand, (candidates, seat, look), (claims, moves, awaited))
            });
            if sheet.stand.is_none() {
                assert_eq!(settled & bit, 0, "only a guest has brought children");
                continue;
            } else if !viewer.admission.is_complete() {
                row.party.correct(seat, &viewer.eye);
            }
            let (owed, mut entered) = (&mut row.debts.owed, 0);
            if settled & bit != 0 {
                for &(slot, _) in look.entered_slots() {
                    entered +=
                        usize::from(changed.contains(slot) && viewer.eye.seen().contains(slot));
                }
                spare[0].clear();
                let stayed = |&&slot: &&_| owed.get(slot) & row.party.seen().get(slot) & bit != 0;
                reparented.iter().filter(stayed).for_each(|&slot| spare[0].insert(slot));
                spare[0].iter().for_each(|slot| owed.remove(slot, bit));
                sheet.tally = Tally::Together { entered };
            } else {
                // Now, or a whole crowd would search its sets in the tick in which it starts to move.
                viewer.find_avatar(avatar);
                sheet.tally = view.own_debts(viewer, look, spare, sheet.arrears.as_mut());
                let own = std::mem::take(&mut viewer.owed);
                if settled | holders == 0 {
                    owed.add_to_all(&spare[1]);
                    updates.aged.trace(owed);
                    owed.add_to_all(&own);
                } else {
                    owed.assign(seat, &own);
                    updates.all_aged |= bit;
                }
                if viewer.seating.is_some_and(|it| it.since < view.now) {
                    viewer.probation_until = view.now + PROBATION_TICKS * viewer.ration.tick();
                }
            }
            view.restate(viewer, &spare[0], moves);
            // A list may still have an entry from before an object left, and can't speak of it until it is back.
            if view.may_take_a_run(viewer, moves) {
                row.lists.iter_mut().for_each(|list| list.lose_followers(bit));
            }
            if view.index.has_groups() {
                let entered = if settled & bit == 0 { look.entered_slots() } else { &[] };
                let named = entered.iter().map(|it| it.0).chain(spare[0].iter());
                let parents = parents_of_sent(named, &viewer.eye, candidates);
                parents.for_each(|parent| updates.urgent.add(parent, bit));
            }
            holders |= bit;
        }
        if view.index.has_groups() {
            candidates.add_parents_of_entered(&row.party, look, &mut updates.urgent);
        }
        row.debts.set_holders(holders);
    }

    /// Asks each viewer's ration what it may have, and chooses the updates.
    fn choose(
        &mut self,
        candidates: Candidates,
        row: &mut Row,
        viewers: &mut [&mut Viewer],
        district: Option<&District>,
    ) {
        let (plans, since) = self.plan(row, viewers, district.and_then(District::offer));
        let Desk { sheets, look, favourites, updates, .. } = &mut *self.desk;
        let sheets = &sheets[..viewers.len()];
        if let Some(district) = district {
            district.wish(sheets.iter().filter_map(|it| it.share?.wished_lap_ms));
        }
        for (order, best) in
            [(Order::Nearest, &mut favourites.nearest), (Order::Largest, &mut favourites.largest)]
        {
            let count = |share: Share| match order {
                Order::Nearest => share.nearest_range(),
                Order::Largest => share.largest.then_some(LARGEST),
            };
            let wishes = viewers.iter_mut().zip(sheets).filter_map(|(viewer, sheet)| {
                Some(Wish { seat: sheet.seat, count: count(sheet.share?)?, eye: &mut viewer.eye })
            });
            candidates.best(&row.party, (order, &mut by_seat(wishes)), look, best);
        }
        let wishes = (viewers.iter().zip(sheets))
            .filter_map(|(viewer, sheet)| Some((sheet.seat, &viewer.eye, sheet.share?.featured)));
        candidates.add_featured(&row.party, wishes, &mut favourites.nearest);
        candidates.add_ancestors(&mut favourites.nearest);
        let (view, seen, owed) = (self.view, row.party.seen(), &mut row.debts.owed);
        let choice = Choice { view, candidates, seen, owed, plans: &plans, since, updates };
        choice.make(favourites, district.map(|it| (it, &mut row.lists)));
    }

    /// Returns the plans, and the earliest steps at which any packing seat's fresh and aged objects were all current.
    fn plan(
        &mut self,
        row: &mut Row,
        viewers: &mut [&mut Viewer],
        offer: Option<Offer>,
    ) -> (Plans, [Step; 2]) {
        let (view, Desk { sheets, changed, updates, spare: [older, _], .. }) =
            (self.view, &mut *self.desk);
        let (seen, owed) = (row.party.seen(), &row.debts.owed);
        let (mut plans, mut since) = (Plans::default(), [view.now; 2]);
        let mut counts = [[0; SEATS]; 2];
        if sheets[..viewers.len()].iter().any(|it| matches!(it.tally, Tally::Together { .. })) {
            owed.any(older);
            older.subtract(changed);
            let bounds = seen.count_roughly(changed);
            let is_enough = viewers.iter().all(|it| it.ration.needs_no_count(view.now, bounds));
            counts[0] = if is_enough { [bounds[0] as u32; _] } else { seen.count(changed, None) };
            counts[1] = [u32::from(!older.is_empty()); _];
            let weighs_debts = |(viewer, sheet): (&&mut Viewer, &Sheet)| match sheet.tally {
                Tally::Together { entered } => {
                    let changed = (counts[0][sheet.seat] as usize).saturating_sub(entered);
                    viewer.ration.weighs_debts(view.delays, changed)
                }
                Tally::Own { .. } => false,
            };
            if viewers.iter().zip(&*sheets).any(weighs_debts) {
                counts[1] = seen.count(older, Some(owed));
            }
        }
        for (viewer, sheet) in viewers.iter_mut().zip(sheets) {
            sheet.share = None;
            let Some((avatar, _)) = sheet.stand else { continue };
            let (changed, owed) =
                match (sheet.tally, counts.each_ref().map(|it| it[sheet.seat] as usize)) {
                    (Tally::Together { entered }, [changed, older]) => {
                        let changed = changed.saturating_sub(entered);
                        (changed, changed + older)
                    }
                    (Tally::Own { changed, owed }, _) => (changed, owed),
                };
            sheet.since = [viewer.looked, viewer.ration.oldest().min(viewer.looked)];
            let was_throttled = viewer.ration.is_throttled();
            sheet.share =
                viewer.ration.plan(view.time(), [changed, owed], view.delays, offer.as_ref());
            plans.add(sheet.seat, sheet.share.as_ref());
            if let Some(share) = sheet.share {
                // The frame is seen from the avatar's newest version, however many share its very place.
                viewer
                    .find_avatar(avatar)
                    .into_iter()
                    .for_each(|it| updates.urgent.add(it, 1 << sheet.seat));
                if share.nearest == 0 {
                    viewer.probation_until = view.now + PROBATION_TICKS * viewer.ration.tick();
                }
            }
            // Thousands are about to leave its near list, and to empty that is cheaper than to take each out.
            if sheet.share.is_some() && !was_throttled && viewer.ration.will_be_crowded(changed) {
                row.lists.iter_mut().for_each(|list| list.lose_followers(1 << sheet.seat));
            }
            // A list would have to be filled now, and emptied again at once.
            if sheet.share.is_none() && viewer.ration.will_be_crowded(changed) {
                viewer.probation_until = viewer.probation_until.max(view.now + 1);
            }
            if viewer.packs {
                plans.add_packing(sheet.seat, viewer.clearance, sheet.since);
                plans.punctual |= Seats::from(viewer.probation_until <= view.now) << sheet.seat;
                since = [0, 1].map(|age| since[age].min(sheet.since[age]));
            }
        }
        (plans, since)
    }
}

impl View {
    /// For a viewer that was not in its row's last turn: brings its own debts up to date. Leaves in `reparented`
    /// what must be restated instead, and in `aged` what it was owed already.
    fn own_debts(
        &self,
        viewer: &mut Viewer,
        look: &Look,
        [reparented, aged]: &mut [Mask; 2],
        arrears: Option<&mut Mask>,
    ) -> Tally {
        look.carry(&viewer.eye, &mut viewer.owed);
        aged.copy(&viewer.owed);
        if let Some(arrears) = arrears {
            arrears.copy(aged);
        }
        self.index.changed(&viewer.eye, look, reparented);
        self.drop_unchanged(reparented, viewer.looked, |slot| viewer.eye.key(slot));
        let changed = reparented.len();
        viewer.owed.unite(reparented);
        self.index.keep_reparented(&viewer.eye, look, reparented);
        [&mut viewer.owed, aged].into_iter().for_each(|mask| mask.subtract(reparented));
        Tally::Own { changed, owed: viewer.owed.len() }
    }

    /// The index takes an object that comes back as it was for a change, but no version is sent twice.
    fn drop_unchanged(&self, changed: &mut Mask, looked: Step, key: impl Fn(usize) -> Key) {
        if self.came_back_unchanged > looked {
            for slot in changed.clone().iter() {
                if self.have_come_back.contains(key(slot) as usize)
                    && self.objects.entry(key(slot)).history.changed <= looked
                {
                    changed.remove(slot);
                }
            }
        }
    }

    /// A new parent can't wait its turn, since the old one may be leaving in this very frame. Nor can a new life.
    fn restate(&self, viewer: &Viewer, reparented: &Mask, moves: &mut Moves) {
        moves.restated.extend(reparented.iter().map(|slot| viewer.eye.key(slot)));
        let is_respawned = |key: &&Key| self.objects.respawned(**key) > viewer.looked;
        moves.respawned.extend(moves.restated.iter().filter(is_respawned));
    }
}
