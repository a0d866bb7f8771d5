//! The thread that runs the Rust SDK for one client.

use std::{
    cell::Cell,
    io, mem,
    panic::{self, AssertUnwindSafe},
    sync::{self, Mutex, PoisonError},
    thread::{self, JoinHandle},
};

use futures_util::{
    FutureExt, StreamExt, TryFutureExt,
    future::LocalBoxFuture,
    stream::{self, FuturesUnordered},
};
use meridian_client::{
    Addressee, Change, Client, Config, DealPart, Edit, Error, Expected, ObjectId, Place, RegionId,
    Rotation, Ruling, Version,
};
use tokio::{
    runtime,
    sync::{mpsc, oneshot, watch},
};

use crate::inbox::{Answer, Gatherer, Message, Outlet};

/// The most requests that may await their answers, and so the most commands in the queue.
pub(crate) const MAX_UNANSWERED: usize = 1 << 16;

/// The threads of clients that have ended, which may still be running the library's code.
static ENDING: Mutex<Vec<JoinHandle<()>>> = Mutex::new(Vec::new());

pub enum Command {
    Ask(u64, Request),
    /// The logout of a client that has no avatar, and its number.
    Leave(u64),
    SetBudget(u32),
    SetLessDetail(bool),
    SetFrameRate(u32),
    SetTakesCalls(bool),
    Reply(u64, Vec<u8>),
    CatchUp,
    NoteProgress,
    ConfirmMove,
    Panic,
}

pub enum Request {
    Write(Change),
    WriteIf(Box<(Change, Expected)>),
    MoveLatest(ObjectId, Place, Option<Rotation>),
    Read(ObjectId),
    ReadAvatar(ObjectId),
    Scan(RegionId),
    Find(meridian_world::Filter),
    Rule(Ruling),
    Transact(String, Vec<DealPart>),
    KeepJournal(u64),
    ReadJournal(RegionId, Result<Option<meridian_client::JournalCursor>, meridian_client::Refusal>),
    Call(Vec<u8>),
    Send(Addressee, Vec<u8>),
}

impl Request {
    pub fn deletes(&self, id: Option<ObjectId>) -> bool {
        matches!(self, Self::Write(change) if change.edit.is_deletion() && Some(change.id) == id)
    }
}

/// Dropping it tells the thread to end after the last command. If any was a reply, which has no answer
/// to wait for, it waits until the thread has handed that to the system, since the process may end next.
pub struct Network {
    commands: mpsc::Sender<Command>,
    /// Commands wait for the first Welcome, which may itself wait for a new token.
    token: watch::Sender<String>,
    thread: Option<JoinHandle<()>>,
    has_replied: Cell<bool>,
    /// The thread hangs up on this once it has stopped the session.
    stopped: sync::mpsc::Receiver<()>,
}

impl Network {
    pub fn start(config: Config, outlet: Outlet) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (commands, queue) = mpsc::channel(MAX_UNANSWERED);
        let (token, tokens) = watch::channel(config.token.clone());
        let (running, stopped) = sync::mpsc::channel();
        let thread = thread::Builder::new().name("meridian".into()).spawn(move || {
            block_sigpipe();
            // It outlives a panic, since a second panic while the first unwinds would abort.
            let mut client = None;
            let session = serve(config, tokens, &mut client, (queue, running), &outlet);
            let end = panic::catch_unwind(AssertUnwindSafe(|| runtime.block_on(session)));
            outlet.send(Message::Ended(end.unwrap_or(Error::Panicked)));
        })?;
        Ok(Self { commands, token, thread: Some(thread), has_replied: false.into(), stopped })
    }

    /// Whether there was room. If the thread has ended, a poll will say why.
    pub fn send(&self, command: Command) -> bool {
        self.has_replied.update(|it| it || matches!(command, Command::Reply(..)));
        !matches!(self.commands.try_send(command), Err(mpsc::error::TrySendError::Full(_)))
    }

    pub fn set_token(&self, token: &str) {
        self.token.send_replace(token.to_owned());
    }

    /// Waits for the threads of all clients that have ended.
    pub fn join_ended() {
        let threads = mem::take(&mut *ENDING.lock().unwrap_or_else(PoisonError::into_inner));
        threads.into_iter().for_each(|thread| _ = thread.join());
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.commands = mpsc::channel(1).0;
        if self.has_replied.get() {
            _ = self.stopped.recv();
        }
        let mut ending = ENDING.lock().unwrap_or_else(PoisonError::into_inner);
        ending.retain(|thread| !thread.is_finished());
        ending.extend(self.thread.take());
    }
}

/// Runs until the session ends, and says why it did.
async fn serve(
    config: Config,
    tokens: watch::Receiver<String>,
    slot: &mut Option<Client>,
    (mut commands, running): (mpsc::Receiver<Command>, sync::mpsc::Sender<()>),
    outlet: &Outlet,
) -> Error {
    let (end, mut ended) = oneshot::channel();
    let gatherer = Gatherer::new(outlet.clone(), end);
    let (avatar, mut early) = (config.avatar.map(|(avatar, _)| avatar), Vec::new());
    let connected = tokio::select! {
        biased;
        // The login has not been sent, and could only take the avatar from a newer client.
        () = gather_until_logout(&mut commands, avatar, &mut early, outlet) => Err(Error::Stopped),
        connected = Client::connect_renewing(config, gatherer, tokens) => connected,
    };
    let client = match connected {
        Ok(connected) => slot.insert(connected),
        Err(error) => return error,
    };
    let mut commands = stream::iter(early).chain(stream::poll_fn(|cx| commands.poll_recv(cx)));
    let (mut answers, mut has_replied) = (FuturesUnordered::new(), false);
    let pass_on = |(number, answer): (u64, Result<Answer, Error>)| {
        // Any other error is the session's, and leaves it open whether the change was made.
        if matches!(
            answer,
            Ok(_) | Err(Error::Refused(_) | Error::Deal(_) | Error::Talk(_) | Error::Full)
        ) {
            outlet.send(Message::Answer(number, answer));
        }
    };
    let error = loop {
        tokio::select! {
            error = &mut ended => break error.unwrap_or(Error::Panicked),
            Some(answer) = answers.next() => pass_on(answer),
            command = commands.next() => match command {
                None => break Error::Stopped,
                Some(Command::Leave(number)) => {
                    outlet.send(left(number));
                    break Error::Stopped;
                }
                Some(Command::Ask(number, request)) => {
                    answers.push(ask(client, request).map(move |answer| (number, answer)));
                }
                Some(Command::SetBudget(bytes_per_s)) => client.set_budget(bytes_per_s),
                Some(Command::SetFrameRate(frames_per_s)) => client.set_frame_rate(frames_per_s),
                Some(Command::SetLessDetail(less_detail)) => client.set_less_detail(less_detail),
                Some(Command::SetTakesCalls(takes_calls)) => client.set_takes_calls(takes_calls),
                Some(Command::Reply(call, payload)) => {
                    has_replied = true;
                    client.reply(call, &payload).expect("its length has been checked");
                }
                Some(Command::CatchUp) => client.with_set(|set| outlet.catch_up(set)),
                Some(Command::NoteProgress) => client.note_progress(),
                Some(Command::ConfirmMove) => client.confirm_move(),
                Some(Command::Panic) => panic!("meridian_test_panic was called"),
            },
        }
    };
    let closed = slot.take().expect("it has connected").close();
    drop(running);
    // A logout's answer comes together with the end, and must not be lost behind it.
    answers.for_each(async |answer| pass_on(answer)).await;
    if has_replied {
        closed.await;
    }
    error
}

/// Keeps the commands that come, and returns only if one of them logs out, or no more can come.
async fn gather_until_logout(
    commands: &mut mpsc::Receiver<Command>,
    avatar: Option<ObjectId>,
    gathered: &mut Vec<Command>,
    outlet: &Outlet,
) {
    while let Some(command) = commands.recv().await {
        match command {
            Command::Ask(_, request) if request.deletes(avatar) => return,
            Command::Leave(number) => return outlet.send(left(number)),
            command => gathered.push(command),
        }
    }
}

fn left(number: u64) -> Message {
    Message::Answer(number, Ok(Answer::Written(Some(Version(0)))))
}

fn ask(client: &Client, request: Request) -> LocalBoxFuture<'static, Result<Answer, Error>> {
    match request {
        Request::Write(mut change) => {
            place_subscription(client, &mut change.edit);
            client.write(change).map_ok(|it| Answer::Written(Some(it))).boxed_local()
        }
        Request::WriteIf(it) => {
            let (mut change, expected) = *it;
            place_subscription(client, &mut change.edit);
            client.write_if(change, expected).map_ok(|it| Answer::Written(Some(it))).boxed_local()
        }
        Request::MoveLatest(id, place, rotation) => {
            client.move_latest(id, place, rotation).map_ok(Answer::Written).boxed_local()
        }
        Request::Rule(ruling) => {
            client.rule(ruling).map_ok(|()| Answer::Written(Some(Version(0)))).boxed_local()
        }
        Request::Transact(deal, parts) => client
            .transact(&deal, parts)
            .map_ok(|()| Answer::Written(Some(Version(0))))
            .boxed_local(),
        Request::KeepJournal(bytes) => {
            client.keep_journal(bytes).map_ok(|()| Answer::Written(Some(Version(0)))).boxed_local()
        }
        Request::ReadJournal(region, after) => {
            let read = after.map(|it| client.read_journal(region, it));
            async { Ok(Answer::Journal(read?.await?)) }.boxed_local()
        }
        Request::Call(payload) => client.call(&payload).map_ok(Answer::Talked).boxed_local(),
        Request::Send(to, payload) => {
            client.send(to, &payload).map_ok(|()| Answer::Talked(Vec::new())).boxed_local()
        }
        Request::Read(id) => client.read(id).map_ok(Answer::Read).boxed_local(),
        Request::ReadAvatar(id) => client.read_avatar(id).map_ok(Answer::Read).boxed_local(),
        Request::Find(filter) => client
            .find(&filter)
            .map_ok(|owned| {
                Answer::Scanned(Box::new(meridian_client::Scan { owned, ..Default::default() }))
            })
            .boxed_local(),
        Request::Scan(region) => client.scan(region).map_ok(Answer::Scanned).boxed_local(),
    }
}

/// A subscription's camera must stand in the middle of its region, which depends on the land. If
/// the area is not allowed, the server will say so.
fn place_subscription(client: &Client, edit: &mut Edit) {
    let place = edit.area().and_then(|area| client.world().land.subscription_place(area));
    match (edit, place) {
        (Edit::Login(pose, _), Some(place)) => pose.place = place,
        (Edit::Update(patch), Some(place)) => patch.place = Some(place),
        _ => {}
    }
}

/// A write to a dead server can raise SIGPIPE, which ends a C program. Rust's own programs ignore
/// it, but a library must not change that for its host, so only this thread blocks it.
fn block_sigpipe() {
    #[cfg(unix)]
    // SAFETY: the set is a local, and is made empty before it is used.
    unsafe {
        let mut signals = mem::zeroed();
        libc::sigemptyset(&raw mut signals);
        libc::sigaddset(&raw mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
    }
}
