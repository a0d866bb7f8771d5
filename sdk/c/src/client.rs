//! What the game's thread holds.

use std::{ffi::CString, time::Instant};

use meridian_client::{Error, News, Object, ObjectId, Pose, Properties, Refusal, ViewSettings};
use meridian_world::{self as world, HashSet};

use crate::{
    events::{Event, EventKind, Events, c_string},
    glide::DrawPose,
    inbox::{Inbox, Item, Message, inbox},
    lag::Lag,
    network::{Command, MAX_UNANSWERED, Network, Request},
    options::{LOGIN_REQUEST, Plan},
    scene::Scene,
    status::{Problem, Status},
    values::{World, mask},
};

/// So many objects are fetched at a time, which is few enough to stay in the nearest cache.
const PREFETCHED: usize = 64;
const FULL: Problem = Problem(Status::Full, c"too many requests await their answers; poll first");

/// One session with a cluster, which outlives any one server.
pub struct Client {
    state: State,
    inbox: Inbox,
    lag: Lag,
    polled_at: Instant,
    avatar: Option<ObjectId>,
    last_request: u64,
    /// The number of the last request to log out.
    logout: Option<u64>,
    unanswered: usize,
    /// Whether frames are being skipped, and the whole set has yet to be asked for.
    must_catch_up: bool,
    /// The newest of a service's moves that the game has yet to hear of, and how many it stands for.
    untold_move: Option<(Object, u32)>,
    /// How many of a service's moves the game has had, and the other thread has yet to be told of.
    moves_to_confirm: u32,
    world: Option<Described>,
    scene: Scene,
    private: Properties,
    events: Events,
    epoch: Instant,
    /// When the last poll was. All poses are drawn as of then, so that they fit each other.
    now_s: f64,
    /// Of the last frame that a poll has returned.
    server_time_ms: u64,
}

enum State {
    Running(Network),
    /// A call panicked, and the next poll has yet to say so.
    Panicked,
    Ended,
}

struct Described {
    world: world::World,
    copies: u32,
    name: CString,
    threshold: CString,
}

impl Client {
    pub fn open(plan: Plan) -> Result<Self, Problem> {
        let (outlet, inbox) = inbox(plan.max_waiting_events);
        let network = Network::start(plan.config, outlet)
            .map_err(|_| Problem(Status::CannotStart, c"the system refused a thread or a file"))?;
        let mut client = Self {
            state: State::Running(network),
            inbox,
            lag: Lag::default(),
            polled_at: Instant::now(),
            avatar: plan.login.as_ref().map(|login| login.id),
            last_request: 0,
            logout: None,
            unanswered: 0,
            must_catch_up: false,
            untold_move: None,
            moves_to_confirm: 0,
            world: None,
            scene: Scene::new(plan.limits),
            private: Properties::NONE,
            events: Events::default(),
            epoch: Instant::now(),
            now_s: 0.0,
            server_time_ms: 0,
        };
        plan.login.map(|login| client.ask(Request::Write(login))).transpose()?;
        Ok(client)
    }

    pub fn server_time_ms(&self) -> u64 {
        self.server_time_ms
    }

    pub fn avatar(&self) -> ObjectId {
        self.avatar.unwrap_or_default()
    }

    /// Queues a request, and returns its number.
    pub fn ask(&mut self, request: Request) -> Result<u64, Problem> {
        let is_logout = request.deletes(self.avatar);
        let number = self.numbered(|number| Command::Ask(number, request))?;
        if is_logout {
            self.logout = Some(number);
        }
        Ok(number)
    }

    /// Queues the deletion of the avatar, or with none the end of the session. Returns its number.
    pub fn log_out(&mut self) -> Result<u64, Problem> {
        let Some(id) = self.avatar else { return self.numbered(Command::Leave) };
        self.ask(Request::Write(world::Change { id, edit: world::Edit::Delete, expected: None }))
    }

    fn numbered(&mut self, command: impl FnOnce(u64) -> Command) -> Result<u64, Problem> {
        if self.unanswered >= MAX_UNANSWERED && matches!(self.state, State::Running(_)) {
            return Err(FULL);
        }
        self.command(command(self.last_request + 1))?;
        self.unanswered += 1;
        self.last_request += 1;
        Ok(self.last_request)
    }

    pub fn command(&self, command: Command) -> Result<(), Problem> {
        self.network()?.send(command).then_some(()).ok_or(FULL)
    }

    pub fn set_token(&self, token: &str) -> Result<(), Problem> {
        self.network().map(|network| network.set_token(token))
    }

    fn network(&self) -> Result<&Network, Problem> {
        match &self.state {
            State::Running(network) => Ok(network),
            _ => Err(Problem(Status::Ended, c"the session is over; close this client")),
        }
    }

    /// Ends the session after a panic. The scene stays, since the game may hold pointers into it.
    pub fn give_up(&mut self) {
        if let State::Running(_) = self.state {
            self.state = State::Panicked;
        }
    }

    pub fn poll(&mut self) -> &[Event] {
        self.events.clear();
        if let State::Panicked = self.state {
            self.end(&Error::Panicked);
        }
        let had_avatar = self.scene.get(self.avatar()).is_some();
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.polled_at, now);
        self.lag.note_poll(self.inbox.waiting_frames(), gap);
        let was_behind = self.inbox.set_behind(now, self.lag.is_behind());
        let mut left = self.inbox.waiting().max(1);
        while left > 0
            && let State::Running(_) = self.state
            && let Some((message, weight)) = self.inbox.take()
        {
            left = left.saturating_sub(weight);
            self.take(message);
        }
        // It comes first, so that no handler steps unaware after the confirmation. But a game
        // must have its avatar by then, so it waits a poll if that has only just entered.
        if matches!(self.state, State::Running(_))
            && let Some((avatar, count)) = self.untold_move.take_if(|_| had_avatar)
        {
            self.events.add_status(meridian_client::Status::Moved(avatar));
            self.events.put_last_first();
            self.moves_to_confirm += count;
        }
        if was_behind {
            // If the queue is full, the commands in it have the same effect.
            _ = self.command(Command::NoteProgress);
        }
        while self.moves_to_confirm > 0 && self.command(Command::ConfirmMove).is_ok() {
            self.moves_to_confirm -= 1;
        }
        if self.must_catch_up {
            self.must_catch_up = self.command(Command::CatchUp).is_err();
        }
        self.now_s = self.epoch.elapsed().as_secs_f64();
        self.events.as_slice()
    }

    pub fn scene(&self) -> &Scene {
        &self.scene
    }

    pub fn private_properties(&self) -> &Properties {
        &self.private
    }

    pub fn world(&self) -> Option<World> {
        let Described { world, copies, name, threshold } = self.world.as_ref()?;
        Some(World {
            name: name.as_ptr(),
            threshold: threshold.as_ptr(),
            columns: world.land.columns,
            rows: world.land.rows,
            region_side_mm: world.land.region_side_mm,
            avatar_grace_ms: world.avatar_grace_ms,
            copies: *copies,
        })
    }

    pub fn world_pose(&self, id: ObjectId) -> Option<Pose> {
        self.scene.world_pose(id, &self.world.as_ref()?.world.land)
    }

    pub fn draw_pose(&self, id: ObjectId) -> Option<DrawPose> {
        self.scene.draw_pose(id, self.now_s)
    }

    pub fn draw_poses(&self) -> impl ExactSizeIterator<Item = DrawPose> {
        self.scene.draw_poses(self.now_s)
    }

    fn take(&mut self, message: Message) {
        match message {
            Message::Welcome(world, copies) => {
                let [name, threshold] =
                    [&world.name, &world.threshold.to_string()].map(|it| c_string(it));
                self.world.get_or_insert(Described { world, copies, name, threshold }).copies =
                    copies;
            }
            Message::Aside(news) => self.apply(news, self.now_s),
            Message::Frame { news, avatar_version, server_time_ms, at } => {
                self.server_time_ms = server_time_ms;
                let at_s = at.duration_since(self.epoch).as_secs_f64();
                self.apply_frame(news, at_s);
                self.events.add(EventKind::Frame).value = avatar_version.0;
            }
            Message::Skipping => self.must_catch_up = true,
            Message::WholeSet { objects, entered, settings } => {
                self.catch_up(objects, &entered, &settings)
            }
            Message::Answer(request, answer) => {
                self.unanswered -= 1;
                let is_login = self.avatar.is_some() && request == LOGIN_REQUEST;
                // A game that has logged out polls until the end, and its avatar then expires.
                let is_final = |error: &&Error| {
                    is_login
                        || self.logout == Some(request) && **error == Refusal::Unavailable.into()
                };
                let end = answer.as_ref().err().filter(is_final).cloned();
                self.events.add_answer(request, answer);
                end.iter().for_each(|error| self.end(error));
            }
            Message::Ended(error) => self.end(&error),
        }
    }

    fn apply_frame(&mut self, items: Vec<Item>, at_s: f64) {
        let mut items = items.into_iter();
        while let Some(upcoming) = items.as_slice().chunks(PREFETCHED).next() {
            self.scene.prefetch(upcoming.iter().filter_map(|item| match item {
                Item::Move(id, ..) => Some(*id),
                Item::Other(_) => None,
            }));
            for item in items.by_ref().take(PREFETCHED) {
                match item {
                    Item::Move(id, version, pose) => {
                        self.events.add(EventKind::Update).object =
                            self.scene.shift(id, version, pose, at_s);
                    }
                    Item::Other(news) => self.apply(news, at_s),
                }
            }
        }
    }

    fn apply(&mut self, news: News, at_s: f64) {
        match news {
            News::Enter(object) | News::Update(object) => {
                let (new, old) = self.scene.put(object, at_s);
                self.events.add_state(new, old);
            }
            News::Leave(id) => {
                self.scene.remove(id).into_iter().for_each(|it| self.events.add_leave(it))
            }
            News::Settings(settings) => self.events.add_settings(&settings),
            News::Emitted(id, payload) => self.events.add_emitted(id, payload),
            News::Dropped(count) => self.events.add(EventKind::Dropped).value = count.into(),
            News::Called(call) if self.inbox.take_call(call.id) => self.events.add_call(*call),
            News::Called(_) => {}
            News::PrivateProperties(now) => {
                let changed = mask(now.differences(&self.private));
                self.events.add(EventKind::PrivateProperties).changed_properties = changed;
                self.private = now;
            }
            News::Message(payload) => _ = self.events.add_payload(EventKind::Message, payload),
            News::Status(meridian_client::Status::Moved(avatar)) => {
                let earlier = self.untold_move.take().map_or(0, |(_, count)| count);
                self.untold_move = Some((avatar, earlier + 1));
            }
            News::Status(status) => self.events.add_status(status),
        }
    }

    /// Tells the game how the set differs from what it last heard, as one frame.
    fn catch_up(
        &mut self,
        objects: Vec<Object>,
        entered: &HashSet<ObjectId>,
        settings: &ViewSettings,
    ) {
        let now_s = self.epoch.elapsed().as_secs_f64();
        self.events.add(EventKind::Skipped);
        let ids: HashSet<_> = objects.iter().map(|object| object.id).collect();
        let held = self.scene.objects().map(|object| object.id);
        for id in Vec::from_iter(held.filter(|id| !ids.contains(id) || entered.contains(id))) {
            self.apply(News::Leave(id), now_s);
        }
        for object in objects {
            if self.scene.get(object.id) != Some(&object) {
                self.apply(News::Update(object), now_s);
            }
        }
        self.events.add_settings(settings);
        self.events.add(EventKind::Frame);
    }

    fn end(&mut self, error: &Error) {
        self.state = State::Ended;
        self.events.add_error(EventKind::Ended, error);
    }
}

#[cfg(test)]
mod tests {
    use meridian_client::{Change, Config, Edit};

    use super::*;
    use crate::glide::Limits;

    #[test]
    fn a_logout_that_a_stopped_region_refuses_ends_the_session_and_no_other_deletion_does() {
        let change = |id, edit| Change { id: ObjectId(id), edit, expected: None };
        let plan = Plan {
            config: Config::new(["not an address"]),
            login: Some(change(1, Edit::Login(Pose::default(), Default::default()))),
            limits: Limits { teleport_mm: 1.0, longest_glide_s: 1.0 },
            max_waiting_events: 100,
        };
        let Ok(mut client) = Client::open(plan) else { panic!("it did not open") };
        for id in [2, 1] {
            let request = client.ask(Request::Write(change(id, Edit::Delete))).ok().unwrap();
            client.take(Message::Answer(request, Err(Refusal::Unavailable.into())));
        }
        let kinds = Vec::from_iter(client.events.as_slice().iter().map(|event| event.kind));
        assert_eq!(kinds, [EventKind::Answer, EventKind::Answer, EventKind::Ended]);
    }
}
