//! `liana undo`.

use std::fs;
use std::sync::{Arc, Mutex};

use crate::backup::count;
use crate::backup_continuous::{await_covered, now, rfc3339, start_backup};
use crate::harness::{Client, List, TestEnv, editing_proxy};
use crate::import_keys::{COLLIDING_USERS, assert_first_keeps_its_id, import_user};

fn undo(from: u64, to: u64, address: &str) -> String {
    format!("undo place --from {} --to {} --connect {address}", rfc3339(from), rfc3339(to))
}

#[test]
fn a_bad_purge_is_undone_and_what_has_been_written_or_erased_since_is_left_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write_all((1000..3000).map(|fan| format!("LINK.ADD {fan} follows 1 TIME {fan} DATA d{fan}")));
    let _backup = start_backup(&env, "");
    db.write_all((1..6).map(|id| format!("OBJ.PUT {id} user good")));
    let fans = |db: &mut Client| db.call::<List>("LINK.RANGE 1 fans 0 10000").2;
    let (mut expected, from) = (fans(&mut db), now());
    db.write_all(
        ["OBJ.PURGE 1", "OBJ.DEL 2", "OBJ.PUT 3 junk bad", "OBJ.PUT 9 user bad", "LINK.ADD 3 follows 4"]
            .map(String::from),
    );
    db.block::<redis::Value>(["OBJ.UPDATE 4 bad", "OBJ.UPDATE 5 bad"]).unwrap();
    let to = now();
    let later = [
        "OBJ.UPDATE 5 mine",
        "OBJ.PUT 2 user mine",
        "OBJ.DEL 2",
        "LINK.ADD 2999 follows 1",
        "LINK.DEL 2999 follows 1",
    ];
    db.write_all(later.map(String::from));
    crate::harness::eventually("the purge ends", || count(&mut db, 1, "fans") == 0);
    db.write("OBJ.PURGE 2998");
    fs::write(env.path("erased"), "2997\n").unwrap();
    expected.drain(..3);
    let command = undo(from, to, &env.address()) + " --keep-erased erased";
    await_covered(&env, "place", to);
    assert!(env.run_failing(&undo(from, now() + 60_000_000, &env.address())).contains("not covered"));

    assert!(env.run(&format!("{command} --dry-run")).contains("Would undo 4 objects and 1,998 links"));
    assert_eq!(db.data(1), None);
    assert!(env.run(&format!("{command} --type fans")).contains("Undid 0 objects and 1,998 links"));
    assert_eq!((fans(&mut db), count(&mut db, 3, "follows"), db.data(1)), (expected, 0, None));
    let report = env.run(&command);
    for line in [
        "Undid 4 objects and 0 links",
        "left alone: object 2",
        "left alone: object 5",
        "without object 5",
        "2 stay erased",
    ] {
        assert!(report.contains(line), "{report}");
    }
    let objects = [1, 2, 3, 4, 5, 9].map(|id| db.data(id).unwrap_or_default());
    assert_eq!(objects, ["good", "", "good", "good", "mine", ""]);
    assert!(env.run(&command).contains("Undid 0 objects and 0 links"));
    env.run(&format!("check --connect {}", env.address()));
}

#[test]
fn a_key_keeps_its_record_if_its_id_has_been_used_since() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let _backup = start_backup(&env, "");
    let import = |flags: &str, rows: String| {
        fs::write(env.path("rows.csv"), rows).unwrap();
        format!("import --connect {} {flags} rows.csv", env.address())
    };
    let ([first, second], users, from) = (COLLIDING_USERS, "--objects user --id-space user", now());
    env.run(&import(users, format!("id,data\n{first},a\nunused,b\n")));
    let to = now();
    env.run(&import("--links knows --no-inverse --id2-space user", format!("id1,id2\n7,{first}\n")));
    await_covered(&env, "place", to);
    let report = env.run(&undo(from, to, &env.address()));
    assert!(report.contains("Undid 2 objects and 1 links"), "{report}");
    assert!(env.run_failing(&import(users, format!("id,data\n{second},c\n"))).contains("both hash to"));
}

#[test]
fn an_undo_between_a_claim_and_its_write_frees_no_id() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let _backup = start_backup(&env, "");
    let ([first, _], from) = (COLLIDING_USERS, now());
    env.run(&import_user(&env, &env.address(), first));
    let to = now();
    await_covered(&env, "place", to);
    let report = env.run(&undo(from, to, &env.address()));
    assert!(report.contains("Undid 1 objects and 1 links"), "{report}");
    // This is all that an import sends for a key that it remembers.
    Client::connect(&env.address())
        .write(&format!("OBJ.PUT {} user {first}", liana_client::key_id("user", first)));
    assert_first_keeps_its_id(&env);
}

#[test]
fn an_add_and_a_delete_just_before_the_undo_s_own_write_are_noticed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write_all(
        ["OBJ.PUT 1 user a", "OBJ.PUT 2 user b", "LINK.ADD 1 follows 2", "LINK.ADD 3 follows 4"]
            .map(String::from),
    );
    let _backup = start_backup(&env, "");
    let from = now();
    db.write_all(
        ["OBJ.DEL 1", "OBJ.DEL 2", "LINK.DEL 1 follows 2", "LINK.DEL 3 follows 4"].map(String::from),
    );
    let to = now();
    await_covered(&env, "place", to);

    let racer = Arc::new(Mutex::new(Some(Client::connect(&env.address()))));
    let race = move |commands: String| {
        if let Some(mut db) = racer.lock().unwrap().take_if(|_| commands.contains("WATCHED")) {
            db.write_all(
                ["OBJ.PUT 1 user c", "OBJ.DEL 1", "LINK.ADD 2 fans 1", "LINK.DEL 1 follows 2"]
                    .map(String::from),
            );
        }
        commands
    };
    let report = env.run(&undo(from, to, &editing_proxy(env.address(), race, |replies| replies)));
    assert!(
        report.contains("Undid 1 objects and 1 links") && report.contains("2 have been written since"),
        "{report}"
    );
    assert_eq!((db.data(1), db.data(2)), (None, Some("b".into())));
    assert_eq!([1, 3].map(|id| count(&mut db, id, "follows")), [0, 1]);
}
