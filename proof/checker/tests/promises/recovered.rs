//! A run in which a recovery was forced at 4 s has a checker of its own, which must fail too.

use meridian_checker::{
    Excuse, Fault, Player,
    Promise::{self, *},
    Scope, Vacancy,
};
use meridian_world::{
    Access, ControlChange, Edit, Emission, ExtrasPatch, Layer, Movement, Object, ObjectId, Offset,
    Patch, Pose, Refusal, RegionId, RulesPatch, Version,
};

use crate::story::*;

const CART: u64 = 2;
const LAMP: u64 = 3;
const FAR_CRATE: u64 = 4;
const LEAP: u64 = 1 << 32;

/// A lamp stands in view throughout. A cart comes into view after the recovery, and moves once.
fn street() -> Story {
    let mut story = Story::new();
    story.write(500, LAMP, create(110_000));
    story.write(500, FAR_CRATE, create(250_000));
    story.write(500, CART, create(200_000));
    story.write(5000, CART, move_to(120_000));
    story.write(6000, CART, move_to(121_000));
    story
}

#[track_caller]
pub fn check(story: &Story, broken: &[Promise]) {
    check_forced(story, 4000, broken);
}

#[track_caller]
fn check_forced(story: &Story, first_ms: u64, broken: &[Promise]) {
    check_two(story, [first_ms, 4000], broken);
}

#[track_caller]
fn check_two(story: &Story, [first_ms, last_ms]: [u64; 2], broken: &[Promise]) {
    let mut story = story.clone();
    story.report_commits();
    // Of the versions that one entry makes, a region reports only the last.
    let all = story.commits.clone();
    story.commits.retain(|it| {
        it.3.is_some()
            || !all.iter().any(|next| (next.0, next.1, next.2) == (it.0, it.1, it.2.next()))
    });
    // Any other version that is stored was made by the last recovery, or after it.
    for (_, object) in &story.stored {
        if story.commits.iter().all(|it| (it.1, it.2) != (object.id, object.version)) {
            let own = story.commits.iter().filter(|it| it.1 == object.id);
            let at_ms = own.map(|it| it.0 + 10).fold(4100, u64::max);
            story.commits.push((at_ms, object.id, object.version, Some(object.clone())));
            let has_leapt = object.version.0 > LEAP;
            story.rollbacks.extend(has_leapt.then_some((at_ms, object.id, Some(object.version))));
        }
    }
    story.run.faults.push(Fault { at: ms(first_ms), what: "recovery".into() });
    let objects = story.stored.iter().map(|(_, it)| (it.id, it.clone())).collect();
    let report = meridian_checker::check_recovered(
        &story.history(),
        &(ms(first_ms)..=ms(last_ms)),
        &objects,
    )
    .unwrap();
    assert_eq!(report.broken().collect::<Vec<_>>(), broken, "{report}");
}

#[test]
fn a_recovery_excuses_no_wrong_frame() {
    let story = street().serve();
    let (cart, lamp, far) =
        (story.version(CART, 3), story.version(LAMP, 1), story.version(FAR_CRATE, 1));
    for (events, broken) in [
        (vec![], &[][..]),
        (vec![Event::Leave(cart.id), Event::Enter(cart.clone())], &[Flicker]),
        (vec![Event::Leave(lamp.id), Event::Enter(lamp.clone())], &[Flicker]),
        (vec![Event::Enter(cart.clone())], &[Stream]),
        (vec![Event::Leave(far.id)], &[Stream]),
        (vec![Event::Update(cart.clone())], &[Order]),
        (vec![Event::Update(story.version(CART, 2)), Event::Update(cart)], &[Order]),
        (vec![Event::Enter(far.clone()), Event::Leave(far.id)], &[WrongState]),
        (vec![Event::Leave(lamp.id)], &[Flicker, Diverged]),
    ] {
        let mut story = street().serve();
        story.frame(8000).events = events;
        check(&story, broken);
    }
}

#[test]
fn a_deletion_that_was_never_published_is_a_cause_but_no_other_such_version_is() {
    for (edits, broken) in [
        ([Edit::Delete, create(122_000)], &[][..]),
        ([move_to(123_000), move_to(122_000)], &[Flicker]),
    ] {
        let mut story = street();
        edits.into_iter().for_each(|edit| _ = story.write(7000, CART, edit));
        let mut story = story.serve();
        let cart = story.version(CART, 5);
        story.frame(7100).events = vec![Event::Leave(cart.id), Event::Enter(cart)];
        check(&story, broken);
    }
}

#[test]
fn nor_does_that_deletion_excuse_anything_before_it() {
    let mut story = street();
    [Edit::Delete, create(112_000)].into_iter().for_each(|edit| _ = story.write(7000, LAMP, edit));
    let mut story = story.serve();
    let [old, new] = [1, 3].map(|version| story.version(LAMP, version));
    story.frame(7100).events = vec![Event::Leave(new.id), Event::Enter(new)];
    check(&story, &[]);
    story.frame(2000).events.push(Event::Leave(old.id));
    story.frame(2100).events.push(Event::Enter(old));
    check(&story, &[Flicker, Late]);
}

#[test]
fn an_object_may_vanish_only_if_its_last_change_came_before_the_recovery() {
    for (id, broken) in [(LAMP, &[][..]), (CART, &[Lost, Flicker])] {
        let mut story = street();
        story.happen(7000, id, &Edit::Delete);
        story.rollbacks.push((7000, ObjectId(id), None));
        check(&story.serve(), broken);
    }
}

#[test]
fn a_restored_object_has_the_state_of_its_last_change() {
    for (x_mm, broken) in [(260_000, &[][..]), (250_000, &[Lost])] {
        let mut story = street();
        story.write(5000, FAR_CRATE, move_to(260_000));
        let mut story = story.serve();
        let (_, far) = story.stored.last_mut().unwrap();
        (far.version, far.pose) = (Version(LEAP + 2), at_x(x_mm));
        check(&story, broken);
    }
}

#[test]
fn later_changes_keep_their_order_and_are_not_forgotten() {
    let mut story = street();
    story.submit(7000, CART, move_to(0), Some(Err(Refusal::Forgotten)));
    check(&story.serve(), &[Refused]);

    let mut story = street().serve();
    let of_cart = story.entries.iter().rposition(|it| it.change.id == ObjectId(CART)).unwrap();
    story.entries.swap(of_cart - 1, of_cart);
    check(&story, &[Replayed]);
}

#[test]
fn between_two_recoveries_only_what_the_second_restores_may_leave_for_no_cause() {
    for (version, broken) in [(1, &[Flicker][..]), (LEAP + 1, &[])] {
        let mut story = street().serve();
        let (_, lamp) = story.stored.iter_mut().find(|(_, it)| it.id == ObjectId(LAMP)).unwrap();
        lamp.version = Version(version);
        let lamp = lamp.clone();
        story.rollbacks.push((2900, lamp.id, None));
        story.frame(3000).events = vec![Event::Leave(lamp.id)];
        story.frame(4500).events = vec![Event::Enter(lamp)];
        check_forced(&story, 2000, broken);
    }
}

#[test]
fn a_layer_or_a_threshold_is_no_cause_for_a_leave_once_it_has_been_set_back() {
    let layer = |layer| ExtrasPatch { layer: Some(Layer(layer)), ..ExtrasPatch::default() };
    let threshold = |it| ExtrasPatch { threshold: Some(it), ..ExtrasPatch::default() };
    for (id, patches) in
        [(CART, [layer(7), layer(0)]), (AVATAR, [threshold("0.5".parse().ok()), threshold(None)])]
    {
        let mut story = street();
        for (at_ms, patch) in (7000..).zip(patches) {
            story.write(at_ms, id, Edit::Update(patch.into()));
        }
        story.write(7500, CART, move_to(122_000));
        let mut story = story.serve();
        check(&story, &[]);
        let cart = story.version(CART, story.versions[&CART].len());
        story.frame(8000).events = vec![Event::Leave(cart.id), Event::Enter(cart)];
        check(&story, &[Flicker]);
    }
}

#[test]
fn the_end_of_control_takes_one_version_and_moves_nothing() {
    for (version, x_mm, broken) in
        [(4, 260_000, &[][..]), (4, 250_000, &[Lost]), (5, 260_000, &[Lost])]
    {
        let mut story = street();
        let control = Some(ControlChange::Set { holder: Some(ObjectId(9)), is_claimable: false });
        story.write(
            5000,
            FAR_CRATE,
            Edit::Update(ExtrasPatch { control, ..ExtrasPatch::default() }.into()),
        );
        story.write(6000, FAR_CRATE, move_to(260_000));
        let mut story = story.serve();
        let (_, far) = story.stored.last_mut().unwrap();
        (far.version, far.pose) = (Version(version), at_x(x_mm));
        far.data.edit_extras(|it| it.control.holder = None);
        check(&story, broken);
    }
}

#[test]
fn a_refusal_is_true_after_a_recovery_only_if_the_census_makes_it_so() {
    for (id, refusal, broken) in [
        (LAMP, Refusal::UnknownId, &[][..]),
        (LAMP, Refusal::DuplicateId, &[Refused]),
        (FAR_CRATE, Refusal::UnknownId, &[Refused]),
        (FAR_CRATE, Refusal::DuplicateId, &[]),
    ] {
        let mut story = street();
        story.happen(4100, LAMP, &Edit::Delete);
        story.rollbacks.push((4100, ObjectId(LAMP), None));
        let edit = if refusal == Refusal::UnknownId { move_to(0) } else { create(0) };
        story.submit(7000, id, edit, Some(Err(refusal)));
        check(&story.serve(), broken);
    }
}

#[test]
fn a_recovery_gives_no_player_a_right() {
    for (layer, broken) in [(0, &[][..]), (7, &[Exceeded])] {
        let mut story = street();
        let (avatar, objects) = (ObjectId(AVATAR), Some(ObjectId(CART)..=ObjectId(CART)));
        let player = Player {
            avatar,
            objects,
            may_be_camera: false,
            layers: [].into(),
            account: "ada".into(),
        };
        story.players.insert(AVATAR, player);
        story.write(7000, CART, crate::groups::put_on(layer)).session = AVATAR;
        check(&story.serve(), broken);
    }
}

/// The lamp is restored as it was. It emits at `emitted_ms`, and its writer is answered at `answered_ms`.
#[test]
fn an_event_may_come_twice_only_if_it_was_under_way_during_the_recovery() {
    for (emitted_ms, answered_ms, heard_ms, broken) in [
        (3900, 4200, &[4000, 4300][..], &[][..]),
        (3900, 4200, &[4000, 4300, 4400], &[Order]),
        (5000, 5030, &[5100, 5200], &[Order]),
        (12_000, 12_030, &[12_100], &[]),
        (12_000, 12_030, &[], &[Late]),
    ] {
        let mut story = street().serve();
        let (_, lamp) = story.stored.iter_mut().find(|(_, it)| it.id == ObjectId(LAMP)).unwrap();
        lamp.version = Version(LEAP + 1);
        let (lamp, payload) = (lamp.clone(), b"click");
        let emit =
            Edit::Emit(Emission { payload: payload[..].into(), ..Emission::default() }.into());
        story.submit(emitted_ms, LAMP, emit, None).answer = Some((answered_ms, Ok(lamp.version)));
        story.frame(4200).events.push(Event::Update(lamp.clone()));
        heard_ms
            .iter()
            .for_each(|&at| story.frame(at).events.push(Event::Heard(lamp.id, payload.into())));
        check(&story, broken);
    }
}

/// The second of two recoveries chooses a copy that has the creation, and lacks its refusal.
#[test]
fn a_refused_change_may_be_made_only_by_a_lossy_recovery_that_came_after_its_refusal() {
    const BOX: u64 = 5;
    for (first_ms, refused_ms, made_ms, revived_ms, broken) in [
        (2000, 8000, 9010, Some(9000), &[][..]),
        (2000, 8000, 9010, None, &[Replayed]),
        (2000, 8000, 8500, Some(2000), &[Replayed]),
        (2000, 9005, 9010, Some(9000), &[Replayed]),
        (9000, 8000, 9010, Some(9000), &[]),
        (9000, 8000, 9010, None, &[Replayed]),
    ] {
        let mut story = street();
        story.submit(1500, BOX, create(250_000), None).answer =
            Some((refused_ms, Err(Refusal::Unavailable)));
        let version = story.happen(made_ms, BOX, &create(250_000));
        story.commits.push((made_ms, ObjectId(BOX), version, Some(story.version(BOX, 1))));
        story.revivals.extend(revived_ms.map(|it| (it, ObjectId(BOX), version)));
        let mut story = story.serve();
        story.stored.last_mut().unwrap().1.version = Version(LEAP + 1);
        story.run.excuses.push(Excuse {
            from: ms(1000),
            until: ms(9100),
            scope: Scope::Everything,
        });
        check_two(&story, [first_ms, 9000], broken);
    }
}

/// The census restores a bulb that was away from its stand, at 251 m. It then finds that the stand has
/// been restored too, to a place 10 m away, and no longer knows of it.
#[test]
fn a_child_that_is_restored_apart_from_its_parent_comes_off_exactly_where_it_was() {
    const STAND: u64 = 5;
    const BULB: u64 = 6;
    for (is_stand_restored, x_mm, broken) in
        [(true, 251_000, &[][..]), (true, 251_001, &[WrongState]), (false, 251_000, &[WrongState])]
    {
        let mut story = street();
        story.write(500, STAND, create(240_000));
        story.write(600, STAND, move_to(250_000));
        story.write(700, BULB, crate::groups::child_of(STAND, 1000));
        let (stand, bulb) = (story.version(STAND, 1), story.version(BULB, 1));
        let mut story = story.serve();
        let mut commit = |at_ms, version, object: &Object, is_restored: bool| {
            let object = Object { version: Version(version), ..object.clone() };
            story.commits.push((at_ms, object.id, object.version, Some(object.clone())));
            story.rollbacks.extend(is_restored.then_some((at_ms, object.id, Some(object.version))));
            story.stored.iter_mut().find(|it| it.1.id == object.id).unwrap().1 = object.clone();
        };
        if is_stand_restored {
            commit(4100, LEAP + 1, &stand, true);
        }
        commit(4110, LEAP + 1, &bulb, true);
        let loose = Object { pose: at_x(x_mm), data: bulb.data.with_parent(None), ..bulb };
        commit(4150, LEAP + 2, &loose, false);
        check(&story, broken);
    }
}

/// The census restores a bulb that was away from its stand, after the stand has been deleted at 3 s.
#[test]
fn a_child_that_is_restored_while_away_catches_up_only_with_what_befell_its_parent() {
    const STAND: u64 = 5;
    const BULB: u64 = 6;
    for (deletion, put_down_mm, is_reported_at_once, broken) in [
        (Some(Edit::DeleteWithChildren), None, false, &[][..]),
        (Some(Edit::DeleteWithChildren), None, true, &[]),
        (Some(Edit::Delete), Some(246_000), false, &[]),
        (Some(Edit::Delete), Some(251_000), false, &[WrongState]),
        (Some(Edit::Delete), None, false, &[Lost]),
        (Some(Edit::Delete), None, true, &[Lost]),
        (None, None, false, &[Lost]),
        (None, None, true, &[Lost]),
    ] {
        let mut story = street();
        story.write(500, STAND, create(250_000));
        story.write(700, BULB, crate::groups::child_of(STAND, 1000));
        story.write(2500, STAND, move_to(245_000));
        deletion.into_iter().for_each(|it| _ = story.write(3000, STAND, it));
        let bulb = Object { version: Version(LEAP + 1), ..story.version(BULB, 1) };
        let mut story = story.serve();
        story.rollbacks.push((4100, bulb.id, Some(bulb.version)));
        if !is_reported_at_once {
            story.commits.push((4100, bulb.id, bulb.version, Some(bulb.clone())));
        }
        let (version, data) = (Version(LEAP + 2), bulb.data.with_parent(None));
        let loose = put_down_mm.map(|it| Object { id: bulb.id, version, pose: at_x(it), data });
        story.commits.push((4150, bulb.id, version, loose.clone()));
        let at = story.stored.iter().position(|it| it.1.id == bulb.id).unwrap();
        let (region, _) = story.stored.remove(at);
        story.stored.extend(loose.map(|it| (region, it)));
        check(&story, broken);
    }
}

/// A move is acknowledged, and a server that was cut off makes it again after the recovery.
#[test]
fn a_change_may_be_made_again_only_if_it_was_resent_and_a_recovery_has_undone_it() {
    const BOX: u64 = 5;
    for (moves, disconnected_ms, restored, broken) in [
        (&[(2000, 3000)][..], None, 1, &[][..]),
        (&[(2000, 2030)], None, 1, &[Replayed]),
        (&[(2000, 3000)], None, 2, &[Replayed]),
        (&[(2000, 3000), (2900, 3000)], Some(2950), 1, &[]),
        (&[(2000, 3000), (2900, 3000)], Some(2800), 1, &[Replayed]),
        (&[(2000, 3000), (2900, 3000)], None, 1, &[Replayed]),
        (&[(2000, 3000), (3100, 3200)], Some(2950), 1, &[Replayed]),
    ] {
        let mut story = street();
        story.disconnections.extend(disconnected_ms.map(|it| (BOX, it)));
        story.write(500, BOX, create(250_000));
        for (&(sent_ms, answered_ms), version) in moves.iter().zip(2..) {
            story.write(sent_ms, BOX, move_to(247_000 - 1000 * version)).answer =
                Some((answered_ms, Ok(Version(version.into()))));
        }
        let leapt = |version, count| Object {
            version: Version(LEAP + count as u64),
            ..story.version(BOX, version)
        };
        let [restored, again] = [leapt(restored, restored), leapt(moves.len() + 1, restored + 1)];
        let mut story = story.serve();
        story.rollbacks.push((4100, restored.id, Some(restored.version)));
        for (at_ms, object) in [(4100, restored), (4200, again.clone())] {
            story.commits.push((at_ms, object.id, object.version, Some(object)));
        }
        story.stored.iter_mut().find(|it| it.1.id == again.id).unwrap().1 = again.clone();
        story.run.excuses.push(Excuse {
            from: ms(1900),
            until: ms(4200),
            scope: Scope::Everything,
        });
        check(&story, broken);
    }
}

/// A second fault ends at 20 s, long after the census.
#[test]
fn a_session_whose_avatar_was_lost_is_told_within_its_login_time_of_the_last_fault() {
    const PLAYER: u64 = 9;
    for (is_lost, told_ms, broken) in
        [(true, 30_000, &[][..]), (true, 37_000, &[Refused]), (false, 30_000, &[Refused])]
    {
        let mut story = street();
        story.write(500, PLAYER, Edit::Login(at_x(250_000), Default::default())).session = PLAYER;
        let mut story = story.serve();
        if is_lost {
            story.rollbacks.push((4100, ObjectId(PLAYER), None));
            story.stored.retain(|(_, it)| it.id != ObjectId(PLAYER));
        }
        story.run.end = ms(40_000);
        story.run.excuses.push(Excuse {
            from: ms(1900),
            until: ms(20_000),
            scope: Scope::Everything,
        });
        story.turned_away.push((PLAYER, told_ms));
        check(&story, broken);
    }
}

/// The chosen copy lacks the stand's move at 2 s, and has an entry that attaches the bulb in place.
#[test]
fn only_an_entry_that_a_recovery_commits_may_follow_from_an_older_state_of_a_parent() {
    const STAND: u64 = 5;
    const BULB: u64 = 6;
    for (is_revived, x_mm, broken) in
        [(true, 1000, &[][..]), (true, 1001, &[WrongState]), (false, 1000, &[WrongState])]
    {
        let mut story = street();
        story.write(500, STAND, create(250_000));
        story.write(600, BULB, create(251_000));
        story.write(2000, STAND, move_to(245_000));
        story.submit(1900, BULB, crate::groups::attach(STAND), None);
        let loose = story.version(BULB, 1);
        let pose = Pose { place: Offset::new(x_mm, 0, 0).into(), ..loose.pose };
        let data = loose.data.with_parent(Some(ObjectId(STAND)));
        let bulb = Object { version: Version(2), pose, data, ..loose };
        let mut story = story.serve();
        story.commits.push((4010, bulb.id, bulb.version, Some(bulb.clone())));
        story.revivals.extend(is_revived.then_some((4000, bulb.id, bulb.version)));
        story.stored.iter_mut().find(|it| it.1.id == bulb.id).unwrap().1 = bulb.clone();
        let (from, until) = (ms(1900), story.run.end);
        story.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
        check(&story, broken);
    }
}

/// A service has hung a bulb on a player's hidden stand. The player publishes that at 4.2 s, just after the
/// census has restored it.
#[test]
fn a_child_is_no_load_only_between_its_parents_restoration_and_its_own() {
    const STAND: u64 = 5;
    const BULB: u64 = 6;
    for (is_bulb_restored, broken) in [(true, &[][..]), (false, &[Exceeded])] {
        let mut story = street();
        let (avatar, objects) = (ObjectId(AVATAR), Some(ObjectId(STAND)..=ObjectId(STAND)));
        let player = Player {
            avatar,
            objects,
            may_be_camera: false,
            layers: [].into(),
            account: "ada".into(),
        };
        story.players.insert(AVATAR, player);
        story.write(500, STAND, create(250_000));
        story.write(550, STAND, crate::groups::put_on(7));
        story.write(600, BULB, create(251_000));
        story.write(700, BULB, crate::groups::attach(STAND));
        let leapt = |it: Object, count| Object { version: Version(LEAP + count), ..it };
        let (stand, bulb) = (leapt(story.version(STAND, 2), 2), leapt(story.version(BULB, 1), 1));
        let mut public = leapt(stand.clone(), 3);
        public.data.edit_extras(|it| it.layer = Layer::PUBLIC);
        let entry = story.submit(4150, STAND, crate::groups::put_on(0), None);
        (entry.session, entry.answer) = (AVATAR, Some((4230, Ok(public.version))));
        let mut story = story.serve();
        let commits = [(4100, stand, true), (4200, public, false), (4300, bulb, true)];
        for (at_ms, object, is_restored) in
            commits.into_iter().take(2 + usize::from(is_bulb_restored))
        {
            story.commits.push((at_ms, object.id, object.version, Some(object.clone())));
            story.rollbacks.extend(is_restored.then_some((at_ms, object.id, Some(object.version))));
            story.stored.iter_mut().find(|it| it.1.id == object.id).unwrap().1 = object.clone();
        }
        let (from, until) = (ms(1900), story.run.end);
        story.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
        check(&story, broken);
    }
}

/// The chosen copy has the avatar's record as a grant left it, before the login.
#[test]
fn a_restored_record_with_no_object_loses_only_an_avatar_that_was_logged_in() {
    const PLAYER: u64 = 9;
    for (has_logged_out, broken) in [(false, &[][..]), (true, &[Refused])] {
        let mut story = street();
        let access = Some(Access::Revoke(Layer(7)));
        story.save(400, PLAYER, ExtrasPatch { access, ..ExtrasPatch::default() });
        story.write(500, PLAYER, login(250_000));
        if has_logged_out {
            story.write(600, PLAYER, Edit::Delete);
        }
        let (mut story, id, version) = (story.serve(), ObjectId(PLAYER), Version(LEAP + 1));
        story.stored.retain(|(_, it)| it.id != id);
        story.commits.push((4100, id, version, None));
        story.rollbacks.push((4100, id, Some(version)));
        story.turned_away.push((PLAYER, 13_000));
        check(&story, broken);
    }
}

#[test]
fn a_private_change_is_told_version_1_only_until_its_lost_id_is_used_again() {
    const PLAYER: u64 = 9;
    for (is_used_again, broken) in [(false, &[][..]), (true, &[Replayed])] {
        let (mut story, id) = (street(), ObjectId(PLAYER));
        let grant = ExtrasPatch { access: Some(Access::Grant(Layer(7))), ..ExtrasPatch::default() };
        [400, 500].into_iter().for_each(|at_ms| story.save(at_ms, PLAYER, grant.clone()));
        story.rollbacks.push((4100, id, None));
        if is_used_again {
            let version = Version(LEAP + 1);
            story.submit(5000, PLAYER, Edit::Update(grant.into()), Some(Ok(version))).session = 0;
            story.commits.push((5010, id, version, None));
        }
        let mut payment = Patch::of_private([(0, "10")]);
        payment.extras.get_or_insert_default().rules.is_for_avatar = true;
        story.submit(6000, PLAYER, Edit::Update(payment), Some(Ok(Version(1)))).session = 0;
        check(&story.serve(), broken);
    }
}

/// The chosen copy has the avatar's record as a revocation left it, or as its login did.
#[test]
fn a_halt_is_refused_as_unknown_only_if_the_recovery_undid_the_login() {
    const PLAYER: u64 = 9;
    for (restored, broken) in [(1, &[][..]), (2, &[Refused])] {
        let (mut story, id) = (street(), ObjectId(PLAYER));
        let access = Some(Access::Revoke(Layer(7)));
        story.save(400, PLAYER, ExtrasPatch { access, ..ExtrasPatch::default() });
        story.write(500, PLAYER, login(250_000));
        let (mut story, version) = (story.serve(), Version(LEAP + restored));
        let avatar = (restored == 2).then(|| Object { version, ..story.version(PLAYER, 2) });
        story.stored.retain(|(_, it)| it.id != id);
        story.rollbacks.push((4100, id, Some(version)));
        story.commits.push((4100, id, version, avatar.clone()));
        if avatar.is_some() {
            story.submit(5000, PLAYER, Edit::Delete, Some(Ok(version.next())));
            story.commits.push((5010, id, version.next(), None));
        }
        let movement = Some(Movement { top_speed_mm_per_s: Some(0), forbids_teleports: false });
        let rules = RulesPatch { is_for_avatar: true, movement, ..RulesPatch::default() };
        let halt = Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
        story.submit(6000, PLAYER, halt, Some(Err(Refusal::UnknownId))).session = 0;
        check(&story, broken);
    }
}

/// The census loses a player, and restores the pack that she had picked up at 201 m.
#[test]
fn a_restored_orphan_takes_a_second_version_only_by_being_put_back() {
    use crate::rules::{ADA, PACK, PARCEL_MM, with_a_pack};
    for (carried_to, x_mm, broken) in [
        (PARCEL_MM, 201_000, &[][..]),
        (PARCEL_MM, PARCEL_MM + 1000, &[WrongState]),
        (220_000, 221_000, &[WrongState]),
        (220_000, 201_000, &[WrongState]),
    ] {
        let mut story = with_a_pack();
        story.write(3000, ADA, move_to(carried_to));
        let pack =
            Object { version: Version(LEAP + 4), pose: at_x(x_mm), ..story.version(PACK, 1) };
        let mut story = story.serve();
        story.rollbacks.extend([(4100, ObjectId(ADA), None), (4100, pack.id, Some(pack.version))]);
        story.commits.push((4100, pack.id, pack.version, Some(pack.clone())));
        story.stored.retain(|(_, it)| it.id != ObjectId(ADA));
        story.stored.last_mut().unwrap().1 = pack;
        check(&story, broken);
    }
}

#[test]
fn a_parcel_lets_no_object_end_at_a_later_version_for_nothing() {
    for version in [4, 9] {
        let mut story = crate::rules::with_a_pack();
        story.write(500, FAR_CRATE, create(180_000));
        story.write(5000, FAR_CRATE, move_to(181_000));
        story.write(6000, FAR_CRATE, move_to(crate::rules::PARCEL_MM));
        let mut story = story.serve();
        let (_, far) = story.stored.iter_mut().find(|it| it.1.id.0 == FAR_CRATE).unwrap();
        (far.version, far.pose) = (Version(version), at_x(181_000));
        check(&story, &[Lost]);
    }
}

/// The first creation's life has no `commit` line. It may have met the second only if that was sent before the recovery.
#[test]
fn a_creation_that_has_leapt_makes_no_id_a_duplicate_after_the_recovery() {
    const BOX: u64 = 5;
    for (sent_ms, broken) in [(3100, &[][..]), (7000, &[Refused])] {
        let mut story = street();
        story.submit(3000, BOX, create(250_000), None).answer = Some((4200, Ok(Version(LEAP + 1))));
        story.submit(sent_ms, BOX, create(250_000), None).answer =
            Some((sent_ms.max(4200) + 30, Err(Refusal::DuplicateId)));
        let (id, deleted) = (ObjectId(BOX), Version(LEAP + 2));
        let deletion = story.submit(3500, BOX, Edit::Delete, None);
        (deletion.session, deletion.answer) = (100, Some((4200, Ok(deleted))));
        story.rollbacks.push((4100, id, Some(deleted)));
        story.commits.push((4100, id, deleted, None));
        let (from, until) = (ms(1900), ms(4200));
        story.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
        check(&story.serve(), broken);
    }
}

/// The bulb comes off its stand at 1.5 s, and that is deleted. It leaves the set 3.2 s later, and the recovery restores it.
#[test]
fn a_child_may_be_lost_on_its_way_to_a_parent_that_it_never_reaches_only_if_that_ones_home_has_stopped()
 {
    use crate::groups::{attach, child_of};
    let land = Story::new().run.world.land;
    let at_home = |region| (10..).filter(move |&it| land.home_of(ObjectId(it)) == RegionId(region));
    let [stand, bulb, near] = [0, 1, 2].map(|it| at_home(0).nth(it).unwrap());
    for (target, broken) in [(at_home(1).next().unwrap(), &[][..]), (near, &[Flicker])] {
        let mut story = Story::new();
        story.write(500, stand, create(110_000));
        story.write(600, bulb, child_of(stand, 1000));
        story.write(600, target, create(120_000));
        story.submit(1500, bulb, attach(target), None);
        story.quits.push((bulb, 2000));
        story.write(1600, stand, Edit::Delete);
        let mut story = story.serve();
        let restored = Object {
            id: ObjectId(bulb),
            version: Version(LEAP + 2),
            pose: at_x(111_000),
            data: Default::default(),
        };
        story.frames.iter_mut().filter(|it| it.at_ms > 1500).for_each(|it| it.events.clear());
        story.frame(4700).events.extend([bulb, stand].map(|it| Event::Leave(ObjectId(it))));
        story.frame(6000).events.push(Event::Enter(restored.clone()));
        story.rollbacks.push((5500, restored.id, Some(Version(LEAP + 1))));
        story.commits.push((5500, restored.id, restored.version, Some(restored.clone())));
        story.stored.retain(|(_, it)| it.id != restored.id);
        story.stored.push((RegionId(0), restored));
        let (from, until) = (ms(1500), ms(5500));
        story.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
        story.run.vacancies = Some(vec![Vacancy { region: RegionId(1), from, until }]);
        check_two(&story, [5400, 5400], broken);
    }
}
