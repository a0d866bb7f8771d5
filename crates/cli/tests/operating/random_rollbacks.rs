//! Random worlds, edits, filters and interruptions, in which a rollback changes nothing that its plan doesn't name.
//!
//! `ROLLBACKS=100..200` plays other seeds. Each is one world, with twelve plots.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use futures_util::future::join_all;
use meridian_backup::{Backup, Baseline, Doubt, Export, Item, Plan, Scope, Target, Verb};
use meridian_client::Client;
use meridian_world::{
    Account, Area, ExtrasPatch, Filter, Layer, ObjectId, Offset, Patch, Place, Pose, RulesPatch,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::stage::Stage;

const PLOTS: u64 = 12;
const IDS: u64 = 14;
const OWNERS: [&str; 2] = ["ada", "eve"];

type Items = BTreeMap<ObjectId, Item>;

/// A strip of land with ids of its own. Half of it is rolled back.
struct Plot<'a> {
    client: &'a Client,
    number: u64,
    random: SmallRng,
}

impl<'a> Plot<'a> {
    fn area(&self) -> Area {
        let y = 20_000 * self.number as u32;
        Area { min: [80_000, y], max: [105_000, y + 10_000] }
    }

    fn avatar(&self) -> ObjectId {
        ObjectId(100 * self.number + 99)
    }

    fn id(&mut self) -> ObjectId {
        ObjectId(100 * self.number + self.random.random_range(1..=IDS))
    }

    fn pose(&mut self) -> Pose {
        let place = Place::new(self.random.random_range(80..115) * 1000, self.area().min[1], 0);
        Pose { place, size_mm: 1000, ..Pose::default() }
    }

    fn owner(&mut self) -> Account {
        (*OWNERS.choose(&mut self.random).unwrap()).into()
    }

    /// Many are refused, as their objects are missing. Returns the ids that it has deleted.
    async fn edit(&mut self, rounds: usize, kinds: std::ops::Range<u32>) -> BTreeSet<ObjectId> {
        let mut deleted = BTreeSet::new();
        for _ in 0..rounds {
            let edits = Vec::from_iter((0..7).map(|_| {
                let kind = self.random.random_range(kinds.clone());
                self.one_edit(kind)
            }));
            deleted.extend(join_all(edits).await.into_iter().flatten());
        }
        deleted
    }

    fn one_edit(&mut self, kind: u32) -> impl Future<Output = Option<ObjectId>> + use<'a> {
        let (client, avatar) = (self.client, self.avatar());
        let (id, other, pose, owner) = (self.id(), self.id(), self.pose(), self.owner());
        let (x_m, byte) = (self.random.random_range(-9..9), self.random.random::<u8>());
        let beside = Pose { place: Offset::new(1000 * x_m, 0, 0).into(), ..pose };
        let rules = |rules| Patch::from(ExtrasPatch { rules, ..ExtrasPatch::default() });
        let layer = Some(Layer(7 * u32::from(byte % 2)));
        async move {
            _ = match kind {
                0..3 => client.create(id, pose, b"").await,
                3..7 => client.create_child(id, other, beside, b"").await,
                7..9 => {
                    client
                        .set_rules(
                            id,
                            RulesPatch { owner: Some(Some(owner)), ..RulesPatch::default() },
                        )
                        .await
                }
                9 => {
                    client.update(id, ExtrasPatch { layer, ..ExtrasPatch::default() }.into()).await
                }
                10 => {
                    let private = [(0, [byte])].into_iter().collect();
                    client.update(id, rules(RulesPatch { private, ..RulesPatch::default() })).await
                }
                11..16 => client.move_to(id, pose.place).await,
                16..18 => client.update(id, Patch::attach(other)).await,
                18 => client.update(id, Patch::detach()).await,
                19 => {
                    client
                        .update(id, Patch { data: Some([byte][..].into()), ..Patch::default() })
                        .await
                }
                20..22 => return client.delete(id).await.ok().map(|_| id),
                22 if byte % 2 == 0 => client.update(id, Patch::attach(avatar)).await,
                _ => client.update(avatar, Patch::attach(id)).await,
            };
            None
        }
    }

    fn scope(&mut self) -> Scope {
        let [first, last, spared] = [(); 3].map(|()| self.id());
        let [owner, spared_owner] = [(); 2].map(|()| self.owner());
        let mut sometimes = || self.random.random_ratio(1, 4);
        let layer = sometimes().then(|| Layer(if sometimes() { 7 } else { 0 }));
        let (owner, ids) = (
            sometimes().then_some(owner),
            sometimes().then_some((first.min(last), first.max(last))),
        );
        Scope {
            only: Filter { owner, ids, layer, area: None },
            spared_ids: Vec::from_iter(sometimes().then_some(spared..=spared)),
            spared_owners: Vec::from_iter((sometimes() && sometimes()).then_some(spared_owner)),
            undoes_sales: sometimes(),
        }
    }

    async fn items(&self) -> Items {
        self.own(meridian_backup::export(self.client, |_| ()).await.unwrap())
    }

    fn own(&self, backup: Backup) -> Items {
        backup.items.into_iter().filter(|(id, _)| id.0 / 100 == self.number).collect()
    }

    /// Returns how many steps the plan had.
    async fn play(&mut self) -> usize {
        let (client, area, scope) = (self.client, self.area(), self.scope());
        self.edit(3, 0..7).await;
        self.edit(2, 3..12).await;
        let (mut backup, file) = (Export::take(client, |_| ()).await.unwrap(), self.items().await);
        if self.random.random() {
            backup = backup.within(area).await.unwrap();
        }
        self.edit(3, 0..23).await;

        let target = Target::new(&backup, area, scope.clone(), &client.world().land).await.unwrap();
        let read = async || Baseline::read(client).await.unwrap();
        let before = self.items().await;
        let rollback = target.plan_since(client, read().await, None).await.unwrap();
        let plan = target.plan(read().await, None).await.unwrap().plan().clone();
        let plan = Plan { read_at: rollback.plan().read_at.clone(), ..plan };
        assert_eq!(rollback.plan(), &plan, "all is left of a plan that hasn't begun");
        let story = Story { file, before, area, scope, plan };
        let patience = Duration::from_millis(self.random.random_range(0..150));
        let saved: Plan = serde_json::from_value(serde_json::json!(story.plan)).unwrap();
        let run = rollback.carry_out(client, |_| ());
        match tokio::time::timeout(patience, run).await {
            Ok(done) => assert_eq!(done.unwrap().spared, BTreeMap::new(), "{story:#?}"),
            Err(_) => {
                let is_edited = self.random.random_ratio(1, 3);
                let mut deleted = self.edit(is_edited.into(), 0..23).await;
                let between = self.items().await;
                deleted.retain(|id| !between.contains_key(id));
                let rest = target.plan_since(client, read().await, Some(&saved)).await.unwrap();
                let put_down = rest.plan().put_down.clone();
                rest.carry_out(client, |_| ()).await.unwrap();
                if is_edited {
                    story.check_repeat((&between, &deleted), &put_down, &self.items().await);
                    return story.plan.steps.len();
                }
            }
        }
        let after = self.items().await;
        story.check_plan_was_kept(&after);
        story.check_plan_was_fair(&after);
        story.check_all_else_is_named(&after);
        story.plan.steps.len()
    }
}

#[derive(Debug)]
struct Story {
    /// Of the whole world, even if the backup has only the area.
    file: Items,
    before: Items,
    area: Area,
    scope: Scope,
    plan: Plan,
}

impl Story {
    fn passes(&self, item: &Item) -> bool {
        self.scope.only.passes(item.object.id, owner(item), item.layer, item.world.place)
    }

    fn check_plan_was_kept(&self, after: &Items) {
        for id in self.before.keys().chain(after.keys()).chain(self.plan.steps.keys()) {
            let (before, after) = (self.before.get(id), after.get(id));
            let is_right = match self.plan.steps.get(id).map(|it| it.verb) {
                Some(Verb::Delete) => after.is_none(),
                Some(_) if self.plan.orphans.contains(id) => is_put_down(&self.file[id], after),
                Some(_) => state(after) == state(self.file.get(id)),
                None if self.plan.put_down.contains(id) => is_put_down(&self.before[id], after),
                None => before.map(|it| &it.object) == after.map(|it| &it.object),
            };
            assert!(is_right, "{id} has become {after:#?} in {self:#?}");
        }
    }

    fn check_plan_was_fair(&self, after: &Items) {
        for (id, before) in &self.before {
            let (now, step) = (after.get(id), self.plan.steps.get(id));
            let then = self.file.get(id).filter(|it| it.life == before.life);
            let is_same = state(now) == state(Some(before));
            let is_ridden = self.before.values().any(|it| {
                it.is_avatar
                    && seat_top(it, &self.before) == Some(top(before, &self.before).object.id)
            });
            let gold = |it: Option<&Item>| {
                it.map(|it| it.object.data.extras().rules.private.clone()).unwrap_or_default()
            };
            let is_asked = self.scope.spared_ids.iter().any(|it| it.contains(id))
                || owner(before).is_some_and(|it| self.scope.spared_owners.contains(it));
            let lost_link = then.zip(now).is_some_and(|(then, now)| {
                parent(then) == parent(before)
                    && parent(now) != parent(before)
                    && parent(then).is_some_and(|it| self.file[&it].life == self.before[&it].life)
            });
            for (is_wrong, what) in [
                (then.is_some() && now.is_none(), "is older than the file, and is gone"),
                (
                    (before.is_avatar || is_ridden) && !is_same,
                    "rides or is ridden, and has changed",
                ),
                (is_asked && step.is_some(), "was to be spared"),
                (
                    !self.passes(before)
                        && !then.is_some_and(|it| self.passes(it))
                        && step.is_some()
                        && !is_same,
                    "doesn't pass the filter",
                ),
                (
                    !self.scope.undoes_sales && now.is_some_and(|it| owner(it) != owner(before)),
                    "is unsold",
                ),
                (!self.scope.undoes_sales && gold(now) != gold(Some(before)), "has other gold"),
                (
                    lost_link
                        && !matches!(self.plan.spared.get(id), Some(Doubt::Sold | Doubt::Asked)),
                    "has lost its parent",
                ),
                (
                    step.is_some()
                        && parent(before).is_some_and(|it| self.plan.spared.contains_key(&it)),
                    "is a part of what is spared",
                ),
            ] {
                assert!(!is_wrong, "{id} {what} in {self:#?}");
            }
        }
    }

    /// A rollback that did nothing would be fair too.
    fn check_all_else_is_named(&self, after: &Items) {
        let stands_inside = |it, items| {
            let top = top(it, items);
            !top.is_avatar && parent(top).is_none() && self.area.contains(top.world.place)
        };
        for (id, now) in after {
            let is_inside = stands_inside(now, after);
            // A part that comes back alone is where the file has it, which may be beyond the edge.
            let is_an_orphans = self.plan.orphans.contains(&top(now, after).object.id);
            assert!(
                is_inside || is_an_orphans || !self.plan.steps.contains_key(id),
                "{id} is put outside in {self:#?}"
            );
            let then = self.file.get(id);
            let is_done = state(Some(now)) == state(then)
                || then.is_some_and(|it| is_put_down(it, Some(now)));
            let is_left = is_inside && self.passes(now) && !is_done;
            assert!(
                !is_left || self.plan.spared.contains_key(id),
                "{id} is left unnamed in {self:#?}"
            );
        }
        for (id, _) in self.file.iter().filter(|(_, it)| stands_inside(it, &self.file)) {
            assert!(
                after.contains_key(id)
                    || self.plan.spared.contains_key(id)
                    || self.plan.steps.contains_key(id),
                "{id} is missing unnamed in {self:#?}"
            );
        }
    }

    /// The world was edited `between` the two runs. That has `deleted` some things that the first hadn't got to.
    /// The second has `put_down` what was hung on doomed things by then.
    fn check_repeat(
        &self,
        (between, deleted): (&Items, &BTreeSet<ObjectId>),
        put_down: &BTreeSet<ObjectId>,
        after: &Items,
    ) {
        for id in between.keys().chain(after.keys()) {
            let is_named = self.plan.steps.contains_key(id)
                || self.plan.put_down.contains(id)
                || put_down.contains(id);
            let is_same = state(between.get(id)) == state(after.get(id));
            assert!(is_named || is_same, "{id} has changed since {between:#?} in {self:#?}");
        }
        for id in self.plan.ids(Verb::PutBack) {
            assert!(
                after.contains_key(&id) != deleted.contains(&id),
                "{id} is lost or back after {between:#?} in {self:#?}"
            );
        }
    }
}

fn state(item: Option<&Item>) -> Option<impl PartialEq> {
    item.map(|it| (it.object.pose, &it.object.data))
}

fn owner(item: &Item) -> Option<&Account> {
    item.object.data.extras().rules.owner.as_ref()
}

fn parent(item: &Item) -> Option<ObjectId> {
    item.object.data.parent()
}

/// It stops below an avatar.
fn top<'a>(item: &'a Item, items: &'a Items) -> &'a Item {
    let above = parent(item).map(|it| &items[&it]).filter(|it| !it.is_avatar && !item.is_avatar);
    above.map_or(item, |it| top(it, items))
}

fn seat_top(avatar: &Item, items: &Items) -> Option<ObjectId> {
    Some(top(&items[&parent(avatar)?], items).object.id)
}

fn is_put_down(before: &Item, after: Option<&Item>) -> bool {
    after.is_some_and(|after| {
        let facts =
            |it: &Item| (it.world, it.layer, owner(it).cloned(), it.object.data.bytes().clone());
        parent(after).is_none() && facts(before) == facts(after)
    })
}

fn play_world(seed: u64) -> usize {
    let stage = Stage::new(1);
    let client = &stage.connect();
    let play = async |number| {
        println!("seed {seed}, plot {number}");
        let mut plot =
            Plot { client, number, random: SmallRng::seed_from_u64(seed * PLOTS + number) };
        let _rider = Client::log_in(stage.config(), plot.avatar(), plot.pose(), b"").await.unwrap();
        plot.play().await
    };
    (0..PLOTS).map(|number| stage.runtime.block_on(play(number))).sum()
}

#[test]
fn a_rollback_does_all_that_its_plan_names_and_nothing_else_however_it_is_interrupted() {
    let seeds = std::env::var("ROLLBACKS").unwrap_or("0..4".to_owned());
    let [first, end] =
        <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    for seeds in Vec::from_iter(first..end).chunks(8) {
        let worlds =
            Vec::from_iter(seeds.iter().map(|&seed| thread::spawn(move || play_world(seed))));
        let steps: usize = worlds.into_iter().map(|it| it.join().unwrap()).sum();
        assert!(steps > seeds.len(), "the plans had only {steps} steps");
    }
}
