//! Which updates each viewer of a row gets in one turn, and by which way.
//!
//! All the seats are dealt with together, one object at a time. The near objects come first, then those that look
//! largest, then each lot whose turn it is. A seat that follows the [list](crate::updates::lists) for those gets
//! symbols, and any other gets plain records. Either pays the debt, so no version is sent twice as a record.

use std::hint::select_unpredictable;

use meridian_index::{
    Bit, Block, Candidates, Mask, Masks, Outline, SEATS, Seats, Slot, accelerated, each_seat,
};

use crate::{
    Step, View,
    ration::rota::each_lot,
    seating::districts::District,
    updates::{
        composer::{Composer, Notes, Plain, Want},
        lists::{self, List},
        plans::Plans,
        script::Script,
        tracks::Symbols,
    },
};

/// How many blocks ahead of their use their words are fetched.
const BLOCKS_AHEAD: usize = 4;

/// The objects that matter most to each rationed seat.
#[derive(Debug, Default)]
pub(crate) struct Favourites {
    pub nearest: Masks,
    pub largest: Masks,
}

/// Which seats are to have an object in one turn, of those that see it.
#[derive(Clone, Copy)]
struct Rule<'a> {
    /// These are to have every object.
    all: Seats,
    /// These are to have it too, and then those are not.
    also: Option<&'a Masks>,
    except: Option<&'a Masks>,
}

/// Each seat's updates. It is also the working memory for choosing them.
#[derive(Debug, Default)]
pub(crate) struct Updates {
    pub plain: Plain,
    /// The first so many are this turn's.
    scripts: Vec<Script>,
    script_count: usize,
    /// By seat, how many updates only a symbol brings.
    pub news: Vec<u32>,
    /// What was owed after the last turn already, and the seats for which that can't be told.
    pub aged: Outline,
    pub all_aged: Seats,
    /// What can't wait for its turn.
    pub urgent: Masks,
    /// The first so many are those of the list that has its turn.
    wants: Vec<Want>,
    want_count: usize,
    notes: Notes,
    slots: Mask,
    blocks: Vec<(usize, u64)>,
}

impl Updates {
    pub fn scripts(&self) -> &[Script] {
        &self.scripts[..self.script_count]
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
    pub fn make(mut self, favourites: &Favourites, mut lists: Option<(&District, &mut Vec<List>)>) {
        let (plans, Favourites { nearest, largest }) = (self.plans, favourites);
        let offer = lists.as_ref().and_then(|(district, _)| district.offer());
        self.updates.script_count = 0;
        self.updates.news.clear();
        self.updates.news.resize(SEATS, 0);
        for seat in each_seat(plans.calm | plans.rationed) {
            self.updates.plain.0[seat].iter_mut().for_each(Vec::clear);
        }
        if plans.calm == 0 { nearest } else { &*self.owed }.any(&mut self.updates.slots);
        let rule = Rule { all: plans.calm, also: Some(nearest), except: None };
        self.take_turn(lists::NEAR, plans.calm | plans.nearest, lists.as_mut(), rule);
        if plans.largest != 0 {
            largest.any(&mut self.updates.slots);
            let rule = Rule { all: 0, also: Some(largest), except: Some(nearest) };
            self.take_turn(lists::LARGEST, plans.largest & plans.in_step, lists.as_mut(), rule);
        }
        if plans.sweeping != 0 {
            self.owed.any(&mut self.updates.slots);
            let rule = Rule { all: plans.sweeping, also: None, except: Some(nearest) };
            self.take_turn(lists::SWEPT, plans.sweeping & plans.in_step, lists.as_mut(), rule);
        }
        for lot in each_lot(plans.any_lots) {
            self.candidates.lot(lot, &mut self.updates.slots);
            let is_offered = offer.is_some_and(|it| it.lots >> lot & 1 == 1);
            let willing = if is_offered { plans.in_step } else { 0 };
            let rule = Rule { all: plans.lots[usize::from(lot)], also: None, except: None };
            self.take_turn(lists::FIRST_LOT + lot, willing, lists.as_mut(), rule);
        }
        if plans.rationed != 0 {
            self.pay_urgent();
        }
    }

    /// Pays those debts among `slots` that are chosen for each seat, by a list for the `willing` that can.
    fn take_turn(
        &mut self,
        number: u8,
        willing: Seats,
        lists: Option<&mut (&District, &mut Vec<List>)>,
        rule: Rule,
    ) {
        let (willing, at) = (willing & self.plans.packing, usize::from(number));
        let Some((district, lists)) = lists.filter(|_| willing != 0) else {
            self.collect(&List::default(), rule);
            return self.pay_plainly();
        };
        lists.resize_with(lists.len().max(at + 1), List::default);
        // Only a calm seat is owed thousands of its near list.
        let is_calm = number == lists::NEAR && willing & self.plans.calm != 0;
        let likely = is_calm.then_some((&self.updates.slots, self.candidates));
        let symbols = district.tracks(number).open(number, likely, self.view);
        lists[at].fit_to(self.candidates.slot_count());
        let takers = lists[at].begin_turn(symbols, [willing, self.plans.punctual]);
        self.collect(&lists[at], rule);
        self.end_turn((number, &mut lists[at]), takers, symbols);
    }

    /// Writes the script of a list's turn for its `takers`, and pays any others plainly.
    fn end_turn(&mut self, (number, list): (u8, &mut List), takers: Seats, symbols: &Symbols) {
        let Self { view, plans, since, .. } = *self;
        let Updates { plain, scripts, script_count, news, wants, want_count, notes, .. } =
            self.updates;
        *script_count += 1;
        scripts.resize_with(scripts.len().max(*script_count), Script::default);
        let script = &mut scripts[*script_count - 1];
        script.begin(number);
        let composer = Composer::new(view, (plans, since), takers, symbols);
        let (entries, counts) = composer.compose(&wants[..*want_count], (script, plain), notes);
        news.iter_mut().zip(counts).for_each(|(news, count)| *news += count);
        list.end_turn(script, entries, counts.into_iter().sum());
    }

    /// Lists what is wanted, and strikes out the debts that this pays.
    #[inline(never)]
    fn collect(&mut self, list: &List, rule: Rule) {
        let Rule { all, also, except } = rule;
        if self.plans.rationed == 0 {
            accelerated(
                #[inline(always)]
                || {
                    self.list_wants::<true>(
                        list,
                        Rule { all: Seats::MAX, also: None, except: None },
                    )
                },
            );
            return self.owed.clear();
        }
        // Each is compiled for itself.
        match (also, except) {
            (None, None) => accelerated(
                #[inline(always)]
                || self.list_wants::<false>(list, Rule { all, also: None, except: None }),
            ),
            (Some(also), None) => accelerated(
                #[inline(always)]
                || self.list_wants::<false>(list, Rule { all, also: Some(also), except: None }),
            ),
            _ => accelerated(
                #[inline(always)]
                || self.list_wants::<false>(list, rule),
            ),
        }
        if self.view.index.has_groups() {
            self.note_parents();
        }
    }

    /// It goes by blocks of slots, so that each of the masks is looked up once for all of a block.
    #[inline(always)]
    fn list_wants<const ARE_ALL_PAID: bool>(&mut self, list: &List, rule: Rule) {
        let Self { candidates, plans, seen, ref mut owed, .. } = *self;
        let Updates { slots: wanted, blocks, wants, aged, all_aged, .. } = self.updates;
        let ((entries, followers), present) = (list.entries_and_end(), plans.calm | plans.rationed);
        owed.restrict(wanted);
        wanted.insert_all(entries[..entries.len() - 1].iter().map(|entry| entry.slot as Slot));
        wants.resize(wants.len().max(wanted.len()), Want::default());
        let (blocks, all_aged) = (wanted.blocks(blocks), *all_aged);
        let (wants, mut next, mut count) = (wants.as_mut_slice(), 0, 0);
        for (number, &(at, among)) in blocks.iter().enumerate() {
            let (keys, seen) = (candidates.keys(at), seen.block(at));
            let [also, except] =
                [rule.also.map(|it| it.block(at)), rule.except.map(|it| it.block(at))];
            // A crowd's blocks are far apart, so their waits for memory had better overlap.
            if !ARE_ALL_PAID && let Some(&(later, among)) = blocks.get(number + BLOCKS_AHEAD) {
                owed.expect_opening(later, among);
                candidates.expect_keys(later, among);
            }
            let (mut open, closed) = match ARE_ALL_PAID {
                true => (None, Some(owed.block(at))),
                false => (Some(owed.open(at, among, aged)), None),
            };
            let (earlier, mut left) = (aged.head(at), among);
            while let Some(bit) = Bit::pop(&mut left) {
                let get = |block: Option<Block>| block.map_or(0, |it| it.at(bit));
                let (entry, slot) = (&entries[next], (at * SEATS + bit.number()) as u32);
                let is_listed = entry.slot == slot;
                next += usize::from(is_listed);
                let had = select_unpredictable(is_listed, entry.seats & followers, 0);
                let (key, seeing) = (keys(bit), seen.at(bit) & present);
                let chosen = seeing & (rule.all | get(also)) & !get(except);
                let [owing, aged] = match &mut open {
                    Some(open) => open.leave_to(bit, seeing & !chosen),
                    None => closed.map_or([0; 2], |it| it.at_with(bit, earlier)),
                };
                let (paid, staying) =
                    (owing & chosen, select_unpredictable(entry.key == key, had & chosen, 0));
                wants[count] = Want { slot, key, paid, aged: aged | all_aged, had, staying };
                count += usize::from(paid | had != 0);
            }
        }
        self.updates.want_count = count;
    }

    /// An object is only as fresh as its ancestors. So theirs is the turn of whatever a frame says anything about.
    fn note_parents(&mut self) {
        for Want { slot, paid, .. } in &self.updates.wants[..self.updates.want_count] {
            if let Some(parent) = self.candidates.parent_of(*slot as Slot) {
                self.updates.urgent.add(parent, paid & self.plans.rationed);
            }
        }
    }

    fn pay_urgent(&mut self) {
        let mut urgent = std::mem::take(&mut self.updates.urgent);
        self.candidates.add_ancestors(&mut urgent);
        urgent.any(&mut self.updates.slots);
        self.collect(&List::default(), Rule { all: 0, also: Some(&urgent), except: None });
        self.pay_plainly();
        self.updates.urgent = urgent;
    }

    fn pay_plainly(&mut self) {
        let Updates { wants, want_count, plain, .. } = self.updates;
        for &Want { key, paid, aged, .. } in &wants[..*want_count] {
            plain.add(key, paid, aged);
        }
    }
}
