//! The bots of one worker, playing their tracks on time.

use std::{collections::BTreeMap, io, iter, mem, ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use meridian_checker::Recorder;
use meridian_index::prefetch;
use meridian_workloads::{Act, Kind, Right, Schedule, Timed};
use meridian_world::{Change, HashMap, Moment, Version};
use rand::seq::SliceRandom;

use super::{
    Work,
    backlog::BacklogTimer,
    bot::{Books, Bot},
    network::{BotAction, Network},
    tape::Tape,
};
use crate::{
    causes::{Route, Whereabouts},
    clock::{Clock, after, process_cpu},
    link::{Order, Phase, Pulse, Role, Share, Totals},
    pace::Pace,
    tally::Tally,
};

/// Changes that are due within one such span share a message.
const SUBMIT_EVERY: Duration = Duration::from_millis(2);
/// Ordinary viewers' workers wake half as often, since each waking starts with cold caches. Their
/// changes leave a millisecond later on average, which counts against the servers.
const VIEWERS_SUBMIT_EVERY: Duration = Duration::from_millis(4);
/// A bot is fetched from memory this many reads before its own.
const LOOK_AHEAD: usize = 2;
const COUNT_VIEWERS_EVERY: Duration = Duration::from_millis(500);
const TIMEOUTS_EVERY: Duration = Duration::from_millis(20);
/// Set-up is the only part that waits for answers: a worker keeps this many spawns under way.
const OPEN_CREATES: u64 = 8192;
const OPEN_LOGINS: u64 = 64;
/// A distant login takes several round trips, so more are under way for each millisecond of one.
const MORE_LOGINS_A_MS: u64 = 2;
/// A bot is told this many servers, as a game would be. They name the others.
const KNOWN_SERVERS: usize = 4;
/// One connection would take over a minute to read four million objects back.
const SCANNERS: usize = 16;

/// What is often asked of every session. It is kept apart, so that asking doesn't fetch them all
/// from memory.
#[derive(Clone, Copy, Default)]
struct Glance {
    next_timeout: Option<Moment>,
    /// 0 once the session has ended.
    unanswered: u64,
}

pub struct BotGroup {
    share: Share,
    clock: Clock,
    schedule: Schedule,
    set_up_pace: Pace,
    start: Option<Moment>,
    /// Each track's bot, once it has begun.
    players: Vec<Option<usize>>,
    bots: Vec<Bot>,
    /// One for each bot that has been attended to.
    glances: Vec<Glance>,
    /// How many viewers each server had when they were last counted, and when that was.
    viewers: (BTreeMap<String, u64>, Moment),
    /// The bots that drive objects, by their first server and their lane.
    shared: HashMap<(usize, usize), usize>,
    /// The service that grants and revokes these avatars' layers, if the script has it do so.
    doorman: Option<usize>,
    next_caller: usize,
    network: Network,
    books: Books,
    /// The bot and the scheduled time of each change that has not yet been put on its socket.
    unsent: Vec<(usize, Moment)>,
    /// Room for the changes of one turn, each with its track.
    due: Vec<(usize, Timed)>,
    /// What bots have asked of the network, and it has yet to be told.
    actions: Vec<BotAction>,
    next_submit: Moment,
    next_timeouts: Moment,
    lateness_us: Histogram<u64>,
    backlog: BacklogTimer,
    timed: Tally,
    tally_last_turn: Tally,
    /// The process's CPU time as the timed part began, and as it ended.
    timed_cpu: Range<Duration>,
    has_begun_scan: bool,
}

impl BotGroup {
    pub fn new(share: Share, clock: Clock, recorder: Option<Recorder>) -> Result<Self> {
        let tracks = &share.script.tracks;
        let guarded =
            tracks.iter().filter(|it| matches!(it.kind, Kind::Rival { guarded: true, .. }));
        let newest = guarded.map(|track| (track.id, Version(0))).collect();
        let changes = recorder.as_ref().map(Recorder::changes);
        let is_taped = share.role == Role::Witnesses && recorder.is_some();
        let tape =
            is_taped.then(Tape::new).transpose().context("can't keep the witnesses' frames")?;
        let mut actions = tracks.iter().flat_map(|track| track.actions.iter());
        let needs_doorman =
            actions.any(|it| matches!(it.act, Act::Right(Right::Access(_) | Right::Featured(_))));
        let mut group = Self {
            clock,
            schedule: Schedule::new(&share.script, |_| true),
            set_up_pace: Pace::new(
                tracks.iter().filter(|it| it.player().is_none()).count(),
                share.set_up_span,
            ),
            start: None,
            players: vec![None; tracks.len()],
            bots: Vec::new(),
            glances: Vec::new(),
            viewers: Default::default(),
            shared: HashMap::default(),
            doorman: None,
            next_caller: 0,
            network: Network::new(
                share.passes.trusted_pem.as_deref(),
                share.crossings.clone(),
                clock,
            )?,
            books: Books { recorder, changes, tape, newest, ..Books::default() },
            unsent: Vec::new(),
            due: Vec::new(),
            actions: Vec::new(),
            next_submit: Moment(0),
            next_timeouts: Moment(0),
            lateness_us: Histogram::new(2)?,
            backlog: BacklogTimer::default(),
            timed: Tally::default(),
            tally_last_turn: Tally::default(),
            timed_cpu: Range::default(),
            has_begun_scan: false,
            share,
        };
        if needs_doorman {
            // It connects now, so that its first grant isn't late.
            group.bots.push(Bot::new(0, group.random_urls(), None, &group.share, clock.now()));
            group.doorman = Some(0);
            group.attend(0, clock.now());
        }
        Ok(group)
    }

    /// Submits whatever is due, whether or not earlier changes have been answered.
    fn submit_due(&mut self, now: Moment) {
        if now < self.next_submit {
            return;
        }
        self.next_submit = match self.share.role {
            Role::Viewers => now + VIEWERS_SUBMIT_EVERY,
            _ => now + SUBMIT_EVERY,
        };
        match self.start {
            None => self.set_up(now),
            Some(start) => self.play(start, now),
        }
        if self.share.makes_calls && self.books.is_timed {
            self.make_calls(now);
        }
        let mut unsent = mem::take(&mut self.unsent);
        for &(bot, _) in &unsent {
            if self.bots[bot].last_unsent.is_some() {
                self.listen_to(bot, now);
            }
        }
        self.network.act_on_all(&mut self.actions);
        let (sent, timed) = (self.clock.now(), self.timed_part());
        for (_, scheduled) in unsent.drain(..).filter(|(_, at)| timed.contains(at)) {
            // The histogram grows to take any value.
            _ = self.lateness_us.record((sent - scheduled).as_micros() as u64);
        }
        self.unsent = unsent;
    }

    /// A bot has left the cache since its last turn, and waiting for memory is most of what it costs.
    /// So each step is taken for all the changes that are due, and their waits overlap.
    fn play(&mut self, start: Moment, now: Moment) {
        let (now_ms, mut due) = ((now - start).as_millis() as u32, mem::take(&mut self.due));
        due.extend(iter::from_fn(|| self.schedule.pop_due(now_ms)));
        for &(track, _) in &due {
            match self.share.role {
                Role::Writers => prefetch(&self.players[track]),
                _ => {
                    if let Some(bot) = self.players[track] {
                        prefetch(&self.bots[bot]);
                        self.network.prefetch(bot);
                    }
                }
            }
        }
        for (track, mut timed) in due.drain(..) {
            self.share.wobble.disturb(&mut timed, &self.share.script.world.land);
            self.submit(track, after(start, timed.t_ms), timed.change);
        }
        self.due = due;
    }

    /// The bots take turns, evenly through each second.
    fn make_calls(&mut self, now: Moment) {
        let end = (now.0 % 1_000_000) as usize * self.bots.len() / 1_000_000;
        while self.next_caller != end {
            self.bots[self.next_caller].call(now, &mut self.books);
            self.listen_to(self.next_caller, now);
            self.next_caller = (self.next_caller + 1) % self.bots.len();
        }
    }

    fn set_up(&mut self, now: Moment) {
        let round_trip_ms = self.share.distances.links.longest_round_trip().as_millis() as u64;
        let logins = OPEN_LOGINS + MORE_LOGINS_A_MS * round_trip_ms;
        // A login counts as one with all that its player puts on.
        let busy_bots = self.glances.iter().filter(|glance| glance.unanswered > 0);
        let (mut open, limit) = match self.share.role {
            Role::Writers => (self.unanswered(), OPEN_CREATES),
            _ => (busy_bots.count() as u64, logins),
        };
        while open < limit && self.set_up_pace.is_due(now) {
            let Some((track, timed)) = self.schedule.pop_due(0) else { return };
            if self.share.script.tracks[track].player().is_none() {
                open += 1;
                self.set_up_pace.note_spawn();
            }
            self.submit(track, now, timed.change);
        }
    }

    fn submit(&mut self, track: usize, scheduled: Moment, change: Change) {
        let mut change = self.books.terms.name_in(change);
        let features = change.edit.extras_patch().is_some_and(|it| it.is_featured.is_some());
        let doorman = self.doorman.filter(|_| features || change.edit.lone_access().is_some());
        let bot = doorman.or(self.players[track]).unwrap_or_else(|| self.cast(track, &change));
        if let Some(&newest) = self.books.newest.get(&change.id)
            && let Kind::Rival { guarded: true, .. } = self.share.script.tracks[track].kind
        {
            change.expected = Some(newest);
        }
        self.bots[bot].submit(scheduled, &change, &mut self.books);
        self.unsent.push((bot, scheduled));
    }

    /// Finds or makes the bot for a track that is about to begin with `first`.
    fn cast(&mut self, position: usize, first: &Change) -> usize {
        let (track, entry) = (&self.share.script.tracks[position], self.share.entries[position]);
        let avatar = first.edit.place().filter(|_| track.kind == Kind::Avatar);
        let new = self.bots.len();
        // A player's objects follow its avatar in the share.
        let session_of = |avatar| {
            let position =
                self.share.script.tracks[..position].iter().rposition(|it| it.id == avatar);
            position.and_then(|it| self.players[it]).expect("a player logs in before it writes")
        };
        let bot = match (avatar, track.player().map(session_of)) {
            (Some(_), _) => new,
            (None, Some(session)) => session,
            (None, None) => {
                *self.shared.entry((entry, track.connection(self.share.lanes))).or_insert(new)
            }
        };
        if bot == new {
            let avatar = avatar.map(|place| (track.id, place));
            let urls = match (avatar, self.start) {
                (Some(_), _) if !self.share.is_beside_servers => self.random_urls(),
                // No fault comes during set-up, and a second address might win the race.
                (_, None) => vec![self.share.urls[entry].clone()],
                (_, Some(_)) => self.urls_from(entry),
            };
            self.bots.push(Bot::new(new, urls, avatar, &self.share, self.clock.now()));
        }
        self.players[position] = Some(bot);
        bot
    }

    /// What a game's login service would give a player: a few servers, in a random order.
    fn random_urls(&self) -> Vec<String> {
        let mut urls: Vec<_> = self.share.urls.iter().collect();
        let (chosen, _) = urls.partial_shuffle(&mut rand::rng(), KNOWN_SERVERS);
        chosen.iter().map(|&url| url.clone()).collect()
    }

    fn urls_from(&self, entry: usize) -> Vec<String> {
        let urls = &self.share.urls;
        urls.iter().cycle().skip(entry).take(urls.len().min(KNOWN_SERVERS)).cloned().collect()
    }

    /// Does all that a bot's session wants done.
    fn attend(&mut self, number: usize, now: Moment) {
        self.listen_to(number, now);
        self.network.act_on_all(&mut self.actions);
    }

    /// Takes all that a bot's session has to tell or to ask. It must follow every call to a session.
    fn listen_to(&mut self, number: usize, now: Moment) {
        let bot = &mut self.bots[number];
        bot.take_events(now, &mut self.books);
        let at = bot.last_unsent.take().unwrap_or(now);
        while let Some(action) = bot.session.poll_action() {
            self.actions.push(BotAction { bot: number, latency: bot.latency, at, action });
        }
        let unanswered = if bot.session.end().is_none() { bot.session.unanswered() } else { 0 };
        if self.glances.len() <= number {
            self.glances.resize(number + 1, Glance::default());
        }
        self.glances[number] =
            Glance { next_timeout: bot.session.next_timeout(), unanswered: unanswered as u64 };
    }

    /// Reads the lines that have news, and looks at the schedule between any two.
    fn read(&mut self) -> io::Result<bool> {
        let has_more = self.network.poll()?;
        (0..LOOK_AHEAD).for_each(|calls| self.look_ahead(calls));
        let mut was_told = false;
        while let Some(line) = self.network.advance(|line, news| {
            // Taken after the read, so that nothing seems to have arrived before it did.
            let now = self.clock.now();
            self.bots[line.bot].handle_news(now, line.connection, news, &mut self.books);
            was_told = true;
        }) {
            self.look_ahead(LOOK_AHEAD - 1);
            let now = self.clock.now();
            if mem::take(&mut was_told) {
                self.attend(line.bot, now);
            }
            self.submit_due(now);
        }
        Ok(has_more)
    }

    fn look_ahead(&self, calls: usize) {
        self.network.look_ahead(calls);
        if let Some(bot) = self.network.to_be_told(calls) {
            prefetch(&self.bots[bot]);
        }
        // The bot before that has been fetched by now.
        if let Some(bot) = calls.checked_sub(1).and_then(|it| self.network.to_be_told(it)) {
            self.bots[bot].session.set().prefetch();
        }
    }

    fn handle_timeouts(&mut self, now: Moment) {
        if now < self.next_timeouts {
            return;
        }
        self.next_timeouts = now + TIMEOUTS_EVERY;
        for number in 0..self.glances.len() {
            if self.glances[number].next_timeout.is_some_and(|due| due <= now) {
                self.bots[number].session.handle_timeout(now);
                self.attend(number, now);
            }
        }
    }

    fn keep_time(&mut self, now: Moment) {
        let since = self.books.tally - mem::replace(&mut self.tally_last_turn, self.books.tally);
        if self.books.is_timed {
            self.timed += since;
        }
        let is_timed = self.timed_part().contains(&now);
        match (mem::replace(&mut self.books.is_timed, is_timed), is_timed) {
            (false, true) => self.timed_cpu.start = process_cpu(),
            (true, false) => self.timed_cpu.end = process_cpu(),
            _ => {}
        }
    }

    /// Empty until the script has been given its start.
    fn timed_part(&self) -> Range<Moment> {
        let script = &self.share.script;
        let timed = |start| after(start, script.warmup_ms)..after(start, script.duration_ms);
        self.start.map(timed).unwrap_or_default()
    }

    fn scan(&mut self) {
        self.books.unscanned.extend(self.share.script.world.land.regions());
        for entry in 0..SCANNERS {
            let (number, now) = (self.bots.len(), self.clock.now());
            let mut bot = Bot::new(number, self.urls_from(entry), None, &self.share, now);
            bot.scan_next(&mut self.books);
            self.bots.push(bot);
            self.attend(number, now);
        }
        self.has_begun_scan = true;
    }

    fn unanswered(&self) -> u64 {
        self.glances.iter().map(|glance| glance.unanswered).sum()
    }

    fn count_viewers(&mut self, now: Moment) {
        if now - self.viewers.1 < COUNT_VIEWERS_EVERY {
            return;
        }
        let mut counts = BTreeMap::<&str, u64>::new();
        let viewers = self.bots.iter().filter(|bot| bot.avatar.is_some());
        for url in viewers.filter_map(|bot| bot.session.url()) {
            *counts.entry(url).or_default() += 1;
        }
        self.viewers =
            (counts.into_iter().map(|(url, count)| (url.to_owned(), count)).collect(), now);
    }

    fn phase(&self) -> Phase {
        match (self.start, self.schedule.next_ms()) {
            _ if self.has_begun_scan && self.books.scans.is_empty() => Phase::Scanned,
            (Some(_), None) => Phase::Played,
            (None, next_ms) if next_ms == Some(0) || self.unanswered() > 0 => Phase::SettingUp,
            _ => Phase::InPlace,
        }
    }
}

impl Work for BotGroup {
    fn obey(&mut self, order: Order) {
        match order {
            Order::Start(start) => self.start = Some(start),
            Order::CutOff(urls) => self.network.cut_off(urls),
            Order::HangUp(urls) => self.network.hang_up(&urls),
            Order::Scan => self.scan(),
            Order::Monitor(_) | Order::Ping | Order::Take { .. } | Order::Finish => {}
        }
    }

    fn turn(&mut self, now: Moment) -> Result<Moment> {
        self.keep_time(now);
        self.submit_due(now);
        let has_more = self.read()?;
        self.backlog.record(now..self.clock.now(), !has_more, &self.timed_part());
        if has_more {
            return Ok(now);
        }
        // Only once all is read, or a worker that was held up would take servers for silent.
        self.handle_timeouts(now);
        self.count_viewers(now);
        // What is in flight for an ordinary viewer waits for the next turn.
        let in_flight = self.network.next_due().filter(|_| self.share.role != Role::Viewers);
        Ok(in_flight.map_or(self.next_submit, |due| due.min(self.next_submit)))
    }

    fn pulse(&self) -> Result<Pulse> {
        if let Some(theirs) = self.bots.first().and_then(|bot| bot.session.world()) {
            let ours = &self.share.script.world;
            ensure!(
                (theirs.land, theirs.threshold) == (ours.land, ours.threshold),
                "the cluster's world is not the script's; start one with this config:\n{}",
                ours.to_toml()
            );
        }
        Ok(Pulse {
            phase: self.phase(),
            tally: self.books.tally,
            unanswered: self.unanswered(),
            viewers: self.viewers.0.clone(),
            first_refusal: self.books.first_refusal.clone(),
        })
    }

    fn wind_up(&mut self) -> Result<bool> {
        let played = self.books.tape.as_mut().map_or(Ok(false), Tape::play_next);
        played.context("can't keep the witnesses' frames")
    }

    fn finish(self) -> Totals {
        let lateness = self.lateness_us.iter_recorded();
        let route = |bot: &Bot| Route { ids: Vec::new(), servers: bot.servers.clone() };
        let mut routes = Vec::from_iter(self.bots.iter().map(route));
        for (track, player) in self.share.script.tracks.iter().zip(&self.players) {
            player.iter().for_each(|&bot| routes[bot].ids.push(track.id));
        }
        routes.iter_mut().for_each(|route| route.ids.sort_unstable());
        Totals {
            whereabouts: Whereabouts { routes, ..Whereabouts::default() },
            tally: self.timed,
            calls: self.books.calls,
            cpu: self.timed_cpu.end.saturating_sub(self.timed_cpu.start),
            busiest_viewer_bytes: self.bots.iter().map(|bot| bot.timed_bytes).max().unwrap_or(0),
            lateness_us: lateness.map(|it| (it.value_iterated_to(), it.count_at_value())).collect(),
            backlog: self.backlog.finish(),
            broken_sessions: self.books.broken_sessions,
            avatars_lost: self.books.avatars_lost,
            ..Totals::default()
        }
    }
}
