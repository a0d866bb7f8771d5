//! What a poll returns, and the memory that it points into.

use std::{
    any::Any,
    collections::VecDeque,
    ffi::{CString, c_char},
    mem, ptr,
};

use meridian_client::{self as sdk, Data, Error, Threshold, ViewSettings};

use crate::{
    inbox::Answer,
    journal::JournalEntry,
    status::Status,
    values::{Bytes, Object, mask},
};

/// What happened. Each kind's comment names the members of `MeridianEvent` that it sets.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// `object` came into view.
    Enter = 0,
    /// `object` has a newer version. `changed_properties` has a bit for each that differs.
    Update = 1,
    /// `object`, given as it last was, went out of view or was deleted.
    Leave = 2,
    /// The object whose id is `object.id` emitted `payload`.
    Emitted = 3,
    /// `value` emitted events were left out, the farthest first, to keep to the budget.
    Dropped = 4,
    /// The viewer's threshold is now `text`, or the world's if that is empty. It sees the private
    /// layers in `numbers`.
    Settings = 5,
    /// Ends a frame, which was seen from the avatar's version `value`. A poll returns whole frames.
    Frame = 6,
    /// The game polled too seldom, so frames were skipped, with any emitted events in them. What
    /// follows brings the set up to date, and ends with a frame whose `value` is 0.
    Skipped = 7,
    /// `request` has its final answer, which is `status`, explained by `text`. If that is OK, a
    /// change made the version `value`, a read found `object`, a scan found `scan`, or a call was
    /// answered with `payload`. If a deal was refused for one part, `value` is that part's id.
    Answer = 8,
    /// The server at the address `text` has taken the session.
    Connected = 9,
    /// The server is gone or silent. The set is kept, and grows old until another takes over.
    Lost = 10,
    /// A server would not serve the session, for the reason `status`. The client tries again in
    /// `value` milliseconds.
    TurnedAway = 11,
    /// `value` is 1 if distant objects are being slowed to fit the budget, and 0 once they aren't.
    Throttled = 12,
    /// `value` is 1 if the server has stopped reading this session's changes, and 0 once it reads.
    PushedBack = 13,
    /// The regions in `numbers` have lost their majority. Changes wait for them.
    RegionsStopped = 14,
    /// The session is over, for the reason `status`, explained by `text`. This is the last event.
    /// A change that has had no answer may or may not have taken effect.
    Ended = 15,
    /// The account `text`, whose avatar is `value` or 0, calls this service with `payload`. Pass
    /// `request` to `meridian_reply`.
    Called = 16,
    /// A service has sent this player `payload`.
    Message = 17,
    /// The avatar's private properties have changed. `changed_properties` has a bit for each that
    /// differs, and `meridian_own_private_property` gives the values.
    PrivateProperties = 18,
    /// A service has moved the avatar, which is now `object`. Move on from there: the moves that were
    /// made before this poll are refused with `MERIDIAN_STATUS_MOVED`. It is its poll's first event.
    Moved = 20,
}

/// One thing that happened. The members that its kind doesn't set are zero, and `text` is empty.
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub status: Status,
    pub request: u64,
    pub value: u64,
    pub changed_properties: u64,
    pub object: Object,
    pub payload: Bytes,
    pub text: *const c_char,
    pub numbers: *const u32,
    pub number_count: usize,
    pub scan: *const Scan,
}

/// A layer that is revoked for an avatar.
#[repr(C)]
pub struct Revocation {
    pub avatar: u64,
    pub layer: u32,
}

/// All that one region stores, or else some of its journal.
#[repr(C)]
#[derive(Default)]
pub struct Scan {
    pub owned: *const Object,
    pub owned_count: usize,
    /// Objects that it has handed off, and that their new owner has yet to confirm.
    pub departed: *const Object,
    pub departed_count: usize,
    /// Ids whose home it is, and that were last heard of in another region.
    pub away: *const u64,
    pub away_count: usize,
    pub revocations: *const Revocation,
    pub revocation_count: usize,
    /// Only for `meridian_read_journal`.
    pub journal: *const JournalEntry,
    pub journal_count: usize,
}

/// One poll's events. It keeps alive whatever they point to and the scene doesn't hold.
#[derive(Default)]
pub struct Events {
    /// The texts for answers that are still to come. Unlike the rest, they outlast a poll.
    caps: VecDeque<String>,
    list: Vec<Event>,
    /// Apart from the rest, so that an update allocates nothing.
    replaced: Vec<Data>,
    others: Vec<Box<dyn Any>>,
}

impl Events {
    pub fn clear(&mut self) {
        self.list.clear();
        self.replaced.clear();
        self.others.clear();
    }

    pub fn as_slice(&self) -> &[Event] {
        &self.list
    }

    /// Has the newest event come before all the others.
    pub fn put_last_first(&mut self) {
        self.list.rotate_right(1);
    }

    /// Adds an event, for the caller to fill in.
    pub fn add(&mut self, kind: EventKind) -> &mut Event {
        // SAFETY: it has only numbers, raw pointers, and enums that have a 0.
        self.list.push_mut(Event { kind, text: c"".as_ptr(), ..unsafe { mem::zeroed() } })
    }

    /// An enter, or an update of `old`. The scene keeps `new` alive, until it passes it as `old`.
    pub fn add_state(&mut self, new: &sdk::Object, old: Option<sdk::Object>) {
        let event = self.add(if old.is_some() { EventKind::Update } else { EventKind::Enter });
        event.object = new.into();
        if let Some(old) = old {
            let [before, after] = [&old, new].map(|it| it.data.extras());
            if !ptr::eq(before, after) {
                event.changed_properties = mask(after.properties.differences(&before.properties));
            }
            self.replaced.push(old.data);
        }
    }

    pub fn add_leave(&mut self, object: sdk::Object) {
        self.add(EventKind::Leave).object = (&object).into();
        self.replaced.push(object.data);
    }

    pub fn add_emitted(&mut self, id: sdk::ObjectId, payload: sdk::Blob) {
        let event = self.add(EventKind::Emitted);
        (event.object.id, event.payload) = (id.0, Bytes::from(&*payload));
        self.replaced.push(payload.into());
    }

    pub fn add_call(&mut self, sdk::Call { id, account, avatar, payload }: sdk::Call) {
        let text = self.text(account);
        let event = self.add_payload(EventKind::Called, payload);
        (event.request, event.text, event.value) = (id, text, avatar.unwrap_or_default().0);
    }

    pub fn add_payload(&mut self, kind: EventKind, payload: Vec<u8>) -> &mut Event {
        let (data, length) = self.keep(payload);
        let event = self.add(kind);
        event.payload = Bytes { data, length };
        event
    }

    pub fn add_settings(&mut self, settings: &ViewSettings) {
        let text =
            self.text(settings.threshold.as_ref().map(Threshold::to_string).unwrap_or_default());
        self.add_numbers(EventKind::Settings, settings.layers.iter().map(|it| it.0)).text = text;
    }

    pub fn add_status(&mut self, status: sdk::Status) {
        match status {
            sdk::Status::Connected { url } => self.add(EventKind::Connected).text = self.text(url),
            sdk::Status::Moved(avatar) => {
                self.add(EventKind::Moved).object = (&avatar).into();
                self.replaced.push(avatar.data);
            }
            sdk::Status::Lost => _ = self.add(EventKind::Lost),
            sdk::Status::TurnedAway { reason, retry_after } => {
                let event = self.add(EventKind::TurnedAway);
                (event.status, event.value) = (reason.into(), retry_after.as_millis() as u64);
            }
            sdk::Status::Throttled(is_on) => self.add(EventKind::Throttled).value = is_on.into(),
            sdk::Status::PushedBack(is_on) => self.add(EventKind::PushedBack).value = is_on.into(),
            sdk::Status::RegionsStopped(regions) => {
                self.add_numbers(EventKind::RegionsStopped, regions.iter().map(|it| it.0));
            }
            sdk::Status::OverLimit { cap, .. } => self.caps.push_back(cap),
        }
    }

    pub fn add_answer(&mut self, request: u64, answer: Result<Answer, Error>) {
        let kind = EventKind::Answer;
        match answer {
            Ok(Answer::Written(Some(version))) => self.add(kind).value = version.0,
            Ok(Answer::Written(None)) => self.add(kind).status = Status::Replaced,
            Ok(Answer::Read(object)) => {
                self.add(kind).object = (&object).into();
                self.replaced.push(object.data);
            }
            Ok(Answer::Scanned(scan)) => self.add(kind).scan = self.scan(scan),
            Ok(Answer::Journal(entries)) => self.add(kind).scan = self.journal(entries),
            Ok(Answer::Talked(payload)) => _ = self.add_payload(kind, payload),
            Err(error) => self.add_error(kind, &error),
        }
        self.list.last_mut().expect("one was just added").request = request;
    }

    pub fn add_error(&mut self, kind: EventKind, error: &Error) {
        let cap = self.caps.pop_front_if(|_| *error == sdk::Refusal::OverLimit.into());
        let text = self.text(cap.unwrap_or_else(|| error.to_string()));
        let event = self.add(kind);
        (event.status, event.text) = (error.into(), text);
        if let Error::Deal(why) = error {
            event.value = why.part.unwrap_or_default().0;
        }
    }

    fn add_numbers(&mut self, kind: EventKind, numbers: impl Iterator<Item = u32>) -> &mut Event {
        let numbers = self.keep(numbers);
        let event = self.add(kind);
        (event.numbers, event.number_count) = numbers;
        event
    }

    fn scan(&mut self, scan: Box<sdk::Scan>) -> *const Scan {
        let (owned, owned_count) = self.keep(scan.owned.iter().map(Object::from));
        let (departed, departed_count) = self.keep(scan.departed.iter().map(Object::from));
        let (away, away_count) = self.keep(scan.away.iter().map(|id| id.0));
        let (revocations, revocation_count) =
            self.keep(scan.revoked.iter().flat_map(|(id, layers)| {
                layers.iter().map(|layer| Revocation { avatar: id.0, layer: layer.0 })
            }));
        self.others.push(scan);
        let scan = Scan {
            owned,
            owned_count,
            departed,
            departed_count,
            away,
            away_count,
            revocations,
            revocation_count,
            ..Scan::default()
        };
        self.keep([scan]).0
    }

    pub fn text(&mut self, text: String) -> *const c_char {
        self.keep(c_string(&text).into_bytes_with_nul()).0.cast()
    }

    pub fn keep<T: 'static>(&mut self, items: impl IntoIterator<Item = T>) -> (*const T, usize) {
        let items = Vec::from_iter(items);
        let lent = (items.as_ptr(), items.len());
        self.others.push(Box::new(items));
        lent
    }
}

/// A server's words may have a zero byte in them, which C would take for their end.
pub fn c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).expect("it has no zero byte")
}
