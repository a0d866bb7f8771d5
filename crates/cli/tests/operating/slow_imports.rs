//! An import undoes nothing that was done while it waited for its file or for the world.

use std::{fs, io::Write, process::Command, thread};

use meridian_backup::Backup;
use meridian_world::{Access, Layer, ObjectId, Reserved};

use crate::{
    one_area::at,
    stage::{MERIDIAN, Stage, output_of},
    stored_rules::{ADA, PLOT, decree, export, for_avatar},
};

const LAMP: ObjectId = ObjectId(1);

async fn lift_all(client: &meridian_client::Client) {
    client.set_access(ADA, Access::Grant(Layer(1))).await.unwrap();
    client.update(ADA, for_avatar(Default::default(), Some(Reserved::NONE))).await.unwrap();
    client.free_parcel(PLOT).await.unwrap();
    client.ban("eve 1", 0, "").await.unwrap();
}

/// Imports `file` through a named pipe, and does something once the command has opened that.
fn import_slowly(stage: &Stage, file: &Backup, options: &[&str], meanwhile: impl FnOnce()) {
    let path = stage.folder.path().join("pipe");
    output_of(Command::new("mkfifo").arg(&path)).unwrap();
    let mut command = Command::new(MERIDIAN);
    command.arg("import").arg(&path).args(options).args(["--server", &stage.cluster.urls()[0]]);
    let import = thread::spawn(move || output_of(&mut command));
    let mut pipe = fs::OpenOptions::new().write(true).open(&path).unwrap();
    meanwhile();
    file.write(&stage.connect().world(), pipe.by_ref()).unwrap();
    drop(pipe);
    import.join().unwrap().unwrap();
    fs::remove_file(path).unwrap();
}

#[test]
fn what_is_lifted_while_the_file_is_being_read_stays_lifted() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    old.runtime.block_on(decree(&old.connect(), 1));
    let file = export(&old);
    for stage in [&old, &new] {
        let mut lifted = Backup::default();
        import_slowly(stage, &file, &[], || {
            stage.runtime.block_on(lift_all(&stage.connect()));
            lifted = export(stage);
        });
        assert_eq!(export(stage), lifted);
    }
    import_slowly(&new, &file, &[], || ());
    assert_eq!(export(&new), file);
}

#[test]
fn nor_does_a_replacement_bring_back_a_parcel_or_an_object_that_goes_meanwhile() {
    let stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(decree(&client, 1));
    stage.runtime.block_on(client.create(LAMP, at(5), b"")).unwrap();
    let mut lifted = Backup::default();
    import_slowly(&stage, &export(&stage), &["--area", "0,0,90000,90000", "--replace"], || {
        stage.runtime.block_on(lift_all(&client));
        stage.runtime.block_on(client.delete(LAMP)).unwrap();
        lifted = export(&stage);
    });
    assert_eq!(export(&stage), lifted);
}
