//! Private properties, conditions and locks. All of it happens out of the witness's sight.

use meridian_checker::Promise::{self, *};
use meridian_world::{
    Access, Edit, Expected, ExtrasPatch, Layer, Patch, Properties, Refusal, Reserved, RulesPatch,
    Version,
};

use crate::{
    groups::put_on,
    rules::{ADA, PACK, with_a_pack},
    story::*,
};

const CHEST: u64 = 30;

fn purse(gold: &str) -> Properties {
    [(0, gold)].into_iter().collect()
}

/// The chest has had 10 since 3 s.
fn with_a_chest() -> Story {
    let mut story = with_a_pack();
    story.write(2000, CHEST, create(203_000));
    story.pay((3000, 100), "10", None, Some(Ok(())));
    story
}

impl Story {
    fn pay(
        &mut self,
        (at_ms, session): (u64, u64),
        gold: &str,
        if_it_has: Option<&str>,
        answer: Option<Result<(), Refusal>>,
    ) {
        let edit = Edit::Update(Patch::of_private([(0, gold)]));
        let entry = self.submit(at_ms, CHEST, edit, answer.map(|it| it.map(|()| Version(1))));
        entry.session = session;
        entry.expected = if_it_has.map(|it| Expected { private: purse(it), ..Expected::default() });
        self.quits.extend(answer.is_none().then_some((session, at_ms + 1)));
    }

    #[track_caller]
    fn judge(mut self, broken: &[Promise]) {
        self = self.serve();
        self.report_commits();
        self.check(broken);
    }
}

#[test]
fn two_purchases_cannot_both_spend_the_same_gold() {
    for (second, broken) in [(Err(Refusal::WrongValue), &[][..]), (Ok(()), &[TwoOwners])] {
        let mut story = with_a_chest();
        story.pay((4000, 101), "7", Some("10"), Some(Ok(())));
        story.pay((4000, 102), "6", Some("10"), Some(second));
        story.judge(broken);
    }
}

#[test]
fn a_condition_holds_only_for_the_present_value_and_fails_only_for_another() {
    for (expected, answer, broken) in [
        ("10", Ok(()), &[][..]),
        ("", Ok(()), &[WrongState]),
        ("11", Err(Refusal::WrongValue), &[]),
        ("10", Err(Refusal::WrongValue), &[Refused]),
    ] {
        let mut story = with_a_chest();
        story.pay((4000, 101), "7", Some(expected), Some(answer));
        story.judge(broken);
    }
}

#[test]
fn a_read_finds_what_was_acknowledged_or_what_may_have_come_since() {
    for (gold, broken) in
        [("7", &[][..]), ("6", &[]), ("10", &[WrongState]), ("99", &[WrongState]), ("", &[Lost])]
    {
        let mut story = with_a_chest();
        story.pay((4000, 101), "7", None, Some(Ok(())));
        story.pay((4500, 102), "6", None, None);
        story.tellings.push((100, 5000, CHEST, purse(gold)));
        story.judge(broken);
    }
}

#[test]
fn a_player_is_not_told_anothers_and_sets_none() {
    let mut story = with_a_chest();
    story.tellings.push((ADA, 5000, CHEST, Properties::NONE));
    story.clone().judge(&[]);
    story.tellings.push((ADA, 5100, CHEST, purse("10")));
    story.judge(&[Revealed]);

    let mut story = with_a_chest();
    story.pay((4000, ADA), "99", None, Some(Ok(())));
    story.judge(&[Exceeded]);
}

#[test]
fn a_player_gets_round_no_lock_and_is_refused_for_none_that_is_not_there() {
    let [deletion, place, layer] = [0, 1, 2].map(|n| Reserved {
        deletion: n == 0,
        place: n == 1,
        layer: n == 2,
        ..Reserved::NONE
    });
    let turn = Edit::Update(Patch { rotation: Some(Default::default()), ..Patch::default() });
    for (lock, id, edit) in [
        (deletion, PACK, Edit::Delete),
        (place, PACK, turn),
        (place, ADA, move_to(200_500)),
        (layer, ADA, put_on(7)),
    ] {
        for (is_locked, is_refused) in [(true, true), (true, false), (false, true), (false, false)]
        {
            let mut story = with_a_pack();
            let rules = RulesPatch {
                reserved: Some(if is_locked { lock } else { Reserved::NONE }),
                ..RulesPatch::default()
            };
            story.write(
                2000,
                PACK,
                Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into()),
            );
            let access = Some(Access::Grant(Layer(7)));
            story
                .write(
                    2000,
                    ADA,
                    Edit::Update(ExtrasPatch { access, ..ExtrasPatch::default() }.into()),
                )
                .session = 100;
            match is_refused {
                true => {
                    story.submit(3000, id, edit.clone(), Some(Err(Refusal::Reserved))).session = ADA
                }
                false => story.write(3000, id, edit.clone()).session = ADA,
            }
            story.judge(match (is_locked, is_refused) {
                (true, false) => &[Exceeded],
                (false, true) => &[Refused],
                _ => &[],
            });
        }
    }
}

#[test]
fn a_recovery_excuses_the_loss_of_no_value_that_was_acknowledged_after_it_or_that_it_never_touched()
{
    for (paid_ms, is_restored, broken) in
        [(3500, true, &[][..]), (5000, true, &[WrongState]), (3500, false, &[WrongState])]
    {
        let mut story = with_a_chest();
        story.pay((paid_ms, 101), "7", None, Some(Ok(())));
        story.tellings.push((100, 6000, CHEST, purse("10")));
        let mut story = story.serve();
        let chest = story.stored.iter_mut().find(|it| it.1.id.0 == CHEST && is_restored);
        chest.into_iter().for_each(|(_, it)| it.version.0 += 1 << 32);
        crate::recovered::check(&story, broken);
    }
}

#[test]
fn a_condition_on_an_avatars_property_is_judged_like_any_other() {
    for (expected, answer, broken) in [
        ("10", Ok(Version(3)), &[][..]),
        ("11", Ok(Version(3)), &[WrongState]),
        ("11", Err(Refusal::WrongValue), &[]),
        ("10", Err(Refusal::WrongValue), &[Refused]),
    ] {
        let mut story = with_a_pack();
        let set =
            |gold| Edit::Update(ExtrasPatch { properties: purse(gold), ..<_>::default() }.into());
        story.write(3000, ADA, set("10")).session = 100;
        let entry = match answer {
            Ok(_) => story.write(4000, ADA, set("7")),
            Err(_) => story.submit(4000, ADA, set("7"), Some(answer)),
        };
        entry.session = 101;
        entry.expected = Some(Expected { properties: purse(expected), ..Expected::default() });
        story.judge(broken);
    }
}
