//! The steps of a deal, taken late, twice, or not at all.

mod kit;

use kit::{town::*, *};
use meridian_region::{
    Answer, Command, DealAnswer, DealStep, Entry, Operation, Roll, Stretch, Submission, Unheard,
};
use meridian_world::{
    Change, DealId, DealPart, Edit, Expected, Extras, Object, ObjectId, Patch, Proviso, Refusal,
    RegionId, Reserved, Stamp, Verdict, timing,
};

const GOLD: u8 = 0;
/// One of Ada's ids.
const SWORD: u64 = ADA + 1;

fn deal() -> DealId {
    "sale".into()
}

fn giving(gold: u8) -> Patch {
    let mut patch = Patch::of_private([(GOLD, [gold])]);
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    patch
}

fn payment(id: u64, before: u8, after: u8) -> DealPart {
    let expected =
        Expected { private: [(GOLD, [before])].into_iter().collect(), ..Expected::default() };
    DealPart { id: ObjectId(id), expected, patch: giving(after) }
}

fn part(id: u64, edit: Edit) -> DealPart {
    let Edit::Update(patch) = edit else { unreachable!() };
    DealPart { id: ObjectId(id), expected: Expected::default(), patch }
}

/// Ada and Bob have 10 gold each.
fn market() -> Town {
    let mut town = Town { has_caps: false, ..Town::new() };
    [ADA, BOB].into_iter().for_each(|it| town.service(it, Edit::Update(giving(10))));
    town
}

fn take(town: &mut Town, step: DealStep) -> DealAnswer {
    match serve(&mut town.stage.regions, 0, Operation::Deal(step.into())) {
        Answer::Dealt(it) => *it,
        other => panic!("{other:?}"),
    }
}

fn pledge(town: &mut Town, part: DealPart) -> Result<(ObjectId, Stamp), Refusal> {
    let id = part.id;
    let DealAnswer::Pledged(given) = take(town, DealStep::Pledge(deal(), part, Stretch::NONE))
    else {
        unreachable!()
    };
    Ok((id, given?))
}

/// Proposes to make the deal.
fn decide(town: &mut Town, owed: &[(ObjectId, Stamp)]) -> Verdict {
    let proposal = Verdict { deal: deal(), outcome: Ok(0), owed: owed.into() };
    let DealAnswer::Decided(verdict) = take(town, DealStep::Decide(proposal, Stamp(0))) else {
        unreachable!()
    };
    verdict
}

fn finish(town: &mut Town, pledges: &[(ObjectId, Stamp)]) -> Result<(), Refusal> {
    let verdict = decide(town, pledges);
    for step in DealStep::settling(&verdict, pledges) {
        assert_eq!(take(town, step), DealAnswer::Done);
    }
    verdict.outcome.map(drop).map_err(|it| it.refusal)
}

/// Ada pays Bob 3.
fn pledge_both(town: &mut Town) -> [(ObjectId, Stamp); 2] {
    [payment(ADA, 10, 7), payment(BOB, 10, 13)].map(|it| pledge(town, it).unwrap())
}

fn read(town: &mut Town, id: u64) -> Object {
    let read = Operation::ReadWithRevocations(ObjectId(id));
    let Answer::ReadWithRevocations(it) = serve(&mut town.stage.regions, 0, read) else {
        unreachable!()
    };
    it.object.unwrap()
}

fn gold(town: &mut Town) -> [u8; 2] {
    [ADA, BOB].map(|id| read(town, id).data.extras().rules.private.get(GOLD)[0])
}

/// Lets a minute pass, and carries the checks of one roll call to their ends.
fn sweep(town: &mut Town) {
    town.stage.regions.iter_mut().for_each(|it| wait(it, 1));
    check_without(town, None);
}

fn check_without(town: &mut Town, stopped: Option<RegionId>) {
    let roll_call =
        Command::RollCall { roll: Roll::new(Vec::new(), GRACE_MS), checks_holders: true };
    let mut commands = Vec::from_iter(WIDE.regions().map(|it| (it, roll_call.clone())));
    while let Some((to, command)) = commands.pop() {
        if Some(to) != stopped {
            commands.extend(commit(&mut town.stage.regions[to.index()], &command).passed_on);
        }
    }
}

/// A service's update of the gem, on these conditions.
fn change_gem_if(
    town: &mut Town,
    edit: Edit,
    (expected, on_version): (Expected, bool),
) -> Result<(), Refusal> {
    town.stage.sequence += 1;
    let version = Some(town.read(GEM).version).filter(|_| on_version);
    let proviso = (expected != Expected::default()).then(|| Box::new(Proviso::Expected(expected)));
    let change = Change { id: ObjectId(GEM), edit, expected: version };
    let submission = Submission { proviso, ..Submission::new(change, town.stage.sequence) };
    serve(&mut town.stage.regions, 2, Operation::Change(submission)).outcome().unwrap().0.map(drop)
}

#[test]
fn a_pledge_goes_with_its_player_over_a_border_and_through_a_logout() {
    let mut town = market();
    let pledges = pledge_both(&mut town);
    town.by(ADA, ADA, go(1500)).unwrap();
    town.by(BOB, BOB, Edit::Delete).unwrap();
    assert_eq!(finish(&mut town, &pledges), Ok(()));
    town.by(BOB, BOB, login(100)).unwrap();
    assert_eq!(gold(&mut town), [7, 13]);
}

#[test]
fn a_deal_that_is_sent_again_is_not_made_again_even_if_its_values_have_recurred() {
    let mut town = market();
    let first = pledge_both(&mut town);
    assert_eq!(pledge_both(&mut town), first);
    finish(&mut town, &first).unwrap();
    [ADA, BOB].into_iter().for_each(|it| town.service(it, Edit::Update(giving(10))));

    let late = pledge_both(&mut town);
    assert_eq!(finish(&mut town, &late), Ok(()));
    assert_eq!(gold(&mut town), [10, 10]);
    town.service(ADA, Edit::Update(giving(1)));
}

#[test]
fn regions_give_up_a_deal_that_has_no_verdict_and_its_thawed_server_is_told_so() {
    let mut town = market();
    let pledges = pledge_both(&mut town);
    sweep(&mut town);
    town.service(ADA, Edit::Update(giving(1)));
    assert_eq!(finish(&mut town, &pledges), Err(Refusal::Unavailable));
    assert_eq!(gold(&mut town), [1, 10]);
}

#[test]
fn regions_finish_a_deal_that_has_a_verdict() {
    let mut town = market();
    town.by(BOB, BOB, go(1500)).unwrap();
    let pledges = pledge_both(&mut town);
    decide(&mut town, &pledges);
    sweep(&mut town);
    assert_eq!(gold(&mut town), [7, 13]);
    assert_eq!(decide(&mut town, &[]).owed, []);
}

#[test]
fn a_verdict_outlasts_its_hour_while_it_is_owed_and_is_then_forgotten_and_never_made_afresh() {
    let mut town = market();
    // No region can finish it alone, and the checks that they pass on are lost.
    town.by(BOB, BOB, go(1500)).unwrap();
    let pledges = pledge_both(&mut town);
    let verdict = decide(&mut town, &pledges);
    let pass =
        |town: &mut Town, minutes| town.stage.regions.iter_mut().for_each(|it| wait(it, minutes));
    pass(&mut town, 120);
    assert_eq!(finish(&mut town, &pledges), Ok(()));
    take(&mut town, DealStep::Close(verdict, None));
    pass(&mut town, 1);
    assert_eq!(finish(&mut town, &[]), Err(Refusal::Forgotten));
    pass(&mut town, 60);
    assert_eq!(finish(&mut town, &[]), Err(Refusal::Forgotten));
}

#[test]
fn a_closed_verdict_is_kept_for_an_hour_and_then_costs_nothing() {
    let mut town = market();
    let ids = |town: &Town| town.stage.regions.iter().map(|it| it.id_count()).sum::<usize>();
    let before = ids(&town);
    decide(&mut town, &[]);
    for (minutes, more) in [(60, 1), (1, 0)] {
        town.stage.regions.iter_mut().for_each(|it| wait(it, minutes));
        assert_eq!(ids(&town), before + more);
    }
}

#[test]
fn only_what_a_pledge_names_is_kept_from_other_changes() {
    let mut town = market();
    town.by(ADA, SWORD, create(100)).unwrap();
    town.by(ADA, SWORD + 1, create(100)).unwrap();
    town.by(ADA, SWORD, hang(SWORD + 1, 1)).unwrap();
    let pledges = [payment(ADA, 10, 7), part(SWORD, sell_to(Some("bob")))]
        .map(|it| pledge(&mut town, it).unwrap());

    assert_eq!(town.edit(ADA, Edit::Update(giving(1))), Err(Refusal::InDeal));
    assert_eq!(town.edit(SWORD, sell_to(None)), Err(Refusal::InDeal));
    assert_eq!(town.edit(SWORD, Edit::Delete), Err(Refusal::InDeal));
    assert_eq!(town.by(ADA, SWORD, Edit::Delete), Err(Refusal::Reserved));
    let other = DealStep::Pledge("other".into(), payment(ADA, 10, 9), Stretch::NONE);
    assert_eq!(take(&mut town, other), DealAnswer::Pledged(Err(Refusal::InDeal)));
    town.service(ADA, Edit::Update(Patch::of_private([(GOLD + 1, [1])])));
    town.by(ADA, ADA, property(GOLD, b"public")).unwrap();
    town.by(ADA, SWORD + 1, Edit::DeleteWithChildren).unwrap();

    finish(&mut town, &pledges).unwrap();
    assert_eq!(town.read(SWORD).data.extras().rules.owner, Some("bob".into()));
}

#[test]
fn a_player_cannot_take_the_room_that_a_pledge_needs_nor_undo_it_by_a_login() {
    let mut town = market();
    assert_eq!(pledge(&mut town, part(ADA, property(1, &[1; 2000]))), Err(Refusal::BadDeal));
    let reserve = |properties| {
        extras(move |it| it.rules.reserved = Some(Reserved { properties, ..Reserved::NONE }))
    };
    town.service(ADA, reserve(1 << 1));
    let pledges = [pledge(&mut town, part(ADA, property(1, &[1; 2000]))).unwrap()];

    let full = Extras { properties: [(2, [2; 3000])].into_iter().collect(), ..Extras::NONE };
    assert_eq!(town.by(ADA, ADA, property(2, &[2; 3000])), Err(Refusal::Reserved));
    town.by(ADA, ADA, login_with(full)).unwrap();
    assert!(town.read(ADA).data.extras().properties.is_empty());
    assert_eq!(town.edit(ADA, reserve(0)), Err(Refusal::InDeal));
    town.by(ADA, ADA, login(100)).unwrap();
    finish(&mut town, &pledges).unwrap();
    assert_eq!(town.read(ADA).data.extras().properties.get(1), [1; 2000]);
}

#[test]
fn deals_that_share_a_keeper_each_have_their_own_outcome_and_their_own_hour() {
    let mut names = (0..).map(|nth| DealId::from(&*format!("{nth}")));
    let other = names.find(|it| it.keeper() == deal().keeper()).unwrap();
    let mut town = market();
    let propose = |town: &mut Town, refusal| {
        let step = DealStep::Decide(Verdict::refusing(other.clone(), refusal), Stamp(u64::MAX));
        let DealAnswer::Decided(verdict) = take(town, step) else { unreachable!() };
        verdict.outcome.unwrap_err().refusal
    };
    assert_eq!(finish(&mut town, &[]), Ok(()));
    town.stage.regions.iter_mut().for_each(|it| wait(it, 40));
    assert_eq!(propose(&mut town, Refusal::WrongValue), Refusal::WrongValue);
    assert_eq!(finish(&mut town, &[]), Ok(()));
    town.stage.regions.iter_mut().for_each(|it| wait(it, 40));
    assert_eq!(finish(&mut town, &[]), Err(Refusal::Forgotten));
    assert_eq!(propose(&mut town, Refusal::InDeal), Refusal::WrongValue);
}

#[test]
fn a_part_that_only_checks_takes_no_version() {
    let mut town = market();
    let before = read(&mut town, ADA).version;
    let check = DealPart { patch: Patch::default(), ..payment(ADA, 10, 10) };
    let pledges = [check, payment(BOB, 10, 13)].map(|it| pledge(&mut town, it).unwrap());
    assert_eq!(finish(&mut town, &pledges), Ok(()));
    assert_eq!((read(&mut town, ADA).version, gold(&mut town)), (before, [10, 13]));
    town.service(ADA, Edit::Update(giving(1)));
}

#[test]
fn no_condition_is_judged_by_a_value_or_a_version_that_a_pledge_will_replace() {
    let mut town = market();
    let owned_by =
        |it: Option<&str>| Expected { owner: Some(it.map(Into::into)), ..Expected::default() };
    let unnamed = Expected { properties: [(9, b"")].into_iter().collect(), ..Expected::default() };
    let sale = DealPart { expected: unnamed.clone(), ..part(GEM, sell_to(Some("bob"))) };
    let pledges = [pledge(&mut town, sale).unwrap()];
    for condition in
        [(owned_by(None), false), (owned_by(Some("bob")), false), (Expected::default(), true)]
    {
        for edit in [property(1, b"red"), go(200)] {
            assert_eq!(change_gem_if(&mut town, edit, condition.clone()), Err(Refusal::InDeal));
        }
    }
    assert_eq!(change_gem_if(&mut town, property(1, b"red"), (unnamed, false)), Ok(()));
    finish(&mut town, &pledges).unwrap();
    assert_eq!(change_gem_if(&mut town, go(200), (owned_by(Some("bob")), true)), Ok(()));
}

#[test]
fn a_verdict_lasts_its_hour_whatever_objects_there_are_and_wherever_they_go() {
    let (mut town, namesake) = (market(), deal().keeper().0);
    town.service(namesake, create(100));
    assert_eq!(finish(&mut town, &[]), Ok(()));
    // It is in each region just as that collects.
    for step in 0..150 {
        let regions = &mut town.stage.regions;
        let (here, next) = (step % 3, (step + 1) % 3);
        wait(&mut regions[here], 1);
        let go_on = change_to(
            ObjectId(namesake),
            1000 + step as u64,
            go(100 + 1000 * next as u32),
            Default::default(),
        );
        assert!(serve_now(&mut regions[here], 2, go_on).outcome().unwrap().0.is_ok());
        settle(regions);
    }
    assert_eq!(finish(&mut town, &[]), Ok(()));
}

#[test]
fn an_orphaned_pledge_is_settled_though_the_home_of_its_objects_id_has_stopped() {
    let keeper = WIDE.home_of(deal().keeper());
    let [here, stopped] = [1, 2].map(|it| RegionId((keeper.0 + it) % 3));
    let sword = (1000..).find(|&it| WIDE.home_of(ObjectId(it)) == stopped).unwrap();
    for is_decided in [false, true] {
        let mut town = market();
        town.service(sword, create(100 + 1000 * here.0));
        let pledges = [pledge(&mut town, part(sword, sell_to(Some("bob")))).unwrap()];
        if is_decided {
            decide(&mut town, &pledges);
        }
        wait(&mut town.stage.regions[here.index()], 1);
        check_without(&mut town, Some(stopped));
        assert_eq!(town.read(sword).data.extras().rules.owner.is_some(), is_decided);
        assert_eq!(town.edit(sword, sell_to(None)), Ok(()));
    }
}

#[test]
fn a_pledge_waits_for_its_verdict_as_long_as_its_request_allows() {
    for (times, outcome) in [(1.0, Err(Refusal::Unavailable)), (3.0, Ok(()))] {
        let mut town = market();
        let step = DealStep::Pledge(deal(), payment(ADA, 10, 7), Stretch::new(times));
        let DealAnswer::Pledged(Ok(given)) = take(&mut town, step) else { panic!("it is free") };
        let later =
            Entry::encode(Stamp(given.0 + 2 * timing::PLEDGE_PATIENCE.as_micros() as u64), &[]);
        town.stage.regions.iter_mut().for_each(|it| it.apply(&later, &mut Unheard));
        check_without(&mut town, None);
        assert_eq!(finish(&mut town, &[(ObjectId(ADA), given)]), outcome);
    }
}

#[test]
fn a_part_of_a_deal_is_priced_as_the_same_update_is() {
    let mut town = market();
    for id in 1000..1050 {
        town.stage.hang(id, GEM, 1).unwrap();
    }
    let price = |town: &Town, operation| {
        town.stage.regions[0]
            .appraise_entry(&Entry::encode(Stamp(0), &batch(0, [operation]).encode()))
    };
    let sale = part(GEM, sell_to(Some("bob")));
    let plain = price(&town, Operation::Change(Submission::new(sale.change(), 1)));
    let pledging =
        price(&town, Operation::Deal(DealStep::Pledge(deal(), sale.clone(), Stretch::NONE).into()));
    let (id, given) = pledge(&mut town, sale).unwrap();
    let honouring = price(&town, Operation::Deal(DealStep::Honour(deal(), id, given).into()));
    assert!(plain >= 50);
    assert_eq!([pledging, honouring], [plain; 2]);
}

/// Has a region recovered by force, and lets the census end.
fn recover(town: &mut Town, region: RegionId, is_lossy: bool) {
    let regions = &mut town.stage.regions;
    regions.iter_mut().for_each(|it| wait(it, 1));
    commit(
        &mut regions[region.index()],
        &Command::Recover { lineage: 1 << 32 | 8 | u64::from(is_lossy) },
    );
    for region in (region.index()..regions.len()).chain((0..regions.len()).cycle().take(30)) {
        commit(&mut regions[region], &Command::Report);
        deliver(regions, region);
    }
    settle(regions);
}

/// Two ids of players who have never logged in, of which the second has its home apart from the first's and the keeper's.
fn distant_purses() -> ([u64; 2], RegionId) {
    let keeper = WIDE.home_of(deal().keeper());
    let apart = RegionId((keeper.0 + 1) % 3);
    (
        [keeper, apart]
            .map(|home| (1000..).find(|&it| WIDE.home_of(ObjectId(it)) == home).unwrap()),
        apart,
    )
}

#[test]
fn a_keeper_that_is_put_back_to_before_a_verdict_that_was_honoured_is_found_at_odds() {
    let (mut town, (purses, apart)) = (market(), distant_purses());
    let pledges = purses.map(|it| pledge(&mut town, part(it, Edit::Update(giving(1)))).unwrap());
    let keeper = WIDE.home_of(deal().keeper());
    let old_copy = town.stage.regions[keeper.index()].clone();
    finish(&mut town, &pledges).unwrap();
    let tally = town.stage.regions[apart.index()].tally_for(keeper);
    assert!(old_copy.is_at_odds_with(&tally));
    assert!(!town.stage.regions[keeper.index()].is_at_odds_with(&tally));
}

/// The part's folder is copied just after it has honoured the verdict, and the keeper's just before that was made.
#[test]
#[should_panic(expected = "known issue W320")]
fn a_keeper_that_lacks_a_verdict_is_found_at_odds_though_the_note_of_its_honouring_was_unconfirmed()
{
    let (mut town, (purses, apart)) = (market(), distant_purses());
    let pledges = purses.map(|it| pledge(&mut town, part(it, Edit::Update(giving(1)))).unwrap());
    let keeper = WIDE.home_of(deal().keeper());
    let old_copy = town.stage.regions[keeper.index()].clone();
    decide(&mut town, &pledges);
    let (regions, (id, given)) = (&mut town.stage.regions, pledges[1]);
    let honour = Operation::Deal(DealStep::Honour(deal(), id, given).into());
    let answer = serve_now(&mut regions[apart.index()], 0, honour);
    assert!(matches!(answer, Answer::Dealt(it) if *it == DealAnswer::Done));
    regions[keeper.index()] = old_copy;
    settle(regions);
    let tally = regions[apart.index()].tally_for(keeper);
    assert!(regions[keeper.index()].is_at_odds_with(&tally), "known issue W320");
}

#[test]
fn a_deal_whose_pledge_a_recovery_has_lost_is_never_said_to_be_made() {
    let (mut town, (purses, apart)) = (market(), distant_purses());
    let old_copy = town.stage.regions[apart.index()].clone();
    let pledges = purses.map(|it| pledge(&mut town, part(it, Edit::Update(giving(1)))).unwrap());
    decide(&mut town, &pledges);
    town.stage.regions[apart.index()] = old_copy;
    recover(&mut town, apart, true);
    let (id, given) = pledges[1];
    assert_eq!(take(&mut town, DealStep::Honour(deal(), id, given)), DealAnswer::Lost);
    sweep(&mut town);
    assert_eq!(decide(&mut town, &[]).outcome.unwrap_err().refusal, Refusal::Forgotten);
}

#[test]
fn a_safe_recovery_puts_no_deal_in_doubt() {
    let (mut town, (purses, apart)) = (market(), distant_purses());
    let pledges = purses.map(|it| pledge(&mut town, part(it, Edit::Update(giving(1)))).unwrap());
    finish(&mut town, &pledges).unwrap();
    recover(&mut town, apart, false);
    assert_eq!(finish(&mut town, &pledges), Ok(()));
}

#[test]
fn a_region_that_is_put_back_to_before_its_part_of_a_deal_is_found_at_odds() {
    let (mut town, (purses, apart)) = (market(), distant_purses());
    let old_copy = town.stage.regions[apart.index()].clone();
    let pledges = purses.map(|it| pledge(&mut town, part(it, Edit::Update(giving(1)))).unwrap());
    finish(&mut town, &pledges).unwrap();
    let is_at_odds = town
        .stage
        .regions
        .iter()
        .any(|it| it.id() != apart && old_copy.is_at_odds_with(&it.tally_for(apart)));
    assert!(is_at_odds);
}

#[test]
fn a_part_may_have_an_empty_list_of_private_properties() {
    let empty = Patch::of_private::<[u8; 0]>([]);
    for patch in [empty.clone(), Patch { data: Some([1][..].into()), ..empty }] {
        assert_eq!(part(SWORD, Edit::Update(patch)).validate(), Ok(()));
    }
}

#[test]
fn a_recovery_leaves_a_player_who_has_never_had_gold_open_to_an_import() {
    let mut town = Town::new();
    recover(&mut town, RegionId(0), false);
    town.stage.sequence += 1;
    let (_, mut import) =
        town.stage.request(ADA, Edit::Update(giving(5)), meridian_region::Lead::Unknown);
    let Operation::Change(it) = &mut import else { unreachable!() };
    it.proviso = Some(Proviso::NeverPrivate.into());
    assert!(serve(&mut town.stage.regions, 0, import).outcome().unwrap().0.is_ok());
}
