//! Every interleaving of restarts, a lying disk, rejoining and recovery, on three servers.
//!
//! Raft is cut down to atomic elections and whole-log replication, and any step may happen at any
//! time, as if every timeout were wrong. Who may bid and who may promise are the real rules.

use meridian_world::ServerId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    domains::Domains,
    entry::Position,
    survey::{Fence, Report, Survey},
    voters::{ReplicaId, is_majority},
};

const SERVERS: std::ops::Range<usize> = 0..3;
const NO_FORK: &str = "nothing committed is lost or forked";

/// For each server, which of its lives is meant, if any.
type Lives = [Option<u8>; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// None for data, which its term and place identify.
    voters: Option<Lives>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Duty {
    Following,
    Bidding {
        surveyed: Lives,
        promised: Lives,
    },
    /// `acked`: who holds the whole log. It outlasts their restarts, as a late message would.
    Leading {
        acked: Lives,
        reopening: Option<Lives>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Server {
    life: u8,
    term: u8,
    log: Vec<Entry>,
    commit: usize,
    duty: Duty,
}

/// How many more of each step may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    restarts: u8,
    lies: u8,
    elections: u8,
    bids: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; 3],
    budget: Budget,
    /// The server whose disk lied, until it votes again.
    liar: Option<usize>,
    committed: Vec<Entry>,
    has_forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Restart(usize),
    RollBack { server: usize, kept: usize },
    Elect { candidate: usize, voter: usize },
    Replicate { leader: usize, follower: usize },
    Commit(usize),
    Swap { leader: usize, learner: usize },
    Bid(usize),
    Promise { bidder: usize, server: usize },
}

/// A rule left out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    RestartKeepsItsId,
    RecoveryHearsOnlyAMajority,
    PromiseIsUnchecked,
}

struct Rejoining {
    budget: Budget,
    flaw: Option<Flaw>,
}

impl Server {
    fn position(&self) -> Position {
        let term = self.log.last().map_or(0, |entry| entry.term.into());
        Position { term, index: self.log.len() as u64 }
    }

    fn voters(&self) -> Lives {
        self.log[..self.commit].iter().rev().find_map(|entry| entry.voters).unwrap_or_default()
    }

    fn members(&self) -> Vec<usize> {
        let later = self.log[self.commit..].iter().filter_map(|entry| entry.voters);
        let named: Vec<_> = later.chain([self.voters()]).collect();
        SERVERS.filter(|server| named.iter().any(|voters| voters[*server].is_some())).collect()
    }

    fn report(&self, server: usize) -> Report {
        Report {
            replica: ReplicaId::any_on(ServerId(server as u32)),
            term: self.term.into(),
            position: self.position(),
            has_copy: !self.log.is_empty(),
            alone_since: None,
            is_preferred: false,
            is_voter: false,
            has_leader: false,
            is_saving: false,
            newest_server: ServerId(0),
        }
    }

    fn retire(&mut self, term: u8) {
        (self.life, self.term, self.duty) = (self.life + 1, term, Duty::Following);
    }

    /// Leads on with one more entry, which nobody else holds yet.
    fn append(&mut self, voters: Option<Lives>, reopening: Option<Lives>) {
        self.log.push(Entry { term: self.term, voters });
        self.duty = Duty::Leading { acked: Lives::default(), reopening };
    }
}

impl Rejoining {
    fn restart(&self, state: &mut State, server: usize) {
        let server = &mut state.servers[server];
        server.retire(server.term);
        server.life -= u8::from(self.flaw == Some(Flaw::RestartKeepsItsId));
    }

    fn roll_back(&self, state: &mut State, server: usize, kept: usize) -> Option<()> {
        spend(&mut state.budget.lies)?;
        require(state.liar.replace(server).is_none_or(|liar| liar == server))?;
        let disk = &mut state.servers[server];
        disk.log.truncate(kept);
        (disk.term, disk.commit) = (disk.position().term as u8, disk.commit.min(kept));
        self.restart(state, server);
        Some(())
    }

    fn bid(&self, state: &mut State, bidder: usize) -> Option<()> {
        spend(&mut state.budget.bids)?;
        let mut members = state.servers[bidder].members();
        if self.flaw == Some(Flaw::RecoveryHearsOnlyAMajority) {
            members.retain(|server| *server != (bidder + 1) % 3);
        }
        let others = || members.iter().copied().filter(|server| *server != bidder);
        let survey = Survey {
            own: state.servers[bidder].report(bidder),
            others: others().map(|server| state.servers[server].report(server)).collect(),
            voter_sets: vec![
                members.iter().map(|server| ReplicaId::any_on(ServerId(*server as u32))).collect(),
            ],
            placement: &[],
            servers: &[],
            unprompted: Vec::new(),
            witnesses: Vec::new(),
            newest_voters_at: Position::NONE,
            unlisted: None,
            domains: &Domains::default(),
            has_waited: true,
            is_unused: false,
            is_passed_over: false,
        };
        require(survey.obstacle().is_none())?;
        let (mut surveyed, mut promised) = (Lives::default(), Lives::default());
        others().for_each(|server| surveyed[server] = Some(state.servers[server].life));
        let own = &mut state.servers[bidder];
        own.retire(survey.highest_term() as u8 + 1);
        promised[bidder] = Some(own.life);
        own.duty = Duty::Bidding { surveyed, promised };
        Some(())
    }

    fn promise(&self, bidder: &mut Server, server: &mut Server, at: usize) -> Option<()> {
        let fence = Fence { term: bidder.term.into(), position: bidder.position() };
        let Duty::Bidding { surveyed, promised } = &mut bidder.duty else { return None };
        require(surveyed[at].take()? == server.life)?;
        require(server.report(at).admits(fence) || self.flaw == Some(Flaw::PromiseIsUnchecked))?;
        server.retire(bidder.term);
        promised[at] = Some(server.life);
        if *surveyed == Lives::default() {
            let voters = Some(*promised);
            bidder.append(voters, voters);
        }
        Some(())
    }
}

/// The new leader's first entry stands for data.
fn elect(state: &mut State, candidate_at: usize, voter_at: usize) -> Option<()> {
    spend(&mut state.budget.elections)?;
    let [candidate, voter] = state.servers.get_disjoint_mut([candidate_at, voter_at]).ok()?;
    let voters = candidate.voters();
    require(voters[candidate_at] == Some(candidate.life) && voters[voter_at] == Some(voter.life))?;
    require(voter.term <= candidate.term && voter.position() <= candidate.position())?;
    candidate.term += 1;
    (voter.term, voter.duty) = (candidate.term, Duty::Following);
    candidate.append(None, None);
    Some(())
}

fn replicate(leader: &mut Server, follower: &mut Server, at: usize) -> Option<()> {
    let Duty::Leading { acked, reopening } = &mut leader.duty else { return None };
    require(follower.term <= leader.term)?;
    require(reopening.is_none_or(|voters| voters[at] == Some(follower.life)))?;
    acked[at] = Some(follower.life);
    follower.commit = follower.commit.max(leader.commit).min(leader.log.len());
    (follower.term, follower.log, follower.duty) =
        (leader.term, leader.log.clone(), Duty::Following);
    Some(())
}

fn commit(state: &mut State, at: usize) -> Option<()> {
    let leader = &mut state.servers[at];
    let Duty::Leading { mut acked, reopening } = leader.duty else { return None };
    acked[at] = Some(leader.life);
    let voters = reopening.unwrap_or(leader.voters());
    let all = voters.iter().flatten().count();
    let count = SERVERS.filter(|at| voters[*at].is_some() && voters[*at] == acked[*at]).count();
    require(leader.commit < leader.log.len())?;
    require(if reopening.is_some() { count == all } else { is_majority(count, all) })?;
    leader.commit = leader.log.len();
    leader.duty = Duty::Leading { acked, reopening: None };
    state.has_forked |= leader.log.iter().zip(&state.committed).any(|(ours, known)| ours != known);
    if leader.log.len() > state.committed.len() {
        state.committed = leader.log.clone();
    }
    let voters = leader.voters();
    state.liar.take_if(|liar| {
        voters[*liar] == Some(state.servers[*liar].life) && !state.servers[*liar].log.is_empty()
    });
    Some(())
}

/// Takes the next step in replacing a voter with the learner that has caught up on its server.
fn swap(leader: &mut Server, learner: usize) -> Option<()> {
    let Duty::Leading { acked, reopening: None } = leader.duty else { return None };
    let mut voters = leader.voters();
    require(leader.commit == leader.log.len() && acked[learner] > voters[learner])?;
    voters[learner] = if voters[learner].is_some() { None } else { acked[learner] };
    require(voters.iter().flatten().count() >= 2)?;
    leader.append(Some(voters), None);
    Some(())
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|less| *left = less)
}

impl Model for Rejoining {
    type State = State;
    type Action = Step;

    /// Server 0 leads, and has one entry of data that it has sent to nobody.
    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry { term: 1, voters: Some([Some(0); 3]) }];
        let founder =
            Server { life: 0, term: 1, log: log.clone(), commit: 1, duty: Duty::Following };
        let mut servers = [(); 3].map(|()| founder.clone());
        (servers[0].term, servers[1].term) = (2, 2);
        servers[0].append(None, None);
        vec![State { servers, budget: self.budget, liar: None, committed: log, has_forked: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for a in SERVERS {
            steps.extend([Step::Restart(a), Step::Commit(a), Step::Bid(a)]);
            steps.extend(
                (0..=state.servers[a].log.len()).map(|kept| Step::RollBack { server: a, kept }),
            );
            for b in SERVERS.filter(|b| *b != a) {
                steps.push(Step::Elect { candidate: a, voter: b });
                steps.push(Step::Replicate { leader: a, follower: b });
                steps.push(Step::Swap { leader: a, learner: b });
                steps.push(Step::Promise { bidder: a, server: b });
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Restart(server) => {
                spend(&mut state.budget.restarts).map(|()| self.restart(&mut state, server))
            }
            Step::RollBack { server, kept } => self.roll_back(&mut state, server, kept),
            Step::Elect { candidate, voter } => elect(&mut state, candidate, voter),
            Step::Replicate { leader, follower: at } => {
                let [leader, follower] = state.servers.get_disjoint_mut([leader, at]).ok()?;
                replicate(leader, follower, at)
            }
            Step::Commit(leader) => commit(&mut state, leader),
            Step::Swap { leader, learner } => swap(&mut state.servers[leader], learner),
            Step::Bid(bidder) => self.bid(&mut state, bidder),
            Step::Promise { bidder, server: at } => {
                let [bidder, server] = state.servers.get_disjoint_mut([bidder, at]).ok()?;
                self.promise(bidder, server, at)
            }
        }?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn newest_voters(state: &State) -> impl Iterator<Item = Option<u8>> {
            state.committed.iter().rev().find_map(|entry| entry.voters).into_iter().flatten()
        }
        vec![
            Property::<Self>::always(NO_FORK, |_, state| !state.has_forked),
            Property::<Self>::sometimes("one server rejoins", |_, state| {
                newest_voters(state).eq([Some(0), Some(1), Some(0)])
            }),
            Property::<Self>::sometimes("all recover after a lie", |model, state| {
                state.budget.lies < model.budget.lies
                    && newest_voters(state).all(|life| life > Some(0))
            }),
        ]
    }
}

fn check(budget: Budget) {
    let checker = Rejoining { budget, flaw: None }.checker().threads(2).spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_interleaving_loses_a_committed_entry() {
    check(Budget { restarts: 0, lies: 1, elections: 1, bids: 2 });
    check(Budget { restarts: 1, lies: 1, elections: 0, bids: 2 });
    check(Budget { restarts: 1, lies: 1, elections: 1, bids: 1 });
}

#[test]
#[ignore = "takes over a minute"]
fn nor_does_any_with_more_faults() {
    check(Budget { restarts: 1, lies: 1, elections: 1, bids: 2 });
    check(Budget { restarts: 2, lies: 1, elections: 1, bids: 1 });
    check(Budget { restarts: 1, lies: 2, elections: 1, bids: 1 });
}

#[test]
fn each_weakened_rule_loses_one() {
    let budget = Budget { restarts: 1, lies: 1, elections: 1, bids: 1 };
    for flaw in
        [Flaw::RestartKeepsItsId, Flaw::RecoveryHearsOnlyAMajority, Flaw::PromiseIsUnchecked]
    {
        let checker = Rejoining { budget, flaw: Some(flaw) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{flaw:?}: {:?}", checker.assert_any_discovery(NO_FORK).into_actions());
    }
}
