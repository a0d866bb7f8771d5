//! The backup file: a line of JSON that describes it, then one for each avatar that has revocations,
//! and then one for each object.

use std::{
    collections::BTreeMap,
    io::{self, BufRead, Read, Write},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use meridian_world::{
    Change, Control, Data, Edit, Land, Layer, Layers, MAX_REVOCATIONS, Object, ObjectId, Offset,
    Place, Pose, Rotation, Version, World,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Backup, Item};

/// The format of an export.
pub const FORMAT: u32 = 1;
/// The longest object takes under 10 KiB.
const MAX_LINE_BYTES: u64 = 64 << 10;

/// What is wrong with a backup file, and where.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct FileError {
    /// Counted from 1.
    pub line: usize,
    /// What to mend.
    pub problem: String,
}

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    /// How many objects follow, so that a file that was cut short is noticed.
    objects: Option<usize>,
    /// How many lines of revocations come before those.
    #[serde(default, skip_serializing_if = "is_default")]
    revocations: usize,
    /// The config of the world that it came from, for whoever must create that again.
    config: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    id: ObjectId,
    #[serde(default)]
    version: Version,
    place: [u32; 3],
    size_mm: u32,
    #[serde(default)]
    rotation: [u16; 3],
    #[serde(default)]
    data: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    avatar: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    properties: BTreeMap<u8, String>,
    /// Like the place and rotation, it is what an attached object would have if it were detached.
    #[serde(default, skip_serializing_if = "is_default")]
    layer: Layer,
    #[serde(default, skip_serializing_if = "is_default")]
    claimable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    attached: Option<Attached>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Attached {
    parent: ObjectId,
    offset: [i32; 3],
    #[serde(default)]
    rotation: [u16; 3],
    /// Its own, which doesn't count while it is attached.
    #[serde(default, skip_serializing_if = "is_default")]
    layer: Layer,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Revocations {
    avatar: ObjectId,
    revoked: Layers,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Backup {
    /// Writes the file.
    pub fn write(&self, world: &World, mut out: impl Write) -> io::Result<()> {
        let (objects, config) = (Some(self.items.len()), Some(world.to_toml()));
        serde_json::to_writer(
            &mut out,
            &Header { format: FORMAT, objects, revocations: self.revoked.len(), config },
        )?;
        for (&avatar, layers) in &self.revoked {
            out.write_all(b"\n")?;
            serde_json::to_writer(&mut out, &Revocations { avatar, revoked: layers.clone() })?;
        }
        for item in self.items.values() {
            out.write_all(b"\n")?;
            serde_json::to_writer(&mut out, &Line::from(item))?;
        }
        out.write_all(b"\n")?;
        out.flush()
    }

    /// Reads a whole file, and checks that every object in it is legal on `land`.
    pub fn read(input: impl BufRead, land: &Land) -> Result<Self, FileError> {
        let mut lines = Lines { input, text: String::new(), number: 0 };
        lines.backup(land).map_err(|problem| FileError { line: lines.number, problem })
    }
}

struct Lines<R> {
    input: R,
    text: String,
    number: usize,
}

impl<R: BufRead> Lines<R> {
    fn backup(&mut self, land: &Land) -> Result<Backup, String> {
        let header: Header = self.next()?.ok_or("the file is empty")?;
        if header.format != FORMAT {
            return Err(format!(
                "format {} is unknown; this release reads {FORMAT}",
                header.format
            ));
        }
        let mut backup = Backup::default();
        for _ in 0..header.revocations {
            let Revocations { avatar, revoked } =
                self.next()?.ok_or("the file ends among its revocations")?;
            revoked.validate(MAX_REVOCATIONS).map_err(|refusal| refusal.to_string())?;
            if !avatar.is_legal() || backup.revoked.insert(avatar, revoked).is_some() {
                return Err(format!("the avatar {avatar} is no legal id, or has an earlier line"));
            }
        }
        while let Some(line) = self.next::<Line>()? {
            let id = line.id;
            if backup.items.insert(id, line.into_item(land)?).is_some() {
                return Err(format!("an earlier line has the id {id} too"));
            }
        }
        match header.objects {
            Some(promised) if promised != backup.items.len() => {
                Err(format!("the file ends after {} objects, not {promised}", backup.items.len()))
            }
            _ => Ok(backup),
        }
    }

    fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>, String> {
        loop {
            self.number += 1;
            self.text.clear();
            let read = self.input.by_ref().take(MAX_LINE_BYTES).read_line(&mut self.text);
            match read.map_err(|error| error.to_string())? as u64 {
                0 => return Ok(None),
                MAX_LINE_BYTES => return Err("the line is too long".to_owned()),
                _ if self.text.trim().is_empty() => {}
                _ => {
                    let parsed = serde_json::from_str(self.text.trim_end());
                    return parsed.map_err(|bad| bad.to_string().replace(" at line 1", " at"));
                }
            }
        }
    }
}

impl From<&Item> for Line {
    fn from(Item { object, is_avatar, world, layer }: &Item) -> Self {
        let Pose { place, size_mm, rotation } = *world;
        let attached = object.data.parent().map(|parent| {
            let (Offset { x, y, z }, own) = (object.pose.place.into(), object.pose.rotation);
            let (rotation, layer) = ([own.yaw, own.pitch, own.roll], object.data.extras().layer);
            Attached { parent, offset: [x, y, z], rotation, layer }
        });
        Self {
            id: object.id,
            version: object.version,
            place: [place.x, place.y, place.z],
            size_mm,
            rotation: [rotation.yaw, rotation.pitch, rotation.roll],
            data: BASE64_STANDARD.encode(&*object.data),
            avatar: *is_avatar,
            properties: (object.data.extras().properties.iter())
                .map(|(number, value)| (number, BASE64_STANDARD.encode(value)))
                .collect(),
            layer: *layer,
            claimable: object.data.extras().control.is_claimable,
            attached,
        }
    }
}

impl Line {
    fn into_item(self, land: &Land) -> Result<Item, String> {
        let Self { id, version, place: [x, y, z], size_mm, rotation: [yaw, pitch, roll], .. } =
            self;
        let rotation = Rotation { yaw, pitch, roll };
        let pose = Pose { place: Place::new(x, y, z), size_mm, rotation };
        let data = BASE64_STANDARD.decode(self.data).map_err(|_| "the data isn't base64")?;
        let decode = |(number, value)| BASE64_STANDARD.decode(value).map(|value| (number, value));
        let properties: Result<_, _> = self.properties.into_iter().map(decode).collect();
        let properties = properties.map_err(|_| "a property isn't base64")?;
        let mut data = Data::from(&data[..]);
        data.edit_extras(|extras| {
            extras.properties.apply(&properties);
            (extras.layer, extras.control) =
                (self.layer, Control::new(None, self.claimable, Version(0)));
        });
        let mut object = Object { id, version, pose, data };
        let validate = |Object { pose, data, .. }: &Object| {
            let make = if self.avatar { Edit::Login } else { Edit::Create };
            let create = Change { id, edit: make(*pose, data.clone()), expected: None };
            create.validate(land).map_err(|refusal| refusal.to_string())
        };
        validate(&object)?;
        if let Some(Attached { parent, offset: [x, y, z], rotation, layer }) = self.attached {
            let [yaw, pitch, roll] = rotation;
            object.pose.place = Offset { x, y, z }.into();
            object.pose.rotation = Rotation { yaw, pitch, roll };
            object.data.edit_extras(|extras| (extras.parent, extras.layer) = (Some(parent), layer));
            validate(&object)?;
        }
        object.data.edit_extras(|extras| extras.is_avatar = self.avatar);
        Ok(Item { object, is_avatar: self.avatar, world: pose, layer: self.layer })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"{"format":1,"objects":2}
{"id":7,"place":[1,2,3],"size_mm":100,"properties":{"0":"AQ==","63":"AgM="},"attached":{"parent":9,"offset":[-4,5,6]}}
{"id":9,"version":4,"place":[255999,0,0],"size_mm":1800,"rotation":[1,2,3],"data":"AP8=","avatar":true}
"#;

    fn plot() -> World {
        World::from_toml("name = 'p'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 1")
            .unwrap()
    }

    #[test]
    fn a_backup_survives_being_written_and_read() {
        let backup = Backup::read(FILE.as_bytes(), &plot().land).unwrap();
        assert_eq!(*backup.items[&ObjectId(9)].object.data, [0, 255]);
        assert_eq!(backup.items[&ObjectId(7)].object.data.extras().properties.get(63), [2, 3]);
        let mut file = Vec::new();
        backup.write(&plot(), &mut file).unwrap();
        assert_eq!(Backup::read(&file[..], &plot().land), Ok(backup));
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (good, bad, line, words) in [
            (r#""format":1"#, r#""format":2"#, 1, "format 2 is unknown"),
            (r#""objects":2"#, r#""objects":3"#, 4, "ends after 2 objects"),
            (r#""size_mm":100"#, r#""size":100"#, 2, "unknown field `size`"),
            (r#""size_mm":100"#, r#""size_mm":0"#, 2, "sizes run from"),
            (r#""parent":9"#, r#""parent":7"#, 2, "can't hang from itself"),
            ("255999", "256000", 3, "off the land"),
            (r#""id":9"#, r#""id":7"#, 3, "has the id 7 too"),
            (r#""63""#, r#""64""#, 2, "numbered from 0 to 63"),
            ("AP8=", "!", 3, "isn't base64"),
            ("true}", "tr", 3, "EOF"),
        ] {
            let error = Backup::read(FILE.replace(good, bad).as_bytes(), &plot().land).unwrap_err();
            assert!(error.line == line && error.problem.contains(words), "{error}");
        }
    }
}
