//! What witnesses are sent, kept as it came until the run is over.
//!
//! To decode a crowd's frame and write it in the history takes thirty times as long as to read it. During the
//! run that would take cores from the servers, and delay the worker's next read.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::FileExt,
};

use meridian_checker::SightLog;
use meridian_protocol::{
    Malformed,
    frame::{Event, Set},
};
use meridian_world::Moment;

use super::eyes::Listing;

const WRITTEN_AT_A_TIME_BYTES: usize = 64 << 10;

/// The frames of all the witnesses of one worker.
pub struct Tape {
    file: BufWriter<File>,
    length: u64,
    /// The first write that failed.
    failure: Option<io::Error>,
    /// Each bot's, in order.
    entries: BTreeMap<u64, Vec<Entry>>,
}

enum Entry {
    /// What follows goes in this log.
    Login(Box<SightLog>),
    /// The session has renumbered its set.
    Listed(Listing),
    Frame {
        at: Moment,
        start: u64,
        length: usize,
    },
    /// The last frame has ended the session.
    Refused(Moment, Box<Malformed>),
    Stop(Moment),
}

impl Tape {
    /// It is kept where histories are, in a file that has no name.
    pub fn new() -> io::Result<Self> {
        let file = tempfile::tempfile_in(crate::history_folder()?)?;
        let file = BufWriter::with_capacity(WRITTEN_AT_A_TIME_BYTES, file);
        Ok(Self { file, length: 0, failure: None, entries: BTreeMap::new() })
    }

    /// A `bot` has submitted a login, whose sights go in this `log`.
    pub fn note_login(&mut self, bot: u64, log: SightLog) {
        self.add(bot, Entry::Login(log.into()));
    }

    pub fn note_listing(&mut self, bot: u64, listing: Listing) {
        self.add(bot, Entry::Listed(listing));
    }

    pub fn note_frame(&mut self, bot: u64, at: Moment, frame: &[u8]) {
        if let Err(error) = self.file.write_all(frame) {
            self.failure.get_or_insert(error);
        }
        self.add(bot, Entry::Frame { at, start: self.length, length: frame.len() });
        self.length += frame.len() as u64;
    }

    pub fn note_refusal(&mut self, bot: u64, at: Moment, why: Malformed) {
        self.add(bot, Entry::Refused(at, why.into()));
    }

    pub fn note_stop(&mut self, bot: u64, at: Moment) {
        self.add(bot, Entry::Stop(at));
    }

    fn add(&mut self, bot: u64, entry: Entry) {
        self.entries.entry(bot).or_default().push(entry);
    }

    /// Plays one more bot's frames to a player's set, and writes its logs. Returns whether any bot was left.
    pub fn play_next(&mut self) -> io::Result<bool> {
        self.failure.take().map_or_else(|| self.file.flush(), Err)?;
        let Some((_, entries)) = self.entries.pop_first() else { return Ok(false) };
        let (mut set, mut log, mut frame) = (Set::default(), None, Vec::new());
        let mut is_misled = false;
        for entry in entries {
            let (at, outcome) = match entry {
                Entry::Login(next) => {
                    log = Some(next);
                    continue;
                }
                Entry::Stop(at) => {
                    log.take().into_iter().for_each(|it| it.stop(at));
                    continue;
                }
                Entry::Listed(listing) => {
                    let (ids, versions) = set.renumber();
                    is_misled = listing != Listing::of(&ids, &versions, &set.parents_of(&ids));
                    continue;
                }
                Entry::Refused(at, why) => (at, Err(*why)),
                Entry::Frame { at, .. } if is_misled => {
                    (at, Err("the bot listed another set than a player would have".into()))
                }
                Entry::Frame { at, start, length } => {
                    frame.resize(length, 0);
                    self.file.get_ref().read_exact_at(&mut frame, start)?;
                    (at, show(&mut set, (at, &frame), log.as_deref_mut()))
                }
            };
            if let Err(Malformed(why)) = outcome {
                // A player's session would have ended here.
                if let Some(mut log) = log {
                    log.malformed(at, &why);
                    log.stop(at);
                }
                break;
            }
        }
        Ok(true)
    }
}

fn show(
    set: &mut Set,
    (at, frame): (Moment, &[u8]),
    log: Option<&mut SightLog>,
) -> Result<(), Malformed> {
    let Some(log) = log else { return set.apply(frame, |_| {}).map(drop) };
    let avatar_version = set.apply(frame, |event| match event {
        Event::Enter(object) => log.enter(object),
        Event::Update(object) => log.update(object),
        Event::Leave(id) => log.leave(id),
        Event::Settings(settings) => log.settings(settings),
        Event::Emitted(id, payload) => log.heard(id, payload),
        Event::Dropped(count) => log.dropped(count),
    })?;
    log.frame(at, avatar_version);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use meridian_checker::Recorder;
    use meridian_client::Holder;
    use meridian_world::ObjectId;

    use super::{super::eyes::Eyes, *};

    /// Object 7 enters at version 3, with handle 0.
    const ENTER: &[u8] = &[1, 0, 0, 0, 1, 0, 7, 3, 1, 1, 1, 9, 0, 0, 0, 0, 0, 0, 0, 0];
    const LEAVE: &[u8] = &[1, 0, 1, 0, 0, 0, 0];
    /// It drops the first object of a set that has been renumbered.
    const DROP: &[u8] = &[1, 1, 0, 0, 0, 0, 0];

    /// The first word of each line in the logs of bots 0 and 1.
    fn logs(record: impl FnOnce(&mut Tape)) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let (recorder, mut tape) =
            (Recorder::create(folder.path(), "part").unwrap(), Tape::new().unwrap());
        (0..2).for_each(|bot| tape.note_login(bot, recorder.witness(ObjectId(bot), Moment(0))));
        record(&mut tape);
        while tape.play_next().unwrap() {}
        let read = |name| fs::read_to_string(folder.path().join("part").join(name)).unwrap();
        let words = |text: String| {
            Vec::from_iter(text.lines().filter_map(|line| line.split(' ').next())).join(" ")
        };
        ["1-avatar-0.sights", "2-avatar-1.sights"].map(read).map(words).into()
    }

    #[test]
    fn each_witness_has_its_own_frames_in_its_log() {
        let logs = logs(|tape| {
            for (bot, frame) in [(0, ENTER), (1, ENTER), (0, LEAVE)] {
                tape.note_frame(bot, Moment(5), frame);
            }
            tape.note_stop(1, Moment(6));
        });
        assert_eq!(logs, ["watch + frame - frame", "watch + frame stop"]);
    }

    #[test]
    fn a_frame_that_a_bot_takes_and_a_player_would_not_is_malformed() {
        let mut eyes = Eyes::default();
        let wrong_leave = &[1, 0, 1, 5, 0, 0, 0];
        let mut second = ENTER.to_vec();
        second[5..7].copy_from_slice(&[1, 8]);
        let mut third = ENTER.to_vec();
        third[5..7].copy_from_slice(&[2, 9]);
        let logs = logs(|tape| {
            for frame in [ENTER, &second, &third, wrong_leave] {
                eyes.look(frame).unwrap();
                tape.note_frame(0, Moment(5), frame);
            }
        });
        assert_eq!(logs[0], "watch + frame + frame + frame malformed stop");
    }

    #[test]
    fn a_bot_must_have_listed_the_set_that_a_player_would() {
        let mut eyes = [Eyes::default(), Eyes::default()];
        eyes[0].look(ENTER).unwrap();
        let logs = logs(|tape| {
            for (bot, eyes) in (0..).zip(&mut eyes) {
                tape.note_frame(bot, Moment(5), ENTER);
                eyes.renumber();
                tape.note_listing(bot, eyes.take_listing().unwrap());
                tape.note_frame(bot, Moment(6), DROP);
            }
        });
        assert_eq!(logs, ["watch + frame - frame", "watch + frame malformed stop"]);
    }
}
