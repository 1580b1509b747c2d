//! Files that are corrupted or deleted. A standalone server refuses what it has lost, and a voter is rebuilt.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::harness::{
    Client, DevCluster, Process, RecordedWrites, TestEnv, eventually, holds_graph, incompressible,
    lose_unsynced, peak_mebibytes, quarantine_folders, record_syncs, scrape,
};
use crate::unapplied_writes::saved_writes;

/// Zeroes 4 KiB in the middle of each of the store's files with this extension, except for small ones.
/// The Raft log's tables are spared: every start reads them, so the test could not show that damage to the graph is found.
fn corrupt(data: &Path, extension: &str) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(data.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let files = files.filter(|path| path.extension().is_some_and(|found| found == extension));
    let files = files.filter(|path| extension == "log" || holds_graph(path));
    let large = files.map(|path| (path.metadata().unwrap().len(), path)).filter(|file| file.0 > 100_000);
    let large: Vec<_> = large.collect();
    assert!(!large.is_empty(), "there is no {extension} file to damage");
    for (length, path) in &large {
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 4096], length / 2).unwrap();
    }
    large.into_iter().map(|(_, path)| path).collect()
}

/// Damages a standalone server's files of one kind, and starts it again. The server must report the damage,
/// quarantine the files, and fail `liana status`. Returns how many of its 300 objects it refuses. It must serve the others.
fn objects_refused_by_a_standalone_server_after_damage(extension: &str, restarts: usize) -> usize {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("");
    writes.write_objects(&mut Client::connect(&env.address()), 300);
    server.stop(Signal::KILL);
    // Each start turns the write-ahead log that it finds into tables.
    for _ in 0..restarts {
        env.serve("").stop(Signal::KILL);
    }
    corrupt(&env.path("data"), extension);

    let mut refused = Vec::new();
    for start in 0..2 {
        let mut server = env.spawn(&format!("serve --data data --port {}", env.port));
        eventually("the log names the remedy", || server.output().contains("liana recover"));
        assert!(start > 0 || server.output().contains("the store is damaged"));
        assert!(env.run_failing(&format!("status --connect {}", env.address())).contains("not healthy"));
        refused.push(writes.count_refused(&mut Client::connect(&env.address())));
        server.stop(Signal::KILL);
    }
    assert!(!quarantine_folders(&env.path("data")).is_empty());
    assert_eq!(refused[0], refused[1], "a restart hides nothing");
    refused[0]
}

#[test]
fn a_standalone_server_with_damage_in_its_write_ahead_log_refuses_every_shard() {
    assert_eq!(objects_refused_by_a_standalone_server_after_damage("log", 0), 300);
}

/// The log then looks as if the power cut had torn it, and only the synced slots of the position show the loss.
#[test]
fn a_power_cut_that_takes_the_last_acknowledged_writes_from_a_standalone_server_is_noticed() {
    const POSITIONS: [&str; 2] = ["synced-1", "synced-2"];
    let stage = |_| {
        let env = TestEnv::with_fault_injection();
        let (data, mut writes) = (env.path("data"), RecordedWrites::default());
        fs::create_dir(&data).unwrap();
        record_syncs(&data);
        let mut server = env.serve("");
        let mut db = Client::connect(&env.address());
        writes.write_objects(&mut db, 50);
        let earlier_syncs = fs::read(env.path("data.synced")).unwrap();
        writes.write_objects(&mut db, 1);
        server.stop(Signal::KILL);
        fs::write(env.path("data.synced"), earlier_syncs).unwrap();
        // If the machine's own disk has just been slow, these files have a copy of the last writes, so none would be lost.
        let has_copy = |name| fs::read(data.join(name)).unwrap().iter().skip(8192).any(|&byte| byte != 0);
        (!POSITIONS.into_iter().any(has_copy)).then_some((env, data, writes))
    };
    let (env, data, writes) = (0..10).find_map(stage).expect("the machine's disk stays slow");

    lose_unsynced(&data);
    for position in POSITIONS {
        fs::File::options().write(true).open(data.join(position)).unwrap().write_all(&[0; 16]).unwrap();
    }
    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("the log names the remedy", || server.output().contains("liana recover"));
    assert!(writes.count_refused(&mut Client::connect(&env.address())) > 0);
}

#[test]
fn a_standalone_server_with_damage_in_a_table_refuses_the_shards_that_it_touches_and_serves_the_others() {
    let refused = objects_refused_by_a_standalone_server_after_damage("sst", 1);
    assert!((1..200).contains(&refused), "{refused} objects are not one or two shards of the four");
}

#[test]
fn a_standalone_server_loses_no_data_when_its_auxiliary_files_are_garbled_or_deleted() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let groups = [
        &["identity.toml", "synced-1", "store/CURRENT"][..],
        &["identity-copy.toml", "synced-2", "store/IDENTITY", "store/LOCK"],
        &["identity.toml", "identity-copy.toml", "shape.toml"],
    ];
    for (files, is_deleted) in groups.into_iter().flat_map(|files| [(files, false), (files, true)]) {
        let mut server = env.serve("");
        let mut db = Client::connect(&env.address());
        writes.verify(&mut db).unwrap();
        writes.write_objects(&mut db, 10);
        server.stop(Signal::KILL);
        for path in files.iter().map(|name| env.path("data").join(name)) {
            if is_deleted { fs::remove_file(path) } else { fs::write(path, [0xa5; 100]) }.unwrap();
        }
    }
    let _server = env.serve("");
    writes.verify(&mut Client::connect(&env.address())).unwrap();
    assert!(quarantine_folders(&env.path("data")).is_empty());
}

#[test]
fn the_scrub_finds_damage_that_nobody_reads_and_only_the_shards_that_it_touches_are_rebuilt() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let victim = "a-leader-1";
    writes.write_objects(&mut dev.client("a"), 600);
    dev.fault(&format!("kill {victim}"));
    dev.fault(&format!("start {victim}"));
    dev.await_ready(victim);
    let mut damaged = corrupt(&dev.data_folder(victim), "sst");

    eventually("a replica is repaired", || {
        // A compaction that had read the table already replaces it with a sound one.
        if !damaged.iter().any(|table| table.exists()) && !dev.log(victim).contains("damage") {
            damaged = corrupt(&dev.data_folder(victim), "sst");
        }
        dev.log(victim).contains("has been repaired")
    });
    dev.await_ready(victim);
    let metric = |name| scrape(&dev.node(victim).http, name);
    eventually("the scrub finishes", || metric("liana_scrub_completed_timestamp_seconds") > 0);
    assert!(metric("liana_store_repairs_total") == 1 && metric("liana_scrub_bytes_total") > 0);
    assert!(dev.log(victim).matches("the replica is damaged").count() <= 2);
    writes.verify(&mut dev.client("a")).unwrap();
}

#[test]
fn read_errors_that_pass_lose_nothing() {
    outlast_read_errors(&TestEnv::with_read_errors());
}

#[test]
fn a_devices_own_error_is_a_read_error_too() {
    let env = TestEnv::with_read_errors();
    fs::write(env.path("no-data"), "").unwrap();
    outlast_read_errors(&env);
}

fn outlast_read_errors(env: &TestEnv) {
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("");
    for files in [".log", "MANIFEST", "synced-", ".sst"] {
        writes.write_objects(&mut Client::connect(&env.address()), 200);
        server.stop(Signal::KILL);
        let start = || env.spawn(&format!("serve --data data --port {}", env.port));
        server = env.fail_reads(files, start).await_ready();
        writes.verify(&mut Client::connect(&env.address())).unwrap();
        assert!(quarantine_folders(&env.path("data")).is_empty(), "{files}");
    }
}

#[test]
fn a_sole_voter_gives_up_no_rows_however_long_a_read_fails() {
    let env = TestEnv::with_read_errors();
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("");
    writes.write_objects(&mut Client::connect(&env.address()), 10);
    server.stop(Signal::KILL);

    fs::write(env.path("unreadable"), "MANIFEST").unwrap();
    let mut server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("a read fails", || server.output().contains("trying again"));
    // That is for how long the read is repeated.
    std::thread::sleep(std::time::Duration::from_secs(30));
    eventually("the node stops repeating the read", || server.output().contains("ERROR"));
    server.stop(Signal::KILL);
    fs::remove_file(env.path("unreadable")).unwrap();

    assert!(quarantine_folders(&env.path("data")).is_empty());
    let _server = env.serve("");
    writes.verify(&mut Client::connect(&env.address())).unwrap();
}

/// The server would try the file for 30 seconds, and then log an error. It must not get that far.
#[test]
fn a_server_that_is_stuck_in_a_read_stops_on_sigterm_and_loses_nothing() {
    let env = TestEnv::with_read_errors();
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("");
    writes.write_objects(&mut Client::connect(&env.address()), 10);
    server.stop(Signal::KILL);

    fs::write(env.path("unreadable"), "MANIFEST").unwrap();
    let mut server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("a read fails", || server.output().contains("trying again"));
    assert!(server.stop(Signal::TERM).success());
    assert!(!server.output().contains("ERROR"));
    fs::remove_file(env.path("unreadable")).unwrap();

    let _server = env.serve("");
    writes.verify(&mut Client::connect(&env.address())).unwrap();
}

/// Starts the stopped leaders while some of their files cannot be read, until each has decided what to do about that.
fn start_with_unreadable(env: &TestEnv, dev: &DevCluster, part_of_path: &str, leaders: &[&str]) {
    fs::write(env.path("unreadable"), part_of_path).unwrap();
    leaders.iter().for_each(|leader| dev.fault(&format!("start {leader}")));
    // That is for how long the read is repeated.
    std::thread::sleep(std::time::Duration::from_secs(30));
    for leader in leaders {
        let has_decided = |log: String| log.contains("the store is damaged") || log.contains("ddrescue");
        eventually("the leader stops repeating the read", || has_decided(dev.log(leader)));
    }
    fs::remove_file(env.path("unreadable")).unwrap();
}

#[test]
fn a_long_read_error_on_every_voter_loses_nothing() {
    let env = TestEnv::with_read_errors();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let leaders = ["a-leader-1", "a-leader-2", "a-leader-3"];
    writes.write_objects(&mut dev.client("a"), 10);
    leaders.iter().for_each(|leader| dev.fault(&format!("kill {leader}")));

    start_with_unreadable(&env, &dev, "MANIFEST", &leaders);
    for leader in leaders {
        assert!(quarantine_folders(&dev.data_folder(leader)).is_empty(), "{leader} has given up its rows");
    }
    leaders.iter().for_each(|leader| dev.await_ready(leader));
    eventually("every write is there", || writes.verify(&mut dev.client("a")).is_ok());
}

#[test]
fn a_voter_gives_up_a_bad_sector_and_is_rebuilt_if_the_others_are_intact() {
    let env = TestEnv::with_read_errors();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let victim = "a-leader-1";
    writes.write_objects(&mut dev.client("a"), 10);
    dev.fault(&format!("kill {victim}"));

    start_with_unreadable(&env, &dev, "a-leader-1/data/store/MANIFEST", &[victim]);
    assert!(!quarantine_folders(&dev.data_folder(victim)).is_empty());
    dev.await_ready(victim);
}

/// A small new table spans the keys of every shard, and so all the rows of the older tables.
#[test]
fn a_recovery_keeps_the_rows_of_intact_tables_that_a_lost_table_spans() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("--raft-log-size 1KiB");
    writes.write_objects(&mut Client::connect(&env.address()), 300);
    let add_once =
        |n| Client::connect(&env.address()).write_with_retries(&format!("OBJ.ADD item x ONCE key-{n}")).0;
    let ids: Vec<_> = (0..20).map(add_once).collect();
    server.stop(Signal::TERM);
    let mut server = env.serve("--raft-log-size 1KiB");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1000000 item later");
    server.stop(Signal::TERM);
    fs::remove_file(graph_tables(&env).max().unwrap()).unwrap();

    let _server = recover_every_write(&env, &writes);
    assert_eq!((0..20).map(add_once).collect::<Vec<_>>(), ids, "the ONCE keys are kept too");
}

#[test]
fn a_recovery_rebuilds_the_rows_of_a_lost_table_from_a_log_that_is_complete() {
    let env = TestEnv::new();
    recover_every_write(&env, &write_and_lose_tables(&env));
}

#[test]
fn a_complete_log_rebuilds_a_lost_table_although_a_crash_has_left_an_unfinished_one() {
    let env = TestEnv::new();
    let writes = write_and_lose_tables(&env);
    fs::write(env.path("data/store/009999.sst"), [7; 100]).unwrap();
    recover_every_write(&env, &writes);
}

/// Without a MANIFEST the store is salvaged, and its log cannot be verified.
#[test]
fn a_lost_table_of_a_salvaged_store_has_all_of_its_writes_listed() {
    let env = TestEnv::new();
    let mut writes = write_and_lose_tables(&env);
    let current = fs::read_to_string(env.path("data/store/CURRENT")).unwrap();
    fs::remove_file(env.path("data/store").join(current.trim())).unwrap();

    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("the log names the remedy", || server.output().contains("liana recover"));
    eventually("every shard serves", || {
        let recover = format!("recover --all --accept-loss --connect {}", env.address());
        env.spawn(&recover).wait().success() && env.path("data/unapplied-writes").exists() && {
            let lines = saved_writes(&env).into_iter();
            let listed: Vec<_> = lines.flat_map(|line| line["writes"].as_array().unwrap().clone()).collect();
            writes.verify_unless_listed(&mut Client::connect(&env.address()), &listed).is_ok()
        }
    });
}

fn write_and_lose_tables(env: &TestEnv) -> RecordedWrites {
    let mut writes = RecordedWrites::default();
    let mut server = env.serve("");
    writes.write_objects(&mut Client::connect(&env.address()), 20);
    server.stop(Signal::KILL);
    // This start moves those objects to a table.
    let mut server = env.serve("");
    writes.write_objects(&mut Client::connect(&env.address()), 20);
    server.stop(Signal::KILL);
    graph_tables(env).for_each(|table| fs::remove_file(table).unwrap());
    writes
}

/// The store syncs every two seconds while it is idle. If it does so just before the power is cut, the log has nothing left
/// to apply and the case has not arisen, so it is set up again.
fn intact_object_after_recovery(last: impl Fn(&mut Client, u64, u64)) -> (Option<String>, Vec<String>) {
    (0..10).find_map(|_| recover_end_of_log(&last)).expect("the last write's effect was always synced")
}

/// Makes the `last` write of a standalone server, and cuts the power before the store has synced its effect. One block of
/// a table is damaged too. `last` is given an object in that block and an intact one, whose data after a recovery is returned
/// with the commands that are listed as unapplied. Returns `None` if the copy had applied the write.
fn recover_end_of_log(last: impl FnOnce(&mut Client, u64, u64)) -> Option<(Option<String>, Vec<String>)> {
    let env = TestEnv::with_fault_injection();
    let data = env.path("data");
    fs::create_dir(&data).unwrap();
    record_syncs(&data);
    let mut server = env.serve("--raft-log-size 1KiB");
    let mut db = Client::connect(&env.address());
    let text = |n: u64| incompressible(n * 100..(n + 1) * 100);
    let add = |n| db.write_with_retries(&format!("OBJ.ADD item {} NEAR 1", text(n))).0;
    let ids: Vec<_> = (0..300).map(add).collect();
    let (lost, intact) = (ids[100], ids[200]);
    db.write_with_retries(&format!("OBJ.PUT {intact} item 1"));
    server.stop(Signal::TERM);
    let mut server = env.serve("--raft-log-size 1KiB");
    last(&mut Client::connect(&env.address()), lost, intact);
    server.stop(Signal::KILL);
    lose_unsynced(&data);

    // Compression may alter any one piece of the text.
    let lost_text = text(100);
    let pieces: HashSet<_> = lost_text.as_bytes().chunks(16).collect();
    let find = |table| {
        let offset = fs::read(&table).unwrap().windows(16).position(|it| pieces.contains(it))?;
        Some((table, offset as u64))
    };
    let (table, offset) = graph_tables(&env).find_map(find).expect("a table holds the object");
    fs::File::options().write(true).open(table).unwrap().write_all_at(&[0; 8], offset).unwrap();

    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("the log names the remedy", || server.output().contains("liana recover"));
    let mut plans = String::new();
    eventually("the shard serves", || {
        let mut recover = env.spawn(&format!("recover --all --accept-loss --connect {}", env.address()));
        recover.wait();
        plans += &recover.output();
        Client::connect(&env.address()).try_call::<redis::Value>(&format!("OBJ.GET {lost} FRESH")).is_ok()
    });
    env.run(&format!("check --connect {}", env.address()));
    let mut db = Client::connect(&env.address());
    assert_eq!(db.data(format!("{lost} FRESH")), None);
    assert!(plans.contains("unapplied-writes"), "{plans}");
    let unapplied = saved_writes(&env).into_iter().filter(|line| line["was_applied"] == false);
    let writes = unapplied.flat_map(|line| line["writes"].as_array().unwrap().clone());
    let commands = writes.map(|write| write["command"].as_str().unwrap().to_owned()).collect();
    plans.contains("its newest writes to any id").then(|| (db.data(format!("{intact} FRESH")), commands))
}

#[test]
fn a_recovery_does_not_make_a_block_that_a_lost_object_had_refused() {
    let (data, listed) = intact_object_after_recovery(|db, lost, intact| {
        let writes = [format!("OBJ.PUT {lost} item 2 IFVERSION 0"), format!("OBJ.PUT {intact} item 2")];
        assert_eq!(db.block::<redis::Value>(writes).unwrap_err().code(), Some("CONFLICT"));
    });
    assert_eq!(data.as_deref(), Some("1"));
    assert_eq!(listed, ["OBJ.PUT", "OBJ.PUT"]);
}

#[test]
fn a_recovery_lists_a_block_that_deletes_a_lost_object_and_merges_into_an_intact_one() {
    let (data, listed) = intact_object_after_recovery(|db, lost, intact| {
        db.block::<redis::Value>([format!("OBJ.DEL {lost}"), format!("OBJ.MERGE {intact} 2")]).unwrap();
    });
    assert_eq!(data.as_deref(), Some("1"));
    assert_eq!(listed, ["OBJ.DEL", "OBJ.MERGE"]);
}

fn graph_tables(env: &TestEnv) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(env.path("data/store")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "sst") && holds_graph(path))
}

/// Starts a standalone server that has lost its shards, and recovers them.
fn recover_every_write(env: &TestEnv, writes: &RecordedWrites) -> Process {
    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    eventually("the log names the remedy", || server.output().contains("liana recover"));
    eventually("every shard serves", || {
        env.spawn(&format!("recover --all --accept-loss --connect {}", env.address())).wait();
        writes.verify(&mut Client::connect(&env.address())).is_ok()
    });
    server
}

#[test]
fn a_start_does_not_load_a_long_manifest_into_memory() {
    const BLOCK: usize = 32 << 10;
    const MEBIBYTES: usize = 400;
    // A record whose edit has one field, with a tag that readers skip.
    let record = |size: usize| {
        let filler = size - 12;
        let mut body =
            vec![1, 0xe4, 0x40, filler as u8 | 0x80, (filler >> 7) as u8 | 0x80, (filler >> 14) as u8];
        body.resize(size - 6, 0);
        let checksum = crc32c::crc32c(&body).rotate_right(15).wrapping_add(0xa282_ead8);
        [&checksum.to_le_bytes()[..], &(size as u16 - 7).to_le_bytes(), &body].concat()
    };
    let env = TestEnv::new();
    env.serve("").stop(Signal::TERM);
    let current = fs::read_to_string(env.path("data/store/CURRENT")).unwrap();
    let mut manifest =
        fs::File::options().append(true).open(env.path("data/store").join(current.trim())).unwrap();
    manifest.write_all(&record(BLOCK - manifest.metadata().unwrap().len() as usize % BLOCK)).unwrap();
    let mebibyte = record(BLOCK).repeat((1 << 20) / BLOCK);
    (0..MEBIBYTES).for_each(|_| manifest.write_all(&mebibyte).unwrap());

    let server = env.serve("");
    assert!(!server.output().contains("torn end") && !server.output().contains("damaged"));
    assert!(peak_mebibytes(server.pid()) < MEBIBYTES as u64);
}

fn read_whole_feed(db: &mut Client) -> redis::RedisResult<()> {
    let mut start = "-".to_owned();
    loop {
        let entries: Vec<redis::Value> = db.try_call(&format!("XRANGE changes:0 {start} +"))?;
        let Some(last) = entries.into_iter().next_back() else { return Ok(()) };
        let (id, _fields): (String, redis::Value) = redis::from_redis_value(last)?;
        start = format!("({id}");
    }
}

/// Damages the disk of one voter of three, after the log has been truncated. In the end that voter alone
/// must be able to answer for every write, and its log file must contain `expected`.
fn a_voter_is_rebuilt_by_snapshot(expected: &str, damage: impl Fn(&DevCluster, &Path)) {
    a_voter_is_rebuilt(true, expected, damage);
}

fn a_voter_is_rebuilt(has_feed: bool, expected: &str, damage: impl Fn(&DevCluster, &Path)) {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let environment: &[_] = if has_feed { &[] } else { &[("LIANA_FEED_SIZE", "0")] };
    let dev = DevCluster::start_with(&env, &["a"], 0, "--followers 1 --shards 1", environment);
    let mut db = dev.client("a");
    let victim = "a-leader-1";
    let megabyte = "x".repeat(1 << 20);
    for _ in 0..50 {
        db.write_with_retries(&format!("OBJ.PUT 1000000 filler {megabyte}"));
    }
    writes.write_objects(&mut db, 1000);

    dev.fault(&format!("kill {victim}"));
    damage(&dev, &dev.data_folder(victim));
    dev.fault(&format!("start {victim}"));
    writes.write_objects(&mut db, 50);
    // Damage in a table is found when it is read, so the test reads every object, through a follower that starts
    // afresh, and the change feed too.
    let read_from_victim = || {
        dev.await_ready(victim);
        for action in ["pause a-leader-2", "pause a-leader-3", "kill a-follower-1", "start a-follower-1"] {
            dev.fault(action);
        }
        let mut db = dev.client("a");
        let has_everything =
            writes.verify(&mut db).is_ok() && (!has_feed || read_whole_feed(&mut db).is_ok());
        dev.fault("resume a");
        has_everything
    };
    eventually("the rebuilt voter has every write", read_from_victim);
    assert!(dev.log(victim).contains("installed a snapshot") && dev.log(victim).contains(expected));
}

#[test]
fn an_empty_disk_is_rebuilt() {
    a_voter_is_rebuilt_by_snapshot("", |_, data| fs::remove_dir_all(data).unwrap());
}

/// Leaves the voter stopped, soon after it has ingested a snapshot.
fn rebuild_and_kill(dev: &DevCluster, data: &Path) {
    fs::remove_dir_all(data).unwrap();
    dev.fault("start a-leader-1");
    dev.await_ready("a-leader-1");
    dev.fault("kill a-leader-1");
}

#[test]
fn a_voter_that_is_killed_after_a_rebuild_finds_no_damage() {
    a_voter_is_rebuilt_by_snapshot("", |dev, data| {
        rebuild_and_kill(dev, data);
        dev.fault("start a-leader-1");
        dev.await_ready("a-leader-1");
        assert!(!dev.log("a-leader-1").contains("damaged"));
        dev.fault("kill a-leader-1");
    });
}

#[test]
fn a_voter_that_loses_its_manifest_after_a_rebuild_is_salvaged_and_rebuilt_again() {
    a_voter_is_rebuilt_by_snapshot("has been salvaged", |dev, data| {
        rebuild_and_kill(dev, data);
        let files = fs::read_dir(data.join("store")).unwrap().map(|entry| entry.unwrap().path());
        for path in files.filter(|path| path.to_string_lossy().contains("MANIFEST")) {
            fs::remove_file(path).unwrap();
        }
    });
}

#[test]
fn damage_in_the_middle_of_the_write_ahead_log_is_noticed_and_rebuilt() {
    a_voter_is_rebuilt_by_snapshot("the store is damaged", |_, data| _ = corrupt(data, "log"));
}

/// The restart moves the voter's writes from its write-ahead log into a table.
fn restart_and_corrupt_tables(dev: &DevCluster, data: &Path) {
    dev.fault("start a-leader-1");
    dev.await_ready("a-leader-1");
    dev.fault("kill a-leader-1");
    corrupt(data, "sst");
}

/// With no feed, the damage is among the objects, and a read of an object must find it.
#[test]
fn damage_in_a_table_is_noticed_and_rebuilt() {
    a_voter_is_rebuilt(false, "the store is damaged", restart_and_corrupt_tables);
}

#[test]
fn damage_in_a_table_that_holds_a_feed_is_noticed_and_rebuilt() {
    a_voter_is_rebuilt(true, "the store is damaged", restart_and_corrupt_tables);
}
