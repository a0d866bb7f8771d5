//! Changes that take several hops, and regions that are slow over each.

use super::*;

const FAR: RegionId = RegionId(8);

/// The parent's creation has been sent on, and has gone after its record as this pursuit.
fn pursuing() -> (Stage, Batch) {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Elsewhere(LAND.home_of(PARENT))]);
    let [pursuit] = stage.flush();
    (stage, pursuit)
}

/// A child has set out for the parent, and this pursuit is after it.
fn visiting() -> (Stage, Batch) {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), FAR)]);
    stage.attach(2);
    let [attachment] = stage.flush();
    stage.answer(&attachment, vec![Answer::Forwarded(FAR)]);
    let [pursuit] = stage.flush();
    (stage, pursuit)
}

/// The visit has been in vain, which took so long to say. The parent has been summoned, and this is the next try.
fn trying_again(after: Duration) -> (Stage, Batch) {
    let (mut stage, pursuit) = visiting();
    stage.now = stage.now + after;
    stage.answer(&pursuit, vec![Answer::Seek(PARENT)]);
    let [summons] = stage.flush();
    assert!(matches!(summons.requests[0].operation, Operation::Summon { for_ms: 1.., .. }));
    stage.answer(&summons, vec![Answer::Located(FAR)]);
    let [attachment] = stage.flush();
    (stage, attachment)
}

fn change(batch: &Batch, nth: usize) -> &Submission {
    let Operation::Change(it) = &batch.requests[nth].operation else { panic!("{batch:?}") };
    it
}

#[test]
fn the_answer_to_an_overdue_pursuit_counts_however_often_that_has_been_repeated() {
    let (mut stage, pursuit) = pursuing();
    for _ in 0..3 {
        stage.now = stage.now + timing::FIRST_BATCH_PATIENCE;
        let [probe] = stage.flush();
        stage.answer(&probe, Vec::new());
        let [copy] = stage.flush();
        assert_eq!(copy.requests, pursuit.requests);
    }
    stage.answer(&pursuit, vec![Answer::Changed(Ok(Version(1)), FAR)]);
    assert_eq!(stage.front.replies, [(1, true)]);
}

#[test]
fn the_answer_to_a_pursuit_counts_though_another_region_has_changed_owner() {
    let (mut stage, pursuit) = pursuing();
    let other = LAND.regions().find(|&it| it != LAND.home_of(PARENT)).unwrap();
    stage.gateway.handle_new_owner(other, ServerId(1));
    let [_copy] = stage.flush();
    stage.answer(&pursuit, vec![Answer::Changed(Ok(Version(1)), FAR)]);
    assert_eq!(stage.front.replies, [(1, true)]);
}

#[test]
fn a_visit_that_came_too_late_to_one_slow_region_is_allowed_longer() {
    let allowed = |took| change(&trying_again(took).1, 0).stretch.of(timing::EXCURSION_TIME);
    assert_eq!(allowed(timing::DEADLINE), timing::EXCURSION_TIME);
    assert_eq!(allowed(2 * timing::EXCURSION_TIME), 4 * timing::EXCURSION_TIME);
}

#[test]
fn a_summoned_parent_is_let_go_if_its_child_is_refused_before_it_sets_out() {
    let (mut stage, attachment) = trying_again(timing::STEP);
    stage.answer(&attachment, vec![Answer::Changed(Err(Refusal::UnknownId), RegionId(0))]);
    let [dismissal] = stage.flush();
    assert_eq!(dismissal.requests[0].operation, Operation::Summon { id: PARENT, for_ms: 0 });
}

#[test]
fn an_attachment_that_waits_behind_another_goes_by_the_mirrors_newest_word() {
    let (mut stage, mut pursuit) = visiting();
    stage.attach(3);
    for region in [RegionId(4), RegionId(5)] {
        stage.front.mirrored = Some(region);
        stage.answer(&pursuit, vec![Answer::Elsewhere(FAR); pursuit.requests.len()]);
        [pursuit] = stage.flush();
        assert_eq!(change(&pursuit, 1).lead, Lead::InOrBeyond(region));
    }
}
