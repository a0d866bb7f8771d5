//! An arbiter makes each parcel and ban once.

mod kit;

use kit::{A, B, HOME, commit, regions, serve_now, wait};
use meridian_region::{Answer, Command, Decision, Entry, Operation, Region, RulingStep, Unheard};
use meridian_world::{Area, Ban, Parcel, Ruling, SavedRule, Stamp};

fn ban(until_s: u64) -> Ruling {
    Ruling::Ban(Ban { account: "eve".into(), until_s, reason: String::new() })
}

fn parcel(account: Option<&str>) -> Ruling {
    let accounts = account.map(|it| vec![it.into()]);
    Ruling::Parcel(Parcel { area: Area { min: [0, 0], max: [9, 9] }, accounts, only_layer: None })
}

fn decide(region: &mut Region, (writer, request): (u64, u64), ruling: &Ruling) -> Decision {
    let step = RulingStep::Decide(request, ruling.clone(), None);
    match serve_now(region, writer, Operation::StepRuling(step.into())) {
        Answer::Decided(decision) => decision,
        other => panic!("{other:?}"),
    }
}

fn listed(region: &mut Region) -> Vec<SavedRule> {
    let Answer::Scanned(contents) = serve_now(region, 0, Operation::Scan) else { panic!() };
    contents.rules
}

/// Carries the rounds that one collection begins.
fn settle(world: &mut [Region]) {
    let mut commands = vec![(A, Command::Collect)];
    while let Some((to, command)) = commands.pop() {
        commands.extend(commit(&mut world[to.index()], &command).passed_on);
    }
}

#[test]
fn no_copy_of_a_request_undoes_a_later_ruling_however_late_it_comes() {
    let [ada, bob, free] = [Some("ada"), Some("bob"), None].map(parcel);
    for (first, later, is_listed) in
        [(&ban(0), &ban(9), true), (&ada, &bob, true), (&ada, &free, false)]
    {
        let world = &mut regions();
        decide(&mut world[0], (2, 1), first);
        decide(&mut world[0], (4, 1), later);
        settle(world);
        for minute in 0..40 {
            world[0] = Region::restore(&world[0].snapshot());
            let expected = if minute <= 10 { Decision::Settled } else { Decision::Forgotten };
            assert_eq!(decide(&mut world[0], (2, 1), first), expected, "{minute}");
            let standing = is_listed.then(|| SavedRule::Ruling(later.clone()));
            assert_eq!(listed(&mut world[0]), Vec::from_iter(standing));
            wait(&mut world[0], 1);
        }
        assert!(matches!(decide(&mut world[0], (2, 2), first), Decision::Spread(_)));
    }
}

#[test]
fn a_resent_request_spreads_whatever_stands_until_that_is_settled() {
    let world = &mut regions();
    let Decision::Spread(stale) = decide(&mut world[0], (2, 1), &ban(9)) else { panic!() };
    decide(&mut world[0], (4, 1), &ban(0));
    wait(&mut world[0], 40);
    let Decision::Spread(copy) = decide(&mut world[0], (2, 1), &ban(9)) else { panic!() };
    assert_eq!(copy.ruling, ban(0));
    settle(world);
    for keeper in [B, HOME] {
        let (keeper, late) = (&mut world[keeper.index()], Operation::Rule(stale.clone()));
        assert_eq!(serve_now(keeper, 2, late.clone()), Answer::Ruled(false));
        wait(keeper, 60);
        assert_eq!(serve_now(keeper, 2, late), Answer::Ruled(false));
    }
}

#[test]
fn stamps_that_have_leapt_past_a_bans_end_have_no_region_forget_it() {
    let region = &mut regions()[0];
    region.apply(&Entry::encode(Stamp(1 << 50), &[]), &mut Unheard);
    decide(region, (2, 1), &ban(9));
    let settled = RulingStep::Settle((&ban(9)).into(), Stamp(u64::MAX));
    serve_now(region, 2, Operation::StepRuling(settled.into()));
    wait(region, 40);
    assert_eq!(listed(region), [SavedRule::Ruling(ban(9))]);
}

#[test]
fn a_snapshot_of_large_parcels_is_taken_in_parts_and_has_them_as_they_were() {
    let (region, accounts) = (&mut regions()[0], vec!["a".repeat(256).as_str().into(); 128]);
    for at in 0..1000 {
        let (area, accounts) = (Area { min: [0, 0], max: [9, at] }, Some(accounts.clone()));
        decide(
            region,
            (2, at.into()),
            &Ruling::Parcel(Parcel { area, accounts, only_layer: None }),
        );
        let settle = RulingStep::Settle(
            meridian_region::RulingSubject::Area(meridian_world::Plot { area, only_layer: None }),
            Stamp(u64::MAX),
        );
        serve_now(region, 2, Operation::StepRuling(settle.into()));
    }
    let before = region.clone();
    region.take_effort();
    let mut snapshot = region.begin_snapshot();
    decide(region, (2, 1000), &parcel(None));
    loop {
        assert!(region.take_effort() < 2 * meridian_world::limits::EFFORT_PER_TURN);
        if let Some(whole) = &snapshot {
            return assert!(Region::restore(whole) == before);
        }
        snapshot = region.continue_snapshot();
    }
}

#[test]
fn the_arbiter_and_a_keeper_of_a_parcel_are_at_odds_if_either_is_put_back_to_before_it() {
    let (old, world) = (regions(), &mut regions());
    decide(&mut world[0], (2, 1), &parcel(Some("ada")));
    settle(world);
    kit::settle(world);
    for (one, other) in [(A, B), (B, A)] {
        let tally = world[other.index()].tally_for(one);
        assert!(old[one.index()].is_at_odds_with(&tally));
        assert!(!world[one.index()].is_at_odds_with(&tally));
    }
}
