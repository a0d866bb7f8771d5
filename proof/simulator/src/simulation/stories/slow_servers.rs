//! One server with a slow network or disk gives its work away, and says why. If all are slow, none does.

use meridian_world::{Cause, ServerId};
use rayon::prelude::*;

use super::{slow_disks::town, *};

const SERVERS: usize = 5;
const SLOW_FROM_MS: u64 = 6000;
const END_MS: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
enum Defect {
    /// Milliseconds each way.
    Links(u64),
    /// The quickest fsync, in milliseconds.
    Disk(u32),
}

const DEFECTS: [Defect; 6] = {
    use Defect::*;
    [Links(25), Links(150), Links(400), Disk(30), Disk(100), Disk(600)]
};

fn town_with(defect: Defect, servers: Vec<usize>, luck: u64) -> Scenario {
    let mut scenario = town(SERVERS, luck);
    (scenario.healed, scenario.quiet) = (after_opening(END_MS), after_opening(END_MS));
    scenario
        .roles
        .iter_mut()
        .for_each(|role| role.cues.retain(|(at, _)| *at < after_opening(END_MS)));
    let fault = match defect {
        Defect::Links(ms) => Fault::SlowLinks { servers, delay: Duration::from_millis(ms) },
        Defect::Disk(ms) => Fault::SlowDisk { servers, most_fsync_ms: 4 * ms },
    };
    scenario.faults.push((after_opening(SLOW_FROM_MS)..scenario.healed, fault));
    scenario
}

fn causes(simulation: &Simulation) -> Vec<Option<Cause>> {
    let processes = simulation.servers.iter().flat_map(|server| &server.process);
    processes.map(|process| process.host.counters().slow_for).collect()
}

#[test]
fn its_work_has_moved_within_3_s_and_its_copies_soon_after() {
    DEFECTS.into_par_iter().enumerate().for_each(|(luck, defect)| {
        let scenario = town_with(defect, vec![0], luck as u64);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(after_opening(SLOW_FROM_MS + 3000));
        let cause = if let Defect::Links(_) = defect { Cause::Network } else { Cause::Disk };
        assert_eq!(causes(&simulation), [Some(cause), None, None, None, None], "{defect:?}");
        let hosts = || simulation.servers[1..].iter().map(|it| &it.process.as_ref().unwrap().host);
        assert_eq!(hosts().flat_map(|it| it.owned_regions()).count(), SERVERS, "{defect:?}");

        simulation.play_until(after_opening(SLOW_FROM_MS + 6000));
        let hosts = simulation.servers[1..].iter().map(|it| &it.process.as_ref().unwrap().host);
        let voters =
            Vec::from_iter(hosts.flat_map(|it| it.replicas().status()).flat_map(|it| it.voters));
        assert!(!voters.contains(&ServerId(0)), "{defect:?}");
        let verdict = simulation.finish();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &scenario.to_string());
    });
}

#[test]
fn so_a_crash_beside_it_costs_no_more_than_any_other() {
    DEFECTS.into_par_iter().enumerate().for_each(|(luck, defect)| {
        let servers = town(SERVERS, luck as u64).placement().swap_remove(0);
        let mut scenario = town_with(defect, vec![servers[2]], luck as u64);
        let from = after_opening(SLOW_FROM_MS + 4000);
        scenario.strike(Blow::Kill, &servers[..1], from, scenario.healed - from);
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "{scenario}{verdict}");
    });
}

#[test]
fn an_owner_goes_on_committing_while_its_disk_awaits_the_verdict() {
    (0..3).into_par_iter().for_each(|luck| {
        let verdict = town_with(Defect::Disk(100), vec![0], luck).run();
        assert_eq!(verdict.report.as_ref().unwrap().longest_pause_ms, 0.0, "{verdict}");
    });
}

#[test]
fn nothing_moves_while_all_share_the_defect() {
    DEFECTS[..4].par_iter().for_each(|&defect| {
        let scenario = town_with(defect, (0..SERVERS).collect(), 0);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for ms in (SLOW_FROM_MS..END_MS).step_by(100) {
            simulation.play_until(after_opening(ms));
            assert_eq!(causes(&simulation), [None; SERVERS], "{defect:?} at {ms} ms");
        }
    });
}
