//! Script folders: read, played, written, and refused when wrong.

use std::fs;

use meridian_workloads::{Schedule, Script, ScriptError};
use meridian_world::{Edit, ObjectId, Offset};
use tempfile::tempdir;

const WORLD: &str = "name = \"lane\"
regions = [2, 1]
region_side_m = 100
threshold = 0.05
warmup_ms = 100
duration_ms = 1000
";

const MOVES: &str = "id,kind,step,t_ms,x,y,z,size,hz
3,avatar,spawn,0,1000,2000,30,1700,0
3,avatar,glide,400,1400,2000,30,1700,5
3,avatar,leave,700,1400,2000,30,1700,0
8,object,spawn,300,199999,99999,40,250,0
8,object,jump,500,5000,6000,40,260,0
8,object,glide,2500,5400,6000,40,260,2
";

fn read(world: &str, moves: &str) -> Result<Script, ScriptError> {
    read_bytes(world.as_bytes(), moves.as_bytes())
}

fn read_bytes(world: &[u8], moves: &[u8]) -> Result<Script, ScriptError> {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("world.toml"), world).unwrap();
    fs::write(folder.path().join("moves.csv"), moves).unwrap();
    Script::read(folder.path())
}

#[test]
fn tracks_are_played_together_until_the_script_ends() {
    let script = read(WORLD, MOVES).unwrap();
    let played = Schedule::new(&script, |_| true).map(|(track, timed)| {
        let verb = match timed.change.edit {
            Edit::Login(_, data) if data.len() == 24 => "login",
            Edit::Create(_, data) if data.len() == 24 => "create",
            Edit::Delete => "delete",
            _ => "update",
        };
        format!("{} {verb} {}", timed.t_ms, script.tracks[track].id)
    });
    assert_eq!(
        played.collect::<Vec<_>>().join(", "),
        "0 login 3, 200 update 3, 300 create 8, 400 update 3, 500 update 8, 700 delete 3, \
         1000 update 8"
    );
}

#[test]
fn files_are_read_alike_however_an_editor_or_a_shell_has_saved_them() {
    let ways: [fn(&str) -> Vec<u8>; _] = [
        |text| format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n")).into(),
        |text| format!("{text}\n\r\n").replace(',', ", ").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    let plain = read(WORLD, MOVES).unwrap();
    for save in ways {
        assert_eq!(read_bytes(&save(WORLD), &save(MOVES)).unwrap(), plain);
    }
    let quoted = MOVES.lines().map(|line| format!("\"{}\"\n", line.replace(',', "\",\"")));
    assert_eq!(read(WORLD, &String::from_iter(quoted)).unwrap(), plain);
}

#[test]
fn a_header_with_other_separators_is_shown_as_it_was_read() {
    for (usual, other, shown) in [(",", ";", "not `id;kind;"), ("\n", "\r", "hz\\r3,avatar")] {
        let error = read(WORLD, &MOVES.replace(usual, other)).unwrap_err().to_string();
        assert!(error.contains(shown), "{error}");
    }
}

#[test]
fn what_was_read_is_written_back_to_the_byte() {
    let folder = tempdir().unwrap();
    read(WORLD, &MOVES.replace('\n', "\r\n")).unwrap().write(folder.path()).unwrap();
    assert_eq!(fs::read_to_string(folder.path().join("world.toml")).unwrap(), WORLD);
    assert_eq!(fs::read_to_string(folder.path().join("moves.csv")).unwrap(), MOVES);
}

#[test]
fn actions_are_written_back_to_the_byte_and_their_mistakes_are_named() {
    const ACTIONS: &str = "id,t_ms,action,arguments\n3,5,emit,40,20000\n8,300,property,63,1\n\
                           9,0,subscribe,0,0,112499,99999\n";
    let folder = tempdir().unwrap();
    let script = read(WORLD, &format!("{MOVES}9,avatar,spawn,0,50000,50000,0,1,0\n")).unwrap();
    script.write(folder.path()).unwrap();
    let file = folder.path().join("actions.csv");
    assert!(!file.exists());
    for (good, bad, expected) in [
        ("3,5,", "3,700,", "line 2: t_ms, within the id's life, must be"),
        ("40,", "1025,", "line 2: bytes must be"),
        ("8,300", "7,300", "line 3: id 7 is never spawned"),
        ("property", "flag", "line 3: no action has the form"),
        ("112499", "112500", "line 4: an area is at most"),
        (",0,0,", ",100000,0,", "line 4: this subscriber must spawn at x = 150000"),
        ("9,0,", "3,0,", "line 4: this action is for an avatar that never moves"),
    ] {
        fs::write(&file, ACTIONS.replace(good, bad)).unwrap();
        let error = Script::read(folder.path()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    fs::write(&file, ACTIONS).unwrap();
    Script::read(folder.path()).unwrap().write(folder.path()).unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), ACTIONS);
}

#[test]
fn a_mistake_is_named_with_its_file_and_line() {
    for (good, bad, expected) in [
        ("0.05", "0", "world.toml, line 4: the threshold"),
        ("warmup_ms = 100", "warmup_ms = 1000", "world.toml, line 5: warmup_ms must be less"),
        ("duration_ms = 1000\n", "", "world.toml, line 1: missing field `duration_ms`"),
        ("size,hz", "hz,size", "moves.csv, line 1: the header"),
        ("1700,5", "1700", "moves.csv, line 3: a row has 9 fields"),
        ("1700,5", "1700,11", "line 3: a glide's hz must be a whole number from 1 to 10"),
        ("260,0", "260,1", "line 6: hz must be 0 on a jump"),
        ("199999", "200000", "line 5: x must be a whole number from 0 to 199999, not `200000`"),
        (",99999", ",1.5", "line 5: y must be a whole number from 0 to 99999"),
        ("250", "0", "line 5: size must be"),
        ("3,avatar,spawn", "0,avatar,spawn", "line 2: id must be"),
        ("jump", "hop", "line 6: step must be"),
        ("8,object,spawn", "8,thing,spawn", "line 5: kind must be"),
        ("8,object,spawn", "8,object,jump", "line 5: id 8: an id's first row must be a spawn"),
        ("8,object,spawn", "2,object,spawn", "line 5: id 2: rows must be sorted"),
        ("8,object,jump", "8,object,spawn", "line 6: id 8: an id is spawned only once"),
        ("8,object,jump", "8,avatar,jump", "line 6: id 8: an id's kind may not change"),
        ("8,object,jump", "8,object,leave", "line 7: id 8: no row may follow a leave"),
        ("leave,700", "leave,400", "line 4: id 3: t_ms must rise"),
    ] {
        let error = read(&WORLD.replace(good, bad), &MOVES.replace(good, bad)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_script_can_build_a_group_reshape_it_and_delete_it_as_a_player() {
    const MOVES: &str = "id,kind,step,t_ms,x,y,z,size,hz\n1,avatar,spawn,0,9,9,9,1800,0\n\
                         2,object,spawn,100,9,9,9,500,0\n2,object,leave,900,9,9,9,500,0\n\
                         3,object,spawn,200,9,9,9,300,0\n3,object,glide,800,99,9,9,300,10\n\
                         4,object,spawn,200,9,9,9,300,0\n";
    const ACTIONS: &str = "id,t_ms,action,arguments\n2,100,player,1\n2,900,with-children\n\
                           3,200,player,1\n3,200,under,2,0,-50,70,16384\n3,300,resize,400\n\
                           3,400,rotate,1,2,3\n";
    let folder = tempdir().unwrap();
    read(WORLD, MOVES).unwrap().write(folder.path()).unwrap();
    let file = folder.path().join("actions.csv");
    for (good, bad, expected) in [
        ("2,900,", "2,800,", "line 3: t_ms, within the id's life, must be a whole number from 900"),
        ("2,900,", "3,800,", "line 3: this action is for the time of a leave"),
        ("3,200,under", "3,300,under", "line 5: t_ms"),
        (
            "100,player,1",
            "100,player,4",
            "line 2: this action is for an object, and names an avatar",
        ),
        ("3,200,player", "4,200,player", "line 4: a player's objects follow one another"),
    ] {
        fs::write(&file, ACTIONS.replace(good, bad)).unwrap();
        let error = Script::read(folder.path()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    fs::write(&file, ACTIONS).unwrap();
    let script = Script::read(folder.path()).unwrap();
    script.write(folder.path()).unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), ACTIONS);

    let edits =
        |track: usize| Vec::from_iter(script.tracks[track].changes().map(|it| it.change.edit));
    assert!(matches!(edits(1)[..], [Edit::Create(..), Edit::DeleteWithChildren]));
    let [create, Edit::Update(resize), Edit::Update(rotate)] = &edits(2)[..] else {
        panic!("{:?}", edits(2))
    };
    assert_eq!(
        (create.parent(), create.attachment().offset),
        (Some(ObjectId(2)), Some(Offset::new(0, -50, 70)))
    );
    assert_eq!((resize.size_mm, rotate.rotation.map(|it| it.roll)), (Some(400), Some(3)));
    assert_eq!(script.belongings()[&ObjectId(1)].len(), 2);
}

#[test]
fn at_time_0_only_a_players_own_object_can_be_created_under_its_avatar() {
    const MOVES: &str = "id,kind,step,t_ms,x,y,z,size,hz\n1,avatar,spawn,0,9,9,9,1800,0\n\
                         2,object,spawn,0,9,9,9,500,0\n";
    let folder = tempdir().unwrap();
    read(WORLD, MOVES).unwrap().write(folder.path()).unwrap();
    let read_with = |more: &str| {
        let actions = format!("id,t_ms,action,arguments\n2,0,under,1,0,0,900,0\n{more}");
        fs::write(folder.path().join("actions.csv"), actions).unwrap();
        Script::read(folder.path())
    };
    assert!(read_with("").unwrap_err().to_string().contains("line 2: at time 0"));
    read_with("2,0,player,1").unwrap();
}
