//! The C header and the C# declarations are generated from the source, and committed.

use std::{env, fs, path::Path};

const FOLDER: &str = env!("CARGO_MANIFEST_DIR");

fn assert_current(file: &str, generated: &str) {
    let file = Path::new(FOLDER).join(file);
    if env::var_os("UPDATE_BINDINGS").is_some() {
        fs::write(&file, generated).unwrap();
    }
    let is_current = fs::read_to_string(&file).is_ok_and(|it| it == generated);
    let cure = "run `UPDATE_BINDINGS=1 cargo test -p meridian-c`, and raise ABI_VERSION if need be";
    assert!(is_current, "{} is out of date: {cure}", file.display());
}

#[test]
fn the_header_is_current() {
    let config = cbindgen::Config::from_file(format!("{FOLDER}/cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config);
    let mut header = Vec::new();
    builder.with_src(format!("{FOLDER}/src/lib.rs")).generate().unwrap().write(&mut header);
    assert_current("include/meridian.h", &String::from_utf8(header).unwrap());
}

#[test]
fn the_declarations_for_csharp_are_current() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("Native.g.cs");
    let modules = [
        "api",
        "change",
        "events",
        "glide",
        "instances",
        "journal",
        "options",
        "rules",
        "status",
        "talk",
        "values",
    ];
    let builder = csbindgen::Builder::default()
        .always_included_types([
            "Verb",
            "Field",
            "AccessVerb",
            "ControlVerb",
            "ObjectFlag",
            "ReservedField",
            "MovementFlag",
            "FilterField",
        ])
        .csharp_dll_name("meridian_c")
        .csharp_dll_name_if("UNITY_IOS && !UNITY_EDITOR", "__Internal")
        .csharp_namespace("Meridian")
        .csharp_class_name("Native")
        .csharp_use_nint_types(false)
        .csharp_generate_const_filter(|name| {
            ["ABI_VERSION", "CAMERA_LAYER", "LOGIN_REQUEST"].contains(&name)
        })
        .csharp_type_rename(|name| match &*name {
            "Client" => "void".to_owned(),
            "Bytes" | "Change" | "Event" | "Object" | "Options" | "Property" | "Scan" | "World" => {
                format!("Native{name}")
            }
            "Filter" | "Garment" | "JournalEntry" | "Movement" | "Reserved" | "Rules" => {
                format!("Native{name}")
            }
            // Unity has a type of that name.
            "Pose" => "ExactPose".to_owned(),
            _ => name,
        });
    let builder = modules
        .iter()
        .fold(builder, |it, name| it.input_extern_file(format!("{FOLDER}/src/{name}.rs")));
    builder.generate_csharp_file(&file).unwrap();

    // The types that hold no pointer are the package's own public ones.
    let mut text = fs::read_to_string(file).unwrap();
    for name in ["Place", "Rotation", "ExactPose", "Area", "DrawPose", "Revocation"] {
        text = text.replace(
            &format!("internal unsafe partial struct {name}\n"),
            &format!("public partial struct {name}\n"),
        );
    }
    for name in ["Status", "AccessVerb", "ControlVerb", "EntryKind", "Editor"] {
        text = text.replace(&format!("internal enum {name} "), &format!("public enum {name} "));
    }
    assert_current("../csharp/Runtime/Native.g.cs", &text);
}
