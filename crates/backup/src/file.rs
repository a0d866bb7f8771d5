//! The backup file: a line of JSON that describes it, one for each avatar that has revocations, one for each
//! rule, and one for each object. They are written in that order, and may be read in any.

use std::{
    collections::BTreeSet,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
};

use encoding_rs_io::DecodeReaderBytes;
use meridian_world::{Area, Land, ObjectId, RegionId, Version, World};
use serde::Serialize;

use crate::{
    Export, Item, Revoked, Rules, TempFileError,
    line::{FORMAT, HeaderLine, Line, ObjectLine, RevocationsLine, RuleLine},
    sorter::Sorter,
};

/// The longest line is a parcel's, whose accounts JSON may write in six bytes a letter.
const MAX_LINE_BYTES: usize = 256 << 10;
const BUFFER_BYTES: usize = 256 << 10;

/// Why a backup file can't be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// Something is wrong with it.
    #[error("line {line}: {problem}")]
    Mistake {
        /// Counted from 1.
        line: usize,
        /// What to mend.
        problem: String,
    },
    /// It couldn't be sorted.
    #[error(transparent)]
    TempFile(#[from] TempFileError),
}

fn mistake<T>(line: usize, problem: String) -> Result<T, FileError> {
    Err(FileError::Mistake { line, problem })
}

impl Export {
    /// Writes the file.
    pub fn write(&self, world: &World, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, out);
        write_head(
            (world, (self.area, &self.parcels_around)),
            (&self.lacks_regions, self.newest_life),
            self.objects(),
            &self.revoked,
            &self.rules,
            &mut out,
        )?;
        let mut items = self.items.reader().map_err(io::Error::other)?;
        while let Some(item) = items.next().map_err(io::Error::other)? {
            write_item(&item, &mut out)?;
        }
        out.flush()
    }

    /// Reads a whole file, and checks that every object in it is legal on `land`.
    pub fn read(input: impl Read, land: &Land) -> Result<Self, FileError> {
        let mut input = BufReader::with_capacity(BUFFER_BYTES, DecodeReaderBytes::new(input));
        let mut contents = Contents {
            header: None,
            revoked: Revoked::new(),
            rules: Rules::default(),
            items: Sorter::new(),
            lines_by_id: Sorter::new(),
        };
        let (mut bytes, mut number) = (Vec::new(), 0);
        loop {
            number += 1;
            bytes.clear();
            let line = match (&mut input).take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)
            {
                Ok(0) => return contents.finish(number),
                Ok(_) => parse(&bytes, land),
                Err(error) => Err(error.to_string()),
            };
            match line {
                Ok(Some(line)) => contents.add(number, line)?,
                Ok(None) => {}
                Err(problem) => return mistake(number, problem),
            }
        }
    }
}

/// Writes the lines that come before the objects'.
pub(crate) fn write_head(
    (world, area): (&World, (Option<Area>, &BTreeSet<u32>)),
    lacks: (&BTreeSet<RegionId>, Option<Version>),
    objects: usize,
    revoked: &Revoked,
    rules: &Rules,
    out: &mut impl Write,
) -> io::Result<()> {
    write_line(
        &HeaderLine::new(world, area, lacks, objects, revoked.len(), rules.iter().len()),
        out,
    )?;
    revoked
        .iter()
        .try_for_each(|(&id, layers)| write_line(&RevocationsLine::new(id, layers), out))?;
    rules.iter().try_for_each(|rule| write_line(&RuleLine::from(rule), out))
}

pub(crate) fn write_item(item: &Item, out: &mut impl Write) -> io::Result<()> {
    write_line(&ObjectLine::from(item), out)
}

fn write_line(line: &impl Serialize, out: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *out, line)?;
    out.write_all(b"\n")
}

/// `None` for a blank line.
fn parse(bytes: &[u8], land: &Land) -> Result<Option<Line>, String> {
    let problem = match str::from_utf8(bytes).ok().filter(|it| !it.contains('\0')).map(str::trim) {
        None => {
            "this is neither UTF-8 nor UTF-16 with a byte order mark; if the file is compressed, unpack it"
        }
        Some("") => return Ok(None),
        Some(text) if text == "{" || !text.starts_with('{') => {
            "each object must be whole on one line, as {…} with no list around it"
        }
        Some(text) if text.contains("}\r{") => {
            "the lines end in CR alone; save the file with LF or CRLF"
        }
        Some(_) if bytes.len() == MAX_LINE_BYTES => "the line is too long",
        Some(text) => return Line::parse(text, land).map(Some),
    };
    Err(problem.to_owned())
}

/// What the lines so far have said.
struct Contents {
    header: Option<Header>,
    revoked: Revoked,
    rules: Rules,
    items: Sorter<Item>,
    lines_by_id: Sorter<(ObjectId, usize)>,
}

struct Header {
    line: usize,
    objects: Option<usize>,
    revocations: Option<usize>,
    rules: Option<usize>,
    area: Option<Area>,
    lacks_regions: BTreeSet<RegionId>,
    newest_life: Option<Version>,
    is_whole: bool,
    parcels_around: BTreeSet<u32>,
}

impl Contents {
    fn add(&mut self, number: usize, line: Line) -> Result<(), FileError> {
        match line {
            Line::Header {
                objects,
                revocations,
                rules,
                area,
                lacks_regions,
                newest_life,
                is_whole,
                parcels_around,
            } => {
                let header = Header {
                    line: number,
                    objects,
                    revocations,
                    rules,
                    area,
                    lacks_regions,
                    newest_life,
                    is_whole,
                    parcels_around,
                };
                if let Some(Header { line, .. }) = self.header.replace(header) {
                    let problem = format!("line {line} is a header too; import one file at a time");
                    return mistake(number, problem);
                }
            }
            Line::Revocations(avatar, layers) => {
                if self.revoked.insert(avatar, layers).is_some() {
                    let problem = format!("an earlier line has the revocations of {avatar} too");
                    return mistake(number, problem);
                }
            }
            Line::Rule(rule) => {
                if self.rules.insert(rule).is_some() {
                    return mistake(
                        number,
                        "an earlier line has a rule for the same area, account or avatar"
                            .to_owned(),
                    );
                }
            }
            Line::Object(item) => {
                self.items.push(item.object.id.0, &item)?;
                self.lines_by_id.push(item.object.id.0, &(item.object.id, number))?;
            }
        }
        Ok(())
    }

    /// Checks what no one line can show. `end` is the number after the last line's.
    fn finish(self, end: usize) -> Result<Export, FileError> {
        let area = self.header.as_ref().and_then(|header| header.area);
        let export =
            Export { revoked: self.revoked, rules: self.rules, area, ..Export::of(self.items) };
        let Some(header) = self.header else {
            if export.objects() == 0
                && export.revoked.is_empty()
                && export.rules == Rules::default()
            {
                return mistake(1, "the file is empty".to_owned());
            }
            return mistake(
                1,
                format!(r#"the file has no header; begin it with {{"format":{FORMAT}}}"#),
            );
        };
        for (what, promised, found) in [
            ("lines of revocations", header.revocations, export.revoked.len()),
            ("rules", header.rules, export.rules.iter().len()),
            ("objects", header.objects, export.objects()),
        ] {
            let promised = promised.unwrap_or(found);
            if found < promised {
                return mistake(end, format!("the file ends after {found} {what}, not {promised}"));
            } else if found > promised {
                let problem =
                    format!("the header counts {promised} {what}, but the file has {found}");
                return mistake(header.line, problem);
            }
        }
        let lines = self.lines_by_id.finish();
        let (mut lines, mut last) = (lines.reader()?, None);
        while let Some((id, number)) = lines.next()? {
            if let Some((_, earlier)) = last.replace((id, number)).filter(|last| last.0 == id) {
                return mistake(number, format!("line {earlier} has the id {id} too"));
            }
        }
        Ok(Export {
            lacks_regions: header.lacks_regions,
            newest_life: header.newest_life,
            is_unmarked: !header.is_whole,
            parcels_around: header.parcels_around,
            ..export
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Backup;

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
        assert_eq!(Backup::read(&file[..], &plot().land).unwrap(), backup);
    }

    #[test]
    fn so_do_outfits_and_rules() {
        let lines = r#"{"parcel":{"area":[0,0,9,9],"accounts":["ada"]}}
{"ban":{"account":"eve","until_s":1900000000,"reason":"spam"}}
{"avatar_rules":{"id":9,"reserved":{"outfit":true,"properties":[63]},"movement":{"top_speed_mm_per_s":0},"place":[1,2,3],"properties":{"63":"AQ=="},"outfit":{"39":{"offset":[0,-1,2],"size_mm":300,"rotation":[1,2,3],"data":"AQ=="}}}}
{"id":7,"version":1,"created":1,"place":[1,2,3],"size_mm":100,"rotation":[0,0,0],"data":"","featured":true,"owner":"ada","reserved":{"data":true},"movement":{"forbids_teleports":true},"put_back":{"place":[10,2,3],"rotation":[4,5,6]}}
"#;
        let read = |lines: &str| {
            Backup::read(format!("{{\"format\":2,\"rules\":3}}\n{lines}").as_bytes(), &plot().land)
        };
        let mut file = Vec::new();
        read(lines).unwrap().write(&plot(), &mut file).unwrap();
        assert_eq!(str::from_utf8(&file).unwrap().split_once('\n').unwrap().1, lines);
        for (good, bad, words) in [
            ("[0,0,9,9]", "[0,0,9,256000]", "lies on the land"),
            ("[10,2,3]", "[256000,2,3]", "off the land"),
            ("[63]", "[64]", "from 0 to 63"),
            (r#""39""#, r#""40""#, "slots 0 to 39"),
            (r#""owner":"ada""#, r#""owner":"""#, "1 to 256 bytes"),
            (lines.lines().next().unwrap(), "", "ends after 2 rules"),
        ] {
            let error = read(&lines.replace(good, bad)).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (good, bad, line, words) in [
            (r#""format":1"#, r#""format":5"#, 1, "format 5 is unknown"),
            (r#""objects":2"#, r#""objects":3"#, 4, "ends after 2 objects"),
            (r#""size_mm":100"#, r#""size":100"#, 2, "unknown field `size`"),
            (r#""size_mm":100"#, r#""size_mm":0"#, 2, "sizes run from"),
            (r#""parent":9"#, r#""parent":7"#, 2, "can't hang from itself"),
            ("255999", "256000", 3, "off the land"),
            (r#""id":9"#, r#""id":7"#, 3, "has the id 7 too"),
            (r#""63""#, r#""64""#, 2, "numbered from 0 to 63"),
            ("AP8=", "!", 3, "isn't base64"),
            ("true}", "tr", 3, "EOF"),
            ("255999", "255.5", 3, "`255.5`, expected a whole number"),
            ("255999", "-1", 3, "-1 is out of range"),
            (r#""id":9"#, r#""id":9007199254740993.0"#, 3, "may have been rounded"),
            (r#""objects":2"#, r#""revocations":1"#, 4, "ends after 0 lines of revocations"),
            (r#""objects":2"#, r#""objects":1"#, 1, "counts 1 objects, but the file has 2"),
            (r#"{"format":1,"objects":2}"#, "", 1, r#"begin it with {"format":4}"#),
            ("true}", "true}\n{\"format\":1}", 4, "line 1 is a header too"),
            (r#"{"id":7,"#, "{\n\"id\":7,", 2, "on one line"),
            (r#"{"format""#, r#"[{"format""#, 1, "on one line"),
            (r#"{"format""#, "{\0\"\0f\0", 1, "UTF-16"),
            ("\n", "\r", 1, "CR alone"),
        ] {
            let error = Backup::read(FILE.replace(good, bad).as_bytes(), &plot().land).unwrap_err();
            let error = error.to_string();
            assert!(
                error.starts_with(&format!("line {line}: ")) && error.contains(words),
                "{error}"
            );
        }
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let file = format!("{FILE}{}\n", r#"{"avatar":9,"revoked":[7]}"#);
        let marked = format!("\u{feff}{}", file.replace('\n', "\r\n"));
        let read = |bytes: &[u8]| Backup::read(bytes, &plot().land).unwrap();
        for saved in [
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            marked.into_bytes(),
            format!("\n{}", file.replace('\n', " \n\t\n\n ")).into(),
            file.trim_end().into(),
            Vec::from_iter(file.lines().rev()).join("\n").into(),
            file.replace("255999", "255999.0")
                .replace("1800", "1.8e3")
                .replace("-4", "-4.0")
                .into(),
            file.replace(":1,", ":1.0,").replace(":9,", ":9.0,").replace("[7]", "[7.0]").into(),
            file.replace("true", r#"true,"layer":null,"attached":null"#).into(),
        ] {
            assert_eq!(read(&saved), read(file.as_bytes()));
        }
    }
}
