//! One hostile player.

use std::{collections::VecDeque, io, net::TcpStream, time::Duration};

use meridian_checker::{ChangeLog, Player};
use meridian_socket::Inbox;
use meridian_world::{Change, Data, Edit, Moment, ObjectId, Outcome, Place, Pose};
use mio::{Events, Poll, Token};

use super::{
    Attack, AttackTally, Targets,
    attack::Loot,
    wire::{Connection, Introduction, News},
};

/// Everything is paced by counting turns.
pub const TURNS_PER_S: u64 = 100;
/// The checker must try every way in which unanswered changes may have taken effect.
const MAIN_WINDOW: u64 = 24;
/// With one more turn's changes, this is still within a player's window.
const EXTRA_WINDOW: u64 = 900;
const IDLE_DIALS_PER_S: u64 = 500;
const MAX_IDLE: usize = 2000;
const MAIN: Token = Token(usize::MAX);

pub struct Attacker {
    attack: Attack,
    avatar: ObjectId,
    token: String,
    player: Player,
    /// The server of its main connection.
    home: usize,
    poll: Poll,
    main: Option<Connection>,
    /// The main session's number in the history, and how many changes it has sent.
    session: (u64, u64),
    loot: Loot,
    /// Each server has the same number of slots. A slot has a connection, and when that was opened.
    extras: Vec<Option<(Connection, Moment)>>,
    next_slot: usize,
    /// Counts the extras' changes, which must not reuse the number of the main session's login.
    extra_sequence: u64,
    idle: VecDeque<TcpStream>,
    turn: u64,
    tally: AttackTally,
}

impl Attacker {
    pub fn new(
        attack: Attack,
        player: Player,
        token: String,
        home: usize,
        targets: &Targets,
    ) -> io::Result<Self> {
        let (extras, avatar) = (attack.extras(), player.avatar);
        let slots = extras.per_server * if extras.have_one_target { 1 } else { targets.len() };
        Ok(Self {
            attack,
            avatar,
            token,
            player,
            home,
            poll: Poll::new()?,
            main: None,
            session: (avatar.0, 0),
            loot: Loot::default(),
            extras: (0..slots).map(|_| None).collect(),
            next_slot: 0,
            extra_sequence: 1,
            idle: VecDeque::new(),
            turn: 0,
            tally: AttackTally::default(),
        })
    }

    /// Starts a new main session, unless it has one.
    pub fn stay_logged_in(&mut self, targets: &Targets) {
        if self.main.is_none() {
            let (avatar, near) = (Some(self.avatar), self.login_place(targets));
            let keeps_set = matches!(self.attack, Attack::FalseWatches | Attack::LongWatches);
            let introduction = Introduction {
                token: self.token.clone(),
                avatar,
                near,
                keeps_set,
                ..Default::default()
            };
            self.main = targets.dial(self.home, (self.poll.registry(), MAIN), introduction);
            self.tally.dials += 1;
        }
    }

    /// Reads what has come.
    pub fn listen(
        &mut self,
        now: Moment,
        targets: &Targets,
        (events, inbox): (&mut Events, &mut Inbox),
        log: &mut ChangeLog,
    ) {
        _ = self.poll.poll(events, Some(Duration::ZERO));
        for event in &*events {
            let connection = match event.token() {
                MAIN => self.main.as_mut(),
                Token(slot) => self.extras[slot].as_mut().map(|(connection, _)| connection),
            };
            connection.into_iter().for_each(|connection| connection.handle_event(event));
        }
        self.read_main(now, targets, inbox, log);
        self.read_extras(now, inbox);
    }

    /// Does one turn's share of the attack.
    pub fn attack(&mut self, now: Moment, targets: &Targets, log: &mut ChangeLog) {
        // Its extra connections need the ticket, and would use up its rate before it had logged in.
        if self.tally.accepted == 0 {
            return;
        }
        self.turn += 1;
        let extras = self.attack.extras();
        (0..self.due(extras.dials_per_s)).for_each(|_| self.dial_extra(now, targets));
        let count = self.due(extras.changes_per_s);
        for (connection, _) in self.extras.iter_mut().flatten() {
            if count > 0 && connection.has_room(EXTRA_WINDOW) {
                let next = |_| {
                    self.extra_sequence += 1;
                    let (sequence, place) = (self.extra_sequence, targets.random_place());
                    (sequence, self.attack.futile_change(self.avatar, sequence, place))
                };
                connection.submit(&(0..count).map(next).collect::<Vec<_>>());
            }
        }
        while self.main.as_ref().is_some_and(|main| main.has_room(MAIN_WINDOW))
            && let Some(change) =
                self.attack.main_change(self.avatar, self.session.1 - 1, self.next_place(targets))
        {
            self.submit(now, change, log);
        }
        if self.attack == Attack::IdleAdminConnections {
            (0..self.due(IDLE_DIALS_PER_S)).for_each(|_| self.dial_idle(targets));
        }
    }

    /// Ends its session, and says what it achieved.
    pub fn finish(mut self, now: Moment, log: &mut ChangeLog) -> AttackTally {
        log.quit(self.session.0, now);
        self.tally.tries = self.turn.min(1);
        self.tally
    }

    /// How many of something that happens `per_s` fall in this turn.
    fn due(&self, per_s: u64) -> u64 {
        self.turn * per_s / TURNS_PER_S - (self.turn - 1) * per_s / TURNS_PER_S
    }

    fn next_place(&self, targets: &Targets) -> Place {
        match self.attack {
            Attack::WiggledGroup => targets.border(self.session.1 as usize % 2),
            _ => targets.random_place(),
        }
    }

    /// Only a viewer whose view is on another server is sent a transfer.
    fn login_place(&self, targets: &Targets) -> Place {
        let offset = usize::from(self.attack == Attack::FalseTransfers);
        targets.place_served_by((self.home + offset) % targets.len())
    }

    fn read_main(
        &mut self,
        now: Moment,
        targets: &Targets,
        inbox: &mut Inbox,
        log: &mut ChangeLog,
    ) {
        let place = self.login_place(targets);
        let Some(main) = &mut self.main else { return };
        let mut news = Vec::new();
        let is_open = main.receive(now, inbox, |it| news.push(it));
        if self.loot.watch.floor.is_empty() {
            self.loot.watch = main.seen().map(|mut seen| seen.watch()).unwrap_or_default();
        }
        for news in news {
            match news {
                News::Welcome { ticket } => {
                    self.tally.welcomed += 1;
                    self.loot.ticket = ticket;
                    let pose = Pose { place, size_mm: 1800, ..Pose::default() };
                    // The server would add these anyway, but the history must have them.
                    let mut data = Data::default();
                    data.edit_extras(|extras| extras.settings.layers = self.attack.layers());
                    let edit = Edit::Login(pose, data);
                    self.submit(now, Change { id: self.avatar, edit, expected: None }, log);
                }
                News::Answer { sequence, outcome } => {
                    log.answer(self.session.0, sequence, now, outcome);
                    count(&mut self.tally, outcome);
                }
                News::Transfer(transfer) => self.loot.transfer = transfer,
                News::Reading(_) => {}
            }
        }
        if !is_open {
            log.quit(self.session.0, now);
            (self.main, self.session) = (None, (self.session.0 + 1, 0));
        }
    }

    fn submit(&mut self, now: Moment, change: Change, log: &mut ChangeLog) {
        let Some(main) = &mut self.main else { return };
        self.session.1 += 1;
        if self.session.1 == 1 {
            log.player(self.session.0, now, &self.player);
        }
        log.submit(self.session.0, self.session.1, now, &change);
        main.submit(&[(self.session.1, change)]);
    }

    fn read_extras(&mut self, now: Moment, inbox: &mut Inbox) {
        let (extras, tally) = (self.attack.extras(), &mut self.tally);
        for slot in &mut self.extras {
            slot.take_if(|(connection, opened_at)| {
                let is_open = (extras.are_deaf && connection.has_room(1))
                    || connection.receive(now, inbox, |news| match news {
                        News::Welcome { .. } => tally.welcomed += 1,
                        News::Answer { outcome, .. } => {
                            count(tally, outcome);
                            tally.successes += u64::from(outcome.is_ok());
                        }
                        News::Transfer(_) | News::Reading(_) => {}
                    });
                !is_open || extras.life.is_some_and(|life| now - *opened_at > life)
            });
        }
    }

    fn dial_extra(&mut self, now: Moment, targets: &Targets) {
        let mut slots = (self.next_slot..self.extras.len()).chain(0..self.next_slot);
        let Some(slot) = slots.find(|&slot| self.extras[slot].is_none()) else { return };
        let extras = self.attack.extras();
        let server = if extras.have_one_target { self.home } else { slot % targets.len() };
        let honest = Introduction {
            token: self.token.clone(),
            ticket: if extras.are_viewers { self.loot.ticket.clone() } else { Vec::new() },
            avatar: extras.are_viewers.then_some(self.avatar),
            near: match extras.have_false_places {
                true => targets.random_place(),
                false => targets.place_served_by(server),
            },
            delay: extras.hello_delay,
            ..Default::default()
        };
        let introduction = self.attack.falsify(honest, &self.loot);
        let connection = targets.dial(server, (self.poll.registry(), Token(slot)), introduction);
        (self.extras[slot], self.next_slot) = (connection.map(|it| (it, now)), slot + 1);
        self.tally.dials += 1;
    }

    fn dial_idle(&mut self, targets: &Targets) {
        self.idle.extend(targets.dial_admin_port(self.home));
        self.idle.drain(..self.idle.len().saturating_sub(MAX_IDLE));
        self.tally.dials += 1;
    }
}

fn count(tally: &mut AttackTally, outcome: Outcome) {
    *(if outcome.is_ok() { &mut tally.accepted } else { &mut tally.refused }) += 1;
}
