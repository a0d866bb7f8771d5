use std::time::Duration;

use meridian_world::{Land, Moment, RegionId, ServerId, Stamp, timing};

use crate::{RegionState, Router, Tenure};

const LAND: Land = Land { columns: 2, rows: 1, region_side_mm: 1000 };
const REGION: RegionId = RegionId(1);

struct Cluster {
    routers: Vec<Router>,
    now: Moment,
    sent: usize,
}

impl Cluster {
    /// Three servers, of which server 1 owns the region.
    fn new() -> Self {
        let mut cluster =
            Self { routers: Vec::from_iter((0..3).map(start)), now: Moment(0), sent: 0 };
        cluster.claim(1, 0, 10);
        cluster.exchange();
        cluster
    }

    fn claim(&mut self, server: usize, lineage: u64, began: u64) {
        self.routers[server].claim(self.now, REGION, Tenure { lineage, began: Stamp(began) });
    }

    fn exchange(&mut self) {
        for from in [0, 1, 2, 0, 1, 2] {
            while let Some((to, claims)) = self.routers[from].poll_claims() {
                self.routers[to.0 as usize].handle_claims(self.now, ServerId(from as u32), &claims);
                self.sent += 1;
            }
        }
    }

    fn lose_claims(&mut self, from: usize) {
        while self.routers[from].poll_claims().is_some() {}
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + timing::STEP;
            self.routers.iter_mut().for_each(|router| router.handle_tick(self.now));
            self.exchange();
        }
    }

    /// As server 0 has it.
    fn state(&mut self) -> RegionState {
        self.exchange();
        self.routers[0].table().state(REGION)
    }
}

fn start(id: u32) -> Router {
    let mut router = Router::new(ServerId(id), id.into(), &LAND, Moment(0));
    router.set_reachable(Moment(0), &Vec::from_iter((0..3).filter(|&it| it != id).map(ServerId)));
    router
}

fn owned(server: u32) -> RegionState {
    RegionState::Owned(ServerId(server))
}

#[test]
fn a_region_whose_owner_is_lost_elects_and_then_stops_and_has_a_new_owner_when_that_is_back() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.state(), owned(1));
    let before = cluster.routers[0].table().clone();
    cluster.routers[0].set_reachable(cluster.now, &[ServerId(2)]);
    cluster.run(timing::REGION_STOPPED_AFTER - timing::STEP);
    assert_eq!(cluster.state(), RegionState::Electing);
    cluster.run(timing::STEP);
    assert_eq!(cluster.state(), RegionState::Stopped);
    cluster.routers[0].set_reachable(cluster.now, &[ServerId(1), ServerId(2)]);
    assert_eq!(cluster.state(), owned(1));
    assert!(cluster.routers[0].table().new_owners(&before).eq([(REGION, ServerId(1))]));
}

#[test]
fn a_deposed_owner_is_not_believed_even_once_its_successor_has_gone() {
    let mut cluster = Cluster::new();
    cluster.claim(2, 0, 20);
    assert_eq!(cluster.state(), owned(2));
    cluster.routers[1].handle_loss(ServerId(0));
    assert_eq!(cluster.state(), owned(2));
    cluster.routers[2].resign(cluster.now, REGION);
    cluster.run(Duration::from_secs(2));
    assert_eq!(cluster.state(), RegionState::Electing);
}

#[test]
fn a_recovered_copy_wins_with_lower_stamps_and_the_old_lineage_never_does() {
    let mut cluster = Cluster::new();
    cluster.claim(2, 1, 5);
    assert_eq!(cluster.state(), owned(2));
    cluster.routers[2].resign(cluster.now, REGION);
    cluster.run(2 * timing::REGION_STOPPED_AFTER);
    assert_eq!(cluster.state(), RegionState::Stopped);
}

#[test]
fn a_server_that_restarts_unnoticed_owns_nothing_and_learns_who_does() {
    let mut cluster = Cluster::new();
    cluster.routers[0] = start(0);
    assert_eq!(cluster.state(), owned(1));
    cluster.routers[1] = Router::new(ServerId(1), 99, &LAND, cluster.now);
    cluster.routers[1].set_reachable(cluster.now, &[ServerId(0)]);
    assert_eq!(cluster.state(), RegionState::Electing);
}

#[test]
fn lost_claims_are_sent_again_at_once_if_the_loss_is_known_and_in_time_if_not() {
    for is_known in [true, false] {
        let mut cluster = Cluster::new();
        cluster.claim(2, 0, 20);
        cluster.lose_claims(2);
        assert_eq!(cluster.state(), owned(1));
        match is_known {
            true => cluster.routers[2].handle_loss(ServerId(0)),
            false => cluster.run(Duration::from_secs(1)),
        }
        assert_eq!(cluster.state(), owned(2));
    }
}

#[test]
fn claims_that_were_overtaken_are_ignored() {
    let mut cluster = Cluster::new();
    cluster.routers[1].resign(cluster.now, REGION);
    let (_, resignation) = cluster.routers[1].poll_claims().unwrap();
    cluster.claim(1, 0, 20);
    cluster.exchange();
    cluster.routers[0].handle_claims(cluster.now, ServerId(1), &resignation);
    assert_eq!(cluster.state(), owned(1));
}

#[test]
fn a_calm_cluster_says_little_and_keeps_its_table() {
    let mut cluster = Cluster::new();
    cluster.claim(1, 0, 10);
    cluster.routers[2].claim(cluster.now, RegionId(0), Tenure::default());
    cluster.exchange();
    assert!(cluster.routers[0].poll_change().is_some());
    cluster.sent = 0;
    cluster.run(Duration::from_secs(10));
    assert_eq!(cluster.sent, 3 * 20);
    assert!(cluster.routers[0].poll_change().is_none());
}
