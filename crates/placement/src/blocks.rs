//! Which server owns which regions.
//!
//! A server's viewers stand in its block, and its feeds come from the block and from around it.
//! So the shorter the borders between blocks, the less crosses the network.

use std::cmp::Reverse;

use meridian_world::Land;

/// A cut of the land into one block for each server.
pub(crate) struct Blocks<'a> {
    land: Land,
    loads: &'a [u64],
    /// For each region, its server.
    pub owners: Vec<usize>,
    /// For each server, the sums over its block.
    totals: Vec<Total>,
}

#[derive(Clone, Copy, Default)]
struct Total {
    regions: u64,
    load: u64,
    position: [u64; 2],
}

/// What a region's move must make more even.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Loads,
    /// A server has come or gone. That is no reason to pass regions between all the others.
    LoadsAndSizes,
}

impl<'a> Blocks<'a> {
    /// Each move searches the whole land. When more are needed, cutting afresh is as good.
    const MAX_MOVES: usize = 1024;

    /// Mends the blocks that `held` describes, unless that leaves them too ragged. The `orphans`
    /// are the regions whose owners have gone, in rising order.
    pub fn choose(
        land: Land,
        loads: &'a [u64],
        servers: usize,
        held: &[Vec<usize>],
        orphans: &[usize],
    ) -> Self {
        let blank =
            || Self { land, loads, owners: Vec::new(), totals: vec![Total::default(); servers] };
        let fresh = blank().cut(held);
        let mended = blank().mend(held, orphans);
        mended.filter(|mended| 2 * mended.border() <= 3 * fresh.border()).unwrap_or(fresh)
    }

    /// The blocks in which each region has this owner.
    pub fn with_owners(land: Land, loads: &'a [u64], servers: usize, owners: &[usize]) -> Self {
        let totals = vec![Total::default(); servers];
        let mut blocks = Self { land, loads, owners: vec![0; owners.len()], totals };
        owners.iter().enumerate().for_each(|(region, &server)| blocks.give(region, server));
        blocks
    }

    /// Cuts the land afresh, and gives each block to the server that holds most of it.
    fn cut(mut self, held: &[Vec<usize>]) -> Self {
        let mut blocks = Vec::new();
        self.bisect((0..self.loads.len()).collect(), self.totals.len(), &mut blocks);
        let mut claims = Vec::new();
        for (block, regions) in blocks.iter().enumerate() {
            let mut strengths = vec![0; self.totals.len()];
            for (rank, &server) in regions.iter().flat_map(|&r| held[r].iter().enumerate()) {
                strengths[server] += if rank == 0 { 4 } else { 1 };
            }
            claims.extend((0..).zip(strengths).map(|(server, n)| (Reverse(n), block, server)));
        }
        claims.sort_unstable();

        self.owners = vec![0; self.loads.len()];
        for (_, block, server) in claims {
            if self.totals[server].regions == 0 {
                blocks[block].drain(..).for_each(|region| self.give(region, server));
            }
        }
        self.level(Aim::Loads);
        self
    }

    /// Splits `regions` across their longer side, by load, until there are `parts` blocks.
    fn bisect(&self, mut regions: Vec<usize>, parts: usize, blocks: &mut Vec<Vec<usize>>) {
        if parts == 1 {
            return blocks.push(regions);
        } else if regions.len() <= parts {
            return blocks.extend(regions.into_iter().map(|region| vec![region]));
        }
        let extent = |axis: usize| {
            let along = || regions.iter().map(|&region| self.position(region)[axis]);
            along().max().unwrap_or(0) - along().min().unwrap_or(0)
        };
        let axis = usize::from(extent(1) > extent(0));
        regions.sort_by_key(|&region| (self.position(region)[axis], region));

        let (first, second) = (parts / 2, parts - parts / 2);
        let total: u64 = regions.iter().map(|&region| self.loads[region]).sum();
        let mut sum = 0;
        let within_share = regions.iter().take_while(|&&region| {
            sum += self.loads[region];
            (2 * sum - self.loads[region]) * parts as u64 <= 2 * total * first as u64
        });
        let split = within_share.count().clamp(first, regions.len() - second);
        let rest = regions.split_off(split);
        self.bisect(regions, first, blocks);
        self.bisect(rest, second, blocks);
    }

    /// Leaves each region with its owner, gives each orphan to the lightest of its followers and its
    /// neighbours' owners, and then evens the loads.
    fn mend(mut self, held: &[Vec<usize>], orphans: &[usize]) -> Option<Self> {
        self.owners = vec![0; held.len()];
        for (region, servers) in held.iter().enumerate() {
            self.give(region, *servers.first()?);
        }
        orphans.iter().for_each(|&region| self.take_away(region));
        for &region in orphans {
            let beside = self.neighbours(region).map(|it| self.owners[it]);
            let heirs = held[region].iter().copied().chain(beside);
            let heir = heirs.min_by_key(|&server| self.totals[server].load)?;
            self.give(region, heir);
        }
        let has_newcomer = self.totals.iter().any(|total| total.regions == 0);
        let aim = if has_newcomer || !orphans.is_empty() { Aim::LoadsAndSizes } else { Aim::Loads };
        self.level(aim).then_some(self)
    }

    /// Moves regions to the lightest server while that helps, and says whether it finished.
    fn level(&mut self, aim: Aim) -> bool {
        for _ in 0..Self::MAX_MOVES {
            let Some((region, server)) = self.best_move(aim) else { return true };
            self.take_away(region);
            self.give(region, server);
        }
        false
    }

    fn best_move(&self, aim: Aim) -> Option<(usize, usize)> {
        let load = |server: usize| self.totals[server].load;
        let lightest = (0..self.totals.len()).min_by_key(|&server| load(server))?;
        let mean = self.loads.iter().sum::<u64>() / self.totals.len() as u64;
        // A move that all but swaps two servers' loads isn't worth its cost.
        let helps = |&region: &usize| {
            let owner = self.owners[region];
            4 * (load(owner) - load(lightest)) > 5 * self.loads[region].max(1)
                && (aim == Aim::Loads || self.size(owner) > self.size(lightest) + 1)
        };
        let region = (0..self.owners.len()).filter(helps).min_by_key(|&region| {
            let owner = self.owners[region];
            let attachment = self.neighbours(region).filter(|&n| self.owners[n] == owner).count();
            (load(owner) <= mean, self.distance(region, lightest), Reverse(load(owner)), attachment)
        })?;
        Some((region, lightest))
    }

    fn give(&mut self, region: usize, server: usize) {
        let [x, y] = self.position(region);
        let total = &mut self.totals[server];
        total.regions += 1;
        total.load += self.loads[region];
        total.position = [total.position[0] + x, total.position[1] + y];
        self.owners[region] = server;
    }

    fn take_away(&mut self, region: usize) {
        let [x, y] = self.position(region);
        let total = &mut self.totals[self.owners[region]];
        total.regions -= 1;
        total.load -= self.loads[region];
        total.position = [total.position[0] - x, total.position[1] - y];
    }

    /// How many regions `server` owns.
    pub fn size(&self, server: usize) -> usize {
        self.totals[server].regions as usize
    }

    /// Orders regions by distance from the middle of `server`'s block. No block is near them all.
    pub fn distance(&self, region: usize, server: usize) -> u64 {
        let Total { regions, position, .. } = self.totals[server];
        let gap = |axis: usize| {
            let quarters = 4 * (self.position(region)[axis] * regions).abs_diff(position[axis]);
            quarters.checked_div(regions).unwrap_or(0)
        };
        gap(0).pow(2) + gap(1).pow(2)
    }

    /// Orders servers by how far the middles of their blocks are from that of `owner`'s.
    pub fn gap(&self, owner: usize, server: usize) -> u64 {
        let middle = |server: usize, axis: usize| {
            let Total { regions, position, .. } = self.totals[server];
            (4 * position[axis]).checked_div(regions)
        };
        let gap =
            |axis| middle(owner, axis).zip(middle(server, axis)).map_or(0, |(a, b)| a.abs_diff(b));
        gap(0).pow(2) + gap(1).pow(2)
    }

    /// The length of all borders between blocks, counted from both sides.
    fn border(&self) -> usize {
        let foreign = |region: usize| {
            self.neighbours(region).filter(|&n| self.owners[n] != self.owners[region]).count()
        };
        (0..self.owners.len()).map(foreign).sum()
    }

    fn position(&self, region: usize) -> [u64; 2] {
        let columns = u64::from(self.land.columns);
        [region as u64 % columns, region as u64 / columns]
    }

    fn neighbours(&self, region: usize) -> impl Iterator<Item = usize> + use<> {
        let columns = self.land.columns as usize;
        let column = region % columns;
        let sides = [
            (column > 0).then(|| region - 1),
            (column + 1 < columns).then_some(region + 1),
            region.checked_sub(columns),
            Some(region + columns).filter(|&below| below < self.loads.len()),
        ];
        sides.into_iter().flatten()
    }
}
