//! An export that is edited and imported again keeps its ids and TTLs, and need overwrite no later write.

use std::fs;

use serde_json::{Value, json};

use crate::backup_races::time_left;
use crate::harness::{Client, List, TestEnv, eventually};

const HOUR: u64 = 3_600_000;
/// No float holds these numbers.
const HASHED: u64 = 8_831_546_838_943_883_096;
const LARGEST: u64 = i64::MAX as u64;

/// Reads and writes each line as JavaScript does, in which every number is a float.
fn edit_through_floats(env: &TestEnv, file: &str, data: &str) {
    let edit = |line: &str| {
        let mut row: serde_json::Map<String, Value> = serde_json::from_str(line).unwrap();
        row["data"] = json!(data);
        let field = |(name, value): (String, Value)| match value.as_f64() {
            Some(float) => format!("\"{name}\":{float}"),
            None => format!("\"{name}\":{value}"),
        };
        format!("{{{}}}\n", Vec::from_iter(row.into_iter().map(field)).join(","))
    };
    let text = fs::read_to_string(env.path(file)).unwrap();
    fs::write(env.path(file), String::from_iter(text.lines().map(edit))).unwrap();
}

#[test]
fn an_export_that_passes_through_floats_keeps_its_ids_times_and_ttls() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, connect) = (Client::connect(&env.address()), format!("--connect {}", env.address()));
    db.call::<()>("LINK.DEFINE scores");
    let version = db.write(&format!("OBJ.PUT {HASHED} user old TTL {LARGEST}")).1;
    db.write_all([LARGEST, 5].map(|time| format!("LINK.ADD {HASHED} scores {time} TIME {time}")));
    env.run(&format!("export {connect} --objects user users.jsonl"));
    env.run(&format!("export {connect} --links scores scores.jsonl"));
    let user: Value = serde_json::from_slice(&fs::read(env.path("users.jsonl")).unwrap()).unwrap();
    assert_eq!([&user["id"], &user["version"]], [HASHED, version].map(|it| json!(it.to_string())).each_ref());

    for (rows, file) in [("--objects user", "users.jsonl"), ("--links scores", "scores.jsonl")] {
        edit_through_floats(&env, file, "new");
        assert!(env.run(&format!("import {connect} {rows} {file}")).contains("; 0 of them are new"));
    }
    assert_eq!(db.data(format!("{HASHED} FRESH")).unwrap(), "new");
    assert!(time_left(&mut db, HASHED) > LARGEST - HOUR);
    let scores: List = db.call(&format!("LINK.RANGE {HASHED} scores 0 9 FRESH"));
    assert_eq!(scores.2, [LARGEST, 5].map(|time| (time, time, "new".into())));

    fs::write(env.path("old.jsonl"), json!({ "id": HASHED, "data": "exact" }).to_string()).unwrap();
    let import = format!("import {connect} --objects user old.jsonl");
    assert!(env.run(&import).contains("; 0 of them are new"));
    edit_through_floats(&env, "old.jsonl", "rounded");
    assert!(env.run_failing(&import).contains("looks as if it had been rounded"));
    assert_eq!(db.data("8831546838943883000 FRESH"), None);
}

#[test]
fn every_kind_of_import_keeps_the_ttls_of_every_form_of_export() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, connect) = (Client::connect(&env.address()), format!("--connect {}", env.address()));
    db.write_all([format!("OBJ.PUT 1 story brief TTL {HOUR}"), "OBJ.PUT 2 story lasting".into()]);
    let forms = [("a.jsonl", ""), ("a.csv", ""), ("a.tsv.gz", ""), ("b.csv --no-header", "--data 2 --ttl 3")];
    for (file, columns) in forms {
        for flags in ["", "--keep-existing", "--replace-other-types", "--bulk"] {
            env.run(&format!("export {connect} --objects story {file}"));
            db.write_all([1, 2].map(|id| format!("OBJ.DEL {id}")));
            env.run(&format!("import {connect} --objects story {file} {columns} {flags}"));
            assert_eq!([1, 2].map(|id| db.data(format!("{id} FRESH")).unwrap()), ["brief", "lasting"]);
            assert!((HOUR / 2..=HOUR).contains(&time_left(&mut db, 1)), "{file} {flags}");
        }
    }
    assert!(env.run(&format!("export {connect} --objects story")).contains("\n2,lasting,\n"));
    assert!(env.run(&format!("export {connect} --objects story --ttl-column false")).contains("\n1,brief\n"));

    fs::write(env.path("soon.csv"), "id,data,ttl_ms\n1,brief,50\n").unwrap();
    env.run(&format!("import {connect} --objects story soon.csv"));
    eventually("the story expires", || db.data("1 FRESH").is_none());
    assert!(env.run(&format!("export {connect} --objects story")).contains("id,data\n2,lasting\n"));
}

#[test]
fn a_ttl_that_turns_up_late_in_a_csv_export_is_not_dropped() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, connect) = (Client::connect(&env.address()), format!("--connect {}", env.address()));
    // A shard is scanned in the order of its ids.
    let shard_of = |db: &mut Client, id| db.call::<(u16, String, redis::Value)>(&format!("LOCATE {id}")).0;
    let shard = shard_of(&mut db, 0);
    let ids = Vec::from_iter((0..).filter(|&id| shard_of(&mut db, id) == shard).take(13));
    let large = "x".repeat(1 << 20);
    ids[..12].iter().for_each(|id| _ = db.write(&format!("OBJ.PUT {id} story {large}")));
    db.write(&format!("OBJ.PUT {} story brief TTL {HOUR}", ids[12]));

    assert!(env.run(&format!("export {connect} --objects story a.csv")).contains("starts over"));
    let text = fs::read_to_string(env.path("a.csv")).unwrap();
    assert!(text.starts_with("id,data,ttl_ms\n") && text.lines().count() == 14 && text.contains(",brief,3"));
    assert!(env.run_failing(&format!("export {connect} --objects story")).contains("--ttl-column true"));
}

#[test]
fn a_backfill_if_unchanged_skips_and_lists_what_has_been_written_or_deleted_since() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, connect) = (Client::connect(&env.address()), format!("--connect {}", env.address()));
    db.write_all((1..=5).map(|id| format!("OBJ.PUT {id} user old TTL {HOUR}")));
    env.run(&format!("export {connect} --objects user users.jsonl"));
    edit_through_floats(&env, "users.jsonl", "filled");
    db.write_all(["OBJ.UPDATE 2 mine", "OBJ.DEL 3", "OBJ.PUT 4 page mine"].map(String::from));

    let import = |kind, file| format!("import {connect} --objects {kind} --if-unchanged {file}");
    assert!(env.run_failing(&import("other", "users.jsonl")).contains("the object's type is 'user'"));
    let report = env.run(&import("user", "users.jsonl"));
    let listed = (1..=5).filter(|id| report.contains(&format!("left alone: object {id} ")));
    assert_eq!(Vec::from_iter(listed), [2, 3, 4], "{report}");
    let found = [1, 2, 3, 4, 5].map(|id| db.data(format!("{id} FRESH")).unwrap_or_default());
    assert_eq!(found, ["filled", "mine", "", "mine", "filled"]);
    assert!(time_left(&mut db, 1) <= HOUR);

    for (file, text) in [("a.csv", "id,data\n2,blind\n"), ("a.jsonl", r#"{"id":"2","data":"blind"}"#)] {
        fs::write(env.path(file), text).unwrap();
        assert!(env.run_failing(&import("user", file)).contains("version"));
    }
    assert_eq!(db.data("2 FRESH").unwrap(), "mine");
}
