//! Disks that fill up, fail to sync, lose power, rot or vanish.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{
    Client, Dev, Ledger, Site, break_disk, eventually, lose_unsynced, note_syncs, obtain, repair_disk, scrape,
};

/// Writes until one is refused with the reason, and then some more. None may be acknowledged.
#[track_caller]
fn comes_to_refuse(ledger: &mut Ledger, db: &mut Client) {
    let mut is_told_why =
        || ledger.write(db).expect("a false acknowledgment").contains("cannot write to its disk");
    (0..5).for_each(|_| eventually("a clear refusal", &mut is_told_why));
}

fn a_lone_server_refuses_writes_until_the_disk_is_repaired(fault: &str) {
    let (site, mut ledger) = (Site::with_shim(), Ledger::default());
    fs::create_dir(site.path("data")).unwrap();
    let (mut server, mut db) = (site.serve(""), Client::connect(&site.address()));
    ledger.add(&mut db, 50);

    break_disk(&site.path("data"), fault);
    comes_to_refuse(&mut ledger, &mut db);
    ledger.audit(&mut db).expect("reads go on");
    assert!(server.output().contains("takes no writes until"));

    repair_disk(&site.path("data"), fault);
    ledger.add(&mut db, 50);
    server.stop(Signal::KILL);
    let _server = site.serve("");
    ledger.audit(&mut Client::connect(&site.address())).unwrap();
}

#[test]
fn a_full_disk_ends_in_clear_refusals() {
    a_lone_server_refuses_writes_until_the_disk_is_repaired("full");
}

#[test]
fn a_failed_sync_ends_in_clear_refusals() {
    a_lone_server_refuses_writes_until_the_disk_is_repaired("nosync");
}

/// Each round writes more than the Raft log's buffer holds, and the megabytes at its end leave flushes or a compaction under way.
#[test]
fn a_lone_server_keeps_every_acknowledged_write_through_power_cuts() {
    let (site, mut ledger) = (Site::with_shim(), Ledger::default());
    let (data, filler) = (site.path("data"), format!("OBJ.PUT 1000000 filler {}", "x".repeat(1 << 20)));
    fs::create_dir(&data).unwrap();
    note_syncs(&data);
    for megabytes in [0, 4, 45, 300] {
        let (mut server, mut db) = (site.serve(""), Client::connect(&site.address()));
        ledger.audit(&mut db).unwrap();
        ledger.add(&mut db, 1200);
        (0..megabytes).for_each(|_| _ = db.insist(&filler));
        ledger.add(&mut db, 1);
        server.stop(Signal::KILL);
        lose_unsynced(&data);
    }
    let _server = site.serve("");
    ledger.audit(&mut Client::connect(&site.address())).unwrap();
}

/// A small file system that is unmounted when dropped.
struct Volume(PathBuf);

impl Volume {
    fn mount(&self, options: &str) -> bool {
        let mount = Command::new("mount").args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(&self.0).output();
        mount.is_ok_and(|mount| mount.status.success())
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// Unlike the shim's, this disk fills in the middle of a write, and takes the node's log with it.
#[test]
fn a_real_file_system_that_fills_up_loses_nothing_and_is_used_again_once_it_has_grown() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let volume = Volume(site.path(Dev::DIR).join("a-leader-1"));
    fs::create_dir_all(&volume.0).unwrap();
    if !volume.mount("size=8m") {
        return eprintln!("skipped: this user may not mount a tmpfs");
    }
    let dev = Dev::start(&site, &["a"], 0, "--followers 1 --survive nothing");
    let mut db = dev.client("a");
    // The next line of the log will need a new page.
    let log = fs::File::options().write(true).open(volume.0.join("log")).unwrap();
    log.set_len(64 << 10).unwrap();
    while ledger.write(&mut db).is_none() {}
    comes_to_refuse(&mut ledger, &mut db);

    dev.fault("kill a");
    assert!(volume.mount("remount,size=9m"));
    dev.fault("start a");
    let mut db = dev.client("a");
    obtain("reads go on", || ledger.audit(&mut db).ok());
    assert!(volume.mount("remount,size=400m"));
    ledger.add(&mut db, 500);
    ledger.audit(&mut db).unwrap();
}

#[test]
fn writes_outlive_one_failed_disk_of_three_and_are_refused_with_two() {
    let (site, mut ledger) = (Site::with_shim(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--followers 1");
    let (mut db, [one, two]) = (dev.client("a"), ["a-leader-1", "a-leader-2"].map(|node| dev.data(node)));
    ledger.add(&mut db, 50);
    break_disk(&one, "nosync");
    ledger.add(&mut db, 50);
    break_disk(&two, "full");
    comes_to_refuse(&mut ledger, &mut db);

    repair_disk(&one, "nosync");
    repair_disk(&two, "full");
    ledger.add(&mut db, 50);
    ledger.audit(&mut db).unwrap();
}

#[test]
fn a_new_disk_that_takes_no_writes_is_waited_for() {
    let site = Site::with_shim();
    let dev = Dev::start(&site, &["a"], 0, "--followers 1");
    let data = dev.data("a-leader-1");
    dev.fault("kill a-leader-1");
    fs::remove_dir_all(data.join("store")).unwrap();
    break_disk(&data, "full");
    dev.fault("start a-leader-1");
    eventually("it says so", || dev.log("a-leader-1").contains("takes no writes until"));
    Ledger::default().add(&mut dev.client("a"), 50);

    repair_disk(&data, "full");
    dev.await_ready("a-leader-1");
    let log = dev.log("a-leader-1");
    assert!(log.contains("the store is missing") && !log.contains("the store is damaged"));
    assert!(set_aside(&data).is_empty());
}

/// The folders in which a node has kept damaged files.
fn set_aside(data: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("damaged-")).collect()
}

/// Zeroes 4 KiB in the middle of each of the store's files of that kind, but for the small ones. Tables of
/// the Raft log are spared: every start reads those, so damage there would hide whether the graph's is seen.
fn rot(data: &Path, extension: &str) {
    let holds_graph =
        |path: &PathBuf| fs::read(path).unwrap().windows(7).rev().take(4096).any(|name| name == b"default");
    let files = fs::read_dir(data.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let files = files.filter(|path| path.extension().is_some_and(|found| found == extension));
    let files = files.filter(|path| extension == "log" || holds_graph(path));
    let large = files.map(|path| (path.metadata().unwrap().len(), path)).filter(|file| file.0 > 100_000);
    let damage = |(length, path): (u64, _)| {
        fs::File::options().write(true).open(path)?.write_all_at(&[0; 4096], length / 2)
    };
    assert!(large.map(|file| damage(file).unwrap()).count() > 0, "there is no {extension} file to damage");
}

/// Damages a lone server's files of one kind, and starts it again. It must say so by itself, keep the damaged
/// files, and fail `liana status`. Returns how many of its 300 objects it refuses; it must have the others.
fn objects_refused_by_a_lone_server_after_damage(extension: &str, restarts: usize) -> usize {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let mut server = site.serve("");
    ledger.add(&mut Client::connect(&site.address()), 300);
    server.stop(Signal::KILL);
    // Each start turns the write-ahead log that it finds into tables.
    (0..restarts).for_each(|_| _ = site.serve("").stop(Signal::KILL));
    rot(&site.path("data"), extension);

    let mut refused = Vec::new();
    for start in 0..2 {
        let mut server = site.spawn(&format!("serve --data data --port {}", site.port));
        eventually("it names a remedy", || server.output().contains("liana recover"));
        assert!(start > 0 || server.output().contains("the store is damaged"));
        assert!(site.fail(&format!("status --connect {}", site.address())).contains("not healthy"));
        refused.push(ledger.count_refused(&mut Client::connect(&site.address())));
        server.stop(Signal::KILL);
    }
    assert!(!set_aside(&site.path("data")).is_empty());
    assert_eq!(refused[0], refused[1], "a restart hides nothing");
    refused[0]
}

#[test]
fn a_lone_server_with_damage_in_its_write_ahead_log_refuses_every_shard() {
    assert_eq!(objects_refused_by_a_lone_server_after_damage("log", 0), 300);
}

#[test]
fn a_lone_server_with_damage_in_a_table_refuses_the_shards_that_it_touches_and_serves_the_others() {
    let refused = objects_refused_by_a_lone_server_after_damage("sst", 1);
    assert!((1..200).contains(&refused), "{refused} objects are not one or two shards of the four");
}

#[test]
fn a_lone_server_loses_nothing_with_any_file_that_holds_no_rows() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let groups = [
        &["identity.toml", "synced-1", "store/CURRENT"][..],
        &["identity-copy.toml", "synced-2", "store/IDENTITY", "store/LOCK"],
        &["identity.toml", "identity-copy.toml", "shape.toml"],
    ];
    for (files, is_deleted) in groups.into_iter().flat_map(|files| [(files, false), (files, true)]) {
        let (mut server, mut db) = (site.serve(""), Client::connect(&site.address()));
        ledger.audit(&mut db).unwrap();
        ledger.add(&mut db, 10);
        server.stop(Signal::KILL);
        for path in files.iter().map(|name| site.path("data").join(name)) {
            if is_deleted { fs::remove_file(path) } else { fs::write(path, [0xa5; 100]) }.unwrap();
        }
    }
    let _server = site.serve("");
    ledger.audit(&mut Client::connect(&site.address())).unwrap();
    assert!(set_aside(&site.path("data")).is_empty());
}

#[test]
fn the_scrub_finds_damage_that_nobody_reads_and_only_the_shards_that_it_touches_are_rebuilt() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let (dev, victim) = (Dev::start(&site, &["a"], 0, "--followers 1"), "a-leader-1");
    ledger.add(&mut dev.client("a"), 600);
    dev.fault(&format!("kill {victim}"));
    dev.fault(&format!("start {victim}"));
    dev.await_ready(victim);
    rot(&dev.data(victim), "sst");

    eventually("a replica is repaired", || dev.log(victim).contains("has been repaired"));
    dev.await_ready(victim);
    let metric = |name| scrape(&dev.node(victim).http, name);
    eventually("the scrub finishes", || metric("liana_scrub_completed_timestamp_seconds") > 0);
    assert!(metric("liana_store_repairs_total") == 1 && metric("liana_scrub_bytes_total") > 0);
    assert!(dev.log(victim).matches("the replica is damaged").count() <= 2);
    ledger.audit(&mut dev.client("a")).unwrap();
}

/// Harms the disk of one voter of three, after the log has been truncated. In the end that voter alone
/// must be able to answer for every write, and its log must have the clue.
fn a_voter_is_rebuilt_by_snapshot(clue: &str, harm: impl Fn(&Dev, &Path)) {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--followers 1 --shards 1");
    let (mut db, victim) = (dev.client("a"), "a-leader-1");
    let megabyte = "x".repeat(1 << 20);
    (0..50).for_each(|_| _ = db.insist(&format!("OBJ.PUT 1000000 filler {megabyte}")));
    ledger.add(&mut db, 1000);

    dev.fault(&format!("kill {victim}"));
    harm(&dev, &dev.data(victim));
    dev.fault(&format!("start {victim}"));
    ledger.add(&mut db, 50);
    // Damage in a table is found when it is read, and a follower that starts afresh reads everything.
    let read_from_victim = || {
        dev.await_ready(victim);
        for action in ["pause a-leader-2", "pause a-leader-3", "kill a-follower-1", "start a-follower-1"] {
            dev.fault(action);
        }
        let audit = ledger.audit(&mut dev.client("a"));
        dev.fault("resume a");
        audit.is_ok()
    };
    eventually("it has every write", read_from_victim);
    assert!(dev.log(victim).contains("installed a snapshot") && dev.log(victim).contains(clue));
}

#[test]
fn an_empty_disk_is_rebuilt() {
    a_voter_is_rebuilt_by_snapshot("", |_, data| fs::remove_dir_all(data).unwrap());
}

/// Leaves the voter stopped, soon after it has ingested a snapshot.
fn rebuild_and_kill(dev: &Dev, data: &Path) {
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
        files
            .filter(|path| path.to_string_lossy().contains("MANIFEST"))
            .for_each(|path| fs::remove_file(path).unwrap());
    });
}

#[test]
fn damage_in_the_middle_of_the_write_ahead_log_is_noticed_and_rebuilt() {
    a_voter_is_rebuilt_by_snapshot("the store is damaged", |_, data| rot(data, "log"));
}

#[test]
fn damage_in_a_table_is_noticed_and_rebuilt() {
    a_voter_is_rebuilt_by_snapshot("the store is damaged", |dev, data| {
        dev.fault("start a-leader-1");
        dev.await_ready("a-leader-1");
        dev.fault("kill a-leader-1");
        rot(data, "sst");
    });
}

#[test]
fn a_disk_does_not_grow_with_what_was_ever_written() {
    let site = Site::new();
    let (_server, mut db) = (site.serve(""), Client::connect(&site.address()));
    let write = format!("OBJ.PUT 1 filler {}", "x".repeat(1 << 20));
    (0..1500).for_each(|_| _ = db.insist(&write));
    let megabytes = || {
        let files = fs::read_dir(site.path("data/store")).unwrap();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum::<u64>() >> 20
    };
    eventually("1,500 MiB of writes take less than 600", || megabytes() < 600);
}
