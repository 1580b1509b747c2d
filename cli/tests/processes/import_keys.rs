//! `liana import` of rows whose keys are hashed, by ordinary writes and in bulk.

use std::fs;

use liana_client::key_id;

use crate::backup::count;
use crate::harness::{Client, List, TestEnv, editing_proxy, eventually};

/// Two keys that have the same id in the space `user`.
pub const COLLIDING_USERS: [&str; 2] = ["08c5073f1196a1fd", "3975b079517ec47b"];
const MINA: &str = "0b0e5f6c-3d1a-4c57-9a44-7f2d1c8e6b10";
const USERS: &str = "--objects user --id-space user";

/// Purges the id, and waits until its key's record is gone.
pub fn purge(db: &mut Client, id: u64) {
    db.write(&format!("OBJ.PURGE {id}"));
    eventually("the purge takes the record", || count(db, id, "liana_key") == 0);
}

/// Runs `work` after a purge has been acknowledged, and before that purge takes the key's record.
pub fn during_purge(db: &mut Client, id: u64, work: impl FnOnce()) {
    let pause = |db: &mut Client, ms| db.write_all((0..20).map(|shard| format!("SHARD.PAUSE {shard} {ms}")));
    let record = db.call::<List>(&format!("LINK.RANGE {id} liana_key 0 1 FRESH")).2.remove(0).2;
    loop {
        db.write(&format!("OBJ.PURGE {id}"));
        pause(db, 30_000);
        if count(db, id, "liana_key") == 1 {
            break;
        }
        // The purge's first step came before the pause.
        pause(db, 0);
        db.write(&format!("LINK.ADD {id} liana_key 0 TIME 0 DATA {record}"));
    }
    work();
    assert_eq!(count(db, id, "liana_key"), 1);
    pause(db, 0);
    eventually("the purge takes the record", || count(db, id, "liana_key") == 0);
}

/// The command that imports one user, whose data is its key.
pub fn import_user(env: &TestEnv, address: &str, key: &str) -> String {
    fs::write(env.path(&format!("{key}.csv")), format!("id,data\n{key},{key}\n")).unwrap();
    format!("import --connect {address} {USERS} {key}.csv")
}

/// Checks that no kind of import lets the second of the colliding users near the first one's object.
#[track_caller]
pub fn assert_first_keeps_its_id(env: &TestEnv) {
    let [first, second] = COLLIDING_USERS;
    for mode in ["", " --bulk"] {
        let output = env.run_failing(&(import_user(env, &env.address(), second) + mode));
        assert!(output.contains(&format!("'user:{second}' both hash to")), "{output}");
    }
    let stored = Client::connect(&env.address()).data(format!("{} FRESH", key_id("user", first)));
    assert_eq!(stored.unwrap(), first);
}

#[test]
fn uuids_text_and_mixed_numbers_give_the_same_graph_with_and_without_bulk() {
    for mode in ["", "--bulk"] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let import = |flags: &str, text: &str| {
            fs::write(env.path("rows"), text).unwrap();
            env.run(&format!("import --connect {} {mode} {flags} rows", env.address()))
        };
        import("--objects user --id-space user", &format!("id,name\n{MINA},Mina\n1,Old\n"));
        import("--objects post --id-space post", "{\"id\":1}\n{\"id\":113000000000000001}\n");
        import(
            "--links likes --inverse liked_by --id1-space user --id2-space post",
            &format!("id1,id2,time\n{MINA},113000000000000001,5\ndid:plc:é,113000000000000001,4\n"),
        );
        import("--links in --no-inverse --id1-space user --id2-space 3", "id1,id2,time\n1,1,9\n");

        let mut db = Client::connect(&env.address());
        let [mina, guest, old] = [MINA, "did:plc:é", "1"].map(|key| key_id("user", key));
        let post = key_id("post", "113000000000000001");
        assert_eq!(db.data(mina), Some(format!(r#"{{"id":"{MINA}","name":"Mina"}}"#)));
        assert_eq!(db.data(key_id("post", "1")).unwrap(), r#"{"id":1}"#);
        let mut links = |id, kind| db.call::<List>(&format!("LINK.RANGE {id} {kind} 0 9 FRESH")).2;
        assert_eq!(links(post, "liked_by"), [(mina, 5, String::new()), (guest, 4, String::new())]);
        assert_eq!(links(old, "in"), [(3_000_000_000_001, 9, String::new())]);
        assert_eq!(links(guest, "liana_key"), [(0, 0, "user:did:plc:é".into())]);
    }
}

#[test]
fn two_keys_never_share_an_id_whether_they_come_together_or_apart() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let [first, second] = COLLIDING_USERS;
    let id = key_id("user", first);
    assert_eq!(id, key_id("user", second));
    fs::write(env.path("both.csv"), format!("id,data\n{first},first\n{second},second\n")).unwrap();
    fs::write(env.path("link.csv"), format!("id1,id2\n7,{second}\n")).unwrap();
    let assert_refused = |flags: &str| {
        let output = env.run_failing(&format!("import --connect {} {flags}", env.address()));
        assert!([first, second, "both hash to"].iter().all(|text| output.contains(text)), "{output}");
    };
    let mut db = Client::connect(&env.address());
    assert_refused("--objects user --id-space user both.csv --bulk");
    assert_eq!(db.data(format!("{id} FRESH")), None);
    assert_refused("--objects user --id-space user both.csv");
    assert_eq!(db.data(format!("{id} FRESH")).unwrap(), "first");
    for mode in ["", "--bulk", "--keep-existing"] {
        assert_refused(&format!("--links knows --no-inverse --id2-space user link.csv {mode}"));
    }
    assert_eq!(db.call::<List>("LINK.RANGE 7 knows 0 9 FRESH").1, 0);
}

#[test]
fn a_key_that_returns_during_its_purge_keeps_its_id() {
    let ([first, _], id) = (COLLIDING_USERS, key_id("user", COLLIDING_USERS[0]));
    for (mode, has_guard) in [("", true), (" --bulk", true), ("", false)] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let (mut db, import) = (Client::connect(&env.address()), import_user(&env, &env.address(), first));
        env.run(&(import.clone() + mode));
        if !has_guard {
            // The first builds of format 11 wrote only the record.
            db.write(&format!("LINK.DEL {} liana_key 0", id - (1 << 62)));
            assert_first_keeps_its_id(&env);
        }
        during_purge(&mut db, id, || _ = env.run(&import));
        assert_first_keeps_its_id(&env);
        // The key is still known as the owner behind its rival, and gets its record back.
        env.run_failing(&format!("{} {first}.csv", import_user(&env, &env.address(), COLLIDING_USERS[1])));
        let record = db.call::<List>(&format!("LINK.RANGE {id} liana_key 0 9 FRESH")).2;
        assert_eq!(record, [(0, 0, format!("user:{first}"))]);
    }
}

#[test]
fn a_whole_purge_between_a_claim_and_its_write_frees_no_id() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let ([first, _], mut purger) = (COLLIDING_USERS, Some(Client::connect(&env.address())));
    let purge_first = move |commands: String| {
        if let Some(mut db) = purger.take_if(|_| commands.contains("OBJ.PUT")) {
            purge(&mut db, key_id("user", first));
        }
        commands
    };
    env.run(&import_user(&env, &editing_proxy(env.address(), purge_first, |replies| replies), first));
    assert_eq!(count(&mut Client::connect(&env.address()), key_id("user", first), "liana_key"), 0);
    assert_first_keeps_its_id(&env);
}

#[test]
fn a_purged_key_cannot_be_read_but_keeps_its_id_through_a_restore_or_an_export() {
    let env = TestEnv::new();
    let server = env.serve("");
    let ([first, second], address) = (COLLIDING_USERS, env.address());
    env.run(&import_user(&env, &address, first));
    purge(&mut Client::connect(&address), key_id("user", first));
    env.run(&format!("backup --connect {address} backup"));
    env.run(&format!("export --connect {address} --links liana_key keys.csv"));
    assert!(!fs::read_to_string(env.path("keys.csv")).unwrap().contains(first));
    drop(server);
    for command in ["restore backup", "import --links liana_key --no-inverse keys.csv"] {
        fs::remove_dir_all(env.path("data")).unwrap();
        let _server = env.serve("");
        env.run(&format!("{command} --connect {address}"));
        let output = env.run_failing(&import_user(&env, &address, second));
        assert!(output.contains("a key of 'user' that has no record"), "{output}");
        env.run(&(import_user(&env, &address, first) + " --bulk"));
        assert_first_keeps_its_id(&env);
    }
}

#[test]
fn the_first_row_of_a_csv_file_with_text_keys_is_not_taken_for_a_header() {
    let env = TestEnv::new();
    let _server = env.serve("");
    std::fs::write(env.path("users.csv"), "ann,x\nbob,y\n").unwrap();
    let users = format!("--connect {} --objects user", env.address());
    let import = format!("import {users} --id-space user --id 1 --data 2 users.csv");
    assert!(env.run_failing(&import).contains("add --no-header"));
    env.run(&format!("{import} --no-header"));
    assert!(env.run(&format!("export {users} out.csv")).contains("Exported 2 "));
}

#[test]
fn a_header_whose_columns_of_text_keys_share_their_name_is_imported() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let links = format!("--connect {} --links follows", env.address());
    let import =
        format!("import {links} --no-inverse --id1-space user --id2-space user --id1 1 --id2 2 in.csv");
    std::fs::write(env.path("in.csv"), "id,id\nann,bob\n").unwrap();
    env.run(&import);
    std::fs::write(env.path("in.csv"), "name,name\nbob,eve\n").unwrap();
    assert!(env.run_failing(&import).contains("or else --header"));
    env.run(&format!("{import} --header"));
    assert!(env.run(&format!("export {links} out.csv")).contains("Exported 2 "));
}
