//! The network between one worker's bots and their sockets, which puts distant bots far away.
//!
//! The sockets themselves have no delay. What a distant bot does reaches its socket half a round
//! trip later, and what is read from the socket reaches the bot half a round trip after that.
//! Only a rig's tunnels have a delay of their own, and as much less is then added here.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use meridian_client::Action;
use meridian_index::prefetch;
use meridian_workloads::Latency;
use meridian_world::Moment;

use super::{
    by_line::ByLine,
    lines::{Command, LineId, Lines, News},
};
use crate::{clock::Clock, rig::Crossings};

/// The worker sleeps at least this long, so that what falls due close together shares a wake-up.
const GRAIN: Duration = Duration::from_micros(400);

/// Carries each connection's traffic, in order, with the latency of its bot.
pub struct Network {
    lines: Lines,
    crossings: Option<Crossings>,
    clock: Clock,
    /// The connections of distant bots, until those bots are done with them.
    paths: ByLine<Path>,
    in_flight: InFlight,
}

/// What a bot's session asks.
pub struct BotAction {
    pub bot: usize,
    pub latency: Latency,
    /// When it sets out. A change does so on schedule, even if the worker comes to it a little later.
    pub at: Moment,
    pub action: Action,
}

struct Path {
    latency: Latency,
    /// The part of that, each way, that a tunnel provides.
    provided: Duration,
    /// When the last thing that was sent each way is due, so that the next can't overtake it.
    last_outbound: Moment,
    last_inbound: Moment,
}

impl Path {
    fn one_way(&self) -> Duration {
        self.latency.one_way(rand::random()) - self.provided
    }
}

enum Transit {
    Outbound(Command),
    Inbound(News<'static>),
}

/// By when each is due, and then in the order sent.
#[derive(Default)]
struct InFlight {
    transits: BTreeMap<(Moment, u64), (LineId, Transit)>,
    sent: u64,
    /// Those that have fallen due. They are taken out together, so that their waits for memory overlap.
    due: VecDeque<(LineId, Transit)>,
}

impl InFlight {
    fn send(&mut self, now: Moment, id: LineId, path: &mut Path, transit: Transit) {
        let one_way = path.one_way();
        let last = match transit {
            Transit::Outbound(_) => &mut path.last_outbound,
            Transit::Inbound(_) => &mut path.last_inbound,
        };
        *last = (now + one_way).max(*last);
        self.add(*last, id, transit);
    }

    fn take_due(&mut self, clock: Clock) {
        let now = LazyCell::new(|| clock.now());
        while let Some(first) = self.transits.first_entry().filter(|it| it.key().0 <= *now) {
            self.due.push_back(first.remove());
        }
    }

    fn add(&mut self, due: Moment, id: LineId, transit: Transit) {
        self.sent += 1;
        self.transits.insert((due, self.sent), (id, transit));
    }
}

impl Network {
    pub fn new(
        trusted_pem: Option<&str>,
        crossings: Option<Crossings>,
        clock: Clock,
    ) -> anyhow::Result<Self> {
        let lines = Lines::new(trusted_pem)?;
        Ok(Self {
            lines,
            crossings,
            clock,
            paths: ByLine::default(),
            in_flight: InFlight::default(),
        })
    }

    /// Lets nothing pass to or from exactly these servers, but for what is already on its way back.
    pub fn cut_off(&mut self, urls: Vec<String>) {
        self.lines.cut_off(urls);
    }

    /// Breaks every connection to these servers. Distant bots hear of it half a round trip later.
    pub fn hang_up(&mut self, urls: &[String]) {
        self.lines.hang_up(urls);
    }

    /// Does what several bots ask, and empties `actions`.
    pub fn act_on_all(&mut self, actions: &mut Vec<BotAction>) {
        for BotAction { bot, latency, at, action } in actions.drain(..) {
            self.act(at, bot, latency, action);
        }
    }

    /// Fetches what it has of one bot's connections.
    pub fn prefetch(&self, bot: usize) {
        self.lines.prefetch(bot);
        self.paths.prefetch(bot);
    }

    /// Fetches what [`Self::advance`] will need after so many more calls.
    pub fn look_ahead(&self, calls: usize) {
        let due = &self.in_flight.due;
        let Some((id, transit)) = due.get(calls) else {
            if let Some(id) = self.lines.ready().nth(calls - due.len()) {
                self.prefetch(id.bot);
            }
            return;
        };
        self.prefetch(id.bot);
        let message = match transit {
            Transit::Outbound(Command::Send(message)) => &message[..],
            Transit::Inbound(News::Message(message)) => message,
            _ => &[],
        };
        message.iter().step_by(64).take(4).for_each(prefetch);
    }

    /// The bot that [`Self::advance`] may tell something after so many more calls.
    pub fn to_be_told(&self, calls: usize) -> Option<usize> {
        let due = &self.in_flight.due;
        match due.get(calls) {
            Some((id, transit)) => matches!(transit, Transit::Inbound(_)).then_some(id.bot),
            None if self.in_flight.transits.is_empty() => {
                self.lines.ready().nth(calls - due.len()).map(|id| id.bot)
            }
            None => None,
        }
    }

    /// Does what a bot's session asks, once that has crossed the bot's `latency`.
    fn act(&mut self, now: Moment, bot: usize, latency: Latency, action: Action) {
        let (connection, command) = match action {
            Action::Open(it, url) => (
                it,
                Command::Dial {
                    crossing: self.crossings.as_ref().and_then(|it| it.to(&url, latency)),
                    url,
                    is_distant: !latency.is_local(),
                    bytes_per_s: latency.bytes_per_s(),
                },
            ),
            Action::Send(it, message) => (it, Command::Send(message)),
            Action::Close(it) => (it, Command::Close),
        };
        let id = LineId { bot, connection };
        if latency.is_local() {
            return self.lines.obey(id, command);
        }
        if let Command::Dial { crossing, .. } = command {
            let provided = crossing.map_or(Duration::ZERO, |it| it.provided);
            let path = Path { latency, provided, last_outbound: now, last_inbound: now };
            // The real handshakes take no time but a tunnel's, and TCP's own goes ahead. The others wait
            // until the last of them would reach the server, and its answer completes the three round trips.
            let legs: Duration = (1..2 * Latency::HANDSHAKES).map(|_| path.one_way()).sum();
            self.paths.insert(id, path);
            self.in_flight.add(now + legs + 2 * provided, id, Transit::Outbound(Command::Upgrade));
        }
        let is_last = matches!(command, Command::Close);
        if let Some(path) = self.paths.get_mut(id) {
            self.in_flight.send(now, id, path, Transit::Outbound(command));
        }
        if is_last {
            self.paths.remove(id);
        }
    }

    /// Finds what is due and the sockets that have news, without waiting. Says whether there may be more.
    pub fn poll(&mut self) -> io::Result<bool> {
        self.in_flight.take_due(self.clock);
        self.lines.poll()
    }

    /// Does the next thing that is due, or else reads one socket that [`Self::poll`] found.
    /// Returns whose connection that was, or `None` if there is nothing left to do.
    pub fn advance(&mut self, mut tell: impl FnMut(LineId, News<'_>)) -> Option<LineId> {
        if self.in_flight.due.is_empty() {
            self.in_flight.take_due(self.clock);
        }
        if let Some((id, transit)) = self.in_flight.due.pop_front() {
            self.arrive(id, transit, tell);
            return Some(id);
        }
        let id = self.lines.next_ready()?;
        if !self.lines.is_distant(id) {
            self.lines.read(id, |news| tell(id, news));
            return Some(id);
        }
        let mut path = self.paths.get_mut(id);
        self.lines.read(id, |news| {
            if let Some(path) = &mut path {
                let transit = Transit::Inbound(news.into_owned());
                self.in_flight.send(self.clock.now(), id, path, transit);
            }
        });
        Some(id)
    }

    fn arrive(&mut self, id: LineId, transit: Transit, mut tell: impl FnMut(LineId, News<'_>)) {
        match (transit, self.paths.get_mut(id)) {
            (Transit::Outbound(command), _) => self.lines.obey(id, command),
            (Transit::Inbound(_), None) => {}
            (Transit::Inbound(News::Ping(payload)), Some(path)) => {
                let pong = Transit::Outbound(Command::Pong(payload));
                self.in_flight.send(self.clock.now(), id, path, pong);
            }
            (Transit::Inbound(news), Some(_)) => {
                if let News::Closed(_) = news {
                    self.paths.remove(id);
                }
                tell(id, news);
            }
        }
    }

    /// When [`Self::advance`] should next be called for the sake of what is in flight.
    pub fn next_due(&self) -> Option<Moment> {
        let (&(due, _), _) = self.in_flight.transits.first_key_value()?;
        Some(due.max(self.clock.now() + GRAIN))
    }
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, thread};

    use meridian_client::ConnectionId;
    use meridian_workloads::Links;
    use tungstenite::Message;

    use super::*;

    const HALF_TRIP: Duration = Duration::from_millis(30);
    const CONNECTION: ConnectionId = ConnectionId(1);

    /// Plays a bot that dials `listener`'s address and says 1 and 2 as soon as it can. Returns when
    /// it heard each piece of news, up to the end of the connection.
    fn play(url: String, clock: Clock) -> Vec<Moment> {
        let latency = Links::Fixed(2 * HALF_TRIP.as_millis() as u16).latency(0, 0);
        let mut network = Network::new(None, None, clock).unwrap();
        network.act(clock.now(), 0, latency, Action::Open(CONNECTION, url));
        let mut heard = Vec::new();
        loop {
            network.poll().unwrap();
            let mut news = None;
            if network.advance(|_, it| news = Some(it.into_owned())).is_none() {
                thread::sleep(GRAIN);
            }
            heard.extend(news.as_ref().map(|_| clock.now()));
            match news {
                Some(News::Opened) => [1, 2].into_iter().for_each(|number| {
                    network.act(clock.now(), 0, latency, Action::Send(CONNECTION, vec![number]));
                }),
                Some(News::Closed(_)) => return heard,
                _ => {}
            }
        }
    }

    #[test]
    fn handshakes_messages_and_pongs_all_take_their_time() {
        let (listener, clock) = (TcpListener::bind("127.0.0.1:0").unwrap(), Clock::start());
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let bot = thread::spawn(move || play(url, clock));

        let tcp = listener.accept().unwrap().0;
        assert!(clock.now() - Moment(0) >= HALF_TRIP);
        let mut socket = tungstenite::accept(tcp).unwrap();
        assert!(clock.now() - Moment(0) >= 5 * HALF_TRIP);
        for number in [1, 2] {
            assert_eq!(socket.read().unwrap(), Message::binary(vec![number]));
            assert!(clock.now() - Moment(0) >= 7 * HALF_TRIP);
        }
        let pinged = clock.now();
        socket.send(Message::Ping("there?".into())).unwrap();
        assert_eq!(socket.read().unwrap(), Message::Pong("there?".into()));
        assert!(clock.now() - pinged >= 2 * HALF_TRIP);
        let sent = clock.now();
        socket.send(Message::binary(vec![3])).unwrap();
        drop(socket);

        let [opened, message, closed] = bot.join().unwrap()[..] else {
            panic!("news went missing")
        };
        assert!(opened - Moment(0) >= 6 * HALF_TRIP);
        assert!(message - sent >= HALF_TRIP && closed >= message);
    }

    #[test]
    fn a_refusal_takes_a_round_trip() {
        let heard = play("ws://127.0.0.1:1".to_owned(), Clock::start());
        assert!(matches!(heard[..], [closed] if closed - Moment(0) >= 2 * HALF_TRIP));
    }
}
