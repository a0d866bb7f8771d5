//! Writing a history, cheaply enough for bots that must keep a schedule.

mod rules;

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use meridian_world::{
    Access, Attachment, Change, ControlChange, Edit, HashSet, Moment, Object, ObjectId, Offset,
    Outcome, Pose, RegionId, Tenure, Threshold, Version, ViewSettings,
};

use crate::{Contact, History, HistoryError, Player, Run, digits, fingerprint, history::Log};

/// Writes one part of a history: the logs of one process, all on one clock. Clones share the part.
///
/// Writing never fails on the spot. Drop every log, and then ask [`Recorder::finish`].
#[derive(Clone)]
pub struct Recorder {
    folder: Arc<Path>,
    is_in_memory: bool,
    /// The objects whose whole states are recorded, whenever they are sent or read back.
    described: Arc<HashSet<ObjectId>>,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    log_count: usize,
    texts: BTreeMap<PathBuf, Vec<u8>>,
    error: Option<HistoryError>,
}

impl Recorder {
    /// Starts the part named `part` of the history in `folder`. It must be new.
    pub fn create(folder: &Path, part: &str) -> Result<Self, HistoryError> {
        let path = folder.join(part);
        fs::create_dir_all(folder)
            .and_then(|()| fs::create_dir(&path))
            .map_err(HistoryError::at(&path))?;
        Ok(Self {
            folder: path.into(),
            is_in_memory: false,
            described: Arc::default(),
            shared: Arc::default(),
        })
    }

    /// Starts a history of one part that stays in memory.
    pub fn in_memory() -> Self {
        Self {
            folder: Path::new("clients").into(),
            is_in_memory: true,
            described: Arc::default(),
            shared: Arc::default(),
        }
    }

    /// Has the logs that are made from now on report each state of these objects in full. The checker
    /// needs that for every object that may be attached, unless it is told of every commit.
    pub fn describe(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        self.described = Arc::new(ids.into_iter().collect());
    }

    /// A log of what objects' versions were found to be.
    pub fn states(&self) -> StateLog {
        StateLog(self.text("objects.states"))
    }

    /// A log for any number of sessions' changes. Use one for each thread.
    pub fn changes(&self) -> ChangeLog {
        ChangeLog(self.text("writers.changes"))
    }

    /// A log of what one login of `avatar`, scheduled for `login_at`, is sent.
    pub fn witness(&self, avatar: ObjectId, login_at: Moment) -> SightLog {
        let mut text = self.text(&format!("avatar-{avatar}.sights"));
        text.word("watch").number(login_at.0).number(avatar.0).end_line();
        SightLog(text, None)
    }

    /// Notes what `region` stores, once changes and faults have stopped.
    pub fn stored(&self, region: RegionId, owned: &[Object], departed: &[Object]) {
        let mut text = self.text(&format!("region-{region}.stored"));
        text.word("region").number(region.0.into()).end_line();
        owned.iter().for_each(|object| text.word("owned").state(object).end_line());
        departed.iter().for_each(|object| text.word("departed").state(object).end_line());
        let mut states = None;
        owned.iter().chain(departed).for_each(|object| self.note(&mut states, object));
    }

    /// Reports a state of one of the described objects, in a log that is made when first needed.
    #[inline]
    fn note(&self, log: &mut Option<StateLog>, object: &Object) {
        if self.described.contains(&object.id) {
            log.get_or_insert_with(|| self.states()).found(object);
        }
    }

    /// Says whether all the logs that were dropped so far were written in full.
    pub fn finish(self) -> Result<(), HistoryError> {
        self.shared().error.take().map_or(Ok(()), Err)
    }

    /// The history made of the logs that were kept in memory, and dropped since.
    pub fn into_history(self, run: Run) -> History {
        let texts = std::mem::take(&mut self.shared().texts).into_iter();
        let logs = texts.map(|(path, text)| Log { path, offset_us: 0, text: Some(text) });
        History { run, logs: logs.collect() }
    }

    fn text(&self, name: &str) -> Text {
        let mut shared = self.shared();
        shared.log_count += 1;
        let path = self.folder.join(format!("{}-{name}", shared.log_count));
        Text { recorder: self.clone(), path, buffer: Vec::new() }
    }

    /// Files are opened anew for each batch, so that thousands of witnesses hold none open.
    fn append(&self, path: &Path, bytes: &[u8]) {
        if self.is_in_memory {
            self.shared().texts.entry(path.to_owned()).or_default().extend_from_slice(bytes);
            return;
        }
        let file = fs::File::options().create(true).append(true).open(path);
        if let Err(cause) = file.and_then(|mut file| file.write_all(bytes)) {
            self.shared().error.get_or_insert(HistoryError::at(path)(cause));
        }
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no thread panics while it holds the recorder")
    }
}

/// What writers submitted and were answered. A session is any number that is its own in this log.
pub struct ChangeLog(Text);

impl ChangeLog {
    /// How far away a session is, before its first change. A session that doesn't say is in the
    /// datacentre.
    pub fn round_trip(&mut self, session: u64, at: Moment, round_trip: Duration) {
        let line = self.0.word("round-trip").number(at.0).number(session);
        line.number(round_trip.as_micros() as u64).end_line();
    }

    /// The token of a session that is a player's, before its first change.
    pub fn player(&mut self, session: u64, at: Moment, player: &Player) {
        let objects = player.objects.as_ref().map(|it| [it.start().0, it.end().0]);
        let line = self.0.word("player").number(at.0).number(session).number(player.avatar.0);
        let line = line.optional(objects).number(player.may_be_camera.into());
        player.layers.iter().fold(line, |line, &layer| line.number(layer.into())).end_line();
        if !player.account.is_empty() {
            self.0.word("account").numbers([at.0, session]).remark(&player.account).end_line();
        }
    }

    /// How a session stands with its avatar's region from now on. At first it is in touch.
    pub fn contact(&mut self, session: u64, at: Moment, contact: Contact) {
        let word = match contact {
            Contact::InTouch => "in-touch",
            Contact::Unheard => "unheard",
            Contact::OutOfTouch => "out-of-touch",
        };
        self.0.word(word).number(at.0).number(session).end_line();
    }

    /// While a change was under way, the session's set lacked the object that it claims or boards. A
    /// player that keeps no set says this of each such change.
    pub fn unseen(&mut self, session: u64, sequence: u64, at: Moment) {
        self.0.word("unseen").number(at.0).number(session).number(sequence).end_line();
    }

    /// While a change was under way, a deal had a pledge for its object.
    pub fn in_deal(&mut self, session: u64, sequence: u64, at: Moment) {
        self.0.word("in-deal").number(at.0).number(session).number(sequence).end_line();
    }

    /// A read was asked for at the start of `wait`, and answered with `found` at its end.
    pub fn read(&mut self, session: u64, wait: std::ops::Range<Moment>, found: &Object) {
        let line = self.0.word("read").number(wait.end.0).number(session).number(wait.start.0);
        line.number(found.id.0).number(found.version.0).end_line();
    }

    /// A session's next change, numbered from 1, at the time for which it was *scheduled*.
    /// Retries are not recorded.
    pub fn submit(&mut self, session: u64, sequence: u64, scheduled: Moment, change: &Change) {
        self.change(session, sequence, scheduled, change).end_line();
    }

    fn change(
        &mut self,
        session: u64,
        sequence: u64,
        scheduled: Moment,
        change: &Change,
    ) -> &mut Text {
        let pin = change.edit.pin().map(|_| {
            let mut whole = change.clone();
            whole.edit.spell_out_pin();
            whole
        });
        let change = pin.as_ref().unwrap_or(change);
        let (verb, rotation) = match &change.edit {
            Edit::Update(patch) if patch.is_private() || change.is_an_empty_list() => {
                ("private", None)
            }
            Edit::Create(pose, _) => ("create", Some(pose.rotation)),
            Edit::Login(pose, _) => ("login", Some(pose.rotation)),
            Edit::Update(patch) => ("update", patch.rotation),
            Edit::Delete
            | Edit::DeleteWithChildren
            | Edit::DeleteInTerm { .. }
            | Edit::DeleteInArea(_) => ("delete", None),
            Edit::Emit(_) => ("emit", None),
        };
        let data = change.edit.data();
        (self.0.word(verb).numbers([scheduled.0, session, sequence, change.id.0]))
            .optional(change.edit.place().map(|place| [place.x, place.y, place.z]))
            .optional(change.edit.size_mm().map(|size_mm| [size_mm]))
            .optional(rotation.map(|turn| [turn.yaw, turn.pitch, turn.roll]))
            .optional(data.map(|data| [data.len() as u32, fingerprint::crc(data)]))
            .optional(change.expected.map(|version| [version.0]))
            .rights(&change.edit);
        self.0.hanging(&change.edit);
        self.0.rules(&change.edit);
        for property in change.edit.properties().iter().flat_map(|it| it.iter()) {
            self.0.word(" property").optional(Some(fingerprint::of_property(property)));
        }
        if let Edit::Emit(emission) = &change.edit
            && let Some(radius_mm) = emission.radius_mm
        {
            self.0.word(" radius").number(radius_mm.into());
        }
        &mut self.0
    }

    /// The answer to a change, at the time when it was read.
    pub fn answer(&mut self, session: u64, sequence: u64, at: Moment, outcome: Outcome) {
        let word = if outcome.is_ok() { "ok" } else { "no" };
        let line = self.0.word(word).numbers([at.0, session, sequence]);
        match outcome {
            Ok(version) => line.number(version.0).end_line(),
            Err(refusal) => line.remark(&format!("{refusal:?}")).end_line(),
        }
    }

    /// A session is over, and no fault of the cluster's: it logged out, was superseded, or
    /// vanished on purpose. It is owed no more answers, and its avatar may expire.
    pub fn quit(&mut self, session: u64, at: Moment) {
        self.0.word("quit").number(at.0).number(session).end_line();
    }

    /// A session has lost its server, and will send its unanswered changes again.
    pub fn disconnected(&mut self, session: u64, at: Moment) {
        self.0.word("disconnected").number(at.0).number(session).end_line();
    }

    /// The cluster has closed a session because another took its avatar over, which must be true.
    pub fn superseded(&mut self, session: u64, at: Moment) {
        self.0.word("superseded").number(at.0).number(session).end_line();
    }

    /// The cluster refused a session's login or closed it unasked. Follow with
    /// [`ChangeLog::quit`] if the session doesn't try again.
    pub fn turned_away(&mut self, session: u64, at: Moment, why: &str) {
        self.0.word("turned-away").number(at.0).number(session).remark(why).end_line();
    }
}

/// What objects' versions were found to be.
pub struct StateLog(Text);

impl StateLog {
    /// A client was sent `object`, or read it.
    pub fn found(&mut self, object: &Object) {
        self.0.word("state").state(object).details(object).end_line();
    }

    /// A version whose commit has been recorded was made by an old entry, which only a recovery has
    /// committed. That recovery could lose entries, and was `forced_at` this time.
    pub fn revived(&mut self, forced_at: Moment, id: ObjectId, version: Version) {
        self.0.word("revived").number(forced_at.0).number(id.0).number(version.0).end_line();
    }

    /// The census after a forced recovery has brought an earlier record of `id` back, at this `version`.
    pub fn restored(&mut self, at: Moment, id: ObjectId, version: Version) {
        self.0.word("restored").number(at.0).number(id.0).number(version.0).end_line();
    }

    /// A recovery has committed changes to an old record of `id`, so this `version` has been made twice.
    pub fn forked(&mut self, at: Moment, id: ObjectId, version: Version) {
        self.0.word("forked").number(at.0).number(id.0).number(version.0).end_line();
    }

    /// A census has found no record of `id`.
    pub fn lost(&mut self, at: Moment, id: ObjectId) {
        self.0.word("lost").number(at.0).number(id.0).end_line();
    }

    /// A region has committed this version of `id`, which is `object` unless it deletes. A history
    /// that has one commit must have them all.
    pub fn commit(&mut self, at: Moment, id: ObjectId, version: Version, object: Option<&Object>) {
        let line = self.0.word("commit").number(at.0);
        let Some(object) = object else { return line.number(id.0).number(version.0).end_line() };
        let (line, extras) = (line.state(object).details(object), object.data.extras());
        if extras.is_avatar {
            let area = extras.area.map(|it| [it.min[0], it.min[1], it.max[0], it.max[1]]);
            line.word(" avatar").threshold(extras.settings.threshold).optional(area);
            extras.settings.layers.iter().for_each(|layer| _ = line.number(layer.0.into()));
        }
        line.end_line();
    }

    /// A version whose commit has been recorded was held up by a fault, and may count `since` earlier.
    pub fn stuck(&mut self, since: Moment, id: ObjectId, version: Version) {
        self.0.word("stuck").number(since.0).number(id.0).number(version.0).end_line();
    }
}

/// What one witness was sent, on all the connections of one session.
///
/// Unless it is stopped, the witness is held to the promises until the run's end.
pub struct SightLog(Text, Option<StateLog>);

impl SightLog {
    /// How far away the witness is. One that doesn't say is in the datacentre.
    pub fn round_trip(&mut self, round_trip: Duration) {
        self.0.word("round-trip").number(round_trip.as_micros() as u64).end_line();
    }

    /// An object came into the set.
    pub fn enter(&mut self, object: &Object) {
        self.0.recorder.note(&mut self.1, object);
        let is_avatar = object.data.extras().is_avatar;
        self.0
            .word("+")
            .state(object)
            .word(" avatar")
            .number(is_avatar.into())
            .parent(object)
            .end_line();
    }

    /// An object in the set changed. `object` is its whole new state.
    pub fn update(&mut self, object: &Object) {
        self.0.recorder.note(&mut self.1, object);
        self.0.word("=").state(object).parent(object).end_line();
    }

    /// An object left the set.
    pub fn leave(&mut self, id: ObjectId) {
        self.0.word("-").number(id.0).end_line();
    }

    /// The frame named another threshold or other layers than the one before.
    pub fn settings(&mut self, settings: &ViewSettings) {
        let line = self.0.word("settings").threshold(settings.threshold);
        settings.layers.iter().fold(line, |line, layer| line.number(layer.0.into())).end_line();
    }

    /// An object emitted `payload`.
    pub fn heard(&mut self, id: ObjectId, payload: &[u8]) {
        let line = self.0.word("heard").number(id.0).number(payload.len() as u64);
        line.number(fingerprint::crc(payload).into()).end_line();
    }

    /// The frame says that it left out so many events.
    pub fn dropped(&mut self, count: u32) {
        self.0.word("dropped").number(count.into()).end_line();
    }

    /// Follows a frame's events: when it was read, and the version of the avatar that it names.
    pub fn frame(&mut self, at: Moment, avatar_version: Version) {
        self.0.word("frame").number(at.0).number(avatar_version.0).end_line();
    }

    /// Takes the place of [`SightLog::frame`] for a frame that could not be decoded.
    pub fn malformed(&mut self, at: Moment, why: &str) {
        self.0.word("malformed").number(at.0).remark(why).end_line();
    }

    /// The witness asked for less detail at a distance, or for all of it again.
    pub fn less_detail(&mut self, at: Moment, is_on: bool) {
        self.0.word("less-detail").number(at.0).number(is_on.into()).end_line();
    }

    /// The witness asked for a budget. 0 means the default.
    pub fn budget(&mut self, at: Moment, bytes_per_s: u32) {
        self.0.word("budget").number(at.0).number(bytes_per_s.into()).end_line();
    }

    /// The session ended before the run did.
    pub fn stop(mut self, at: Moment) {
        self.0.word("stop").number(at.0).end_line();
    }
}

/// The unwritten tail of one log.
struct Text {
    recorder: Recorder,
    path: PathBuf,
    buffer: Vec<u8>,
}

impl Text {
    const BATCH_BYTES: usize = 1 << 16;

    fn word(&mut self, word: &str) -> &mut Self {
        self.buffer.extend_from_slice(word.as_bytes());
        self
    }

    fn number(&mut self, number: u64) -> &mut Self {
        self.numbers([number])
    }

    fn numbers<const N: usize>(&mut self, numbers: [u64; N]) -> &mut Self {
        digits::append(numbers, &mut self.buffer);
        self
    }

    fn optional<const N: usize>(&mut self, numbers: Option<[impl Into<u64>; N]>) -> &mut Self {
        match numbers {
            Some(numbers) => self.numbers(numbers.map(Into::into)),
            None => self.word(" -"),
        }
    }

    fn state(&mut self, object: &Object) -> &mut Self {
        self.numbers([object.id.0, object.version.0, fingerprint::of(object).into()])
    }

    fn details(&mut self, object: &Object) -> &mut Self {
        let Pose { place, size_mm, rotation: turn } = object.pose;
        let (Offset { x, y, z }, extras) = (place.into(), object.data.extras());
        self.word(&format!(" {x} {y} {z}"))
            .optional(Some([size_mm, turn.yaw.into(), turn.pitch.into(), turn.roll.into()]))
            .number(extras.layer.0.into())
            .number(extras.parent.map_or(0, |it| it.0))
    }

    fn parent(&mut self, object: &Object) -> &mut Self {
        object.data.parent().into_iter().fold(self, |text, it| text.word(" parent").number(it.0))
    }

    /// What `edit` says of a parent and of children.
    fn hanging(&mut self, edit: &Edit) {
        let Attachment { parent, offset } = edit.attachment();
        if let Some(parent) = parent {
            self.word(" parent").number(parent.map_or(0, |it| it.0));
        }
        if let Some(Offset { x, y, z }) = offset {
            self.word(&format!(" offset {x} {y} {z}"));
        }
        if edit.deletes_children() {
            self.word(" with-children");
        }
        if let Edit::DeleteInArea(area) = edit {
            self.word(" within").optional(Some(area.min)).optional(Some(area.max));
        }
    }

    fn threshold(&mut self, threshold: Option<Threshold>) -> &mut Self {
        self.word(" ").word(&threshold.map_or("-".to_owned(), String::from))
    }

    /// What `edit` says of layers, control and a viewer's settings.
    fn rights(&mut self, edit: &Edit) -> &mut Self {
        if let Some(layer) = edit.layer() {
            self.word(" layer").number(layer.0.into());
        }
        if let Some(threshold) = edit.threshold() {
            self.word(" threshold").threshold(threshold);
        }
        let is_featured = match edit {
            Edit::Create(_, data) | Edit::Login(_, data) => {
                data.extras().is_featured.then_some(true)
            }
            _ => edit.extras_patch().and_then(|patch| patch.is_featured),
        };
        if let Some(is_featured) = is_featured {
            self.word(" featured").number(is_featured.into());
        }
        if let Some(area) = edit.area() {
            self.word(" area").optional(Some(area.min)).optional(Some(area.max));
        }
        if let Edit::Create(_, data) | Edit::Login(_, data) = edit {
            for layer in data.extras().settings.layers.iter() {
                self.word(" sees").number(layer.0.into());
            }
        }
        if let Some(access) = edit.extras_patch().and_then(|patch| patch.access) {
            let word = match access {
                Access::Grant(_) => " grant",
                Access::Revoke(_) => " revoke",
                Access::Withdraw(_) => " withdraw",
                Access::Pin(_) => " pin",
            };
            self.word(word).number(access.layer().0.into());
        }
        let (word, Tenure { avatar, term }) = match edit.control() {
            None => return self,
            Some(ControlChange::Set { holder, is_claimable }) => {
                return self
                    .word(" control")
                    .optional(holder.map(|it| [it.0]))
                    .number(is_claimable.into());
            }
            Some(ControlChange::Claim(tenure)) => (" claim", tenure),
            Some(ControlChange::Use(tenure)) => (" use", tenure),
            Some(ControlChange::Release(tenure)) => (" release", tenure),
        };
        self.word(word).number(avatar.0).number(term.0)
    }

    fn remark(&mut self, remark: &str) -> &mut Self {
        self.word(" ").word(&remark.replace('\n', " "))
    }

    fn end_line(&mut self) {
        self.buffer.push(b'\n');
        if self.buffer.len() >= Self::BATCH_BYTES {
            self.recorder.append(&self.path, &self.buffer);
            self.buffer.clear();
        }
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        self.recorder.append(&self.path, &self.buffer);
    }
}
