//! A region that has been marked is read as it was then, whatever it has applied since.

mod kit;

use kit::{stage::*, *};
use meridian_world::{CutId, Edit, ObjectId, Patch};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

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
        stage.regions[B.index()].mark(cut);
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
        stage.regions[B.index()].forget_cuts(|other| other != cut);
    }
    assert!(children > 50);
    assert_eq!(stage.regions[B.index()].read_cut(CutId(0), 0, 100), None);
}
