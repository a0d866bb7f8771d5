//! Each kind of thing that a region stores comes through each way in which its state is copied.

mod kit;

use std::ops::RangeInclusive;

use kit::{stage::Stage, town::*, *};
use meridian_region::{
    Answer, Command, CutStep, Entry, Lead, Operation, Region, Submission, Unheard,
};
use meridian_world::{
    Access, Area, Ban, Claim, CutId, Data, Edit, Holdings, Layer, Likeness, Movement, ObjectId,
    Offset, Patch, Pose, Proviso, Refusal, Reserved, RulesPatch, Ruling, Stake, Stamp, Support,
    Version,
};

const RELIC: u64 = 7;
const LIFE: Version = Version(777_777);

fn as_import(stage: &mut Stage, id: u64, edit: Edit, proviso: Proviso) -> Operation {
    stage.sequence += 1;
    let (_, Operation::Change(mut change)) = stage.request(id, edit, Lead::Unknown) else {
        panic!()
    };
    change.proviso = Some(proviso.into());
    Operation::Change(change)
}

/// Ada holds the gem on Bob's parcel. Bob is logged out, with a rule, a payment and a revocation. Eve is banned, and an
/// import has created the relic. Ada, the gem and the relic have crossed a border since.
fn town_with_everything() -> Town {
    let mut town = Town::new();
    town.give_bob(990);
    let ban = Ban { account: "eve".into(), until_s: Ban::FOR_GOOD_S, reason: String::new() };
    town.rule(2, 1, Ruling::Ban(ban));
    town.by(BOB, BOB, Edit::Delete).unwrap();
    town.service(BOB, extras(|it| it.access = Some(Access::Revoke(Layer(7)))));
    let payment = extras(|it| {
        it.rules.reserved = Some(Reserved { properties: 1, ..Reserved::NONE });
        (it.rules.is_for_avatar, it.properties) =
            (true, [(0, b"9"), (1, b"x")].into_iter().collect());
    });
    town.service(BOB, payment);
    let creation =
        as_import(&mut town.stage, RELIC, create(100), Proviso::Missing(LIFE, Default::default()));
    serve(&mut town.stage.regions, 2, creation);
    town.service(GEM, hang(ADA, 0));
    [ADA, RELIC].into_iter().for_each(|id| town.service(id, go(1005)));
    town
}

/// All that a cut has besides its objects' states.
fn stored(region: &Region) -> Holdings {
    let mut region = region.clone();
    for step in [CutStep::Mark, CutStep::Seal(region.epoch())] {
        let command = Command::Cut(CutId(1), step);
        region.apply(&Entry::encode(region.stamp(), &command.encode()), &mut Unheard);
    }
    let mut all = region.read_cut(CutId(1), 0, usize::MAX).unwrap().owned;
    all.objects.clear();
    all.lives.sort();
    all
}

#[test]
fn all_comes_through_a_handoff_a_snapshot_and_a_census() {
    let mut regions = town_with_everything().stage.regions;
    let before = Vec::from_iter(regions.iter().map(stored));
    assert!(matches!(before[B.index()].lives[..], [Version(1..), Version(1..), LIFE]));
    assert_eq!(before[B.index()].put_back[0].1.place, pose(100).place);
    assert_eq!(before.iter().flat_map(|it| &it.rules).count(), 3);
    assert_eq!(before.iter().flat_map(|it| &it.revoked).count(), 1);

    for region in &mut regions {
        commit(region, &Command::Recover { lineage: 1 << 32 });
    }
    end_census(&mut regions);
    assert_eq!(Vec::from_iter(regions.iter().map(stored)), before);
}

#[test]
fn all_is_salvaged_even_during_a_census() {
    let mut regions = town_with_everything().stage.regions;
    for region in &mut regions {
        commit(region, &Command::Recover { lineage: 1 << 32 });
    }
    let remains = Vec::from_iter(regions.into_iter().map(Region::into_remains));
    let saved = || remains.iter().flat_map(|it| &it.absent).map(|(.., holdings)| holdings);
    assert_eq!(saved().map(|it| (it.rules.len(), it.revoked.len())).max(), Some((1, 1)));
    let groups = &remains[B.index()].groups;
    assert!(groups.iter().any(|it| it.lives == [LIFE]));
    assert!(groups.iter().flat_map(|it| &it.put_back).any(|it| it.0 == ObjectId(GEM)));
    assert_eq!(remains[B.index()].rulings.len(), 2);
}

#[test]
fn a_retry_of_an_imports_change_gets_its_first_answer() {
    let stage = &mut Stage::new();
    let creation =
        as_import(stage, RELIC, create_in(A), Proviso::Missing(LIFE, Default::default()));
    let outcome = |stage: &mut Stage, it: &Operation| match serve(&mut stage.regions, 2, it.clone())
    {
        Answer::Changed(outcome, _) => outcome,
        other => panic!("{other:?}"),
    };
    assert_eq!([outcome(stage, &creation), outcome(stage, &creation)], [Ok(Version(1)); 2]);
    let likeness = Likeness::of(&stage.find(RELIC).unwrap().1, LIFE);
    let deletion = as_import(stage, RELIC, Edit::Delete, Proviso::Alike(likeness));
    assert_eq!(outcome(stage, &deletion), Ok(Version(2)));
    stage.edit(RELIC, create_in(A)).unwrap();
    assert_eq!(outcome(stage, &deletion), Ok(Version(2)));
    assert!(stage.find(RELIC).is_some());
}

#[test]
fn an_imports_child_hangs_only_on_the_life_that_it_names_in_whichever_region_that_is() {
    for (region, expected) in [HOME, A, B].into_iter().flat_map(|it| [(it, LIFE), (it, Version(5))])
    {
        let (stage, cup) = (&mut Stage::new(), RELIC + 1);
        let parent = Proviso::Missing(LIFE, Default::default());
        let parent = as_import(stage, RELIC, create_in(region), parent);
        serve(&mut stage.regions, 2, parent);
        let data = Data::default().with_parent(Some(ObjectId(RELIC)));
        let edit = Edit::Create(Pose { place: Offset::new(0, 0, 9).into(), ..pose_in(A) }, data);
        let proviso = Proviso::MissingChild(Version(9), Default::default(), expected);
        let Operation::Change(child) = as_import(stage, cup, edit, proviso) else { panic!() };
        let child = Operation::Change(Submission { lead: Lead::In(region), ..child });
        let outcome = (0..3).find_map(|_| match serve(&mut stage.regions, 2, child.clone()) {
            Answer::Changed(outcome, _) => Some(outcome.err()),
            _ => None,
        });
        assert_eq!(outcome, Some((expected != LIFE).then_some(Refusal::WrongParent)));
        assert_eq!(stage.find(cup).is_some(), expected == LIFE);
    }
}

#[test]
fn an_import_deletes_no_vehicle_whose_rider_may_yet_come_back() {
    let (stage, [bus, ship]) = (&mut Stage::new(), [1, 2]);
    stage.edit(bus, create_in(B)).and(stage.edit(ship, create_in(A))).unwrap();
    stage.board(ADA, bus).unwrap();
    let clear = |stage: &mut Stage| {
        let everywhere = Edit::DeleteInArea(Area { min: [0; 2], max: [2999, 999] });
        let proviso = Proviso::Unridden { parts: vec![], vehicles: vec![ObjectId(bus)] };
        let deletion = as_import(stage, bus, everywhere, proviso);
        commit(&mut stage.regions[B.index()], &batch(2, [deletion])).answers.remove(0)
    };
    assert_eq!(clear(stage), Answer::Changed(Err(Refusal::WrongKind), B));
    stage.sequence += 1;
    let (writer, leap) =
        stage.request(ADA, Edit::Update(Patch::attach(ObjectId(ship))), Lead::In(A));
    commit(&mut stage.regions[B.index()], &batch(writer, [leap]));
    assert_eq!(clear(stage), Answer::Elsewhere(B));
}

/// What an import that read the world first is told of its revocation of layer 1, once these layers have been
/// withdrawn and so many minutes have passed. And then one that has read it just now.
fn revocations_after(layers: RangeInclusive<u32>, minutes: u64) -> [Option<Refusal>; 2] {
    let (stage, home) = (&mut Stage::new(), WIDE.home_of(ObjectId(ADA)).index());
    let read_at = stage.regions[home].stamp();
    for layer in layers {
        stage.edit(ADA, extras(|it| it.access = Some(Access::Withdraw(Layer(layer))))).unwrap();
    }
    wait(&mut stage.regions[home], minutes);
    [read_at, stage.regions[home].stamp()].map(|read_at| {
        let edit = extras(|it| it.access = Some(Access::Revoke(Layer(1))));
        let revocation = as_import(stage, ADA, edit, Proviso::Ungranted(read_at));
        match serve_now(&mut stage.regions[home], 2, revocation) {
            Answer::Changed(outcome, _) => outcome.err(),
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn an_import_undoes_no_grant_that_has_been_forgotten() {
    assert_eq!(revocations_after(1..=1, 1), [Some(Refusal::WrongVersion), None]);
    assert_eq!(revocations_after(2..=2, 1), [None, None]);
    let forgotten = [revocations_after(1..=1, 60), revocations_after(1..=300, 1)];
    assert_eq!(forgotten, [[Some(Refusal::Forgotten), None]; 2]);
}

#[test]
fn an_import_undoes_no_release_that_came_while_the_avatar_had_another_rule() {
    let stage = &mut Stage::new();
    let ruling = |reserved, movement| {
        extras(|it| {
            it.rules =
                RulesPatch { reserved, movement, is_for_avatar: true, ..RulesPatch::default() }
        })
    };
    let gold = Reserved { properties: 1, ..Reserved::NONE };
    for (reserved, movement) in
        [(Some(gold), None), (None, Some(Movement::NONE)), (Some(Reserved::NONE), None)]
    {
        stage.edit(ADA, ruling(reserved, movement)).unwrap();
    }
    let proviso = Proviso::Unruled(Default::default(), Stamp(0));
    let jailing = as_import(stage, ADA, ruling(Some(Reserved::NONE), Some(HALTED)), proviso);
    let answer = serve(&mut stage.regions, 2, jailing);
    assert!(matches!(answer, Answer::Changed(Err(Refusal::WrongVersion), _)), "{answer:?}");
}

/// Serves a rollback's change of `id`, whose parent is in `A` if it has one.
fn as_rollback(stage: &mut Stage, id: u64, edit: Edit, proviso: Proviso) -> Result<(), Refusal> {
    let Operation::Change(it) = as_import(stage, id, edit, proviso) else { panic!() };
    let change = Operation::Change(Submission { lead: Lead::In(A), ..it });
    let mut at = WIDE.home_of(ObjectId(id));
    for _ in 0..9 {
        let answer = serve_now(&mut stage.regions[at.index()], 2, change.clone());
        settle(&mut stage.regions);
        match answer {
            Answer::Elsewhere(next) => at = next,
            Answer::Forwarded(_) => {}
            other => return other.outcome().unwrap().0.map(drop),
        }
    }
    panic!("the change of {id} is never answered")
}

fn restored(claim: Claim, stakes: Vec<Stake>) -> Proviso {
    Proviso::Restored(LIFE, Default::default(), claim, Support { stakes, area: None })
}

fn stake_of(stage: &Stage, id: u64) -> Stake {
    Stake::of(&stage.find(id).unwrap().1, LIFE)
}

#[test]
fn a_day_later_a_rollback_creates_what_it_has_deleted_and_nothing_that_the_game_has() {
    let missing = Claim::MissingSince(Stamp(0));
    for (is_the_games, claim) in [(false, Claim::Owed), (true, Claim::Owed), (true, missing)] {
        let stage = &mut Stage::new();
        as_rollback(stage, RELIC, create_in(A), restored(missing, vec![])).unwrap();
        let (id, stake) = (ObjectId(RELIC), stake_of(stage, RELIC));
        let proviso =
            Proviso::Untraded { stakes: vec![(id, stake)], likeness: None, owed: vec![id] };
        let everywhere = Edit::DeleteInArea(Area { min: [0; 2], max: [2999, 999] });
        if is_the_games {
            stage.edit(RELIC, Edit::Delete).unwrap();
        }
        assert_eq!(as_rollback(stage, RELIC, everywhere, proviso).is_err(), is_the_games);
        for region in &mut stage.regions {
            wait(region, 24 * 60);
            *region = Region::restore(&region.snapshot());
        }
        let outcome = as_rollback(stage, RELIC, create_in(A), restored(claim, vec![]));
        assert_eq!(outcome.err(), is_the_games.then_some(Refusal::WrongValue), "{claim:?}");
    }
}

#[test]
fn a_rollback_hangs_no_part_on_what_is_sold_or_picked_up_once_it_is_back() {
    for event in ["nothing", "sale", "hand"] {
        let (stage, missing) = (&mut Stage::new(), Claim::MissingSince(Stamp(0)));
        as_rollback(stage, RELIC, create_in(A), restored(missing, vec![])).unwrap();
        let proviso = restored(missing, vec![stake_of(stage, RELIC)]);
        stage.edit(ADA, Edit::Login(pose_in(A), Data::default())).unwrap();
        match event {
            "sale" => stage.edit(RELIC, extras(|it| it.rules.owner = Some(Some("bob".into())))),
            "hand" => stage.update(RELIC, Patch::attach(ObjectId(ADA))),
            _ => Ok(()),
        }
        .unwrap();
        let data = Data::default().with_parent(Some(ObjectId(RELIC)));
        let edit = Edit::Create(Pose { place: Offset::new(0, 0, 9).into(), ..pose_in(A) }, data);
        let refusal = as_rollback(stage, RELIC + 1, edit, proviso).err();
        assert_eq!(refusal, (event != "nothing").then_some(Refusal::WrongParent), "{event}");
    }
}
