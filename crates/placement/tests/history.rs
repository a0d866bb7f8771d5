//! When two histories contradict each other, the one that should stand doesn't always.

use meridian_placement::{Admission, Comparison, ForcedRecovery, History};

fn grown_onto(folders: &[u64]) -> History {
    let mut history = History::default();
    for &folder in folders {
        history.add_server(Admission { folder, was_world_running: true });
    }
    history
}

#[test]
#[should_panic(expected = "known issue L15")]
fn a_world_outlasts_its_first_servers_backup_however_far_that_has_grown() {
    let (world, restored) = (grown_onto(&[1, 2, 3]), grown_onto(&[1, 4, 5, 6]));
    assert_eq!(world.compare(&restored), Comparison::Overruling, "known issue L15");
}

#[test]
#[should_panic(expected = "known issue L15")]
fn the_later_of_two_recoveries_stands_although_its_operators_clock_was_behind() {
    let [earlier, later] = [(1, 5000), (2, 4000)].map(|(id, at_ms)| {
        let mut history = grown_onto(&[1, 2, 3]);
        history.add_recovery(ForcedRecovery { id, at_ms, number: 1, ..Default::default() });
        history
    });
    assert_eq!(later.compare(&earlier), Comparison::Overruling, "known issue L15");
}
