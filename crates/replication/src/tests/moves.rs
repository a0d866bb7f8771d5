//! Every way in which a region can move away and leave old copies behind, as disks lie in turn.
//!
//! A log is only the number of moves that it has seen. Whether an old one may restart the region
//! is asked of the real rules, for every set of servers that it might hear.

use meridian_world::ServerId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    domains::Domains,
    entry::Position,
    survey::{Report, Survey},
    voters::ReplicaId,
};

const SERVERS: usize = 5;
const NO_FORK: &str = "no old copy restarts the region";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Disk {
    Empty,
    Copy { moves: usize },
    Horizon { moves: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The voters, at first and after each move.
    history: Vec<[usize; 3]>,
    disks: [Disk; SERVERS],
    /// For each server, the newest on its map. They join the cluster in the order of their ids.
    newest: [usize; SERVERS],
    /// The server whose disk lied, until the region is whole again.
    liar: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// One voter makes way for another, and one of the three hears nothing of it.
    Move {
        leaver: usize,
        joiner: usize,
        laggard: usize,
    },
    /// A voter catches up, or another server is dismissed.
    HearLeader(usize),
    ReadMap(usize),
    Lie(usize, Disk),
    Forgive,
    /// A leader that doesn't know of its deposal fills an empty disk.
    Teach {
        teacher: usize,
        learner: usize,
    },
}

/// A rule left out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    OnlyMembersAreAsked,
    AnOldMapIsTrusted,
    ADeposedLeaderTeaches,
}

struct Moving {
    most_moves: usize,
    flaw: Option<Flaw>,
}

impl State {
    fn latest(&self) -> Disk {
        Disk::Copy { moves: self.history.len() - 1 }
    }

    fn voters(&self) -> [usize; 3] {
        self.history[self.history.len() - 1]
    }

    fn last_to_join(&self) -> usize {
        self.history.iter().flatten().copied().fold(0, usize::max)
    }

    fn is_whole(&self) -> bool {
        self.voters().iter().all(|voter| self.disks[*voter] == self.latest())
    }

    fn shift(&mut self, leaver: usize, joiner: usize, laggard: usize) -> Option<()> {
        let voters = self.voters();
        let majority = voters.into_iter().filter(|voter| *voter != laggard);
        let is_possible = !voters.contains(&joiner)
            && joiner <= self.last_to_join() + 1
            && majority.clone().all(|voter| self.disks[voter] == self.latest());
        is_possible.then_some(())?;
        let mut next = voters.map(|voter| if voter == leaver { joiner } else { voter });
        next.sort_unstable();
        self.history.push(next);
        for server in majority.chain([joiner]) {
            (self.disks[server], self.newest[server]) = (self.latest(), self.last_to_join());
        }
        Some(())
    }

    fn hear_leader(&mut self, server: usize) -> Option<()> {
        let (is_voter, moves) = (self.voters().contains(&server), self.history.len() - 1);
        (is_voter || (self.is_whole() && matches!(self.disks[server], Disk::Copy { .. }))).then(
            || self.disks[server] = if is_voter { self.latest() } else { Disk::Horizon { moves } },
        )
    }

    /// An old disk brings its old map. An empty one must ask the directory who it is.
    fn lie(&mut self, server: usize, disk: Disk) -> Option<()> {
        self.liar.replace(server).is_none_or(|liar| liar == server).then_some(())?;
        self.newest[server] = match disk {
            Disk::Empty => self.last_to_join(),
            Disk::Copy { moves } | Disk::Horizon { moves } => {
                let past = &self.history[..=moves];
                past.iter().any(|voters| voters.contains(&server)).then_some(())?;
                past.iter().flatten().copied().fold(0, usize::max)
            }
        };
        self.disks[server] = disk;
        Some(())
    }

    /// A former member that has forgotten the region looks well, and nobody tells it what it knew.
    fn forgive(&mut self) -> Option<()> {
        let liar = self.liar.take()?;
        let has_old_copy =
            matches!(self.disks[liar], Disk::Copy { .. }) && self.disks[liar] != self.latest();
        (self.is_whole() && !has_old_copy && self.newest[liar] == self.last_to_join()).then_some(())
    }
}

impl Moving {
    fn report(&self, state: &State, server: usize) -> Report {
        let position = match state.disks[server] {
            Disk::Empty => Position::NONE,
            Disk::Copy { moves } | Disk::Horizon { moves } => {
                Position { term: 1, index: 1 + moves as u64 }
            }
        };
        let is_map_hidden =
            matches!(self.flaw, Some(Flaw::OnlyMembersAreAsked | Flaw::AnOldMapIsTrusted));
        Report {
            replica: replica_on(server),
            term: 1,
            position,
            has_copy: matches!(state.disks[server], Disk::Copy { .. }),
            alone_since: None,
            is_preferred: false,
            is_voter: false,
            has_leader: false,
            is_saving: false,
            newest_server: ServerId(if is_map_hidden { 0 } else { state.newest[server] as u32 }),
        }
    }

    /// Whether `bidder` would restart the region if it heard those of `mask`, and had no placement
    /// to help it.
    fn would_restart(&self, state: &State, bidder: usize, mask: usize) -> bool {
        let Disk::Copy { moves } = state.disks[bidder] else { return false };
        let known = 0..=state.newest[bidder];
        let heard = known.clone().filter(|server| *server != bidder && mask >> server & 1 == 1);
        let is_asked = |_: &usize| self.flaw != Some(Flaw::OnlyMembersAreAsked);
        let servers: Vec<_> = known.filter(is_asked).map(|id| ServerId(id as u32)).collect();
        let survey = Survey {
            own: self.report(state, bidder),
            others: heard.map(|server| self.report(state, server)).collect(),
            voter_sets: vec![state.history[moves].map(replica_on)[..].into()],
            placement: &[],
            servers: &servers,
            unprompted: Vec::new(),
            witnesses: Vec::new(),
            newest_voters_at: Position::NONE,
            unlisted: None,
            domains: &Domains::default(),
            has_waited: true,
            is_unused: false,
            is_passed_over: false,
        };
        survey.obstacle().is_none()
    }
}

fn replica_on(server: usize) -> ReplicaId {
    ReplicaId::any_on(ServerId(server as u32))
}

impl Model for Moving {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let disk = |server| if server < 3 { Disk::Copy { moves: 0 } } else { Disk::Empty };
        let (disks, newest) = (std::array::from_fn(disk), [2; SERVERS]);
        vec![State { history: vec![[0, 1, 2]], disks, newest, liar: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Forgive);
        for server in 0..=state.last_to_join() {
            steps.extend([Step::HearLeader(server), Step::ReadMap(server)]);
            steps.push(Step::Lie(server, Disk::Empty));
            for moves in 0..state.history.len() - 1 {
                let disks = [Disk::Copy { moves }, Disk::Horizon { moves }];
                steps.extend(disks.map(|disk| Step::Lie(server, disk)));
            }
            if self.flaw == Some(Flaw::ADeposedLeaderTeaches) {
                steps.extend((0..SERVERS).map(|teacher| Step::Teach { teacher, learner: server }));
            }
        }
        for joiner in (0..SERVERS).filter(|_| state.history.len() <= self.most_moves) {
            for leaver in state.voters() {
                steps.extend(state.voters().map(|laggard| Step::Move { leaver, joiner, laggard }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Move { leaver, joiner, laggard } => state.shift(leaver, joiner, laggard)?,
            Step::HearLeader(server) => state.hear_leader(server)?,
            Step::ReadMap(server) => state.newest[server] = state.last_to_join(),
            Step::Lie(server, disk) => state.lie(server, disk)?,
            Step::Forgive => state.forgive()?,
            Step::Teach { teacher, learner } => {
                (state.disks[learner] == Disk::Empty).then_some(())?;
                state.disks[learner] = state.disks[teacher];
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |model, state| {
                let mut old = (0..SERVERS).filter(|server| state.disks[*server] != state.latest());
                !old.any(|old| (0..1 << SERVERS).any(|mask| model.would_restart(state, old, mask)))
            }),
            Property::<Self>::sometimes("its voters alone restart a region", |model, state| {
                state.voters() == [2, 3, 4] && model.would_restart(state, 4, 0b11100)
            }),
        ]
    }
}

#[test]
fn no_old_copy_restarts_a_region_that_has_moved() {
    let checker = Moving { most_moves: 3, flaw: None }.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_weakened_rule_lets_one() {
    for flaw in [Flaw::OnlyMembersAreAsked, Flaw::AnOldMapIsTrusted, Flaw::ADeposedLeaderTeaches] {
        let checker = Moving { most_moves: 3, flaw: Some(flaw) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{flaw:?}: {:?}", checker.assert_any_discovery(NO_FORK).into_actions());
    }
}
