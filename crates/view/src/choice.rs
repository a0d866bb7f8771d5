//! Which updates each viewer of a row gets in one turn, and by which way.
//!
//! All the seats are dealt with together, one object at a time. The near objects come first, then those that look
//! largest, then each lot whose turn it is. A seat that follows the [list](crate::lists) for those gets
//! symbols, and any other gets plain records. Either pays the debt, so no version is sent twice as a record.

use meridian_index::{
    Candidates, Counter, Key, LOTS, Mask, Masks, Outline, SEATS, Seat, Seats, Slot, each_seat,
};

use crate::{
    Step, View,
    clearance::Clearance,
    lists::{self, Encoder, List, Script, Tracks},
    ration::Share,
    rota::{Lots, Offer, each_lot},
};

/// What the seats' rations allow.
#[derive(Debug, Default)]
pub(crate) struct Plans {
    /// They get all that they are owed.
    calm: Seats,
    /// Those that don't, and those of them that have a turn of each kind of object.
    rationed: Seats,
    nearest: Seats,
    largest: Seats,
    sweeping: Seats,
    lots: [Seats; LOTS as usize],
    any_lots: Lots,
    /// Their turns are the ones that the neighbourhood has offered.
    in_step: Seats,
    /// Their clients read symbols, and some have been punctual enough to start on a list.
    pub packing: Seats,
    pub punctual: Seats,
    /// Of the packing seats that may see anything private.
    clearances: Vec<(Seat, Clearance)>,
}

impl Plans {
    pub fn note_clearance(&mut self, seat: Seat, clearance: Clearance) {
        if clearance != Clearance::default() {
            self.clearances.push((seat, clearance));
        }
    }

    pub fn add(&mut self, seat: Seat, share: Option<&Share>) {
        let bit = |is_in: bool| Seats::from(is_in) << seat;
        let Some(share) = share else { return self.calm |= bit(true) };
        self.rationed |= bit(true);
        self.nearest |= bit(share.nearest > 0);
        self.largest |= bit(share.largest);
        self.sweeping |= bit(share.sweeps);
        self.in_step |= bit(share.is_in_step);
        self.any_lots |= share.lots;
        each_lot(share.lots).for_each(|lot| self.lots[usize::from(lot)] |= bit(true));
    }
}

/// The objects that matter most to each rationed seat.
#[derive(Debug, Default)]
pub(crate) struct Favourites {
    pub nearest: Masks,
    pub largest: Masks,
}

/// An object that some seats are owed, or have in a list.
#[derive(Clone, Copy, Debug, Default)]
struct Want {
    slot: u32,
    track: u32,
    /// They are sent its newest state now.
    paid: Seats,
    /// They may have been owed it at their last frames already.
    aged: Seats,
    /// They have an entry for it, and some of them would keep that.
    had: Seats,
    staying: Seats,
}

/// Each seat's updates. It is also the working memory for choosing them.
#[derive(Debug)]
pub(crate) struct Updates {
    /// By seat, the objects for plain records: those that were up to date at its last frame, and the rest.
    pub plain: [[Vec<Key>; 2]; SEATS],
    /// The first so many are this turn's.
    scripts: Vec<Script>,
    script_count: usize,
    /// By seat, how many updates only a symbol brings.
    pub news: [u32; SEATS],
    /// What was owed after the last turn already, and the seats for which that can't be told.
    pub aged: Outline,
    pub all_aged: Seats,
    /// What can't wait for its turn.
    pub urgent: Masks,
    wants: Vec<Want>,
    /// For each symbol of a script, the seats to which it is an update.
    by_symbols: Vec<Seats>,
    slots: Mask,
    spare: Mask,
}

impl Default for Updates {
    fn default() -> Self {
        let (scripts, aged, urgent, wants, by_symbols, slots, spare) = Default::default();
        let plain = std::array::from_fn(|_| Default::default());
        Self {
            plain,
            scripts,
            script_count: 0,
            news: [0; _],
            all_aged: 0,
            aged,
            urgent,
            wants,
            by_symbols,
            slots,
            spare,
        }
    }
}

impl Updates {
    pub fn scripts(&self) -> &[Script] {
        &self.scripts[..self.script_count]
    }
}

/// The lists of a neighbourhood that is having its turn.
pub(crate) struct Listing<'a> {
    pub tracks: &'a mut Vec<Tracks>,
    pub offer: Option<Offer>,
    /// The first so many are `open`, each for the list that is named there.
    pub encoders: &'a mut Vec<Encoder>,
    pub open: Vec<u8>,
}

impl Listing<'_> {
    fn open(&mut self, list: u8, now: Step) -> (&mut Encoder, &mut Tracks) {
        self.tracks.resize_with(self.tracks.len().max(usize::from(list) + 1), Tracks::default);
        let tracks = &mut self.tracks[usize::from(list)];
        let at = self.open.iter().position(|&it| it == list).unwrap_or_else(|| {
            self.encoders
                .resize_with(self.encoders.len().max(self.open.len() + 1), Encoder::default);
            self.encoders[self.open.len()].begin_turn(tracks, now);
            self.open.push(list);
            self.open.len() - 1
        });
        (&mut self.encoders[at], tracks)
    }

    /// Every row has had its turn.
    pub fn close(self) {
        for (&list, encoder) in self.open.iter().zip(self.encoders) {
            encoder.end_turn(&mut self.tracks[usize::from(list)]);
        }
    }
}

/// One row's choice.
pub(crate) struct Choice<'a> {
    pub view: &'a View,
    pub candidates: Candidates<'a>,
    pub seen: &'a Masks,
    pub owed: &'a mut Masks,
    pub plans: &'a Plans,
    /// The earliest steps at which any packing seat's fresh and aged objects were last all current.
    pub since: [Step; 2],
    pub updates: &'a mut Updates,
}

impl Choice<'_> {
    /// Pays the debts that the plans allow. A guest has no `lists`.
    pub fn make(
        mut self,
        favourites: &Favourites,
        mut lists: Option<(&mut Listing, &mut Vec<List>)>,
    ) {
        let (plans, Favourites { nearest, largest }) = (self.plans, favourites);
        let offer = lists.as_ref().and_then(|(listing, _)| listing.offer);
        (self.updates.script_count, self.updates.news) = (0, [0; _]);
        for seat in each_seat(plans.calm | plans.rationed) {
            self.updates.plain[seat].iter_mut().for_each(Vec::clear);
        }
        if plans.calm == 0 { nearest } else { &*self.owed }.any(&mut self.updates.slots);
        let is_chosen = |slot| plans.calm | nearest.get(slot);
        self.take_turn(lists::NEAR, plans.calm | plans.nearest, lists.as_mut(), is_chosen);
        if plans.largest != 0 {
            largest.any(&mut self.updates.slots);
            let is_chosen = |slot| largest.get(slot) & !nearest.get(slot);
            self.take_turn(
                lists::LARGEST,
                plans.largest & plans.in_step,
                lists.as_mut(),
                is_chosen,
            );
        }
        if plans.sweeping != 0 {
            self.owed.any(&mut self.updates.slots);
            let is_chosen = |slot| plans.sweeping & !nearest.get(slot);
            self.take_turn(lists::SWEPT, plans.sweeping & plans.in_step, lists.as_mut(), is_chosen);
        }
        if plans.any_lots != 0 {
            self.owed.any(&mut self.updates.spare);
        }
        for lot in each_lot(plans.any_lots) {
            self.candidates.lot(lot, &mut self.updates.slots);
            self.updates.slots.intersect(&self.updates.spare);
            let is_offered = offer.is_some_and(|it| it.lots >> lot & 1 == 1);
            let (willing, seats) =
                (if is_offered { plans.in_step } else { 0 }, plans.lots[usize::from(lot)]);
            self.take_turn(lists::FIRST_LOT + lot, willing, lists.as_mut(), |_| seats);
        }
        if plans.rationed != 0 {
            self.pay_urgent();
        }
    }

    /// Pays those debts among `slots` that are chosen for each seat, by a list for the `willing` that can.
    #[inline(always)]
    fn take_turn(
        &mut self,
        number: u8,
        willing: Seats,
        lists: Option<&mut (&mut Listing, &mut Vec<List>)>,
        is_chosen: impl Fn(Slot) -> Seats,
    ) {
        let (willing, at) = (willing & self.plans.packing, usize::from(number));
        let Some((listing, lists)) = lists.filter(|_| willing != 0) else {
            self.collect(&List::default(), is_chosen);
            return self.pay_plainly();
        };
        lists.resize_with(lists.len().max(at + 1), List::default);
        let (encoder, tracks) = listing.open(number, self.view.now);
        let takers = lists[at].begin_turn(tracks, [willing, self.plans.punctual]);
        self.collect(&lists[at], is_chosen);
        let (script, updates) = self.compose(number, takers, encoder, tracks);
        lists[at].end_turn(script, updates);
    }

    /// Lists what is wanted, and strikes out the debts that this pays.
    #[inline(always)]
    fn collect(&mut self, list: &List, is_chosen: impl Fn(Slot) -> Seats) {
        let Updates { slots, wants, aged, all_aged, .. } = self.updates;
        let present = self.plans.calm | self.plans.rationed;
        list.entries().for_each(|(slot, _)| slots.insert(slot));
        // The slots are far apart, so their waits for memory had better overlap.
        for slot in slots.iter() {
            self.seen.expect(slot);
            self.owed.expect(slot);
        }
        let mut entries = list.entries();
        let mut next = entries.next();
        wants.clear();
        for slot in slots.iter() {
            let had = next.take_if(|entry| entry.0 == slot).map_or(0, |(_, seats)| {
                next = entries.next();
                seats
            });
            let seen = self.seen.get(slot) & present;
            let (chosen, owed) = (is_chosen(slot) & seen, self.owed.get(slot) & seen);
            let aged = aged.had(self.owed, slot) | *all_aged;
            self.owed.set(slot, owed & !chosen);
            let (paid, staying) = (owed & chosen, had & chosen);
            wants.push(Want { slot: slot as u32, track: 0, paid, aged, had, staying });
            wants.truncate(wants.len() - usize::from(paid | had == 0));
        }
        if self.plans.rationed != 0 && self.view.index.has_groups() {
            self.note_parents();
        }
    }

    /// An object is only as fresh as its ancestors. So theirs is the turn of whatever a frame says anything about.
    fn note_parents(&mut self) {
        for Want { slot, paid, .. } in &self.updates.wants {
            if let Some(parent) = self.candidates.parent_of(*slot as Slot) {
                self.updates.urgent.add(parent, paid & self.plans.rationed);
            }
        }
    }

    fn pay_urgent(&mut self) {
        let mut urgent = std::mem::take(&mut self.updates.urgent);
        self.candidates.add_ancestors(&mut urgent);
        urgent.any(&mut self.updates.slots);
        self.collect(&List::default(), |slot| urgent.get(slot));
        self.pay_plainly();
        self.updates.urgent = urgent;
    }

    fn pay_plainly(&mut self) {
        let Updates { wants, plain, .. } = self.updates;
        for &Want { slot, paid, aged, .. } in &*wants {
            note_plain(plain, self.candidates.key(slot as Slot), paid, aged);
        }
    }

    /// Writes the script of a list's turn for its `takers`, and pays any others plainly. Returns it, and how
    /// many updates its symbols bring.
    fn compose(
        &mut self,
        list: u8,
        takers: Seats,
        encoder: &mut Encoder,
        tracks: &mut Tracks,
    ) -> (&mut Script, u32) {
        let Self { view, candidates, since, .. } = *self;
        let Updates { wants, plain, scripts, script_count, news, by_symbols, .. } = self.updates;
        for want in wants.iter().filter(|it| it.staying | it.paid != 0) {
            encoder.expect(tracks, want.slot as Slot);
            candidates.expect_key(want.slot as Slot);
        }
        for want in wants.iter_mut().filter(|it| it.staying | it.paid & takers != 0) {
            want.track = encoder.want(tracks, want.slot as Slot, candidates.key(want.slot as Slot));
        }
        encoder.encode(tracks, &view.objects, &view.index);
        let uncleared = tracks.uncleared(&self.plans.clearances);
        *script_count += 1;
        scripts.resize_with(scripts.len().max(*script_count), Script::default);
        let script = &mut scripts[*script_count - 1];
        script.begin(list);
        by_symbols.clear();
        for &Want { slot, track, paid, aged, had, staying } in &*wants {
            let (slot, mut kept, mut by_symbol) = (slot as Slot, 0, 0);
            if staying | paid & takers != 0 && encoder.symbol(track).is_moving {
                let symbol = encoder.symbol(track);
                let takers = if symbol.is_private { takers & !uncleared } else { takers };
                kept = if symbol.is_for_followers() { staying & takers } else { 0 };
                script.carry_on(kept, symbol, encoder);
                let inserted = paid & takers & !kept;
                if inserted != 0 {
                    let (key, is_aged) = (candidates.key(slot), aged & inserted != 0);
                    let age = view.records.age(view.now - since[usize::from(is_aged)]);
                    let drift = view.objects.entry(key).history.drift(age);
                    script.insert(inserted, |to| tracks.predictor(track).insertion(key, drift, to));
                }
                script.note_entry(slot, kept | inserted);
                // New data needs a record, and then the symbol is no news.
                by_symbol = match symbol.data_changed {
                    step if step <= since[1] => paid & takers,
                    step if step <= since[0] => paid & takers & !aged,
                    _ => 0,
                };
                by_symbols.push(by_symbol);
            }
            script.remove(had & !kept);
            if paid != by_symbol {
                note_plain(plain, candidates.key(slot), paid & !by_symbol, aged);
            }
        }
        let mut counter = Counter::default();
        counter.add(by_symbols);
        let counts = counter.counts();
        news.iter_mut().zip(counts).for_each(|(news, count)| *news += count);
        (script, counts.into_iter().sum())
    }
}

#[inline(always)]
fn note_plain(plain: &mut [[Vec<Key>; 2]; SEATS], key: Key, seats: Seats, aged: Seats) {
    each_seat(seats).for_each(|seat| plain[seat % SEATS][(aged >> seat & 1) as usize].push(key));
}
