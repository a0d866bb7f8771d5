//! The edge index, driven as a server drives it.

use meridian_index::{Eye, Index, Look, Party, Seat, Seats, Square};
use meridian_world::HashMap;

use super::{Answer, Contender, Tick, Trace};

pub struct Edge {
    index: Index,
    eyes: Vec<(Eye, Option<Seating>)>,
    /// Each with the seats that are taken.
    parties: HashMap<Square, Vec<(Party, Seats)>>,
    look: Look,
}

#[derive(Clone, Copy)]
struct Seating {
    square: Square,
    party: usize,
    seat: Seat,
}

impl Seating {
    fn take(square: Square, parties: &mut Vec<(Party, Seats)>) -> Self {
        let party = parties.iter().position(|it| it.1 != Seats::MAX).unwrap_or(parties.len());
        parties.resize_with(parties.len().max(party + 1), Default::default);
        let seat = parties[party].1.trailing_ones() as Seat;
        parties[party].1 |= 1 << seat;
        Self { square, party, seat }
    }
}

impl Edge {
    pub fn new(trace: &Trace) -> Self {
        let eyes = (0..trace.viewer_count).map(|_| Default::default()).collect();
        let (parties, look) = Default::default();
        Self { index: Index::new(&trace.world), eyes, parties, look }
    }
}

impl Contender for Edge {
    fn warm_up(&mut self, ticks: &[Tick]) {
        for tick in ticks {
            self.play(tick, &mut vec![Answer::default(); tick.viewers.len()]);
        }
    }

    fn play(&mut self, tick: &Tick, answers: &mut [Answer]) {
        for &(key, pose) in &tick.changes {
            match pose {
                Some(pose) => self.index.set(key, pose.place, pose.size_mm),
                None => self.index.remove(key),
            }
        }
        self.index.advance();
        let mut eyes: Vec<_> = self.eyes.iter_mut().map(Some).collect();
        let mut by_cell = Vec::with_capacity(tick.viewers.len());
        for (at, viewer) in tick.viewers.iter().enumerate() {
            let (eye, seating) = eyes[viewer.number].take().expect("a viewer looks once a tick");
            if viewer.before.is_none() {
                *eye = Eye::default();
            }
            let home = self.index.home_for(viewer.after, seating.map(|it| it.square));
            eye.aim(viewer.after);
            eye.set_home(Some(home));
            let is_new = viewer.before.is_none() || seating.is_none_or(|it| it.square != home);
            if is_new {
                if let Some(old) = seating.take() {
                    self.parties.entry(old.square).or_default()[old.party].1 &= !(1 << old.seat);
                }
                *seating = Some(Seating::take(home, self.parties.entry(home).or_default()));
            }
            by_cell.push((seating.expect("it has just sat down"), is_new, at, eye));
        }
        by_cell.sort_unstable_by_key(|it| (it.0.square, it.0.party));
        // A server prepares a dozen cells at a step, so they are still in cache when it looks.
        for members in
            by_cell.chunk_by_mut(|a, b| (a.0.square, a.0.party) == (b.0.square, b.0.party))
        {
            let Seating { square, party, .. } = members[0].0;
            let (party, _) = &mut self.parties.entry(square).or_default()[party];
            self.index.prepare([&*members[0].3]);
            let candidates = self.index.candidates(members[0].3);
            let settled = members.iter().filter(|it| !it.1 && candidates.carries_on(party, it.3));
            let settled = settled.fold(0, |all, it| all | 1 << it.0.seat);
            let eyes = Vec::from_iter(members.iter().map(|it| (it.0.seat, &*it.3)));
            candidates.look(party, &eyes, settled, &mut self.look);
            for (seating, _, at, eye) in members {
                candidates.catch_up(seating.seat, eye, &mut self.look);
                self.look.entered().for_each(|key| answers[*at].note(key, false, true));
                self.look.left().for_each(|key| answers[*at].note(key, true, false));
            }
        }
    }
}
