//! Plays [a plot](crate::scenario::hostile::secrecy) with its hidden objects and without them, and
//! compares what the players were told after each turn.
//!
//! With an economy, the secrets include private properties, of anything but the first player's ids. The second player
//! may know some of those, so only the first is compared.
//! With instances, they include a pinned player and all that it creates.

use std::{collections::BTreeSet, time::Duration};

use meridian_world::{Object, ObjectId, Pose, Version};

use super::{Simulation, clients::Told};
use crate::{
    Bug, Secrets, Verdict,
    dice::Dice,
    scenario::{
        OPENING,
        hostile::{
            self, Deed, Improviser,
            secrecy::{
                HERMIT, HIDDEN, KEEPER, PLAYERS, Plot, SERVICE, Turn, free_on, kept_hidden,
                private_change,
            },
        },
    },
};

const GLANCE: Duration = Duration::from_millis(10);
const CATCHING_UP: Duration = Duration::from_secs(3);
/// A turn that has no answer by then never will.
const PATIENCE: Duration = Duration::from_secs(30);

/// All that the players have been told so far, and all that they now hold, by client.
type Knowledge = BTreeSet<(usize, Told)>;

pub(crate) fn compare((seed, secrets): (u64, Secrets), bug: Option<Bug>, verdict: &mut Verdict) {
    let mut plot = Plot::new(seed);
    (plot.scenario.bug, plot.scenario.has_economy) = (bug, secrets.private);
    plot.scenario.has_instances = secrets.pins;
    if secrets.pins {
        plot.add_hermit();
    }
    let [mut with, mut without] =
        [true, false].map(|has_secrets| Performance::new(&plot, has_secrets));
    for (number, turn) in plot.turns.iter().enumerate() {
        let [mut knows, mut would_know] = [&mut with, &mut without].map(|it| it.play(turn));
        if knows != would_know {
            // One run may only be late, which is for the checker to find in other runs.
            [knows, would_know] = [&mut with, &mut without].map(|it| it.know_after(CATCHING_UP));
        }
        let only = |one: &Knowledge, other| Vec::from_iter(one.difference(other).cloned());
        if knows != would_know {
            let (more, less) = (only(&knows, &would_know), only(&would_know, &knows));
            verdict.giveaway = Some(format!(
                "after turn {number} of the test of secrecy, players knew {more:?} with the hidden \
                 objects, and {less:?} without them"
            ));
            break;
        }
    }
    verdict.coverage.insert("secrecy: requests about hidden ids", with.probes);
    verdict.complaints.extend([with, without].into_iter().flat_map(|it| it.simulation.complaints));
}

/// One of the two runs.
struct Performance<'a> {
    plot: &'a Plot,
    simulation: Simulation<'a>,
    has_secrets: bool,
    keepers_dice: Dice,
    /// The ids that are hidden in one run, and not in use in the other.
    hidden: Vec<ObjectId>,
    probes: u64,
}

impl<'a> Performance<'a> {
    fn new(plot: &'a Plot, has_secrets: bool) -> Self {
        let mut simulation = Simulation::new(&plot.scenario);
        simulation.open();
        simulation.play_until(OPENING + Duration::from_secs(1) + plot.settling);
        // Until now the players have raced each other to log in.
        simulation.clients.told = Some(Knowledge::new());
        let keepers_dice = Dice::new(plot.scenario.luck);
        Self { plot, simulation, has_secrets, keepers_dice, hidden: Plot::secrets(), probes: 0 }
    }

    fn play(&mut self, turn: &Turn) -> Knowledge {
        match turn {
            &Turn::Improvise(client, luck) => {
                let deed = self.improvise(client, luck);
                self.act(client, deed);
            }
            Turn::Scene { changes, hangs_up } => {
                hangs_up.iter().for_each(|&client| self.act(client, Deed::HangUp));
                for [with, without] in changes {
                    let is_secret = with != without;
                    self.hidden.extend(with.as_ref().filter(|_| is_secret).map(|it| it.id));
                    if let Some(change) = if self.has_secrets { with } else { without } {
                        self.act(SERVICE, Deed::Submit(change.clone()));
                        self.await_answers();
                    }
                }
            }
        }
        self.await_answers();
        while PLAYERS.clone().any(|it| {
            self.simulation.working_server(it).is_none() && self.simulation.clients.is_running(it)
        }) {
            self.pass(self.plot.settling);
        }
        self.know_after(self.plot.settling)
    }

    fn know_after(&mut self, span: Duration) -> Knowledge {
        self.pass(span);
        let clients = &self.simulation.clients;
        let held = |client| clients.set_of(client).map(move |it| (client, format!("Holds {it:?}")));
        let players = if self.plot.scenario.has_economy { 0..1 } else { PLAYERS };
        let told = clients.told.iter().flatten().filter(|(client, _)| players.contains(client));
        told.cloned().chain(players.clone().flat_map(held)).collect()
    }

    /// A player takes each hidden id for that of an object that is free to claim, in both runs.
    fn improvise(&mut self, client: usize, luck: u64) -> Deed {
        let data = free_on(HIDDEN);
        let decoy = |&id: &ObjectId| Object {
            id,
            version: Version(1),
            pose: Pose::default(),
            data: data.clone(),
        };
        let decoys = Vec::from_iter(self.hidden.iter().map(decoy));
        let stock = &self.simulation.commits.stock;
        let cast = match client {
            KEEPER => Plot::secrets(),
            SERVICE => hostile::ids().collect(),
            // Hidden ids come up as often as all others together.
            _ => hostile::ids()
                .zip(self.hidden.iter().cycle())
                .flat_map(|(id, &hidden)| [id, hidden])
                .collect(),
        };
        let find = |id| match decoys.iter().find(|it| it.id == id && client != KEEPER) {
            None => stock.object(id),
            decoy => decoy,
        };
        let (world, grant) =
            (&self.plot.scenario.world, self.plot.scenario.roles[client].grant.as_ref());
        let (dice, stage) = (Dice::new(luck), self.plot.stage);
        if self.plot.scenario.has_economy && client != KEEPER && luck.is_multiple_of(4) {
            return Deed::Read(Dice::new(luck).pick(&cast));
        }
        let deed = Improviser { dice, stage, world, grant, find: &find, cast: &cast, past: &[] }
            .deeds()
            .remove(0);
        let named = match &deed {
            Deed::Submit(change) | Deed::SubmitIf(change, _) => {
                [Some(change.id), change.edit.parent()]
            }
            Deed::Read(id) => [Some(*id), None],
            Deed::HangUp | Deed::Scan(_) | Deed::Find(_) | Deed::Rule(_) => [None; 2],
        };
        self.probes += u64::from(
            client != KEEPER && named.iter().flatten().any(|it| self.hidden.contains(it)),
        );
        deed
    }

    fn act(&mut self, client: usize, deed: Deed) {
        self.simulation.do_deed(client, &self.plot.scenario.roles[client], deed);
        self.simulation.flush_client(client);
    }

    fn await_answers(&mut self) {
        let limit = self.simulation.agenda.now + PATIENCE;
        while self.simulation.clients.waiting().iter().any(|&it| it != KEEPER && it != HERMIT) {
            if self.simulation.agenda.now > limit {
                return self
                    .simulation
                    .complaints
                    .push("a turn of the test of secrecy never ended".into());
            }
            self.pass(GLANCE);
        }
    }

    /// Lets time pass, in which the keeper is busy with the hidden objects.
    fn pass(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f32(GLANCE) as u32 {
            self.simulation.play_until(self.simulation.agenda.now + GLANCE);
            if self.has_secrets && self.keepers_dice.chance(10) {
                let luck = self.keepers_dice.any();
                if let Deed::Submit(change) = self.improvise(KEEPER, luck) {
                    kept_hidden(change)
                        .into_iter()
                        .for_each(|it| self.act(KEEPER, Deed::Submit(it)));
                }
            }
            if self.has_secrets && self.plot.scenario.has_instances && self.keepers_dice.chance(5) {
                let change = self.plot.hermits_change(&mut self.keepers_dice);
                self.act(HERMIT, Deed::Submit(change));
            }
            if self.has_secrets && self.plot.scenario.has_economy && self.keepers_dice.chance(30) {
                self.act(
                    KEEPER,
                    Deed::Submit(private_change(&mut Dice::new(self.simulation.agenda.now.0))),
                );
            }
        }
    }
}
