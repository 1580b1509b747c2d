//! What `liana export` leaves out, and what it leaves alone.

use std::fs;

use crate::harness::{Client, TestEnv};

#[test]
fn an_export_leaves_out_the_links_that_an_unfinished_purge_has_yet_to_delete() {
    const PERSON: u64 = 50_000;
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write_all((30_000..70_000).map(|fan| format!("LINK.ADD {fan} follows {PERSON}")));
    db.write("LINK.ADD 1 follows 2");
    db.write(&format!("OBJ.PURGE {PERSON}"));
    db.write(&format!("LINK.ADD 69999 follows {PERSON}"));

    let start = |kind| env.spawn(&format!("export --connect {} --links {kind} {kind}.csv", env.address()));
    for mut export in ["follows", "fans"].map(start) {
        assert!(export.wait().success(), "{}", export.output());
    }
    for (kind, expected) in [("follows", ["1,2", "69999,50000"]), ("fans", ["2,1", "50000,69999"])] {
        let text = fs::read_to_string(env.path(&format!("{kind}.csv"))).unwrap();
        let mut ids = Vec::from_iter(text.lines().skip(1).map(|row| row.rsplitn(3, ',').last().unwrap()));
        ids.sort_unstable();
        assert!(ids == expected, "{} links of {kind}", ids.len());
    }
}

#[test]
fn an_export_that_is_refused_or_fails_leaves_the_file_as_it_was() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 person ada");
    let export = |flags| format!("export --connect {} {flags}", env.address());
    let content = || fs::read_to_string(env.path("people.csv")).unwrap();
    fs::write(env.path("people.csv"), "yesterday").unwrap();
    std::os::unix::fs::symlink("people.csv", env.path("latest.csv")).unwrap();

    assert!(env.run_failing(&export("--objects Person people.csv")).contains("a type's name"));
    assert_eq!(content(), "yesterday");
    // The file that it would write first cannot be made.
    fs::create_dir(env.path("people.csv.partial")).unwrap();
    env.run_failing(&export("--objects person latest.csv"));
    assert_eq!(content(), "yesterday");

    fs::remove_dir(env.path("people.csv.partial")).unwrap();
    env.run(&export("--objects person latest.csv"));
    assert_eq!(content(), "id,data\n1,ada\n");
    assert!(env.path("latest.csv").is_symlink());
}
