//! Which servers hold the copies of a region beside its owner's.
//!
//! The second server of a region is its standby: it serves the region's viewers when the owner is
//! gone. Standbys are near, since they mirror part of the region already, and a block has several.

use meridian_world::{HashMap, HashSet};

use crate::{COPIES, Servers, Site, blocks::Blocks};

/// How many standbys share a block, where there are as many.
const STANDBYS: usize = 4;

/// The copies of every region, while they are being placed.
pub(crate) struct Copies<'a> {
    blocks: &'a Blocks<'a>,
    sites: &'a [Site<'a>],
    /// For each region, its servers, the owner first.
    holders: Vec<Vec<usize>>,
    /// For each server, how many copies it holds.
    counts: Vec<usize>,
    copies: usize,
}

/// How many of an owner's regions each standby has.
type Inheritance = HashMap<(usize, usize), usize>;

impl<'a> Copies<'a> {
    /// Places the copies, leaving them where they are `held` unless that is uneven.
    pub fn place(blocks: &'a Blocks, sites: &'a [Site], held: &[Vec<usize>]) -> Vec<Servers> {
        let domains: HashSet<_> = sites.iter().map(|site| site.domain).collect();
        let mut this = Self {
            blocks,
            sites,
            holders: vec![Vec::new(); held.len()],
            counts: vec![0; sites.len()],
            copies: domains.len().min(COPIES),
        };
        for (region, held) in held.iter().enumerate() {
            this.add(region, blocks.owners[region]);
            for &server in held {
                if this.holders[region].len() < this.copies && this.rival(region, server).is_none()
                {
                    this.add(region, server);
                }
            }
        }
        (1..this.copies).for_each(|rank| this.fill(rank));
        while (0..sites.len()).filter(|&server| this.take_share(server)).count() > 0 {}
        this.order_standbys();
        let ids = |holders: &Vec<usize>| holders.iter().map(|&server| sites[server].id).collect();
        this.holders.iter().map(ids).collect()
    }

    /// Gives a copy of this rank to each region that lacks one.
    fn fill(&mut self, rank: usize) {
        let share = (self.holders.len() * (rank + 1)).div_ceil(self.sites.len());
        let mut inheritance = Inheritance::default();
        for region in 0..self.holders.len() {
            let owner = self.holders[region][0];
            if self.holders[region].len() == rank {
                let best = (0..self.sites.len())
                    .filter(|&server| self.rival(region, server).is_none())
                    .min_by_key(|&server| {
                        let inherits = inheritance.get(&(owner, server)).copied().unwrap_or(0);
                        let excess = (self.counts[server] + 1).saturating_sub(share);
                        let distance = self.blocks.distance(region, server);
                        (inherits / self.portion(owner), excess, distance, self.counts[server])
                    });
                self.add(region, best.expect("there is a domain for every copy"));
            }
            *inheritance.entry((owner, self.holders[region][rank])).or_default() += 1;
        }
    }

    /// Moves copies to `server` from fuller ones, nearest first, and says whether any moved.
    fn take_share(&mut self, server: usize) -> bool {
        let mean = self.holders.len() * self.copies / self.sites.len();
        let before = self.counts[server];
        if before > mean || self.counts.iter().all(|&count| count <= before + 1) {
            return false;
        }
        let mut regions: Vec<usize> = (0..self.holders.len()).collect();
        regions.sort_by_cached_key(|&region| self.blocks.distance(region, server));
        for region in regions {
            let count = |rank: usize| self.counts[self.holders[region][rank]];
            let fullest = (1..self.copies).max_by_key(|&rank| count(rank));
            if let Some(rank) = self.rival(region, server).or(fullest)
                && rank > 0
                && self.counts[server] <= mean
                && count(rank) > (self.counts[server] + 1).max(mean)
            {
                self.counts[self.holders[region].remove(rank)] -= 1;
                self.add(region, server);
            }
        }
        self.counts[server] > before
    }

    /// Lets the third server be the standby wherever the second has its portion of the block.
    fn order_standbys(&mut self) {
        let mut inheritance = Inheritance::default();
        for region in 0..self.holders.len() {
            let [owner, second, third] = self.holders[region][..] else { continue };
            let portions = |standby| {
                inheritance.get(&(owner, standby)).copied().unwrap_or(0) / self.portion(owner)
            };
            if portions(third) < portions(second) {
                self.holders[region].swap(1, 2);
            }
            *inheritance.entry((owner, self.holders[region][1])).or_default() += 1;
        }
    }

    /// One standby's fair part of `owner`'s block.
    fn portion(&self, owner: usize) -> usize {
        (self.blocks.size(owner) / (self.sites.len() - 1).clamp(1, STANDBYS)).max(1)
    }

    /// The rank of the region's copy in `server`'s domain, if it has one there.
    fn rival(&self, region: usize, server: usize) -> Option<usize> {
        let domain = self.sites[server].domain;
        self.holders[region].iter().position(|&holder| self.sites[holder].domain == domain)
    }

    fn add(&mut self, region: usize, server: usize) {
        self.holders[region].push(server);
        self.counts[server] += 1;
    }
}
