//! The optional file of actions.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use meridian_world::{Area, Land, ObjectId};

use super::{ScriptError, check_header, fields, number, read_text};
use crate::{Act, Action, Kind, Step, Track};

const HEADER: &str = "id,t_ms,action,arguments";

/// Gives `tracks` their actions, if there is such a file.
pub(super) fn read(file: &Path, land: &Land, tracks: &mut [Track]) -> Result<(), ScriptError> {
    match read_text(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        text => parse(file, &text.map_err(ScriptError::io(file))?, land, tracks),
    }
}

pub(super) fn parse(
    file: &Path,
    text: &str,
    land: &Land,
    tracks: &mut [Track],
) -> Result<(), ScriptError> {
    let mut lines = text.lines();
    check_header(file, lines.next().unwrap_or_default(), HEADER)?;
    let (mut rows, mut owned, mut worn) = (Vec::new(), Vec::new(), Vec::new());
    for (text, line) in lines.zip(2..).filter(|(text, _)| !text.trim().is_empty()) {
        let invalid = |problem| ScriptError::invalid(file, line, problem);
        let (track, action) = row(text, land, tracks).map_err(invalid)?;
        match action.act {
            Act::Player(avatar) => owned.push((avatar, track, line)),
            Act::Under { parent, .. } if action.t_ms == 0 => worn.push((parent, track, line)),
            _ => {}
        }
        rows.push((track, action));
    }
    // A token gives its player one range of ids.
    owned.sort_unstable();
    let mut pairs = owned.windows(2);
    if let Some(pair) = pairs.find(|it| it[0].0 == it[1].0 && it[0].1 + 1 != it[1].1) {
        let problem = "a player's objects follow one another in the script, each named once";
        return Err(ScriptError::invalid(file, pair[1].2, problem));
    }
    // At time 0 only the changes of one session have an order, so no other parent is sure to exist.
    for (parent, track, line) in worn {
        if owned.binary_search_by_key(&(parent, track), |it| (it.0, it.1)).is_err() {
            let problem = "at time 0 an object can be created only under its own player's avatar";
            return Err(ScriptError::invalid(file, line, problem));
        }
    }
    rows.sort_by_key(|(track, action)| (*track, action.order()));
    for own in rows.chunk_by(|one, next| one.0 == next.0) {
        tracks[own[0].0].actions = own.iter().map(|(_, action)| *action).collect();
    }
    Ok(())
}

/// An action, and the position of its track.
fn row(text: &str, land: &Land, tracks: &[Track]) -> Result<(usize, Action), String> {
    let fields: Vec<&str> = fields(text.trim_end_matches([',', ' '])).collect();
    let [id, t_ms, ref act @ ..] = fields[..] else {
        return Err(format!("a row has the form {HEADER}"));
    };
    let id = ObjectId(number("id", id, 1..=ObjectId::MAX.0)?);
    let find = |id| tracks.binary_search_by_key(&id, |track| track.id);
    let track = find(id).map_err(|_| format!("id {id} is never spawned"))?;
    let keys = &tracks[track].keys;
    let leave = keys.last().filter(|key| key.step == Step::Leave);
    let act = Act::parse(act)?;
    let times = match (act, leave) {
        (Act::WithChildren, Some(leave)) => leave.t_ms..=leave.t_ms,
        (Act::WithChildren, None) => return Err("this action is for the time of a leave".into()),
        (Act::Under { .. } | Act::Player(_) | Act::Human(_) | Act::Wear(_) | Act::Owner(_), _) => {
            keys[0].t_ms..=keys[0].t_ms
        }
        _ => keys[0].t_ms..=leave.map_or(u32::MAX, |key| key.t_ms - 1),
    };
    let t_ms = number("t_ms, within the id's life,", t_ms, times)?;
    let is_avatar = tracks[track].kind == Kind::Avatar;
    match act {
        Act::Right(it) => it.check(is_avatar, t_ms == keys[0].t_ms)?,
        Act::Subscribe(area) => check_subscription(&tracks[track], t_ms, area, land)?,
        Act::Attach { parent, .. } | Act::Under { parent, .. }
            if parent == id || find(parent).is_err() =>
        {
            return Err(format!("the parent {parent} must be another id of the script"));
        }
        Act::Under { .. } if is_avatar => return Err("this action is for an object".into()),
        Act::Player(avatar) => {
            let player = find(avatar).map(|it| &tracks[it]);
            if is_avatar
                || !player.is_ok_and(|it| it.kind == Kind::Avatar && it.keys[0].t_ms <= t_ms)
            {
                return Err(
                    "this action is for an object, and names an avatar that has logged in".into()
                );
            }
        }
        _ => {}
    }
    Ok((track, Action { t_ms, act }))
}

fn check_subscription(track: &Track, t_ms: u32, area: Area, land: &Land) -> Result<(), String> {
    let (spawn, later) = (track.keys[0], &track.keys[1..]);
    let moves = later.iter().any(|key| key.step != Step::Leave);
    if track.kind != Kind::Avatar || t_ms != spawn.t_ms || moves {
        return Err(
            "this action is for an avatar that never moves, at the time of its spawn".into()
        );
    }
    let place = land.subscription_place(area).ok_or("an area is at most a region and a margin")?;
    if (place.x, place.y) != (spawn.place.x, spawn.place.y) {
        return Err(format!("this subscriber must spawn at x = {}, y = {}", place.x, place.y));
    }
    Ok(())
}

/// Leaves no file if there are no actions, so that such a script stays in the common format.
pub(super) fn write(file: &Path, tracks: &[Track]) -> io::Result<()> {
    if tracks.iter().all(|track| track.actions.is_empty()) {
        return if file.exists() { fs::remove_file(file) } else { Ok(()) };
    }
    let mut out = BufWriter::new(File::create(file)?);
    writeln!(out, "{HEADER}")?;
    for Track { id, actions, .. } in tracks {
        actions.iter().try_for_each(|Action { t_ms, act }| writeln!(out, "{id},{t_ms},{act}"))?;
    }
    out.flush()
}
