//! Many events come at once, just before their object changes region.

use meridian_world::Emission;

use super::*;

#[test]
fn a_player_gets_or_is_told_of_each_event_that_its_avatar_emits_just_before_a_teleport() {
    for (count, bytes) in [(12, 1000), (200, 8), (300, 1000), (2000, 1000)] {
        let verdict = play(count, bytes, |_| None);
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &format!("{count} events: "));
    }
}

/// Such a burst takes longer than the deadline to commit.
#[test]
fn and_so_it_is_if_they_come_to_several_mebibytes() {
    assert_all_are_counted(|_| None);
}

#[test]
fn and_if_no_two_in_a_row_are_alike() {
    assert_all_are_counted(|number| Some(1000 + number));
}

fn assert_all_are_counted(radius_mm: fn(u32) -> Option<u32>) {
    let verdict = play(4000, 1000, radius_mm);
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
    let report = verdict.report.unwrap();
    assert_eq!(report.events_checked + report.events_dropped, 4 * 4000, "{report}");
}

fn play(count: u32, bytes: usize, radius_mm: fn(u32) -> Option<u32>) -> crate::Verdict {
    let mut scenario = Scenario::strip(6, 3, 1);
    let placement = scenario.placement();
    let far = (3..6).find(|&it| placement[it][0] != placement[0][0]).unwrap();
    let (avatar, levels) = (ObjectId(1000), [0, far as u32].map(|it| spot(RegionId(it), 0)));
    let mut game = Role::default();
    for round in 1..=4 {
        let at = after_opening(1530 * u64::from(round));
        for number in 0..count {
            let payload = (round * count + number).to_le_bytes().repeat(bytes / 4)[..].into();
            game.submit(
                at,
                avatar,
                Edit::Emit(
                    Emission { payload, radius_mm: radius_mm(number), ..Emission::default() }
                        .into(),
                ),
            );
        }
        game.move_to(at, avatar, levels[round as usize % 2]);
    }
    scenario.roles = vec![game, Role::viewer(after_opening(0), avatar, levels[0])];
    scenario.quiet = after_opening(7000);
    scenario.run()
}
