//! `liana undo`.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};

use liana_model::cluster::Topology;
use rustix::process::{Signal, kill_process};

use crate::backup::count;
use crate::backup_continuous::{await_covered, now, rfc3339, start_backup};
use crate::backup_races::time_left;
use crate::disk_failures::Volume;
use crate::harness::{
    Client, List, Process, TIMEOUT, TestEnv, editing_proxy, eventually, peak_mebibytes, shift_clock,
};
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
    eventually("the purge ends", || count(&mut db, 1, "fans") == 0);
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

/// What there was, a mistake, and a later write or block that finds nothing. The last row only checks its link, which is no write to it.
const FINDS_NOTHING: [[&str; 3]; 14] = [
    ["OBJ.PUT 1 post a", "OBJ.DEL 1", "OBJ.DEL 1"],
    ["OBJ.PUT 2 post a", "OBJ.DEL 2", "OBJ.UPDATE 2 b"],
    ["OBJ.PUT 3 post {}", "OBJ.DEL 3", "OBJ.MERGE 3 {}"],
    ["OBJ.PUT 4 post {}", "OBJ.DEL 4", "OBJ.MERGE 4 {}; OBJ.PUT 100 post a"],
    ["LINK.ADD 5 follows 105", "LINK.DEL 5 follows 105", "LINK.DEL 105 fans 5"],
    ["LINK.ADD 6 follows 106", "LINK.DEL 6 follows 106", "OBJ.PUT 101 post a; LINK.DEL 6 follows 106"],
    ["OBJ.NEWID", "LINK.ADD 7 follows 107", "LINK.ADD 7 follows 107 NX"],
    ["LINK.ADD 8 follows 108", "LINK.RETYPE 8 follows 108 pal", "LINK.RETYPE 8 follows 108 pal"],
    ["LINK.ADD 9 follows 109", "LINK.DEL 9 follows 109", "LINK.CLEAR 9 follows"],
    ["LINK.ADD 10 follows 110", "LINK.DEL 10 follows 110", "LINK.CLEAR 110 fans"],
    ["LINK.ADD 11 contact 111", "LINK.DEL 11 contact 111", "OBJ.PURGE 111"],
    ["LINK.ADD 12 follows 112", "LINK.DEL 12 follows 112", "OBJ.PURGE 12"],
    ["OBJ.PUT 13 post a", "OBJ.DEL 13", "OBJ.PURGE 13"],
    [
        "LINK.ADD 99 follows 199",
        "LINK.DEL 99 follows 199",
        "LINK.CHECK 99 follows 199 ABSENT; OBJ.PUT 102 post a",
    ],
];

fn check_writes_that_find_nothing(while_it_runs: bool) {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    for definition in ["follows INVERSE fans", "pal INVERSE pal", "contact"] {
        db.call::<()>(&format!("LINK.DEFINE {definition}"));
    }
    let address = env.address();
    let write = move |step: usize| {
        let mut db = Client::connect(&address);
        for text in FINDS_NOTHING.map(|steps| steps[step]) {
            if text.contains(';') { db.block::<()>(text.split("; ")).unwrap() } else { _ = db.write(text) }
        }
    };
    let contents = |db: &mut Client| {
        Vec::from_iter(
            (1..20).map(|id| (db.data(id), ["follows", "pal", "contact"].map(|kind| count(db, id, kind)))),
        )
    };
    write(0);
    let (_backup, from) = (start_backup(&env, ""), now());
    write(1);
    let to = now();
    await_covered(&env, "place", to);
    let expected = contents(&mut db);

    let mut later = Some(move || write(2));
    later.take_if(|_| !while_it_runs).into_iter().for_each(|write| write());
    let race = move |commands: String| {
        later.take_if(|_| commands.contains("WATCHED")).into_iter().for_each(|write| write());
        commands
    };
    let report = env.run(&undo(from, to, &editing_proxy(env.address(), race, |replies| replies)));
    eventually("the link that has only been checked is back", || count(&mut db, 99, "follows") == 1);
    assert_eq!(contents(&mut db), expected, "{report}");
    assert!(report.contains("Undid 0 objects and 1 links"), "{report}");
    assert!(report.contains("9 have been written since, 5 stay erased"), "{report}");
}

#[test]
fn every_later_write_that_found_nothing_is_honoured() {
    check_writes_that_find_nothing(false);
}

#[test]
fn every_write_that_finds_nothing_while_the_undo_runs_is_honoured() {
    check_writes_that_find_nothing(true);
}

#[test]
fn an_id_stays_erased_for_its_earlier_ttl_only_if_its_object_is_gone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fans INVERSE likes");
    let _backup = start_backup(&env, "");
    let ids @ [kept, renewed, deleted] = [1, 2, 3];
    let unliked = 4;
    db.write_all(ids.map(|id| format!("LINK.ADD {id} fans 10")));
    db.write_all((1..=5).map(|id| format!("OBJ.PUT {id} story draft TTL 5000")));
    let from = now();
    db.write_all([kept, unliked].map(|id| format!("OBJ.PUT {id} story kept")));
    db.write_all([format!("OBJ.PUT {renewed} story kept TTL 3600000"), format!("OBJ.DEL {deleted}")]);
    db.write_all(ids.map(|id| format!("LINK.DEL {id} fans 10")));
    let to = now();
    eventually("the first TTLs have passed", || db.data(5).is_none());
    await_covered(&env, "place", now());

    let report = env.run(&(undo(from, to, &env.address()) + " --type likes"));
    assert_eq!(ids.map(|id| count(&mut db, id, "fans")), [1, 1, 0], "{report}");
    // The purge of an expiry would now delete a link that has been written since. The first run's links do not count.
    db.write(&format!("LINK.ADD {kept} fans 11"));
    let report = env.run(&undo(from, to, &env.address()));
    assert!(
        report.contains("Undid 2 objects") && report.contains("1 have been written since, 2 stay"),
        "{report}"
    );
    eventually("the objects expire after all", || db.data(unliked).is_none() && db.data(renewed).is_none());
    assert_eq!(ids.map(|id| db.data(id).is_some()), [true, false, false]);
}

#[test]
fn no_ttl_is_put_back_whose_purge_would_delete_a_later_link() {
    ["", " --type story"].into_iter().for_each(check_ttls_beside_later_links);
}

fn check_ttls_beside_later_links(flags: &str) {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fans INVERSE likes");
    db.call::<()>("LINK.DEFINE inbox");
    let _backup = start_backup(&env, "");
    let ids @ [liked, updated, delivered, purged] = [1, 2, 3, 4];
    db.write_all(ids.map(|id| format!("OBJ.PUT {id} story draft TTL 3600000")));
    db.write(&format!("LINK.ADD 10 likes {purged}"));
    let from = now();
    db.write_all([liked, delivered].map(|id| format!("OBJ.PUT {id} story kept")));
    db.write_all([format!("OBJ.UPDATE {updated} bad"), format!("OBJ.PURGE {purged}")]);
    let to = now();
    db.write_all([liked, updated].map(|id| format!("LINK.ADD 10 likes {id}")));
    db.write(&format!("LINK.ADD 10 inbox {delivered}"));
    await_covered(&env, "place", to);

    env.run(&(undo(from, to, &env.address()) + " --type likes"));
    let report = env.run(&(undo(from, to, &env.address()) + flags));
    assert!(report.contains(&format!("left alone: object {liked}")), "{report}");
    assert_eq!(ids.map(|id| db.data(format!("{id} FRESH")).unwrap()), ["kept", "draft", "draft", "draft"]);
}

#[test]
fn no_ttl_is_put_back_whose_purge_would_delete_a_link_that_a_later_nx_has_found() {
    for flags in ["", " --type story"] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE fans INVERSE likes");
        db.call::<()>("LINK.DEFINE inbox");
        let ids @ [saved, early, within, deleted, one_way, missed, purged] = [1, 2, 3, 4, 5, 6, 7];
        let like = |id| format!("LINK.ADD {} likes {id}", 100 + id);
        db.write_all(ids.map(|id| format!("OBJ.PUT {id} story draft TTL 3600000")));
        db.write_all([saved, deleted, purged].map(like));
        let _backup = start_backup(&env, "");
        db.write_all([like(early), format!("LINK.ADD 100 inbox {one_way}")]);
        let from = now();
        db.write_all([saved, early, within, one_way, missed].map(|id| format!("OBJ.PUT {id} story kept")));
        db.write_all([like(within), format!("OBJ.DEL {deleted}"), format!("OBJ.PURGE {purged}")]);
        let to = now();
        eventually("the purge ends", || count(&mut db, purged, "fans") == 0);
        let adds = [saved, early, within, deleted].map(like).into_iter();
        for add in adds.chain([format!("LINK.ADD 100 inbox {one_way}")]) {
            assert_eq!(db.write(&format!("{add} NX")).0, 0);
        }
        db.write_all([missed, purged].map(|id| format!("LINK.DEL {} likes {id}", 100 + id)));
        await_covered(&env, "place", to);

        let report = env.run(&(undo(from, to, &env.address()) + flags));
        let listed = ids.into_iter().filter(|id| report.contains(&format!("left alone: object {id}\n")));
        assert_eq!(Vec::from_iter(listed), [saved, early, within, deleted], "{report}");
        let found = ids.map(|id| db.data(format!("{id} FRESH")).unwrap_or_default());
        assert_eq!(found, ["kept", "kept", "kept", "", "draft", "draft", "draft"]);
    }
}

#[test]
fn an_object_that_is_linked_just_before_its_ttl_is_put_back_is_left_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fans INVERSE likes");
    let _backup = start_backup(&env, "");
    let ids @ [
        added_here,
        added_elsewhere,
        found_here,
        found_elsewhere,
        found_as_fan,
        found_in_block,
        untouched,
        updated,
    ] = [1, 2, 3, 4, 5, 6, 7, 8];
    let mut shard_of = |id: u64| db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {id}")).0;
    let likes = ids.map(|id| {
        let is_ordered_here = ![added_elsewhere, found_elsewhere, found_as_fan, found_in_block].contains(&id);
        let mut fans =
            (100..).filter(|&fan| (Topology::ordering_id_first(id, fan).0 == id) == is_ordered_here);
        match fans.find(|&fan| shard_of(fan) != shard_of(id)).unwrap() {
            fan if id == found_as_fan => format!("LINK.ADD {id} fans {fan} NX"),
            fan => format!("LINK.ADD {fan} likes {id} NX"),
        }
    });
    let like = |id: u64| likes[id as usize - 1].clone();
    db.write_all(ids.map(|id| format!("OBJ.PUT {id} story draft TTL 3600000")));
    db.write_all((found_here..=untouched).map(like));
    let from = now();
    db.write_all((1..updated).map(|id| format!("OBJ.PUT {id} story kept")));
    db.write(&format!("OBJ.UPDATE {updated} bad"));
    let to = now();
    await_covered(&env, "place", to);

    let block = [like(found_in_block), "OBJ.PUT 9 note x ISOLATED".into()];
    let mut later = Some((Vec::from_iter((added_here..found_in_block).map(like)), block));
    // The object whose deadline stays gets a link before every attempt.
    let race = move |commands: String| {
        if commands.contains("WATCHED") {
            if let Some((adds, block)) = later.take() {
                db.write_all(adds);
                db.block::<redis::Value>(&block).unwrap();
            }
            db.write(&format!("LINK.ADD 10 likes {updated}"));
        }
        commands
    };
    let report = env.run(&undo(from, to, &editing_proxy(env.address(), race, |replies| replies)));
    let listed =
        |how| Vec::from_iter(ids.into_iter().filter(|id| report.contains(&format!("{how}: object {id}\n"))));
    assert_eq!(
        [listed("left alone"), listed("written meanwhile")],
        [Vec::from_iter(1..untouched), vec![]],
        "{report}"
    );
    let mut db = Client::connect(&env.address());
    for id in ids {
        assert_eq!(
            db.data(format!("{id} FRESH")).unwrap(),
            if id < untouched { "kept" } else { "draft" },
            "{id}"
        );
    }
}

#[test]
fn the_clock_of_the_undo_s_machine_changes_no_ttl() {
    let env = TestEnv::with_fault_injection();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let (mut backup, began) = (start_backup(&env, ""), now());
    db.write_all(["OBJ.PUT 1 fast good TTL 3600000", "OBJ.PUT 2 slow good TTL 3600000"].map(String::from));
    let from = now();
    db.write_all([1, 2].map(|id| format!("OBJ.UPDATE {id} bad")));
    let to = now();
    assert!(backup.stop(Signal::TERM).success());
    for (id, kind, seconds) in [(1, "fast", 3000), (2, "slow", -3000)] {
        shift_clock(&env.path("place"), seconds);
        env.run(&format!("{} --type {kind}", undo(from, to, &env.address())));
        db.await_data(id, "good");
        let left = time_left(&mut db, id);
        assert!((3_600_000 - (now() - began) / 1000 - 1..=3_600_000).contains(&left), "{kind}: {left}");
    }
}

#[test]
fn a_later_write_that_a_clock_dates_before_the_window_s_end_is_left_alone() {
    let env = TestEnv::with_fault_injection();
    fs::create_dir(env.path("data")).unwrap();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write_all([1, 2].map(|id| format!("OBJ.PUT {id} user good")));
    let (mut backup, from) = (start_backup(&env, ""), now());
    db.write_all([1, 2].map(|id| format!("OBJ.UPDATE {id} bad")));
    let to = now();
    assert!(backup.stop(Signal::TERM).success());
    shift_clock(&env.path("data"), -3600);
    db.write("OBJ.UPDATE 2 mine");
    let report = env.run(&undo(from, to, &env.address()));
    assert!(report.contains("left alone: object 2"), "{report}");
    assert_eq!([1, 2].map(|id| db.data(format!("{id} FRESH")).unwrap()), ["good", "mine"]);
}

#[test]
fn a_counter_that_was_started_again_is_restored_and_undone_as_any_other_write() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE badge");
    let _backup = start_backup(&env, "");
    db.write_all((1..=3).map(|id2| format!("LINK.ADD 1 badge {id2} TIME 100 DATA old")));
    let shard = db.call::<(u16, redis::Value, redis::Value)>("LOCATE 1").0;
    let counters = |db: &mut Client| db.call::<List>("LINK.RANGE 1 badge 0 10 FRESH").2;
    let from = now();
    db.write_all(["LINK.CLEAR 1 badge".into(), format!("SHARD.PAUSE {shard} 30000")]);
    assert_eq!(db.write("LINK.INCR 1 badge 1 1").0, 1);
    let to = now();
    assert_eq!(db.write("LINK.INCR 1 badge 2 7").0, 7);
    db.write(&format!("SHARD.PAUSE {shard} 0"));
    await_covered(&env, "place", to);

    let (_second, mut restored) = crate::backup_continuous::restored_at(&env, "place", Some(to));
    assert_eq!(counters(&mut restored), [(1, 1, String::new())]);
    env.run(&undo(from, to, &env.address()));
    assert_eq!(counters(&mut db), [(3, 100, "old".into()), (1, 100, "old".into()), (2, 7, String::new())]);
}

#[test]
fn a_window_of_format_11_is_refused_and_one_after_the_migration_is_undone() {
    let env = TestEnv::new();
    let [old_from, old_to] = crate::fixtures::unpack_expiring_objects(&env);
    let old_window = undo(old_from, old_to, &env.address());
    let (began, _server) = (now(), env.serve(""));
    let (mut db, _backup) = (Client::connect(&env.address()), start_backup(&env, ""));
    let left = time_left(&mut db, 1000);
    await_covered(&env, "place", now());
    let from = now();
    db.write("OBJ.DEL 1000");
    let to = now();
    await_covered(&env, "place", to);
    assert!(env.run_failing(&old_window).contains("not yet in format 12"));
    env.run(&undo(from, to, &env.address()));
    let spent = left - time_left(&mut db, 1000);
    assert!((1000..=(now() - began) / 1000).contains(&spent), "{spent}");
}

#[test]
fn a_second_run_deletes_the_link_that_an_interrupted_one_brought_back_past_a_purge() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write("LINK.ADD 1 follows 2");
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write("LINK.DEL 1 follows 2");
    let to = now();
    await_covered(&env, "place", to);

    let mut racer = Some(Client::connect(&env.address()));
    let race = move |commands: String| {
        racer.take_if(|_| commands.contains("WATCHED")).map(|mut db| db.write("OBJ.PURGE 2"));
        commands.replace("LINK.DEL", "LINK.XXX")
    };
    env.run_failing(&undo(from, to, &editing_proxy(env.address(), race, |replies| replies)));
    eventually("the link is back", || count(&mut db, 1, "follows") == 1);
    assert!(env.run(&undo(from, to, &env.address())).contains("1 stay erased"));
    assert_eq!(db.call::<(u64, u64)>("LINK.COUNT 1 follows FRESH").1, 0);
}

#[test]
fn a_narrower_undo_keeps_the_links_that_the_undo_of_a_purge_has_brought_back() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write_all(["OBJ.PUT 1 user good", "LINK.ADD 1 follows 2"].map(String::from));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write("LINK.DEL 1 follows 2");
    let before_purge = now();
    db.write("OBJ.PURGE 1");
    let after_purge = now();
    await_covered(&env, "place", after_purge + 1_000_000);
    for to in [after_purge, before_purge] {
        env.run(&undo(from, to, &env.address()));
        assert_eq!(count(&mut db, 1, "follows"), 1);
    }
}

#[test]
fn the_links_of_an_earlier_run_keep_no_object_from_expiring() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE seen INVERSE seen_by");
    let _backup = start_backup(&env, "");
    db.write_all(
        ["OBJ.PUT 1 story good TTL 5000", "OBJ.PUT 2 clock x TTL 5000", "LINK.ADD 7 seen 1"]
            .map(String::from),
    );
    let from = now();
    db.write_all(["OBJ.PUT 1 story bad", "LINK.DEL 7 seen 1"].map(String::from));
    let to = now();
    eventually("the story's time has passed", || db.data(2).is_none());
    await_covered(&env, "place", to);
    for kind in ["seen", "story"] {
        env.run(&format!("{} --type {kind}", undo(from, to, &env.address())));
    }
    eventually("the story expires", || db.data(1).is_none() && count(&mut db, 7, "seen") == 0);
}

#[test]
fn a_new_object_does_not_get_the_links_of_an_expired_one_with_its_id() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    let _backup = start_backup(&env, "");
    db.write_all(["LINK.ADD 1 follows 2", "OBJ.PUT 1 session old TTL 2000"].map(String::from));
    let from = now();
    eventually("its links are purged", || count(&mut db, 2, "fans") + count(&mut db, 1, "follows") == 0);
    let to = now();
    db.write("OBJ.PUT 1 session new");
    await_covered(&env, "place", to);
    env.run(&(undo(from, to, &env.address()) + " --type follows"));
    assert_eq!(count(&mut db, 1, "follows"), 0);
}

#[test]
fn a_second_run_keeps_a_link_without_an_inverse_to_an_id_that_was_purged_after_the_first() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE inbox");
    db.write("LINK.ADD 1 inbox 2");
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write("LINK.DEL 1 inbox 2");
    let command = undo(from, now(), &env.address());
    await_covered(&env, "place", now());
    env.run(&command);
    std::thread::sleep(std::time::Duration::from_secs(1));
    db.write("OBJ.PURGE 2");
    env.run(&command);
    assert_eq!(count(&mut db, 1, "inbox"), 1);
}

#[test]
fn its_own_write_of_a_link_from_an_id_to_itself_is_not_taken_for_a_client_s() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write_all([1, 2].map(|id| format!("OBJ.PUT {id} guest good TTL 3600000")));
    db.write_all([1, 2].map(|id| format!("LINK.ADD {id} follows {id}")));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all([1, 2].map(|id| format!("OBJ.PURGE {id}")));
    let to = now();
    await_covered(&env, "place", to);

    env.run(&(undo(from, to, &env.address()) + " --type follows"));
    db.write("LINK.ADD 2 fans 2 DATA mine");
    let report = env.run(&undo(from, to, &env.address()));
    assert_eq!([1, 2].map(|id| db.data(format!("{id} FRESH"))), [Some("good".into()), None], "{report}");
    assert_eq!(["follows", "fans"].map(|kind| count(&mut db, 1, kind)), [1, 1]);
}

#[test]
fn each_list_that_may_end_longer_than_it_ever_was_is_named() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE member INVERSE member_of");
    let (refilled, swapped, kept, untouched) = (100..120, 200, 300, 400);
    let groups = || refilled.clone().chain([swapped, kept, untouched]);
    let join = |group: u64, seat: u64| format!("LINK.ADD {group} member {} LIMIT 1", 1000 * seat + group);
    db.write_all(groups().map(|group| join(group, 1)));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(groups().map(|group| format!("LINK.DEL {group} member {}", 1000 + group)));
    db.write_all([swapped, kept].map(|group| join(group, 2)));
    let to = now();
    db.write_all(refilled.clone().map(|group| join(group, 3)).chain([join(kept, 2) + " NX"]));
    await_covered(&env, "place", to);

    let expected = Vec::from_iter(refilled.clone().chain([kept]));
    for flags in [" --dry-run", "", ""] {
        let report = env.run(&(undo(from, to, &env.address()) + flags));
        let named = report.lines().filter_map(|line| line.split_once("if it has one: list "));
        let named = named.map(|(_, list)| list.trim_end_matches(" member").parse::<u64>().unwrap());
        assert_eq!(Vec::from_iter(named), expected, "{report}");
        assert!(report.contains(&format!("Check the {} lists above", expected.len())), "{report}");
    }
    let length = |&group: &u64| db.call::<(u64, u64)>(&format!("LINK.COUNT {group} member FRESH")).1 > 1;
    assert_eq!(Vec::from_iter(groups().filter(length)), expected);
}

#[test]
fn no_more_data_is_sent_at_once_than_a_follower_takes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let (ids, data) = (1..=60, "x".repeat(500_000));
    ids.clone().for_each(|id| _ = db.write(&format!("OBJ.PUT {id} doc {data}")));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(ids.clone().map(|id| format!("OBJ.DEL {id}")));
    let to = now();
    await_covered(&env, "place", to);

    // No write gets to the follower, so none is answered.
    let sent = Arc::new(Mutex::new(0));
    let counter = sent.clone();
    let swallow = move |commands: String| {
        let mut sent = counter.lock().unwrap();
        *sent += if *sent > 0 || commands.contains("OBJ.PUT") { commands.len() } else { 0 };
        if *sent > 0 { String::new() } else { commands }
    };
    let held = env.spawn(&undo(from, to, &editing_proxy(env.address(), swallow, |replies| replies)));
    eventually("the writes begin", || *sent.lock().unwrap() > data.len());
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(held);
    assert!(*sent.lock().unwrap() <= 8 << 20, "{sent:?}");
    env.run(&undo(from, to, &env.address()));
    assert!(ids.into_iter().all(|id| db.data(format!("{id} FRESH")).as_ref() == Some(&data)));
}

#[test]
fn an_expiry_that_the_window_has_caused_is_undone_although_it_comes_later() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    let ids @ [expired, purged_before, purged_after, renewed, expired_meanwhile] = [1, 2, 3, 4, 5];
    db.write_all(ids.map(|id| format!("OBJ.PUT {id} user good")));
    db.write_all(
        ids.iter().flat_map(|id| (100..110).map(move |other| format!("LINK.ADD {id} friend {other}"))),
    );
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(ids.map(|id| {
        format!("OBJ.PUT {id} user bad TTL {}", if id == expired_meanwhile { 15_000 } else { 3000 })
    }));
    let to = now();
    db.write_all([format!("OBJ.PURGE {purged_before}"), format!("OBJ.PUT {renewed} user mine TTL 1000")]);
    eventually("they expire", || [expired, purged_after, renewed].iter().all(|id| db.data(id).is_none()));
    db.write(&format!("OBJ.PURGE {purged_after}"));
    await_covered(&env, "place", to);

    let is_in_time = Arc::new(Mutex::new(false));
    let (mut waiter, seen) = (Some(Client::connect(&env.address())), is_in_time.clone());
    let wait = move |commands: String| {
        if let Some(mut db) = waiter.take_if(|_| commands.contains("SHARD.WATCH")) {
            *seen.lock().unwrap() = db.data(expired_meanwhile).is_some();
            eventually("the last one expires", || db.data(expired_meanwhile).is_none());
        }
        commands
    };
    let has_succeeded =
        env.spawn(&undo(from, to, &editing_proxy(env.address(), wait, |replies| replies))).wait().success();
    assert!(!(has_succeeded && *is_in_time.lock().unwrap()));
    let report = env.run(&undo(from, to, &env.address()));
    let state = ids.map(|id| {
        (db.data(format!("{id} FRESH")), db.call::<(u64, u64)>(&format!("LINK.COUNT {id} friend FRESH")).1)
    });
    let (back, gone) = (|| (Some("good".into()), 10), || (None, 0));
    assert_eq!(state, [back(), gone(), gone(), gone(), back()], "{report}");
}

#[test]
fn the_links_that_such_an_expiry_has_purged_come_back_as_the_later_writes_have_left_them() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    db.write_all(["OBJ.PUT 1 user good".into(), "OBJ.PUT 2 user good TTL 10000000".to_owned()]);
    let add =
        |others: &[u64], rest: &str| {
            Vec::from_iter([1, 2].iter().flat_map(|id| {
                others.iter().map(move |other| format!("LINK.ADD {id} friend {other} {rest}"))
            }))
        };
    db.write_all(add(&[10, 11, 12, 13, 14], "TIME 1"));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(add(&[15, 16], "TIME 2"));
    db.write_all([1, 2].map(|id| format!("OBJ.PUT {id} user bad TTL 10000")));
    let to = now();
    db.write_all([add(&[11, 15], "TIME 3 NX"), add(&[12, 17], "TIME 3")].concat());
    db.write_all([1, 2].map(|id| format!("LINK.DEL {id} friend 13")));
    assert!(db.data("1 FRESH").is_some(), "the later writes came too late");
    let links = |db: &mut Client, id| {
        let links = db.call::<List>(&format!("LINK.RANGE {id} friend 0 100 FRESH")).2;
        std::collections::BTreeMap::from_iter(links.iter().map(|link| (link.0, link.1)))
    };
    eventually("their links are purged", || [1, 2].iter().all(|&id| links(&mut db, id).is_empty()));
    await_covered(&env, "place", to);

    for _ in 0..2 {
        let report = env.run(&undo(from, to, &env.address()));
        for id in [1, 2] {
            assert_eq!(db.data(format!("{id} FRESH")), Some("good".into()), "{report}");
            assert_eq!(
                links(&mut db, id),
                [(10, 1), (11, 1), (12, 3), (14, 1), (15, 2), (17, 3)].into(),
                "{report}"
            );
        }
    }
}

#[test]
fn so_they_do_after_a_clear_but_not_for_an_object_that_the_window_has_made() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE feed");
    let ids @ [cleared, replaced, cleared_later, made] = [1, 2, 3, 4];
    db.write_all([cleared, replaced, cleared_later].map(|id| format!("OBJ.PUT {id} user good")));
    db.write_all(ids.map(|id| format!("LINK.ADD {id} feed 10")));
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(ids.map(|id| format!("OBJ.PUT {id} user bad TTL 10000")));
    let to = now();
    db.write_all([format!("LINK.CLEAR {cleared} feed"), format!("LINK.REPLACE {replaced} feed 1 11 5 x")]);
    db.write_all([cleared, cleared_later, made].map(|id| format!("LINK.ADD {id} feed 11")));
    db.write(&format!("LINK.ADD {made} feed 10 DATA again"));
    assert!(db.data("1 FRESH").is_some(), "the later writes came too late");
    eventually("their links are purged", || ids.iter().all(|&id| count(&mut db, id, "feed") == 0));
    db.write(&format!("LINK.CLEAR {cleared_later} feed"));
    await_covered(&env, "place", to);

    let report = env.run(&(undo(from, to, &env.address()) + " --type feed"));
    assert_eq!(ids.map(|id| count(&mut db, id, "feed")), [1, 1, 0, 1], "{report}");
    assert_eq!(db.call::<List>(&format!("LINK.GET {made} feed 10 FRESH")).2.len(), 1, "{report}");
}

/// An object may expire before its turn, and nothing would then purge a link that had come back first.
#[test]
fn objects_come_back_before_any_link_and_links_go_before_any_comes_back() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all(
        (0..20).flat_map(|id| {
            [format!("OBJ.PUT {id} story good TTL 3600000"), format!("LINK.ADD {id} likes 1")]
        }),
    );
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write_all(
        (0..20).flat_map(|id| [format!("OBJ.PURGE {id}"), format!("LINK.ADD {} likes 1", 100 + id)]),
    );
    let to = now();
    await_covered(&env, "place", to);

    let sent = Arc::new(Mutex::new(String::new()));
    let all = sent.clone();
    let record = move |commands: String| {
        all.lock().unwrap().push_str(&commands);
        commands
    };
    env.run(&undo(from, to, &editing_proxy(env.address(), record, |replies| replies)));
    let (sent, order) = (sent.lock().unwrap(), ["OBJ.PUT", "LINK.DEL", "LINK.ADD"]);
    let mut verbs = Vec::from_iter(sent.lines().filter(|line| order.contains(line)));
    verbs.dedup();
    assert_eq!(verbs, order);
}

/// The most memory that an undo has taken by its first write, if a window has purged the first ids.
fn peak_of_undo(fill: impl FnOnce(&mut Client)) -> u64 {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fans");
    fill(&mut db);
    let (_backup, from) = (start_backup(&env, "--rate 1GiB"), now());
    db.write_all((0..LARGE_OBJECTS).map(|id| format!("OBJ.PURGE {id}")));
    let to = now();
    await_covered(&env, "place", to);
    let (tell, has_planned) = mpsc::channel();
    let hold = move |commands: String| {
        if commands.contains("SHARD.WATCH") {
            tell.send(()).map_or(commands, |()| String::new())
        } else {
            commands
        }
    };
    let undo = env.spawn(&undo(from, to, &editing_proxy(env.address(), hold, |replies| replies)));
    has_planned.recv_timeout(TIMEOUT).unwrap();
    peak_mebibytes(undo.pid())
}

const LARGE_OBJECTS: u64 = 200;

#[test]
fn the_earlier_data_is_not_held_in_memory() {
    let peak = peak_of_undo(|db| (0..LARGE_OBJECTS).for_each(|id| db.put_a_megabyte(id, "x")));
    assert!(peak < LARGE_OBJECTS, "{peak} MiB");
}

#[test]
#[ignore = "a known issue"]
fn nor_is_anything_else_for_each_item() {
    let peak = peak_of_undo(|db| {
        _ = db.write_all((0..400_000).map(|fan| format!("LINK.ADD {} fans {fan}", fan % LARGE_OBJECTS)))
    });
    assert!(peak < 80, "the defect: {peak} MiB");
}

#[test]
#[ignore = "a known issue"]
fn an_undo_that_stops_after_its_write_leaves_no_link_of_an_id_that_was_purged_just_before() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write("LINK.ADD 1 follows 2");
    let _backup = start_backup(&env, "");
    let from = now();
    db.write("LINK.DEL 1 follows 2");
    let to = now();
    await_covered(&env, "place", to);

    let mut racer = Some(Client::connect(&env.address()));
    let purge_and_interrupt = move |commands: String| {
        if let Some(mut db) = racer.take_if(|_| commands.contains("WATCHED")) {
            db.write("OBJ.PURGE 1");
        }
        // No follower knows that command, so the undo stops where it would read of the purge.
        if racer.is_none() { commands.replace("SHARD.CHANGES", "SHARD.UNKNOWN") } else { commands }
    };
    let proxy = editing_proxy(env.address(), purge_and_interrupt, |replies| replies);
    let report = env.run_failing(&undo(from, to, &proxy));
    assert!(report.contains("the undo has stopped"), "{report}");
    let left = count(&mut db, 1, "follows");
    env.run(&undo(from, to, &env.address()));
    assert_eq!(count(&mut db, 1, "follows"), 0, "a second run deletes it");
    assert_eq!(left, 0, "the defect: a purged id has its link back");
}

#[test]
fn a_signal_stops_an_undo_only_once_it_has_deleted_a_link_of_an_id_that_was_purged_just_before() {
    for signal in [Signal::INT, Signal::TERM] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE follows INVERSE fans");
        let ids @ [purged, _] = [1, 3];
        db.write_all(ids.map(|id| format!("LINK.ADD {id} follows 2")));
        let (_backup, from) = (start_backup(&env, ""), now());
        db.write_all(ids.map(|id| format!("LINK.DEL {id} follows 2")));
        let to = now();
        await_covered(&env, "place", to);

        let (mut undo, release) = undo_held_at_first_write(&env, from, to);
        db.write(&format!("OBJ.PURGE {purged}"));
        kill_process(undo.pid(), signal).unwrap();
        eventually("the undo has noticed the signal", || undo.output().contains("nterrupted"));
        drop(release);
        assert_eq!(undo.wait().code(), Some(1));
        let counts = ids.map(|id| db.call::<(u64, u64)>(&format!("LINK.COUNT {id} follows FRESH")).1);
        assert_eq!(counts, [0, 1]);
        assert!(undo.output().contains("run it again: interrupted"), "{}", undo.output());
    }
}

#[test]
fn nor_does_it_stop_sooner_if_its_output_or_its_terminal_is_closed() {
    for signal in [Signal::INT, Signal::HUP] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE follows INVERSE fans");
        let ids @ [purged, _] = [1, 3];
        db.write_all(ids.map(|id| format!("LINK.ADD {id} follows 2")));
        let (_backup, from) = (start_backup(&env, ""), now());
        db.write_all(ids.map(|id| format!("LINK.DEL {id} follows 2")));
        let to = now();
        await_covered(&env, "place", to);

        let (mut undo, release) = held_at_first_write(&env, |proxy| {
            let mut command = Command::new(env!("CARGO_BIN_EXE_liana"));
            command.args(undo(from, to, proxy).split(' ')).current_dir(env.path(""));
            command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        });
        drop(undo.stderr.take());
        db.write(&format!("OBJ.PURGE {purged}"));
        kill_process(rustix::process::Pid::from_child(&undo), signal).unwrap();
        // Time for the signal to do its harm.
        std::thread::sleep(std::time::Duration::from_millis(500));
        drop(release);
        undo.wait().unwrap();
        eventually("the other link is back", || count(&mut db, 3, "follows") == 1);
        assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {purged} follows FRESH")).1, 0);
    }
}

/// Returns what a second run prints, and how many links it leaves, after the first has written one a second after its id's purge.
fn second_run_after_late_write(has_written_before_purge: bool) -> (String, u64) {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.write("LINK.ADD 1 follows 2");
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write("LINK.DEL 1 follows 2");
    if has_written_before_purge {
        db.write("LINK.ADD 3 follows 4");
    }
    let to = now();
    await_covered(&env, "place", to);

    let mut racer = Some(Client::connect(&env.address()));
    let purge_and_interrupt = move |commands: String| {
        if let Some(mut db) = racer.take_if(|_| commands.contains("LINK.ADD")) {
            db.write("OBJ.PURGE 1");
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        if racer.is_none() { commands.replace("SHARD.CHANGES", "SHARD.UNKNOWN") } else { commands }
    };
    env.run_failing(&undo(from, to, &editing_proxy(env.address(), purge_and_interrupt, |replies| replies)));
    eventually("the link is back", || count(&mut db, 1, "follows") == 1);
    let report = env.run(&undo(from, to, &env.address()));
    (report, db.call::<(u64, u64)>("LINK.COUNT 1 follows FRESH").1)
}

#[test]
#[ignore = "a known issue"]
fn a_second_run_deletes_a_link_that_was_written_long_after_a_purge_by_a_run_from_before_it() {
    let (report, left) = second_run_after_late_write(true);
    assert!(left == 0 && report.contains("1 stay erased"), "the defect: {left} left: {report}");
}

#[test]
fn a_second_run_names_such_a_link_if_a_wider_undo_may_have_meant_it() {
    for has_written_before_purge in [false, true] {
        let (report, left) = second_run_after_late_write(has_written_before_purge);
        assert!(left == 1 && report.contains("Brought back after a purge"), "{left} left: {report}");
    }
}

#[test]
fn a_second_signal_stops_an_undo_whose_write_is_not_answered() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write("LINK.ADD 1 likes 2");
    let (_backup, from) = (start_backup(&env, ""), now());
    db.write("LINK.DEL 1 likes 2");
    let to = now();
    await_covered(&env, "place", to);

    let (mut undo, _release) = undo_held_at_first_write(&env, from, to);
    kill_process(undo.pid(), Signal::INT).unwrap();
    eventually("the undo has noticed the signal", || undo.output().contains("nterrupted"));
    kill_process(undo.pid(), Signal::INT).unwrap();
    assert_eq!(undo.wait().code(), Some(1));
    assert!(undo.output().contains("interrupted again"), "{}", undo.output());
}

/// The write goes on once the sender is dropped.
fn undo_held_at_first_write(env: &TestEnv, from: u64, to: u64) -> (Process, mpsc::Sender<()>) {
    held_at_first_write(env, |proxy| env.spawn(&undo(from, to, proxy)))
}

fn held_at_first_write<P>(env: &TestEnv, start: impl FnOnce(&str) -> P) -> (P, mpsc::Sender<()>) {
    let ((tell, is_held), (release, released)) = (mpsc::channel(), mpsc::channel());
    let hold = move |commands: String| {
        if commands.contains("WATCHED") {
            _ = tell.send(());
            _ = released.recv();
        }
        commands
    };
    let undo = start(&editing_proxy(env.address(), hold, |replies| replies));
    is_held.recv_timeout(TIMEOUT).unwrap();
    (undo, release)
}

#[test]
fn a_plan_that_fills_the_temporary_folder_says_that_nothing_was_changed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    (0..48).for_each(|id| db.put_a_megabyte(id, "x"));
    let (_backup, from) = (start_backup(&env, "--rate 1GiB"), now());
    db.write_all((0..48).map(|id| format!("OBJ.DEL {id}")));
    let to = now();
    await_covered(&env, "place", to);

    // The copy of the backup is compressed, and fits.
    let volume = Volume(env.path("temporary"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount("size=8m");
    let mut undo = env.spawn_with(&undo(from, to, &env.address()), &[("TMPDIR", volume.0.to_str().unwrap())]);
    assert_eq!(undo.wait().code(), Some(1));
    assert!(
        undo.output().contains("nothing was changed: cannot write a temporary file"),
        "{}",
        undo.output()
    );
    assert!((0..48).all(|id| db.data(format!("{id} FRESH")).is_none()));
}
