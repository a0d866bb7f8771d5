use meridian_format13 as old;
use meridian_world::{Data, Land, Place, Pose, Refusal, RegionId, ServerId, Stamp};

use super::*;
use crate::{
    Admission, Answer, Batch, DealAnswer, DealStep, Entry, Operation, Region, Request, Transition,
    WriterId,
};

const LAND: Land = Land { columns: 2, rows: 1, region_side_mm: 1000 };

#[derive(Default)]
struct Heard {
    answers: Vec<Answer>,
    commands: Vec<(RegionId, Command)>,
}

impl Effects for Heard {
    fn changed(&mut self, _: Transition<'_>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}

    fn answered(&mut self, _: ServerId, _: u64, answers: Vec<Answer>) {
        self.answers = answers;
    }

    fn passed_on(&mut self, region: RegionId, command: Command) {
        self.commands.push((region, command));
    }
}

fn sale() -> Verdict {
    Verdict { deal: "sale".into(), outcome: Ok(7), owed: Vec::new() }
}

fn home() -> RegionId {
    LAND.home_of(sale().deal.keeper())
}

/// A world of format 13, in which the sale's verdict is with an object in this `region`.
fn stored_in(region: RegionId) -> Vec<Region> {
    let (former, mut regions) =
        (sale().deal.keeper(), Vec::from_iter(LAND.regions().map(|it| old::Region::new(it, LAND))));
    let pose = Pose { place: Place::new(region.0 * 1000, 0, 0), size_mm: 1, ..Pose::default() };
    let dealings = old::dealings::Dealings { open: vec![(sale(), 1)], ..Default::default() };
    let record = old::record::Record {
        version: Version(1),
        body: Some(old::record::Body { pose, data: Data::default(), login: None }),
        saved: old::saved::Saved(Some(Box::new(old::saved::Parts {
            dealings,
            ..Default::default()
        }))),
        ..Default::default()
    };
    regions[region.index()].forest.0.records.insert(former, record);
    if region != home() {
        let hint = old::whereabouts::Hint { region, version: Version(1) };
        regions[home().index()].exchange.whereabouts.away.insert(former, hint);
    }
    regions.iter().map(|it| Region::restore(&it.snapshot())).collect()
}

/// Commits a command, and all that follow from it in the regions that are `running`.
fn commit(regions: &mut [Region], running: &[RegionId], first: (RegionId, Command)) -> Vec<Answer> {
    let mut heard = Heard { commands: vec![first], ..Heard::default() };
    while let Some((to, command)) = heard.commands.pop() {
        assert!(Command::is_sound(&command.encode(), &LAND));
        if running.contains(&to) {
            regions[to.index()].apply(&Entry::encode(Stamp(0), &command.encode()), &mut heard);
        }
    }
    heard.answers
}

fn refuse_sale(regions: &mut [Region], running: &[RegionId]) -> DealAnswer {
    let step = DealStep::Decide(Verdict::refusing(sale().deal, Refusal::WrongValue), Stamp(0));
    let requests = vec![Request::new(WriterId(0), Operation::Deal(step.into()))];
    let batch = Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests };
    match commit(regions, running, (home(), Command::Serve(batch))).pop() {
        Some(Answer::Dealt(it)) => *it,
        other => panic!("{other:?}"),
    }
}

fn keepers_of_verdicts(regions: &[Region]) -> Vec<ObjectId> {
    let records = regions.iter().flat_map(|it| it.forest().iter());
    records.filter(|(_, it)| it.saved.dealings().has_verdicts()).map(|(id, _)| id).collect()
}

#[test]
fn no_keeper_is_a_legal_id_and_each_has_its_former_ones_home() {
    let finest = Land { columns: 1 << 16, rows: 1 << 15, region_side_mm: 1 };
    for former in (FIRST_FORMER..FIRST_FORMER + (1 << 16)).map(ObjectId) {
        let keeper = successor_of(former);
        assert!(is_former(former) && !keeper.is_legal());
        assert!([LAND, finest].iter().all(|it| it.home_of(keeper) == it.home_of(former)));
    }
}

#[test]
fn a_verdict_that_format_13_kept_at_home_is_honoured() {
    let regions = &mut stored_in(home());
    assert_eq!(refuse_sale(regions, &[home()]), DealAnswer::Decided(sale()));
    assert_eq!(keepers_of_verdicts(regions), [keeper_of(&sale().deal)]);
}

#[test]
fn a_verdict_that_format_13_left_with_a_distant_object_is_awaited_and_then_honoured() {
    let away = RegionId(1 - home().0);
    let regions = &mut stored_in(away);
    for running in [&[home()][..], &[home()], &[home(), away]] {
        assert_eq!(refuse_sale(regions, running), DealAnswer::Later);
    }
    assert_eq!(refuse_sale(regions, &[home()]), DealAnswer::Decided(sale()));
    assert_eq!(keepers_of_verdicts(regions), [keeper_of(&sale().deal)]);
}

#[test]
fn either_regions_sweep_brings_a_distant_verdict_home() {
    let all = Vec::from_iter(LAND.regions());
    for &sweeper in &all {
        let regions = &mut stored_in(RegionId(1 - home().0));
        commit(regions, &all, (sweeper, Command::Collect));
        assert_eq!(refuse_sale(regions, &[home()]), DealAnswer::Decided(sale()));
    }
}
