//! Which servers hold the other copies of an owner's regions.
//!
//! All of an owner's regions have the same followers, and those are followed by that owner in turn
//! where they can be. So a step's entries go to two servers, in one packet each, however many regions
//! there are, and each side's packets carry the other's TCP acknowledgements.

use std::cmp::Reverse;

use meridian_world::HashSet;
use smallvec::SmallVec;

use crate::{COPIES, Servers, Site, blocks::Blocks};

/// A change of follower copies a whole block. That is worth it only between two servers whose numbers
/// of copies differ by more than the mean over this.
const TOLERANCE: usize = 8;

/// The followers of every owner, while they are being chosen.
pub(crate) struct Followers<'a> {
    blocks: &'a Blocks<'a>,
    sites: &'a [Site<'a>],
    /// For each server, the servers that follow it.
    chosen: Vec<SmallVec<[usize; COPIES - 1]>>,
    /// For each server, how many copies it holds, with those that it owns.
    counts: Vec<usize>,
    /// How many followers an owner has.
    seats: usize,
}

impl<'a> Followers<'a> {
    /// Places every region's copies, leaving them where they are `held` unless that is uneven.
    pub fn place(blocks: &'a Blocks, sites: &'a [Site], held: &[Vec<usize>]) -> Vec<Servers> {
        let domains: HashSet<_> = sites.iter().map(|site| site.domain).collect();
        let mut this = Self {
            blocks,
            sites,
            chosen: vec![SmallVec::new(); sites.len()],
            counts: (0..sites.len()).map(|server| blocks.size(server)).collect(),
            seats: domains.len().min(COPIES) - 1,
        };
        this.keep(held);
        (0..sites.len()).for_each(|owner| this.fill(owner));
        while (0..sites.len()).filter(|&server| this.take_share(server)).count() > 0 {}
        this.placement()
    }

    /// Keeps as a follower each server that has copies of most of a block.
    fn keep(&mut self, held: &[Vec<usize>]) {
        let owned = self.blocks.owners.iter().zip(held);
        let mut pairs = Vec::from_iter(
            owned.flat_map(|(&owner, held)| held.iter().map(move |&server| (owner, server))),
        );
        pairs.sort_unstable();
        let mut claims = Vec::from_iter(pairs.chunk_by(|a, b| a == b).map(|it| (it.len(), it[0])));
        claims.sort_by_key(|&(copies, _)| Reverse(copies));
        for (copies, (owner, server)) in claims {
            if 2 * copies > self.blocks.size(owner) && self.has_seat_for(owner, server) {
                self.seat(owner, server);
            }
        }
    }

    /// Gives `owner` the followers that it lacks: those with room, then those that it can follow in
    /// turn, and then the nearest.
    fn fill(&mut self, owner: usize) {
        let share = self.total_copies().div_ceil(self.sites.len());
        while self.has_free_seat(owner) {
            let excess = |this: &Self, owner: usize, server: usize| {
                (this.counts[server] + this.blocks.size(owner)).saturating_sub(share)
            };
            let candidates = (0..self.sites.len()).filter(|&it| self.has_seat_for(owner, it));
            let best = candidates.min_by_key(|&server| {
                let is_mutual =
                    self.chosen[server].contains(&owner) || self.has_seat_for(server, owner);
                (excess(self, owner, server), !is_mutual, self.blocks.gap(owner, server))
            });
            let best = best.expect("there is a domain for every copy");
            self.seat(owner, best);
            if self.has_seat_for(best, owner) && excess(self, best, owner) == 0 {
                self.seat(best, owner);
            }
        }
    }

    /// Has `light` take one seat from a fuller server, or exchange it for that of a smaller block.
    /// Says whether it did. Either lowers the sum of the counts' squares, so this comes to an end.
    fn take_share(&mut self, light: usize) -> bool {
        let tolerance = (self.total_copies() / self.sites.len() / TOLERANCE).max(1);
        let gap = |heavy: usize| self.counts[heavy].saturating_sub(self.counts[light]);
        let size = |owner: usize| self.blocks.size(owner);
        let owners = || 0..self.sites.len();
        let own_seats = Vec::from_iter(owners().filter(|&it| self.chosen[it].contains(&light)));
        let seats =
            owners().flat_map(|owner| self.chosen[owner].iter().map(move |&it| (owner, it)));
        let seats = seats.filter(|&(owner, heavy)| {
            gap(heavy) > tolerance && self.may_replace(owner, heavy, light)
        });
        let trades = seats.filter_map(|(owner, heavy)| {
            if size(owner) < gap(heavy) {
                return Some((owner, heavy, None));
            }
            let helps = |&other: &usize| {
                (1..gap(heavy)).contains(&size(owner).saturating_sub(size(other)))
                    && self.may_replace(other, light, heavy)
            };
            own_seats.iter().copied().find(helps).map(|other| (owner, heavy, Some(other)))
        });
        let best = trades.min_by_key(|&(owner, heavy, other)| {
            (other.is_some(), Reverse(gap(heavy)), self.blocks.gap(owner, light))
        });
        let Some((owner, heavy, other)) = best else { return false };
        self.replace(owner, heavy, light);
        if let Some(other) = other {
            self.replace(other, light, heavy);
        }
        true
    }

    /// The followers take turns in second place, so that each inherits a part of a dead owner's block.
    fn placement(&mut self) -> Vec<Servers> {
        self.chosen.iter_mut().for_each(|followers| followers.sort_unstable());
        let mut turns = vec![0; self.sites.len()];
        let place = |&owner: &usize| {
            let (followers, size) = (&self.chosen[owner], self.blocks.size(owner));
            let first = turns[owner] * followers.len() / size;
            turns[owner] += 1;
            let in_order = followers[first..].iter().chain(&followers[..first]);
            [&owner].into_iter().chain(in_order).map(|&server| self.sites[server].id).collect()
        };
        self.blocks.owners.iter().map(place).collect()
    }

    fn total_copies(&self) -> usize {
        self.blocks.owners.len() * (1 + self.seats)
    }

    fn has_free_seat(&self, owner: usize) -> bool {
        self.blocks.size(owner) > 0 && self.chosen[owner].len() < self.seats
    }

    fn has_seat_for(&self, owner: usize, server: usize) -> bool {
        self.has_free_seat(owner) && self.rival(owner, server).is_none()
    }

    fn may_replace(&self, owner: usize, old: usize, new: usize) -> bool {
        self.rival(owner, new).is_none_or(|rival| rival == old)
    }

    /// Which of `owner` and its followers is in the domain of `server`, if any is.
    fn rival(&self, owner: usize, server: usize) -> Option<usize> {
        let mut holders = [owner].into_iter().chain(self.chosen[owner].iter().copied());
        holders.find(|&holder| self.sites[holder].domain == self.sites[server].domain)
    }

    fn seat(&mut self, owner: usize, server: usize) {
        self.chosen[owner].push(server);
        self.counts[server] += self.blocks.size(owner);
    }

    fn replace(&mut self, owner: usize, old: usize, new: usize) {
        self.chosen[owner].retain(|it| *it != old);
        self.counts[old] -= self.blocks.size(owner);
        self.seat(owner, new);
    }
}
