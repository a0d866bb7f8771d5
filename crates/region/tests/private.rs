//! Private properties, and conditions on values.

mod kit;

use kit::{town::*, *};
use meridian_region::{Answer, Command, Dossier, Lead, Operation};
use meridian_world::{
    Access, Change, Data, Edit, Expected, Extras, Layer, ObjectId, ObjectRules, Outcome, Patch,
    Properties, Proviso, Refusal, Reserved, SavedRule, Version,
};

const GOLD: u8 = 3;

fn purse(gold: &[u8]) -> Properties {
    [(GOLD, gold)].into_iter().collect()
}

fn pay(gold: &[u8]) -> Edit {
    Edit::Update(Patch::of_private([(GOLD, gold)]))
}

fn for_avatar(edit: Edit) -> Edit {
    let Edit::Update(mut patch) = edit else { unreachable!() };
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    Edit::Update(patch)
}

fn having(gold: &[u8]) -> Expected {
    Expected { private: purse(gold), ..Expected::default() }
}

fn showing(gold: &[u8]) -> Expected {
    Expected { properties: purse(gold), ..Expected::default() }
}

impl Town {
    fn next(&mut self, id: u64, edit: Edit, proviso: Option<Proviso>) -> Operation {
        self.stage.sequence += 1;
        let (_, mut operation) = self.stage.request(id, edit, Lead::Unknown);
        let Operation::Change(it) = &mut operation else { unreachable!() };
        it.proviso = proviso.map(Box::new);
        operation
    }

    fn serve(&mut self, operation: Operation) -> Outcome {
        serve(&mut self.stage.regions, 2, operation).outcome().unwrap().0
    }

    fn edit_if(&mut self, id: u64, edit: Edit, expected: Expected) -> Result<(), Refusal> {
        let operation = self.next(id, edit, Some(Proviso::Expected(expected)));
        self.serve(operation).map(drop)
    }

    fn dossier(&mut self, id: u64) -> Dossier {
        match serve(&mut self.stage.regions, 2, Operation::ReadWithRevocations(ObjectId(id))) {
            Answer::ReadWithRevocations(it) => *it,
            other => panic!("{other:?}"),
        }
    }

    fn gold(&mut self, id: u64) -> Vec<u8> {
        let Dossier { object, saved, .. } = self.dossier(id);
        let saved = saved.into_iter().find_map(|it| match it {
            SavedRule::Private(_, private) => Some(private),
            _ => None,
        });
        let private = object.map(|it| it.data.extras().rules.private.clone()).or(saved);
        private.unwrap_or_default().get(GOLD).to_vec()
    }
}

#[test]
fn a_private_change_takes_no_version_and_leaves_the_state_that_viewers_are_sent() {
    let town = &mut Town::new();
    let states = |town: &Town| {
        let all = town.stage.regions.iter().flat_map(|it| it.owned());
        let mut all =
            Vec::from_iter(all.map(|it| (it.id, it.version, it.after.map(|it| it.1.clone()))));
        all.sort_by_key(|it| it.0);
        all
    };
    let before = states(town);
    for id in [ADA, GEM] {
        let operation = town.next(id, pay(b"500"), None);
        assert_eq!(town.serve(operation), Ok(Version(1)));
        assert_eq!(town.gold(id), b"500");
    }
    assert_eq!(states(town), before);
}

#[test]
fn an_avatar_keeps_them_through_handoffs_logouts_an_expiry_and_a_services_login() {
    let town = &mut Town::new();
    town.service(ADA, pay(b"500"));
    town.by(ADA, ADA, go(2500)).and(town.by(ADA, ADA, Edit::Delete)).unwrap();
    town.stage.regions.iter_mut().for_each(|it| wait(it, 30));
    assert_eq!(town.gold(ADA), b"500");
    assert_eq!(town.rules(), [SavedRule::Private(ObjectId(ADA), purse(b"500"))]);

    let town = &mut Town::new();
    town.service(ADA, pay(b"500"));
    town.expire(ADA);
    town.service(ADA, login(100));
    town.by(ADA, ADA, login(100)).unwrap();
    assert_eq!(town.gold(ADA), b"500");
}

#[test]
fn a_thing_is_created_with_them_and_they_end_with_it() {
    let (town, chest) = (&mut Town::new(), 7);
    let rules = ObjectRules { private: purse(b"9"), ..ObjectRules::NONE }.into();
    town.service(
        chest,
        Edit::Create(pose(2500), Data::default().with_extras(Extras { rules, ..Extras::NONE })),
    );
    assert_eq!(town.gold(chest), b"9");
    let mut published = town.stage.regions.iter().flat_map(|it| it.owned());
    assert!(published.all(|it| it.after.unwrap().1.extras().rules.is_empty()));
    drop(published);
    town.service(chest, Edit::Delete);
    assert_eq!(town.rules(), []);
    town.service(chest, create(100));
    assert_eq!(town.gold(chest), b"");
}

#[test]
fn a_player_who_has_never_logged_in_can_be_paid_and_its_id_is_then_no_other_objects() {
    let (town, eve) = (&mut Town::new(), 300);
    assert_eq!(town.edit(eve, pay(b"1")), Err(Refusal::UnknownId));
    town.edit_if(eve, for_avatar(pay(b"1")), having(b"")).unwrap();
    assert_eq!(town.edit(eve, create(100)), Err(Refusal::WrongKind));
    assert_eq!(town.edit(GEM, for_avatar(pay(b"1"))), Err(Refusal::WrongKind));
    town.by(eve, eve, login(100)).unwrap();
    assert_eq!((town.gold(eve), town.read(eve).version), (b"1".to_vec(), Version(1)));
}

/// Its home has forgotten an earlier deletion, so new records there begin above that one's version.
#[test]
fn a_player_who_has_only_been_paid_is_still_at_version_0_in_a_world_with_a_past() {
    let (town, eve) = (&mut Town::new(), 300);
    let is_neighbour = |&id: &u64| WIDE.home_of(ObjectId(id)) == WIDE.home_of(ObjectId(eve));
    let earlier = (1000..).find(is_neighbour).unwrap();
    [create(100), go(101), Edit::Delete].into_iter().for_each(|it| town.service(earlier, it));
    town.stage.regions.iter_mut().for_each(|it| wait(it, 30));
    let now = |town: &mut Town, edit, expected| {
        let mut operation = town.next(eve, edit, None);
        let Operation::Change(it) = &mut operation else { unreachable!() };
        it.change.expected = expected;
        let home = &mut town.stage.regions[WIDE.home_of(ObjectId(eve)).index()];
        serve_now(home, 2, operation).outcome().unwrap().0
    };

    assert_eq!(now(town, for_avatar(pay(b"1")), None), Ok(Version(1)));
    town.stage.regions.iter_mut().for_each(|it| wait(it, 30));
    assert!(now(town, login(100), Some(Version(0))).unwrap() > Version(3));
    settle(&mut town.stage.regions);
    assert_eq!(town.gold(eve), b"1");
}

#[test]
fn they_have_room_of_their_own_and_a_change_that_overflows_it_does_nothing() {
    let town = &mut Town::new();
    town.service(GEM, property(GOLD, &[1; 4096]));
    town.service(GEM, pay(&[2; 4096]));
    let more = Patch { place: Some(pose(101).place), ..Patch::of_private([(0, b"x")]) };
    assert_eq!(town.edit(GEM, Edit::Update(more)), Err(Refusal::PropertiesTooLong));
    assert_eq!((town.x_m(GEM), town.gold(GEM)), (100, vec![2; 4096]));
}

#[test]
fn a_version_is_no_condition_for_them() {
    let change = Change { id: ObjectId(GEM), edit: pay(b"1"), expected: Some(Version(1)) };
    assert_eq!(change.validate(&WIDE), Err(Refusal::BadCondition));
}

#[test]
fn a_condition_has_one_answer_wherever_its_player_is_and_whether_or_not_it_is_logged_in() {
    let ways: [fn(&mut Town); 4] = [
        |_| {},
        |it| it.by(ADA, ADA, go(2500)).unwrap(),
        |it| it.by(ADA, ADA, Edit::Delete).unwrap(),
        |it| it.expire(ADA),
    ];
    type Kind = (fn(&[u8]) -> Edit, fn(&[u8]) -> Expected);
    let kinds: [Kind; 2] = [(pay, having), (|gold| property(GOLD, gold), showing)];
    for (way, (set, expecting)) in ways.into_iter().flat_map(|way| kinds.map(|it| (way, it))) {
        let town = &mut Town::new();
        town.service(
            ADA,
            extras(|it| {
                it.rules.reserved = Some(Reserved { properties: 1 << GOLD, ..Reserved::NONE })
            }),
        );
        town.service(ADA, set(b"10"));
        way(town);
        for wrong in [&b""[..], b"1", b"100"] {
            assert_eq!(
                town.edit_if(ADA, for_avatar(set(b"7")), expecting(wrong)),
                Err(Refusal::WrongValue)
            );
        }
        town.edit_if(ADA, for_avatar(set(b"7")), expecting(b"10")).unwrap();
        assert_eq!(
            town.edit_if(ADA, for_avatar(set(b"4")), expecting(b"10")),
            Err(Refusal::WrongValue)
        );
        town.by(ADA, ADA, login(100)).unwrap();
        town.edit_if(ADA, set(b"4"), expecting(b"7")).unwrap();
    }
}

#[test]
fn a_retry_gets_its_first_answer_though_the_value_has_come_back() {
    let town = &mut Town::new();
    town.service(ADA, pay(b"10"));
    let made = town.next(ADA, pay(b"7"), Some(Proviso::Expected(having(b"10"))));
    let refused = town.next(ADA, pay(b"4"), Some(Proviso::Expected(having(b"10"))));
    let answers = [&made, &refused].map(|it| town.serve(it.clone()));
    assert_eq!(answers, [Ok(Version(1)), Err(Refusal::WrongValue)]);
    town.service(ADA, pay(b"10"));
    town.by(ADA, ADA, go(2500)).unwrap();
    assert_eq!([made, refused].map(|it| town.serve(it)), answers);
    assert_eq!(town.gold(ADA), b"10");
}

#[test]
fn a_move_and_a_deletion_heed_a_condition_too() {
    let town = &mut Town::new();
    let owned_by = |owner: Option<&str>| Expected {
        owner: Some(owner.map(Into::into)),
        ..Expected::default()
    };
    town.edit_if(GEM, sell_to(Some("ada")), owned_by(None)).unwrap();
    for edit in [go(101), hang(BOB, 1), Edit::Delete, Edit::DeleteWithChildren] {
        assert_eq!(town.edit_if(GEM, edit, owned_by(Some("bob"))), Err(Refusal::WrongValue));
    }
    assert_eq!(town.x_m(GEM), 100);
    town.edit_if(GEM, Edit::Delete, owned_by(Some("ada"))).unwrap();
    assert_eq!(town.edit_if(GEM, go(101), owned_by(Some("ada"))), Err(Refusal::UnknownId));
}

#[test]
fn a_payment_that_follows_a_move_over_a_border_in_one_batch_goes_after_the_avatar() {
    let town = &mut Town::new();
    let both = [go(2500), pay(b"5")].map(|it| town.next(ADA, it, None));
    let command: Command = batch(2, both.clone());
    let answers = commit(&mut town.stage.regions[0], &command).answers;
    assert_eq!(answers[1], Answer::Elsewhere(HOME));
    settle(&mut town.stage.regions);
    town.serve(both[1].clone()).unwrap();
    assert_eq!(town.gold(ADA), b"5");
}

#[test]
fn an_import_gives_an_avatar_only_the_numbers_that_it_has_never_had() {
    let town = &mut Town::new();
    town.service(ADA, Edit::Update(Patch::of_private([(GOLD + 1, b"seen today")])));
    town.service(BOB, pay(b"1"));
    town.service(BOB, pay(b""));
    for (id, gold) in [(ADA, &b"500"[..]), (BOB, b"")] {
        let import = town.next(id, for_avatar(pay(b"500")), Some(Proviso::NeverPrivate));
        assert_eq!(town.serve(import).is_ok(), !gold.is_empty());
        assert_eq!(town.gold(id), gold);
    }
}

#[test]
fn a_grant_with_a_condition_outranks_an_import_as_any_other_does() {
    let town = &mut Town::new();
    let access = |it| extras(|extras| extras.access = Some(it));
    town.edit_if(ADA, access(Access::Grant(Layer(7))), having(b"")).unwrap();
    let import = town.next(
        ADA,
        access(Access::Revoke(Layer(7))),
        Some(Proviso::Ungranted(Default::default())),
    );
    assert_eq!(town.serve(import), Err(Refusal::WrongVersion));
}

#[test]
fn an_empty_list_of_private_properties_takes_no_version() {
    let town = &mut Town::new();
    town.by(ADA, ADA + 1, create(100)).and(town.by(ADA, ADA + 1, hang(ADA, 1))).unwrap();
    let empty = || Edit::Update(Patch::of_private::<[u8; 0]>([]));
    let for_avatar = extras(|it| it.rules.is_for_avatar = true);
    for (id, edit) in [(GEM, empty()), (ADA + 1, empty()), (ADA, empty()), (ADA, for_avatar)] {
        let before = town.read(id);
        town.service(id, edit);
        assert_eq!(town.read(id), before);
    }
}
