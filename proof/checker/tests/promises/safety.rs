//! The promises that hold whatever fails. Every story here is wholly excused, to no avail.

use meridian_checker::{Excuse, Promise::*, Scope};
use meridian_world::{Edit, ObjectId, Patch, Refusal, RegionId, Version};

use crate::story::*;

const CART: u64 = 2;
const FAR_CRATE: u64 = 3;
const GUEST: u64 = 4;

/// A cart rolls about in view, and a crate is moved where nobody sees it.
fn town() -> Story {
    let mut story = Story::new();
    story.run.excuses.push(Excuse { from: ms(0), until: ms(14_000), scope: Scope::Everything });
    story.write(500, CART, create(110_000));
    story.write(3000, CART, move_to(120_000));
    story.write(4000, CART, move_to(130_000));
    story.write(500, FAR_CRATE, create(250_000));
    story.write(3000, FAR_CRATE, move_to(260_000));
    story
}

#[test]
fn a_good_history_passes() {
    let report = town().serve().check(&[]);
    assert_eq!((report.changes_checked, report.timed_handoffs), (6, 1));
}

#[test]
fn an_acknowledged_change_that_is_not_stored_is_lost() {
    let mut story = town().serve();
    story.stored[2] = (RegionId(0), story.version(FAR_CRATE, 1));
    story.check(&[Lost]);
    story.stored.pop();
    story.check(&[Lost]);
}

#[test]
fn a_version_that_was_shown_and_then_rolled_back_is_lost() {
    let mut story = town();
    story.write(5000, CART, move_to(140_000)).answer = None;
    story.write(6000, AVATAR, move_to(300_000));
    story.quits.push((CART, 5010));
    let mut story = story.serve();
    story.check(&[]);
    story.stored[1].1 = story.version(CART, 3);
    story.check(&[Lost]);
}

#[test]
fn an_object_stored_by_two_regions_has_two_owners() {
    let mut story = town().serve();
    story.stored.push((RegionId(0), story.version(FAR_CRATE, 1)));
    story.check(&[TwoOwners]);
}

#[test]
fn one_version_given_to_two_changes_means_two_owners() {
    let mut story = town();
    story.submit(3001, FAR_CRATE, move_to(240_000), Some(Ok(Version(2)))).session = 9;
    story.serve().check(&[TwoOwners]);
}

#[test]
fn a_change_accepted_at_a_version_it_did_not_expect_means_two_owners() {
    let mut story = town();
    story.write(5000, FAR_CRATE, move_to(270_000)).change.expected = Some(Version(1));
    story.serve().check(&[TwoOwners]);
}

#[test]
fn a_change_that_takes_effect_twice_is_replayed() {
    let mut story = town();
    story.happen(3100, FAR_CRATE, &move_to(260_000));
    story.write(5000, FAR_CRATE, move_to(270_000));
    story.serve().check(&[Replayed]);
}

#[test]
fn a_refused_change_that_takes_effect_is_replayed() {
    let mut story = town();
    story.write(5000, FAR_CRATE, move_to(270_000)).answer = Some((5030, Err(Refusal::Unavailable)));
    story.serve().check(&[Replayed]);
}

#[test]
fn changes_that_take_effect_out_of_order_are_replayed() {
    let mut story = town();
    story.write(5001, FAR_CRATE, move_to(280_000));
    story.write(5000, FAR_CRATE, move_to(270_000));
    story.entries.swap(6, 7);
    story.serve().check(&[Replayed]);
}

#[test]
fn an_older_version_is_out_of_order_even_after_leaving_the_set() {
    let mut story = town().serve();
    story.frame(5000).events = vec![Event::Leave(ObjectId(CART))];
    story.frame(5100).events = vec![Event::Enter(story.version(CART, 2))];
    story.frame(5200).events = vec![Event::Update(story.version(CART, 3))];
    story.check(&[Order, Flicker]);
}

#[test]
fn an_update_to_the_version_held_is_out_of_order_but_an_enter_at_it_is_not() {
    let mut story = town();
    story.write(5000, AVATAR, move_to(10_000));
    story.write(6000, AVATAR, move_to(100_000));
    let mut story = story.serve();
    story.check(&[]);
    story.frame(7000).events = vec![Event::Update(story.version(CART, 3))];
    story.check(&[Order]);
}

#[test]
fn a_version_from_before_a_deletion_may_not_follow_it() {
    let mut story = town();
    story.write(5000, CART, Edit::Delete);
    story.write(8000, CART, create(105_000));
    let mut story = story.serve();
    story.check(&[]);
    story.frame(6000).events = vec![Event::Enter(story.version(CART, 3))];
    story.frame(6100).events = vec![Event::Leave(ObjectId(CART))];
    story.check(&[Order]);
}

#[test]
fn events_out_of_turn_break_the_stream() {
    let story = town().serve();
    let stray = [
        (vec![Event::Enter(story.version(CART, 3))], &[Stream][..]),
        (vec![Event::Leave(ObjectId(FAR_CRATE))], &[Stream]),
        (
            vec![Event::Leave(ObjectId(CART)), Event::Update(story.version(CART, 3))],
            &[Stream, Flicker],
        ),
    ];
    for (events, broken) in stray {
        let mut story = town().serve();
        story.frame(5000).events = events;
        story.check(broken);
    }
}

#[test]
fn a_state_that_is_one_millimetre_off_is_wrong() {
    let mut story = town().serve();
    let mut cart = story.version(CART, 2);
    cart.pose.place.z += 1;
    story.frame(3100).events = vec![Event::Update(cart)];
    story.check(&[WrongState]);
}

#[test]
fn a_state_that_is_exactly_on_the_threshold_is_wrong() {
    let mut story = town();
    story.write(5000, CART, move_to(150_000));
    let mut story = story.serve();
    story.frame(5000).events = vec![Event::Update(story.version(CART, 4))];
    story.check(&[WrongState]);
}

#[test]
fn a_set_that_never_catches_up_has_diverged() {
    let mut story = town().serve_as_of(|_, now_ms| now_ms.min(3500));
    story.run.excuses[0].until = ms(END_MS);
    story.check(&[Diverged]);
}

#[test]
fn unanswered_patches_may_take_effect_or_not_but_none_may_be_invented() {
    let resize = |size_mm| Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() });
    let story = |unanswered_size_mm| {
        let mut story = town();
        story.submit(5000, CART, resize(3000), None).session = 9;
        story.submit(5010, CART, resize(unanswered_size_mm), None).session = 9;
        story.happen(5010, CART, &resize(2000));
        story.quits.push((9, 5020));
        story.write(6000, CART, move_to(135_000));
        story.serve()
    };
    story(2000).check(&[]);
    story(2001).check(&[Lost, WrongState]);
}

#[test]
fn a_version_that_needs_two_unanswered_changes_is_no_older_than_the_second() {
    let story = |[early, late]: [_; 2], is_the_last_version: bool, shown_ms| {
        let mut story = town();
        story.submit(5000, CART, move_to(132_000), None).session = early;
        story.submit(5500, CART, move_to(132_000), None).session = late;
        story.happen(5000, CART, &move_to(132_000));
        story.happen(shown_ms, CART, &move_to(132_000));
        story.quits.extend([(8, 5600), (9, 5600)]);
        if !is_the_last_version {
            story.write(6000, CART, move_to(135_000));
        }
        story.serve()
    };
    for sessions in [[8, 9], [9, 8]] {
        for is_the_last_version in [false, true] {
            story(sessions, is_the_last_version, 5500).check(&[]);
            story(sessions, is_the_last_version, 5000).check(&[WrongState]);
        }
    }
}

#[test]
fn a_state_that_two_unanswered_changes_would_give_is_no_older_than_the_first() {
    let story = |first_ms, is_the_last_version: bool| {
        let mut story = town();
        story.submit(5500, CART, move_to(132_000), None).session = 8;
        story.submit(first_ms, CART, move_to(132_000), None).session = 9;
        story.happen(5000, CART, &move_to(132_000));
        story.quits.extend([(8, 5600), (9, 5600)]);
        if !is_the_last_version {
            story.write(6000, CART, move_to(135_000));
        }
        story.serve()
    };
    for is_the_last_version in [false, true] {
        story(5000, is_the_last_version).check(&[]);
        story(5101, is_the_last_version).check(&[WrongState]);
    }
}

#[test]
fn an_avatar_may_expire_only_once_its_client_has_gone() {
    let mut story = town();
    story.run.excuses.clear();
    story.write(2000, GUEST, login(300_000));
    story.happen(9000, GUEST, &Edit::Delete);
    let mut story = story.serve();
    story.check(&[Flicker]);
    story.quits.push((GUEST, 5000));
    story.check(&[]);
}

#[test]
fn a_fault_is_no_reason_to_lose_an_avatar_and_a_stopped_region_stops_the_grace() {
    use meridian_checker::Contact::{InTouch, OutOfTouch, Unheard};
    for (contacts, broken) in [
        (&[][..], &[Flicker][..]),
        (&[(5000, OutOfTouch)], &[]),
        (&[(5000, OutOfTouch), (6000, Unheard), (8500, OutOfTouch)], &[Flicker]),
        (&[(2500, OutOfTouch), (6500, InTouch)], &[Flicker]),
    ] {
        let mut story = town();
        story.write(2000, GUEST, login(300_000));
        let version = story.happen(9000, GUEST, &Edit::Delete);
        story.contacts.extend(contacts.iter().map(|&(at_ms, contact)| (GUEST, at_ms, contact)));
        story.report_commits();
        story.commits.push((9000, ObjectId(GUEST), version, None));
        story.serve().check(broken);
    }
}

#[test]
fn a_refusal_must_be_true_even_while_machines_fail() {
    for (edit, expected, refusal, broken) in [
        (create(1), None, Refusal::DuplicateId, &[][..]),
        (move_to(1), Some(Version(1)), Refusal::WrongVersion, &[]),
        (move_to(512_000), None, Refusal::OffLand, &[]),
        (move_to(1), None, Refusal::Unavailable, &[]),
        (move_to(1), None, Refusal::UnknownId, &[Refused]),
        (move_to(1), Some(Version(3)), Refusal::WrongVersion, &[Refused]),
        (move_to(511_999), None, Refusal::OffLand, &[Refused]),
        (move_to(1), None, Refusal::Superseded, &[Refused]),
    ] {
        let mut story = town();
        let entry = story.submit(5000, CART, edit, Some(Err(refusal)));
        (entry.session, entry.change.expected) = (9, expected);
        story.serve().check(broken);
    }
}

#[test]
fn a_session_is_superseded_by_a_later_login_and_not_by_an_earlier() {
    for (refused_session, broken) in [(8, &[][..]), (9, &[Refused])] {
        let mut story = town();
        story.write(2000, GUEST, login(300_000)).session = 8;
        story.write(3000, GUEST, login(300_000)).session = 9;
        let refusal = Some(Err(Refusal::Superseded));
        story.submit(4000, GUEST, move_to(301_000), refusal).session = refused_session;
        story.serve().check(broken);
    }
}

/// Has the servers number `id`'s versions higher by so much, from `first` on.
fn skip(story: &mut Story, id: u64, first: u64, by: u64) {
    let raise = |of: ObjectId, version: &mut Version| {
        version.0 += if of.0 == id && version.0 >= first { by } else { 0 };
    };
    for Entry { change, answer, .. } in &mut story.entries {
        change.expected.iter_mut().for_each(|version| raise(change.id, version));
        answer.iter_mut().flat_map(|it| &mut it.1).for_each(|version| raise(change.id, version));
    }
    for frame in &mut story.frames {
        raise(ObjectId(AVATAR), &mut frame.avatar_version);
        for event in &mut frame.events {
            if let Event::Enter(object) | Event::Update(object) = event {
                raise(object.id, &mut object.version);
            }
        }
    }
    story.stored.iter_mut().for_each(|(_, object)| raise(object.id, &mut object.version));
}

#[test]
fn a_first_creation_may_start_at_any_version_and_must_go_on_from_there() {
    let mut story = town();
    story.write(5000, CART, move_to(140_000)).change.expected = Some(Version(3));
    story.write(5000, FAR_CRATE, move_to(270_000));
    let mut story = story.serve();
    [AVATAR, CART, FAR_CRATE].into_iter().for_each(|id| skip(&mut story, id, 1, 1 << 40));
    story.check(&[]);
    skip(&mut story, FAR_CRATE, (1 << 40) + 2, 1);
    story.check(&[Replayed]);
}

#[test]
fn in_a_world_too_young_to_have_forgotten_an_id_a_login_at_version_2_was_made_twice() {
    for (login_ms, broken) in [(599_900, &[Replayed][..]), (600_000, &[])] {
        let mut story = town();
        story.write(login_ms, GUEST, login(250_000));
        (story.run.founded_at, story.run.end) = (Some(ms(0)), ms(601_000));
        let mut story = story.serve();
        story.stored.push((RegionId(0), story.version(GUEST, 1)));
        skip(&mut story, GUEST, 1, 1);
        story.check(broken);
    }
}

#[test]
fn a_version_that_was_skipped_may_not_be_sent() {
    let mut story = town().serve();
    skip(&mut story, CART, 1, 50);
    story.frame(1100).events[1] = Event::Enter(story.version(CART, 1));
    story.check(&[WrongState]);
}

#[test]
fn a_later_creation_may_skip_versions_only_once_the_retry_limit_has_passed() {
    for (again_ms, broken) in [(604_000, &[Replayed][..]), (605_000, &[])] {
        let mut story = town();
        story.write(5000, FAR_CRATE, Edit::Delete);
        story.write(again_ms, FAR_CRATE, create(250_000));
        story.run.end = ms(610_000);
        let mut story = story.serve();
        story.stored.push((RegionId(0), story.version(FAR_CRATE, 4)));
        skip(&mut story, FAR_CRATE, 4, 2);
        story.check(broken);
    }
}

#[test]
fn an_unanswered_creation_may_expect_nothing_of_a_deleted_id_only_once_that_is_forgotten() {
    for (again_ms, broken) in [(604_000, &[Replayed][..]), (605_000, &[])] {
        let mut story = town();
        story.write(5000, FAR_CRATE, Edit::Delete);
        let again = story.write(again_ms, FAR_CRATE, create(250_000));
        (again.change.expected, again.answer) = (Some(Version(0)), None);
        story.quits.push((FAR_CRATE, again_ms + 5));
        story.run.end = ms(610_000);
        let mut story = story.serve();
        let object = story.version(FAR_CRATE, 4);
        story.report_commits();
        story.commits.push((again_ms + 10, object.id, object.version, Some(object.clone())));
        story.stored.push((RegionId(0), object));
        story.check(broken);
    }
}

#[test]
fn an_id_is_no_longer_at_version_0_if_one_entry_may_have_made_and_deleted_it_unanswered() {
    for (is_deleted, refused_ms, broken) in
        [(true, 7000, &[][..]), (false, 7000, &[Refused]), (true, 4000, &[Refused])]
    {
        let mut story = town();
        story.submit(5000, GUEST, create(250_000), None);
        if is_deleted {
            story.submit(5001, GUEST, Edit::Delete, None);
        }
        story.quits.push((GUEST, 5005));
        let late = story.submit(refused_ms, GUEST, create(1), Some(Err(Refusal::WrongVersion)));
        (late.session, late.change.expected) = (9, Some(Version(0)));
        story.report_commits();
        story.commits.push((5010, ObjectId(GUEST), Version(2), None));
        story.serve().check(broken);
    }
}

#[test]
fn an_id_is_no_longer_at_version_0_if_an_unanswered_life_may_share_an_entry_with_its_creation() {
    enum Deletion {
        Last,
        First,
        NeverSent,
    }
    for (deletion, expected, broken) in [
        (Deletion::Last, None, &[][..]),
        (Deletion::First, None, &[Refused]),
        (Deletion::NeverSent, None, &[Refused]),
        (Deletion::Last, Some(Version(0)), &[Refused]),
    ] {
        let mut story = town();
        story.write(5000, GUEST, create(250_000)).answer = None;
        story.write(5001, GUEST, Edit::Delete).answer = None;
        let [.., first, second] = &mut story.entries[..] else { unreachable!() };
        match deletion {
            Deletion::Last => {}
            Deletion::First => std::mem::swap(&mut first.change.edit, &mut second.change.edit),
            Deletion::NeverSent => _ = story.entries.pop(),
        }
        let early = story.submit(5002, GUEST, create(1), Some(Err(Refusal::WrongVersion)));
        (early.session, early.change.expected) = (9, Some(Version(0)));
        story.quits.push((GUEST, 5005));
        let accepted = story.write(5003, GUEST, create(251_000));
        (accepted.session, accepted.change.expected) = (9, expected);
        story.report_commits();
        story.serve().check(broken);
    }
}

#[test]
fn an_id_is_no_longer_at_version_0_if_an_unanswered_revocation_may_have_made_its_first_version() {
    use meridian_world::{Access, ExtrasPatch, Layer};

    for (is_revoked, broken) in [(true, &[][..]), (false, &[Refused])] {
        let mut story = town();
        if is_revoked {
            let access = Some(Access::Revoke(Layer(7)));
            let revocation = Edit::Update(ExtrasPatch { access, ..ExtrasPatch::default() }.into());
            story.submit(5000, GUEST, revocation, None);
            story.quits.push((GUEST, 5005));
        }
        let late = story.submit(7000, GUEST, create(1), Some(Err(Refusal::WrongVersion)));
        (late.session, late.change.expected) = (9, Some(Version(0)));
        story.report_commits();
        story.commits.push((5010, ObjectId(GUEST), Version(1), None));
        story.serve().check(broken);
    }
}

#[test]
fn an_unanswered_creation_may_skip_versions_only_in_a_run_that_is_longer_than_the_retry_limit() {
    for (end_ms, broken, untraced) in [(END_MS, &[Replayed][..], 0), (610_000, &[], 1)] {
        let mut story = town();
        story.write(5000, GUEST, create(250_000)).answer = None;
        story.quits.push((GUEST, 5010));
        story.run.end = ms(end_ms);
        let mut story = story.serve();
        skip(&mut story, GUEST, 1, 50);
        assert_eq!(story.check(broken).untraced_objects, untraced);
    }
}

#[test]
fn a_change_may_not_be_forgotten_before_the_retry_limit_even_while_machines_fail() {
    // Time counts only while a split may have kept the change from a region that ran.
    let cases = [
        (604_999, 605_000, &[Refused][..]),
        (605_000, 604_999, &[Refused]),
        (605_000, 605_000, &[]),
    ];
    for (answered_ms, split_ms, broken) in cases {
        let mut story = town();
        story.run.splits.push((ms(0), ms(split_ms)));
        story.run.excuses.push(Excuse {
            from: ms(0),
            until: ms(605_000),
            scope: Scope::Everything,
        });
        story.run.end = ms(615_000);
        story.submit(5000, FAR_CRATE, move_to(270_000), None).answer =
            Some((answered_ms, Err(Refusal::Forgotten)));
        story.serve().check(broken);
    }
}

#[test]
fn an_unanswered_creation_may_not_expect_nothing_of_an_id_that_an_unanswered_change_has_just_deleted()
 {
    let mut story = town();
    story.write(604_900, FAR_CRATE, Edit::Delete).answer = None;
    let again = story.write(605_000, FAR_CRATE, create(250_000));
    (again.change.expected, again.answer) = (Some(Version(0)), None);
    story.quits.push((FAR_CRATE, 605_005));
    story.run.end = ms(610_000);
    let mut story = story.serve();
    let object = story.version(FAR_CRATE, 4);
    story.report_commits();
    story.commits.push((604_910, object.id, Version(3), None));
    story.stored.retain(|it| it.1.id != object.id);
    story.commits.push((605_010, object.id, object.version, Some(object.clone())));
    story.stored.push((RegionId(0), object));
    story.check(&[Replayed]);
}

#[test]
fn a_change_that_expects_no_version_is_never_at_the_wrong_one_whatever_went_unanswered() {
    let mut story = town();
    story.submit(5000, GUEST, create(250_000), None);
    story.submit(5001, GUEST, Edit::Delete, None);
    story.quits.push((GUEST, 5005));
    story.submit(7000, GUEST, create(1), Some(Err(Refusal::WrongVersion))).session = 9;
    story.report_commits();
    story.commits.push((5010, ObjectId(GUEST), Version(2), None));
    story.serve().check(&[Refused]);
}

/// So many writers leave a move unanswered that the checker gives up on the order of them.
fn crate_that_cannot_be_traced() -> Story {
    let mut story = town();
    for session in 100..500 {
        let edit = move_to(240_000 + session as u32);
        let is_made = session < 104;
        let entry = match is_made {
            true => story.write(5000, FAR_CRATE, edit),
            false => story.submit(5000, FAR_CRATE, edit, None),
        };
        (entry.session, entry.answer) = (session, None);
        story.quits.push((session, 5010));
    }
    story.write(6000, FAR_CRATE, move_to(270_000));
    story.serve()
}

#[test]
fn an_acknowledged_object_that_is_not_stored_is_lost_even_if_it_cannot_be_traced() {
    let mut story = crate_that_cannot_be_traced();
    assert_eq!(story.check(&[]).untraced_objects, 1);
    story.stored.retain(|(_, object)| object.id != ObjectId(FAR_CRATE));
    story.check(&[Lost]);
}

#[test]
fn an_untraced_object_must_be_stored_as_it_was_last_committed() {
    let mut story = crate_that_cannot_be_traced();
    story.report_commits();
    assert_eq!(story.check(&[]).untraced_objects, 1);
    story.stored[2].1.pose.size_mm += 1;
    story.check(&[Lost]);
    story.stored.pop();
    story.check(&[Lost]);
}

#[test]
fn a_session_is_superseded_only_by_a_login_that_was_made_after_its_own() {
    for (is_made, broken) in [(true, &[][..]), (false, &[Refused])] {
        for is_closed in [true, false] {
            let mut story = town();
            story.submit(2000, GUEST, login(300_000), None).session = 8;
            story.quits.push((8, 2100));
            story.write(3000, GUEST, login(310_000));
            if is_made {
                story.happen(4000, GUEST, &login(300_000));
            }
            if is_closed {
                story.superseded.push((GUEST, 5000));
            } else {
                story.submit(5000, GUEST, move_to(320_000), Some(Err(Refusal::Superseded)));
            }
            story.serve().check(broken);
        }
    }
}
