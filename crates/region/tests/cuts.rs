//! A region that has been marked is read as it was then, whatever it has applied since.

mod kit;

use kit::{stage::*, *};
use meridian_region::{Command, CutStep, Entry, Region, Unheard};
use meridian_world::{CutId, Edit, ObjectId, Patch};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const TAKEN: [CutStep; 2] = [CutStep::Mark, CutStep::Seal(0)];

fn apply(region: &mut Region, command: Command) {
    region.apply(&Entry::encode(region.stamp(), &command.encode()), &mut Unheard);
}

fn take(region: &mut Region, cut: CutId, steps: &[CutStep]) {
    steps.iter().for_each(|&step| apply(region, Command::Cut(cut, step)));
}

fn stir(stage: &mut Stage, dice: &mut SmallRng, changes: usize) {
    for _ in 0..changes {
        let (id, region) = (dice.random_range(1..20), [HOME, A, B][dice.random_range(0..3)]);
        let edit = match dice.random_range(0..10) {
            0..3 => create_in(region),
            3..6 => Edit::Update(Patch::attach(ObjectId((id + dice.random_range(0..18)) % 19 + 1))),
            6 => Edit::Update(Patch::detach()),
            7 => move_to(region),
            8 => Edit::Delete,
            _ => Edit::DeleteWithChildren,
        };
        _ = stage.edit(id, edit);
    }
}

#[test]
fn pages_have_whole_groups_as_they_were_at_the_mark_though_all_changes_between_two_pages() {
    let (mut stage, mut dice, mut children) = (Stage::new(), SmallRng::seed_from_u64(1), 0);
    for cut in (0..100).map(CutId) {
        stir(&mut stage, &mut dice, 20);
        let mut expected = scan(&stage.regions[B.index()]).owned;
        take(&mut stage.regions[B.index()], cut, &TAKEN);
        let (mut read, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            stir(&mut stage, &mut dice, 5);
            let page = stage.regions[B.index()].read_cut(cut, from, 100).unwrap();
            let objects = page.owned.objects;
            for (nth, object) in objects.iter().enumerate() {
                let has_come = |parent| objects[..nth].iter().any(|it| it.id == parent);
                assert!(object.data.parent().is_none_or(has_come));
                children += usize::from(object.data.parent().is_some());
            }
            read.extend(objects);
            next = page.next;
        }
        read.sort_by_key(|object| object.id);
        expected.sort_by_key(|object| object.id);
        assert_eq!(read, expected);
        take(&mut stage.regions[B.index()], CutId(cut.0.wrapping_sub(1)), &[CutStep::Release]);
    }
    assert!(children > 50);
    assert_eq!(stage.regions[B.index()].read_cut(CutId(0), 0, 100), None);
}

/// Two copies of region B with the same records, of which the second has come from a snapshot that was
/// taken while they changed.
fn copies_in_two_orders(objects: u64) -> [Region; 2] {
    let mut stage = Stage::new();
    for id in 1..=objects {
        stage.edit(id, create_in(B)).unwrap();
        if id % 5 == 0 {
            stage.edit(id, Edit::Update(Patch::attach(ObjectId(id - 3)))).unwrap();
        }
    }
    let first = stage.regions[B.index()].clone();
    assert_eq!(stage.regions[B.index()].begin_snapshot(), None);
    (1..=objects).rev().step_by(3).for_each(|id| _ = stage.edit(id, move_to(B)));
    let snapshot = (0..9).find_map(|_| stage.regions[B.index()].continue_snapshot());
    [first, Region::restore(&snapshot.unwrap())]
}

#[test]
fn any_copy_goes_on_from_anothers_page_though_it_came_from_a_snapshot() {
    let (originals, cut) = (copies_in_two_orders(600), CutId(1));
    let mut expected = scan(&originals[0]).owned;
    expected.sort_by_key(|object| object.id);
    for pages_of_an_owner in [1, 7, 40] {
        let mut copies = originals.clone();
        copies.iter_mut().for_each(|copy| take(copy, cut, &TAKEN));
        let (mut read, mut next, mut pages) = (Vec::new(), Some(0), 0);
        while let Some(from) = next {
            let page = copies[pages / pages_of_an_owner % 2].read_cut(cut, from, 1000).unwrap();
            assert!(page.owned.objects.len() < 20);
            assert_eq!(page.owned_objects, page.next.is_none().then_some(expected.len() as u64));
            read.extend(page.owned.objects);
            (next, pages) = (page.next, pages + 1);
        }
        read.sort_by_key(|object| object.id);
        assert!(read == expected, "objects are missing or repeated");
        assert!(pages > pages_of_an_owner);
    }
}

#[test]
fn marks_are_kept_while_they_are_renewed_and_only_a_few_at_once() {
    let region = &mut Stage::new().regions.remove(0);
    let kept_after = |region: &mut Region, s: u32| {
        apply(region, Command::Elapse { ms: 1000 * s, was_broken: false });
        Vec::from_iter((1..=5).filter(|&cut| region.has_mark(CutId(cut))))
    };
    (1..=5).for_each(|cut| take(region, CutId(cut), &TAKEN));
    assert_eq!(kept_after(region, 30), [2, 3, 4, 5]);
    take(region, CutId(2), &[CutStep::Renew]);
    take(region, CutId(4), &[CutStep::Release]);
    assert_eq!(kept_after(region, 0), [2, 3, 5]);
    assert_eq!(kept_after(region, 31), [2]);
    assert_eq!(kept_after(region, 30), [0; 0]);
}

#[test]
fn a_mark_counts_only_if_the_next_entry_seals_it_in_its_epoch() {
    let (region, cut) = (&mut Stage::new().regions.remove(0), CutId(1));
    take(region, cut, &[CutStep::Mark, CutStep::Seal(1)]);
    assert!(!region.has_mark(cut));
    take(region, cut, &[CutStep::Mark]);
    apply(region, Command::Elapse { ms: 0, was_broken: true });
    take(region, cut, &[CutStep::Seal(0)]);
    assert!(!region.has_mark(cut));
}
