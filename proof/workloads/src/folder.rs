//! A script as a folder of two or three files. docs/testing/scripts.md gives the format.

mod actions;
#[cfg(test)]
mod fuzz;

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use meridian_world::{Land, MAX_HEIGHT_MM, MAX_SIZE_MM, ObjectId, Place, World};
use serde::Deserialize;
use toml::Spanned;

use crate::{Key, Kind, Script, Step, Track};

const WORLD_FILE: &str = "world.toml";
const MOVES_FILE: &str = "moves.csv";
const ACTIONS_FILE: &str = "actions.csv";
const HEADER: &str = "id,kind,step,t_ms,x,y,z,size,hz";

/// Why a script could not be read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum ScriptError {
    #[error("{}: {error}", .file.display())]
    Io { file: PathBuf, error: io::Error },
    #[error("{}, line {line}: {problem}", .file.display())]
    Invalid { file: PathBuf, line: usize, problem: String },
    #[error(
        "object {0} is spawned again, contested or given new data, which a script folder can't \
         say; play this workload by its name instead"
    )]
    Inexpressible(ObjectId),
}

impl ScriptError {
    fn io(file: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io { file: file.to_owned(), error }
    }

    fn invalid(file: &Path, line: usize, problem: impl Into<String>) -> Self {
        Self::Invalid { file: file.to_owned(), line, problem: problem.into() }
    }
}

impl Script {
    /// Reads a script folder, and checks everything in it.
    pub fn read(folder: &Path) -> Result<Self, ScriptError> {
        let mut script = read_world(&folder.join(WORLD_FILE))?;
        let file = folder.join(MOVES_FILE);
        let moves = open_text(&file).map_err(ScriptError::io(&file))?;
        script.tracks = read_moves(&file, moves, &script.world.land)?;
        actions::read(&folder.join(ACTIONS_FILE), &script.world.land, &mut script.tracks)?;
        Ok(script)
    }

    /// Writes a script folder, making it if need be.
    pub fn write(&self, folder: &Path) -> Result<(), ScriptError> {
        let repeated = self.tracks.windows(2).find(|pair| pair[0].id == pair[1].id);
        let odd = || self.tracks.iter().find(|track| !is_expressible(track));
        if let Some(track) = repeated.map(|pair| &pair[0]).or_else(odd) {
            return Err(ScriptError::Inexpressible(track.id));
        }
        // The grace is no part of the common format, so other tools see it only if it matters.
        let usual_grace = format!("avatar_grace_ms = {}\n", World::DEFAULT_AVATAR_GRACE_MS);
        let world = self.world.to_toml().replace(&usual_grace, "");
        let Self { warmup_ms, duration_ms, .. } = self;
        let text = format!("{world}warmup_ms = {warmup_ms}\nduration_ms = {duration_ms}\n");

        let [world_file, moves_file] = [WORLD_FILE, MOVES_FILE].map(|name| folder.join(name));
        fs::create_dir_all(folder).map_err(ScriptError::io(folder))?;
        fs::write(&world_file, text).map_err(ScriptError::io(&world_file))?;
        write_moves(&moves_file, &self.tracks).map_err(ScriptError::io(&moves_file))?;
        let actions_file = folder.join(ACTIONS_FILE);
        actions::write(&actions_file, &self.tracks).map_err(ScriptError::io(&actions_file))
    }
}

/// Reads a file as editors and shells save it.
fn read_text(file: &Path) -> io::Result<String> {
    String::from_utf8(meridian_files::read_as_utf8(file)?)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "save it as UTF-8"))
}

/// The same for a file that may be huge. Only one in UTF-16 is read whole.
fn open_text(file: &Path) -> io::Result<Box<dyn BufRead>> {
    let mut reader = BufReader::new(File::open(file)?);
    Ok(match reader.fill_buf()? {
        [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] => Box::new(io::Cursor::new(read_text(file)?)),
        _ => Box::new(reader),
    })
}

/// A line's fields, without the spaces or quotes around them. No field has a comma in it.
fn fields(line: &str) -> impl Iterator<Item = &str> {
    let fields = line.split(',').map(str::trim_ascii);
    fields.map(|it| it.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(it))
}

fn check_header(file: &Path, line: &str, header: &str) -> Result<(), ScriptError> {
    let line = line.trim_start_matches('\u{feff}');
    if fields(line).eq(header.split(',')) {
        return Ok(());
    }
    let start = String::from_iter(line.chars().take(header.len() + 10));
    let problem = format!("the header must be `{header}`, not `{}`", start.escape_debug());
    Err(ScriptError::invalid(file, 1, problem))
}

/// Reads all of a script but its tracks.
fn read_world(file: &Path) -> Result<Script, ScriptError> {
    #[derive(Deserialize)]
    struct Times {
        warmup_ms: Spanned<u32>,
        duration_ms: u32,
    }
    let text = read_text(file).map_err(ScriptError::io(file))?;
    let invalid_at = |offset: usize, problem: &str| {
        ScriptError::invalid(file, text[..offset].matches('\n').count() + 1, problem)
    };
    let world =
        World::from_toml(&text).map_err(|bad| ScriptError::invalid(file, bad.line, bad.problem))?;
    let Times { warmup_ms, duration_ms } = toml::from_str(&text)
        .map_err(|bad| invalid_at(bad.span().unwrap_or_default().start, bad.message()))?;
    if *warmup_ms.get_ref() >= duration_ms {
        let problem = "warmup_ms must be less than duration_ms, which includes it";
        return Err(invalid_at(warmup_ms.span().start, problem));
    }
    Ok(Script { world, warmup_ms: warmup_ms.into_inner(), duration_ms, tracks: Vec::new() })
}

fn read_moves(file: &Path, moves: impl BufRead, land: &Land) -> Result<Vec<Track>, ScriptError> {
    let mut lines = moves.lines();
    let header = lines.next().transpose().map_err(ScriptError::io(file))?.unwrap_or_default();
    check_header(file, &header, HEADER)?;
    let (mut tracks, mut rows) = (Vec::new(), Vec::<Row>::new());
    for (text, line) in lines.zip(2..) {
        let invalid = |problem| ScriptError::invalid(file, line, problem);
        let text = text.map_err(|error| invalid(error.to_string()))?;
        if text.trim().is_empty() {
            continue;
        }
        let row = Row::parse(&text, land).map_err(invalid)?;
        row.may_follow(rows.last())
            .map_err(|problem| invalid(format!("id {}: {problem}", row.id)))?;
        if row.key.step == Step::Spawn {
            tracks.extend(take_track(&mut rows));
        }
        rows.push(row);
    }
    tracks.extend(take_track(&mut rows));
    Ok(tracks)
}

fn take_track(rows: &mut Vec<Row>) -> Option<Track> {
    let &Row { id, kind, .. } = rows.first()?;
    Some(Track {
        id,
        kind,
        keys: rows.drain(..).map(|row| row.key).collect(),
        actions: Default::default(),
    })
}

/// One line of the moves file.
struct Row {
    id: ObjectId,
    kind: Kind,
    key: Key,
}

impl Row {
    fn parse(text: &str, land: &Land) -> Result<Self, String> {
        let fields: Vec<&str> = fields(text).collect();
        let [id, kind, step, t_ms, x, y, z, size, hz] = fields[..] else {
            return Err(format!("a row has 9 fields ({HEADER}), not {}", fields.len()));
        };
        let id = ObjectId(number("id", id, 1..=ObjectId::MAX.0)?);
        let kind = match kind {
            "avatar" => Kind::Avatar,
            "object" => Kind::Object,
            _ => return Err(format!("kind must be avatar or object, not `{kind}`")),
        };
        let step = match step {
            "glide" => Step::Glide { hz: number("a glide's hz", hz, 1..=10)? },
            "spawn" | "jump" | "leave" if hz != "0" => {
                return Err(format!("hz must be 0 on a {step}, not `{hz}`"));
            }
            "spawn" => Step::Spawn,
            "jump" => Step::Jump,
            "leave" => Step::Leave,
            _ => return Err(format!("step must be spawn, glide, jump or leave, not `{step}`")),
        };
        let t_ms = number("t_ms", t_ms, 0..=u32::MAX)?;
        let [max_x, max_y] = land.area().max;
        let place = Place {
            x: number("x", x, 0..=max_x)?,
            y: number("y", y, 0..=max_y)?,
            z: number("z", z, 0..=MAX_HEIGHT_MM)?,
        };
        let size_mm = number("size", size, 1..=MAX_SIZE_MM)?;
        Ok(Self { id, kind, key: Key { step, t_ms, place, size_mm } })
    }

    fn may_follow(&self, before: Option<&Self>) -> Result<(), &'static str> {
        let spawns = self.key.step == Step::Spawn;
        match before.filter(|before| before.id >= self.id) {
            None if spawns => Ok(()),
            None => Err("an id's first row must be a spawn"),
            Some(before) if before.id > self.id => Err("rows must be sorted by id"),
            Some(_) if spawns => Err("an id is spawned only once"),
            Some(before) if before.key.step == Step::Leave => Err("no row may follow a leave"),
            Some(before) if before.kind != self.kind => Err("an id's kind may not change"),
            Some(before) if before.key.t_ms >= self.key.t_ms => Err("t_ms must rise strictly"),
            Some(_) => Ok(()),
        }
    }
}

pub(crate) fn number<T>(name: &str, text: &str, legal: RangeInclusive<T>) -> Result<T, String>
where
    T: std::str::FromStr + PartialOrd + std::fmt::Display,
{
    text.parse().ok().filter(|number| legal.contains(number)).ok_or_else(|| {
        let (least, most) = (legal.start(), legal.end());
        format!("{name} must be a whole number from {least} to {most}, not `{text}`")
    })
}

fn is_expressible(track: &Track) -> bool {
    let is_plain = |key: &Key| !matches!(key.step, Step::Spawn | Step::Rewrite { .. });
    !matches!(track.kind, Kind::Rival { .. }) && track.keys.iter().skip(1).all(is_plain)
}

fn write_moves(file: &Path, tracks: &[Track]) -> io::Result<()> {
    let mut out = BufWriter::new(File::create(file)?);
    writeln!(out, "{HEADER}")?;
    for Track { id, kind, keys, .. } in tracks {
        let kind = if *kind == Kind::Avatar { "avatar" } else { "object" };
        for Key { step, t_ms, place: Place { x, y, z }, size_mm } in keys.iter() {
            let (step, hz) = match *step {
                Step::Spawn => ("spawn", 0),
                Step::Glide { hz } => ("glide", hz),
                Step::Jump => ("jump", 0),
                Step::Leave => ("leave", 0),
                Step::Rewrite { .. } => unreachable!("the track was found expressible"),
            };
            writeln!(out, "{id},{kind},{step},{t_ms},{x},{y},{z},{size_mm},{hz}")?;
        }
    }
    out.flush()
}
