//! A ban holds while region 0 is stopped, and keeps nobody else out.

use meridian_access::Grant;
use meridian_world::{Ban, Ruling};

use super::*;
use crate::scenario::hostile::Deed;

const BANNED_MS: u64 = 1000;
const LOGINS_MS: u64 = 12_000;

/// Eve is banned, and region 0 stops a moment later. She and Ada then log in at one server, which perhaps
/// `restarts` first. Returns whether each is in the world.
fn admitted(stops_ms: u64, restarts: bool) -> [bool; 2] {
    admitted_at(LOGINS_MS, stops_ms, restarts)
}

fn admitted_at(logins_ms: u64, stops_ms: u64, restarts: bool) -> [bool; 2] {
    let mut scenario = Scenario::strip(7, 7, stops_ms);
    let placement = scenario.placement();
    let victims = &placement[0][..2];
    let is_spared = |servers: &Vec<usize>| servers.iter().all(|it| !victims.contains(it));
    let here = placement.iter().position(is_spared).expect("some region is on other servers");
    let (here, door) = (RegionId(here as u32), placement[here][0]);

    let mut ids = scenario.ids_of(here);
    let mut warden = Role { entrance: Some(door), ..Role::default() };
    warden.create(after_opening(0), ids.next().unwrap(), spot(here, 0), 1000);
    scenario.roles.push(warden);
    let avatars = ["eve", "ada"].map(|name| {
        let avatar = ids.next().unwrap();
        let grant = Grant::new(name, meridian_access::Role::Player);
        scenario.roles.push(Role {
            grant: Some(Grant { avatar: Some(avatar), ..grant }),
            entrance: Some(door),
            ignores_transfers: true,
            ..Role::viewer(after_opening(logins_ms), avatar, spot(here, 0))
        });
        avatar
    });
    if restarts {
        scenario.strike(Blow::Kill, &[door], after_opening(3000), Duration::from_secs(1));
    }
    scenario.strike(Blow::Kill, victims, after_opening(stops_ms), Duration::from_secs(20));

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(BANNED_MS));
    let ban = Ban { account: "eve".into(), until_s: Ban::FOR_GOOD_S, reason: String::new() };
    simulation.do_deed(0, &scenario.roles[0], Deed::Rule(Ruling::Ban(ban)));
    simulation.flush_client(0);
    simulation.play_until(after_opening(logins_ms + 2000));
    assert!(!simulation.clients.is_running(1) || simulation.clients.holds(1, avatars[0]));
    [0, 1].map(|player| simulation.clients.holds(1 + player, avatars[player]))
}

#[test]
fn a_server_that_starts_while_region_0_is_stopped_knows_who_is_banned() {
    assert_eq!(admitted(BANNED_MS + 1500, true), [false, true]);
}

#[test]
fn a_ban_holds_though_region_0_stops_before_the_servers_have_read_it() {
    assert_eq!(admitted(BANNED_MS + 100, false), [false, true]);
}

#[test]
fn and_does_so_within_two_seconds() {
    assert_eq!(admitted_at(BANNED_MS + 2000, BANNED_MS + 150, false), [false, true]);
}
