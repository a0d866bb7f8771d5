//! A player's move of its own avatar has a short form and a short path, and so has a run of moves. Each must do just what the long ones do.

mod kit;

use std::num::NonZeroU32;

use kit::{stage::*, *};
use meridian_region::{
    Admission, Answer, Asker, Batch, Command, Effects, Entry, Lead, Operation, Pace, Player,
    Replaced, Request, Roll, RulingCopy, Submission, Transition, WriterId,
};
use meridian_world::{
    Area, Data, Edit, Extras, ExtrasPatch, Movement, ObjectId, Offset, Parcel, Patch, Place,
    Refusal, RegionId, Reserved, Rotation, RulesPatch, Ruling, ServerId, Stamp,
};
use proptest::prelude::*;

const ADA: u64 = 1;
const BOB: u64 = 2;
const THINGS: [u64; 3] = [10, 11, 12];

#[derive(Clone, Debug)]
enum Step {
    Move(Move),
    /// A service makes an object, or moves it, to hang so far ahead of a parent.
    Hang(u64, u64, i32),
    /// A service attaches an object to one in another region, which hears nothing of that for now.
    SendAway(u64),
    Delete(u64),
    LogIn(u64),
    SetRules(u64, RulesPatch),
    /// A service moves the avatar.
    Displace,
    Acknowledge,
    CloseParcel,
    Settle,
    /// One batch of moves by a service, or else by the avatars' players. Each has its object, and how far back its number is.
    Crowd(bool, Vec<(u64, u64, Move)>),
    Summon(u64),
}

#[derive(Clone, Debug)]
struct Move {
    patch: Patch,
    /// How far the gateway's clock has gone on, or back.
    after_ms: i64,
    is_capped: bool,
    is_vetoed: bool,
    is_by_another_session: bool,
    stands_for_another: bool,
    retry_depth: u64,
}

fn any_move() -> impl Strategy<Value = Move> {
    let seldom = || prop::bool::weighted(0.1);
    let patch = (
        prop_oneof![4 => 1400..1600_u32, 1 => 0..3000_u32],
        any::<Option<u16>>(),
        prop::option::of(1..2000_u32),
    );
    let patch = patch.prop_map(|(x, yaw, size_mm)| Patch {
        place: Some(Place::new(x, 500, x % 7)),
        rotation: yaw.map(|yaw| Rotation { yaw, ..NORTH }),
        size_mm,
        ..Patch::default()
    });
    let after_ms = prop_oneof![8 => 0..400_i64, 1 => -20_000..20_000_i64];
    (patch, after_ms, [seldom(), seldom(), seldom(), seldom()], 0..3_u64).prop_map(
        |(
            patch,
            after_ms,
            [is_free, is_vetoed, is_by_another_session, stands_for_another],
            retry_depth,
        )| {
            let is_capped = !is_free;
            Move {
                patch,
                after_ms,
                is_capped,
                is_vetoed,
                is_by_another_session,
                stands_for_another,
                retry_depth,
            }
        },
    )
}

fn any_step() -> impl Strategy<Value = Step> {
    let object = || prop::sample::select(vec![ADA, ADA, BOB, BOB, THINGS[0], THINGS[1], CART, 99]);
    let crowd = prop::collection::vec(
        (object(), prop_oneof![9 => Just(0), 1 => 1..9_u64], any_move()),
        4..20,
    );
    let child =
        || prop_oneof![6 => prop::sample::select(&THINGS[..]), 2 => Just(BOB), 1 => Just(ADA)];
    let parent =
        prop_oneof![4 => Just(ADA), 2 => prop::sample::select(&THINGS[..]), 1 => Just(CART)];
    let offset_mm = prop_oneof![4 => 0..400, 1 => 2400..2600, 1 => 4990..5400];
    let movement = (prop::option::of(prop_oneof![Just(0), 50..500_u32]), any::<bool>());
    let rules =
        (movement, any::<bool>()).prop_map(|((top_speed_mm_per_s, forbids_teleports), size)| {
            RulesPatch {
                reserved: Some(Reserved { size, ..Reserved::NONE }),
                movement: Some(Movement { top_speed_mm_per_s, forbids_teleports }),
                ..RulesPatch::default()
            }
        });
    prop_oneof![
        20 => any_move().prop_map(Step::Move),
        8 => (any::<bool>(), crowd).prop_map(|(is_services, moves)| Step::Crowd(is_services, moves)),
        1 => object().prop_map(Step::Summon),
        1 => (prop_oneof![Just(ADA), child()], rules).prop_map(|(id, rules)| Step::SetRules(id, rules)),
        2 => prop_oneof![1 => Just(Step::Displace), 4 => Just(Step::Acknowledge), 1 => Just(Step::CloseParcel)],
        8 => (child(), parent, offset_mm).prop_map(|(child, parent, mm)| Step::Hang(child, parent, mm)),
        1 => child().prop_map(Step::SendAway),
        1 => child().prop_map(Step::Delete),
        2 => prop_oneof![Just(ADA), Just(BOB)].prop_map(Step::LogIn),
        1 => Just(Step::Settle),
    ]
}

fn player(avatar: u64, pace: Option<Pace>) -> Player {
    let objects = Some((ObjectId(THINGS[0]), ObjectId(THINGS[1])));
    Player {
        avatar: Some(ObjectId(avatar)),
        objects,
        most_carried: Some(1),
        pace,
        ..Player::default()
    }
}

struct Run {
    stage: Stage,
    is_short: bool,
    clock: Stamp,
}

impl Run {
    fn new(is_short: bool) -> Self {
        let mut run = Self { stage: Stage::new(), is_short, clock: Stamp(1 << 40) };
        run.take(&Step::LogIn(ADA));
        run.take(&Step::LogIn(BOB));
        run
    }

    /// Serves a request once, in the region that has the object. Nothing that follows is delivered.
    fn serve(&mut self, id: u64, request: Request) -> Heard {
        let mut regions = self.stage.regions.iter_mut();
        let Some(region) = regions.find(|it| it.has_object(ObjectId(id)).is_some()) else {
            return Heard::default();
        };
        let batch =
            Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests: vec![request] };
        commit(region, &Command::Serve(batch))
    }

    /// Only a batch that is read in place has runs of moves. A pursuit's requests are each served alone.
    fn serve_crowd(&mut self, is_services: bool, moves: &[(u64, u64, Move)]) -> Told {
        let request = |&(id, back, ref it): &(u64, u64, Move)| {
            self.stage.sequence += 1;
            let (sequence, edit) =
                (self.stage.sequence.saturating_sub(back), Edit::Update(it.patch.clone()));
            let operation = change_to(ObjectId(id), sequence, edit, Lead::Unknown);
            let Operation::Change(first) = operation else { unreachable!() };
            let plain =
                Submission { retry_depth: it.retry_depth, as_avatar: !is_services, ..first };
            let (writer, submission) = match is_services {
                true => (2, plain),
                false => (2 * id + 1, plain.by(player(id, self.pace(it)))),
            };
            Request::new(WriterId(writer), Operation::Change(submission))
        };
        let requests = moves.iter().map(request).collect();
        let batch = Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests };
        let command = if self.is_short {
            Command::Serve(batch)
        } else {
            Command::Pursue { batch, hops_left: 0 }
        };
        let mut told = Told::default();
        self.stage.regions[B.0 as usize]
            .apply(&Entry::encode(Stamp(0), &command.encode()), &mut told);
        told
    }

    fn take(&mut self, step: &Step) -> Told {
        let stage = &mut self.stage;
        if !matches!(step, Step::Move(_) | Step::Crowd(..)) {
            settle(&mut stage.regions);
            let roll =
                Command::RollCall { roll: Roll::new(Vec::new(), GRACE_MS), checks_holders: true };
            for at in 0..stage.regions.len() {
                let checks = commit(&mut stage.regions[at], &roll).passed_on;
                check_absences(&mut stage.regions, checks);
            }
            settle(&mut stage.regions);
        }
        match *step {
            Step::Move(ref it) => return self.make(it),
            Step::Hang(id, parent, mm) if stage.find(id).is_none() && id != ADA && id != BOB => {
                _ = stage.hang(id, parent, mm);
            }
            Step::Hang(id, parent, mm) => {
                let mut patch = Patch::attach(ObjectId(parent));
                patch.extras.as_mut().unwrap().attachment.offset = Some(Offset::new(mm, 0, 0));
                _ = stage.update(id, patch);
            }
            Step::SendAway(id) => {
                _ = stage.edit(CUP.0, create_in(A));
                stage.sequence += 1;
                let (writer, operation) =
                    stage.request(id, Edit::Update(Patch::attach(CUP)), Lead::In(A));
                self.serve(id, Request::new(WriterId(writer), operation));
            }
            Step::Delete(id) => _ = stage.edit(id, Edit::Delete),
            Step::LogIn(id) => {
                stage.player = Some(player(id, None));
                let extras =
                    Extras { acknowledges_moves: id == ADA && stage.sequence > 3, ..Extras::NONE };
                _ = stage.edit(id, Edit::Login(pose_in(B), Data::default().with_extras(extras)));
                stage.player = None;
            }
            Step::SetRules(id, ref rules) => {
                _ = stage.update(
                    id,
                    ExtrasPatch { rules: rules.clone(), ..ExtrasPatch::default() }.into(),
                );
            }
            Step::Displace => _ = stage.edit(ADA, move_to(B)),
            Step::Acknowledge => {
                let acknowledged_move =
                    stage.find(ADA).and_then(|(_, it)| it.data.extras().rules.unacknowledged_move);
                stage.player = Some(player(ADA, None));
                _ = stage.update(
                    ADA,
                    ExtrasPatch { acknowledged_move, ..ExtrasPatch::default() }.into(),
                );
                stage.player = None;
            }
            Step::CloseParcel => {
                let area = Area { min: [1500, 0], max: [2500, 999] };
                let ruling =
                    Ruling::Parcel(Parcel { area, accounts: Some(Vec::new()), only_layer: None });
                let copy = RulingCopy { ruling, stamp: Stamp(1) };
                for region in &mut stage.regions {
                    serve_now(region, 2, Operation::Rule(copy.clone().into()));
                }
            }
            Step::Crowd(is_services, ref moves) => return self.serve_crowd(is_services, moves),
            Step::Summon(id) => {
                let summons = Operation::Summon { id: ObjectId(id), for_ms: 1000 };
                self.serve(id, Request::new(WriterId(2), summons));
            }
            Step::Settle => {}
        }
        Default::default()
    }

    fn pace(&mut self, it: &Move) -> Option<Pace> {
        self.clock = Stamp(self.clock.0.saturating_add_signed(1000 * it.after_ms));
        it.is_capped.then_some(Pace {
            at: self.clock,
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s: NonZeroU32::new(200).unwrap(),
            teleport_gap_s: 3,
            teleport_burst: NonZeroU32::new(2).unwrap(),
        })
    }

    fn make(&mut self, it: &Move) -> Told {
        let pace = self.pace(it);
        let mut next = || {
            self.stage.sequence += 1;
            let edit = Edit::Update(it.patch.clone());
            let operation = change_to(ObjectId(ADA), self.stage.sequence, edit, Lead::Unknown);
            let Operation::Change(mut submission) = operation else { unreachable!() };
            (submission.as_avatar, submission.retry_depth) = (true, it.retry_depth);
            submission.veto = it.is_vetoed.then_some(Refusal::OverLimit);
            if self.is_short {
                submission = submission.by(player(ADA, pace));
                assert_eq!(submission.asker, Asker::Avatar(pace));
            } else {
                submission.asker = Some(player(ADA, pace)).into();
            }
            Operation::Change(submission)
        };
        let writer = WriterId(2 * ADA + 1 + 100 * u64::from(it.is_by_another_session));
        let mut request = Request::new(writer, next());
        if it.stands_for_another {
            _ = Replaced::merge(&mut request.replaced, &mut request.operation, next());
        }
        let heard = self.serve(ADA, request);
        Told(heard.answers, heard.made.iter().map(ToString::to_string).collect())
    }
}

/// The answers to some moves, and what was published of them.
#[derive(Debug, Default, PartialEq)]
struct Told(Vec<Answer>, Vec<String>);

impl Effects for Told {
    fn changed(&mut self, transition: Transition<'_>) {
        self.1.push(format!("{transition:?}"));
    }

    fn answered(&mut self, _: ServerId, _: u64, answers: Vec<Answer>) {
        self.0 = answers;
    }

    fn received(&mut self, _: RegionId, _: Admission) {}
}

proptest! {
    #[test]
    fn the_short_form_does_all_that_the_long_one_does(steps in prop::collection::vec(any_step(), 1..60)) {
        let [mut short, mut long] = [true, false].map(Run::new);
        for step in &steps {
            prop_assert_eq!(short.take(step), long.take(step));
            prop_assert!(short.stage.regions == long.stage.regions, "after {step:?}");
            short.stage.regions.iter().for_each(|region| region.check_invariants());
        }
    }
}
