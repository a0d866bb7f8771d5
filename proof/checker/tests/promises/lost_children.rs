//! The lamp comes off the cart, and the witness hears nothing of that for a while.

use meridian_checker::{Excuse, Fault, Promise::*, Scope, Vacancy};
use meridian_world::{Edit, ObjectId, Patch, RegionId};

use crate::{groups::*, story::*};

/// The cart has this `fate`, and the lamp is sent to the post just before, or else stays on the cart.
fn street_with(fate: Edit, is_lamp_moved: bool) -> Story {
    let mut story = street();
    if is_lamp_moved {
        story.write(3000, LAMP, attach(POST));
    }
    story.write(3040, CART, fate);
    let mut story = story.serve();
    story.frame(3100).events.clear();
    story
}

/// The lamp is sent to the post, and 3 s later the cart has these `fates`. An overload excuses all lateness, and no leave.
fn long_after_the_parting(fates: Vec<Edit>) -> Story {
    let mut story = street();
    story.write(2000, LAMP, attach(POST));
    fates.into_iter().zip(5040..).for_each(|(fate, at_ms)| _ = story.write(at_ms, CART, fate));
    let mut story = story.serve();
    [2100, 5100].into_iter().for_each(|at_ms| story.frame(at_ms).events.clear());
    let lamp = story.version(LAMP, 2);
    story.frame(5100).events.extend([LAMP, CART].map(|it| Event::Leave(ObjectId(it))));
    story.frame(6000).events.push(Event::Enter(lamp));
    excuse(story, 1900, Scope::Overload)
}

/// The lamp leaves with the cart, and comes back later.
fn lose_the_lamp(fate: Edit) -> Story {
    long_after_the_parting(vec![fate])
}

fn excuse(mut story: Story, from_ms: u64, scope: Scope) -> Story {
    story.run.excuses.push(Excuse { from: ms(from_ms), until: ms(from_ms + 3500), scope });
    story
}

fn stop(story: Story) -> Story {
    excuse(story, 500, Scope::Regions(vec![RegionId(0)]))
}

#[test]
fn a_child_in_a_stopped_region_may_leave_with_a_parent_that_is_deleted_hidden_or_far_away() {
    for fate in [Edit::Delete, put_on(7), move_to(250_000)] {
        excuse(lose_the_lamp(fate.clone()), 2500, Scope::Regions(vec![RegionId(0)])).check(&[]);
        excuse(lose_the_lamp(fate), 2500, Scope::Overload).check(&[Flicker]);
    }
}

#[test]
fn so_it_may_if_a_new_life_of_that_parent_enters_in_the_same_frame() {
    let story = || {
        let mut story = long_after_the_parting(vec![Edit::Delete, create(110_000)]);
        let cart = story.version(CART, 3);
        story.frame(5100).events.push(Event::Enter(cart));
        story
    };
    excuse(story(), 2500, Scope::Regions(vec![RegionId(0)])).check(&[]);
    excuse(story(), 2500, Scope::Overload).check(&[Flicker]);
}

#[test]
fn but_for_no_other_fault_and_not_while_the_stop_may_be_a_failover() {
    let story = || lose_the_lamp(Edit::Delete);
    excuse(story(), 2700, Scope::Regions(vec![RegionId(0)])).check(&[Flicker]);
    excuse(story(), 2500, Scope::Overload).check(&[Flicker]);
    excuse(story(), 2500, Scope::Objects(vec![ObjectId(LAMP)])).check(&[Flicker]);
    let mut blip = story();
    blip.run.splits.push((ms(2500), ms(2700)));
    excuse(blip, 2500, Scope::Overload).check(&[Flicker]);
    let mut failover = story();
    failover.run.faults.push(Fault { at: ms(2500), what: "kill server 1".into() });
    failover.check(&[Flicker]);

    let land = failover.run.world.land;
    let is_needless = |region: &RegionId| {
        [CART, LAMP, POST].iter().all(|&id| land.home_of(ObjectId(id)) != *region)
    };
    let elsewhere = Scope::Regions(land.regions().skip(1).filter(is_needless).collect());
    let far_from_a_stop = excuse(failover, 2500, elsewhere);
    far_from_a_stop.check(&[Flicker]);
    excuse(far_from_a_stop, 2500, Scope::Objects(vec![ObjectId(LAMP)])).check(&[Flicker]);
}

#[test]
fn no_stop_lets_a_child_leave_that_has_only_just_come_off() {
    let mut story = street_with(Edit::Delete, true);
    let lamp = story.version(LAMP, 2);
    story.frame(3100).events.extend([LAMP, CART].map(|it| Event::Leave(ObjectId(it))));
    story.frame(4000).events.push(Event::Enter(lamp));
    stop(story).check(&[Flicker]);
}

#[test]
fn nor_does_a_failure_of_a_server_that_owns_none_of_its_regions() {
    for (region, broken) in [(0, &[][..]), (999, &[Flicker])] {
        let mut story = lose_the_lamp(Edit::Delete);
        story.run.faults.push(Fault { at: ms(2000), what: "kill server 1".into() });
        let owner = Vacancy { region: RegionId(region), from: ms(2000), until: ms(2500) };
        story.run.failed_owners = Some(vec![owner]);
        story.check(broken);
    }
}

#[test]
fn a_child_may_leave_once_a_failed_server_has_kept_its_news_away_for_three_seconds() {
    for (failed_ms, left_ms, broken) in
        [(1900, 5000, &[][..]), (1900, 4900, &[Flicker]), (2100, 5000, &[Flicker])]
    {
        let mut story = street();
        story.write(2000, LAMP, attach(POST));
        let mut story = story.serve();
        let lamp = story.version(LAMP, 2);
        story.frame(2100).events.clear();
        story.frame(left_ms).events.push(Event::Leave(lamp.id));
        story.frame(6000).events.push(Event::Enter(lamp));
        story.run.faults.push(Fault { at: ms(failed_ms), what: "kill server 1".into() });
        story.check(broken);
        // An overload is listed among the faults too, but its late feeds are no cause.
        excuse(story, failed_ms, Scope::Overload).check(&[Flicker]);
    }
}

#[test]
fn nor_with_a_parent_that_has_no_cause_or_that_it_still_hangs_from() {
    let shrink = Edit::Update(Patch { size_mm: Some(1), ..Patch::default() });
    for (fate, is_lamp_moved) in [(move_to(111_000), true), (shrink, false)] {
        let mut story = street_with(fate, is_lamp_moved);
        let both = [story.version(CART, 2), story.version(LAMP, 1 + usize::from(is_lamp_moved))];
        story.frame(3100).events.extend(both.iter().map(|it| Event::Leave(it.id)));
        story.frame(4000).events.extend(both.map(Event::Enter));
        stop(story).check(&[Flicker]);
    }
}

#[test]
fn a_child_that_is_excused_keeps_no_deleted_or_hidden_parent_in_the_set() {
    for (fate, broken) in [(Edit::Delete, &[Leaked][..]), (put_on(7), &[Leaked, Stale])] {
        let mut story = street_with(fate, true);
        let lamp = story.version(LAMP, 2);
        story.frame(4000).events.extend([Event::Leave(ObjectId(CART)), Event::Update(lamp)]);
        excuse(story, 500, Scope::Objects(vec![ObjectId(LAMP)])).check(broken);
    }
}

#[test]
fn a_child_may_not_leave_if_every_region_that_it_needs_is_known_to_have_had_an_owner() {
    let vacancy =
        |region, from| Vacancy { region: RegionId(region), from: ms(from), until: ms(6000) };
    for (vacancies, broken) in [
        (vec![vacancy(0, 4500)], &[][..]),
        (vec![], &[Flicker]),
        (vec![vacancy(0, 5200)], &[Flicker]),
        (vec![vacancy(999, 4500)], &[Flicker]),
    ] {
        let mut story = excuse(lose_the_lamp(Edit::Delete), 2500, Scope::Everything);
        story.run.vacancies = Some(vacancies);
        story.check(broken);
    }
}

#[test]
fn a_child_may_leave_instead_of_being_carried_beside_a_stop_but_not_in_an_overload() {
    for (scope, broken) in
        [(Scope::Regions(vec![RegionId(0)]), &[][..]), (Scope::Overload, &[Flicker])]
    {
        let mut story = lose_the_lamp(move_to(111_000));
        let cart = story.version(CART, 2);
        story.frame(5100).events = vec![Event::Leave(ObjectId(LAMP)), Event::Update(cart)];
        excuse(story, 2500, scope).check(broken);
    }
}
