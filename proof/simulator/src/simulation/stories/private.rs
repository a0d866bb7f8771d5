//! Private properties reach their player in time, and nobody else can tell that they change.

use meridian_access::Grant;

use super::*;

const ADA: usize = 1;
const BOB: usize = 2;
const PAYMENTS: u64 = 40;

/// Ada and Bob stand together, each connected to one of these servers. A service pays Ada every 100 ms, if it `pays`.
fn market(doors: [usize; 2], pays: bool) -> (Scenario, ObjectId) {
    let mut scenario = Scenario { has_economy: true, ..Scenario::strip(4, 4, 7) };
    let mut ids = scenario.ids_of(RegionId(0));
    let [ada, bob, stall] = [(); 3].map(|()| ids.next().unwrap());
    let mut bank = Role::default();
    bank.create(after_opening(0), stall, spot(RegionId(0), 0), 1000);
    for gold in (1..=PAYMENTS).filter(|_| pays) {
        let value = vec![gold as u8; gold as usize];
        bank.submit(
            after_opening(2000 + 100 * gold),
            ada,
            Edit::Update(Patch::of_private([(0, value)])),
        );
    }
    scenario.roles.push(bank);
    for ((name, avatar), door) in [("ada", ada), ("bob", bob)].into_iter().zip(doors) {
        scenario.roles.push(Role {
            grant: Some(Grant {
                avatar: Some(avatar),
                ..Grant::new(name, meridian_access::Role::Player)
            }),
            entrance: Some(door),
            ignores_transfers: true,
            ..Role::viewer(after_opening(0), avatar, spot(RegionId(0), 1000))
        });
    }
    scenario.quiet = after_opening(2000 + 100 * PAYMENTS);
    scenario.healed = scenario.quiet;
    (scenario, ada)
}

fn gold(simulation: &Simulation, client: usize) -> u64 {
    simulation.clients.private_of(client).get(0).len() as u64
}

#[test]
fn a_player_is_told_within_250_ms_on_whichever_server_its_view_is() {
    for door in 0..4 {
        let (scenario, _) = market([door, 0], true);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for paid in 1..=PAYMENTS {
            simulation.play_until(after_opening(2000 + 100 * paid + 250));
            assert!(gold(&simulation, ADA) >= paid, "payment {paid}, by server {door}");
            assert_eq!(gold(&simulation, BOB), 0);
        }
    }
}

#[test]
fn a_bystander_is_sent_no_frame_for_them() {
    let [with, without] = [true, false].map(|pays| {
        let (scenario, ada) = market([0, 1], pays);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(after_opening(2000));
        let before = simulation.clients.frame_bytes(BOB);
        simulation.play_until(after_opening(8000));
        assert!(simulation.clients.holds(BOB, ada) && before > 0);
        assert_eq!(gold(&simulation, ADA) > 0, pays);
        simulation.clients.frame_bytes(BOB) - before
    });
    assert_eq!(with, without);
}

#[test]
fn a_player_has_the_last_of_them_whichever_server_fails_and_however() {
    for (victim, blow) in (0..4).flat_map(|victim| Blow::ALL.map(|blow| (victim, blow))) {
        let (mut scenario, _) = market([1, 2], true);
        scenario.roles[ADA].entrance = None;
        scenario.strike(blow, &[victim], after_opening(5900), Duration::from_secs(6));
        let verdict = Simulation::new(&scenario).run();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &format!("{blow:?} {victim}"));
        assert_eq!(verdict.coverage["private properties: viewers that ended with some"], 1);
    }
}
