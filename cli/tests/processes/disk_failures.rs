//! Disks that fill up, fail to sync or lose power.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{
    Client, DevCluster, RecordedWrites, TestEnv, break_disk, eventually, incompressible, lose_unsynced,
    quarantine_folders, record_syncs, repair_disk, scrape, wait_for,
};

/// Writes until five refusals have named the disk as their reason. No write may be acknowledged meanwhile.
#[track_caller]
fn await_refusals(writes: &mut RecordedWrites, db: &mut Client) {
    let mut names_the_disk =
        || writes.try_write(db).expect("a false acknowledgment").contains("cannot write to its disk");
    for _ in 0..5 {
        eventually("a clear refusal", &mut names_the_disk);
    }
}

fn a_standalone_server_refuses_writes_until_the_disk_is_repaired(fault: &str) {
    let env = TestEnv::with_fault_injection();
    let mut writes = RecordedWrites::default();
    fs::create_dir(env.path("data")).unwrap();
    let mut server = env.serve("");
    let mut db = Client::connect(&env.address());
    writes.write_objects(&mut db, 50);

    break_disk(&env.path("data"), fault);
    await_refusals(&mut writes, &mut db);
    writes.verify(&mut db).expect("reads go on");
    eventually("the node logs it", || server.output().contains("takes no writes until"));

    repair_disk(&env.path("data"), fault);
    writes.write_objects(&mut db, 50);
    server.stop(Signal::KILL);
    let _server = env.serve("");
    writes.verify(&mut Client::connect(&env.address())).unwrap();
}

#[test]
fn a_full_disk_ends_in_clear_refusals() {
    a_standalone_server_refuses_writes_until_the_disk_is_repaired("full");
}

#[test]
fn a_failed_sync_ends_in_clear_refusals() {
    a_standalone_server_refuses_writes_until_the_disk_is_repaired("nosync");
}

/// Each round writes more than the Raft log's buffer holds. The large writes at its end leave a flush or a compaction
/// running when the power is cut.
#[test]
fn a_standalone_server_keeps_every_acknowledged_write_through_power_cuts() {
    let env = TestEnv::with_fault_injection();
    let mut writes = RecordedWrites::default();
    let data = env.path("data");
    let filler = format!("OBJ.PUT 1000000 filler {}", "x".repeat(1 << 20));
    fs::create_dir(&data).unwrap();
    record_syncs(&data);
    for megabytes in [0, 4, 45, 300] {
        let mut server = env.serve("");
        let mut db = Client::connect(&env.address());
        writes.verify(&mut db).unwrap();
        writes.write_objects(&mut db, 1200);
        for _ in 0..megabytes {
            db.write_with_retries(&filler);
        }
        writes.write_objects(&mut db, 1);
        server.stop(Signal::KILL);
        lose_unsynced(&data);
    }
    let _server = env.serve("");
    writes.verify(&mut Client::connect(&env.address())).unwrap();
}

/// Otherwise a power cut that also damaged the end of the log would lose the last writes without a trace.
#[test]
fn a_standalone_server_syncs_its_synced_position_before_each_acknowledgment() {
    let env = TestEnv::with_fault_injection();
    fs::create_dir(env.path("data")).unwrap();
    record_syncs(&env.path("data"));
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let syncs = || fs::read_to_string(env.path("data.synced")).unwrap().matches("/synced-").count();
    for id in 0..50 {
        let before = syncs();
        db.write_with_retries(&format!("OBJ.PUT {id} item data"));
        assert!(syncs() > before);
    }
}

/// Otherwise a write would wait for both syncs of the commit before it.
#[test]
fn the_log_is_synced_again_while_the_synced_position_is_and_no_write_is_acknowledged_meanwhile() {
    let env = TestEnv::with_fault_injection();
    let data = env.path("data");
    fs::create_dir(&data).unwrap();
    record_syncs(&data);
    let _server = env.serve("");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 item first");
    break_disk(&data, "held");
    wait_for("a sync of the position", || fs::metadata(env.path("data.held")).ok().filter(|it| it.len() > 0));

    let log_syncs = || fs::read_to_string(env.path("data.synced")).unwrap().matches(".log").count();
    let mut writer = TcpStream::connect(env.address()).unwrap();
    let before = log_syncs();
    wait_for("two more syncs of the log", || {
        writer.write_all(b"OBJ.PUT 1 item later\r\n").unwrap();
        (log_syncs() >= before + 2).then_some(())
    });
    let mut reply = String::new();
    BufReader::new(writer).read_line(&mut reply).unwrap();
    assert!(reply.starts_with('-'), "{reply}");
    repair_disk(&data, "held");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 item last");
}

/// Otherwise a write would wait for three slow syncs. A power cut can then leave the log behind the position.
#[test]
fn a_slow_disk_saves_the_synced_position_during_the_logs_sync_and_restores_the_log_from_it() {
    let env = TestEnv::with_fault_injection();
    let (data, mut writes) = (env.path("data"), RecordedWrites::default());
    fs::create_dir(&data).unwrap();
    record_syncs(&data);
    let mut server = env.serve("");
    let mut db = Client::connect(&env.address());
    writes.write_objects(&mut db, 10);
    break_disk(&data, "slow");
    writes.write_objects(&mut db, 4);
    break_disk(&data, "stuck");
    let mut writer = TcpStream::connect(env.address()).unwrap();
    writer.write_all(b"OBJ.PUT 1000000 item unacknowledged\r\n").unwrap();
    wait_for("the position is saved while the log's sync is stuck", || {
        let syncs = fs::read_to_string(env.path("data.synced")).unwrap();
        syncs.split_once("0 stuck")?.1.contains("/synced-").then_some(())
    });
    server.stop(Signal::KILL);
    repair_disk(&data, "slow");
    repair_disk(&data, "stuck");

    lose_unsynced(&data);
    let server = env.serve("");
    eventually("the log is restored from the copy", || {
        server.output().split_once("restored_batches=").is_some_and(|(_, count)| !count.starts_with('0'))
    });
    writes.verify(&mut Client::connect(&env.address())).unwrap();
    assert!(quarantine_folders(&data).is_empty());
}

/// One power cut may damage the end of the log on every voter, so none may count on the others to notice.
#[test]
fn a_majority_of_voters_syncs_its_synced_position_before_each_acknowledgment() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let leaders = ["a-leader-1", "a-leader-2", "a-leader-3"];
    for leader in leaders {
        dev.fault(&format!("kill {leader}"));
        record_syncs(&dev.data_folder(leader));
        dev.fault(&format!("start {leader}"));
        dev.await_ready(leader);
    }
    let mut db = dev.client("a");
    let syncs = |leader: &str| {
        let record = dev.data_folder(leader).with_extension("synced");
        fs::read_to_string(record).unwrap().matches("/synced-").count()
    };
    for id in 0..50 {
        let before = leaders.map(syncs);
        db.write_with_retries(&format!("OBJ.PUT {id} item data"));
        assert!(
            leaders.into_iter().zip(before).filter(|&(leader, before)| syncs(leader) > before).count() >= 2
        );
    }
}

/// A small file system that is unmounted when dropped.
pub struct Volume(pub PathBuf);

impl Volume {
    #[track_caller]
    pub fn mount(&self, options: &str) {
        let mount = Command::new("mount").args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(&self.0).output();
        let is_mounted = mount.is_ok_and(|mount| mount.status.success());
        assert!(is_mounted, "cannot mount a tmpfs: this test needs root");
    }

    /// Takes whatever a compaction has freed since the volume was filled, because a server with room is right to accept
    /// writes. The server is again left with only the space of its reserve, whether or not it has released that.
    fn fill_again(&self) {
        const RESERVE: u64 = 8 << 20;
        let held = fs::metadata(self.0.join("data/reserve")).map_or(0, |reserve| reserve.len());
        let volume = rustix::fs::statvfs(&self.0).unwrap();
        let freed = (volume.f_bavail * volume.f_frsize + held).saturating_sub(RESERVE);
        let mut filler = fs::File::options().append(true).open(self.0.join("filler")).unwrap();
        _ = filler.write_all(&vec![1; freed as usize]);
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// Unlike an injected fault, a real disk fills in the middle of a write, and the node's log file cannot grow either.
#[test]
fn a_real_file_system_that_fills_up_loses_nothing_and_is_used_again_once_it_has_grown() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let volume = Volume(env.path(DevCluster::DIR).join("a-leader-1"));
    fs::create_dir_all(&volume.0).unwrap();
    volume.mount("size=8m");
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let mut db = dev.client("a");
    // The next line of the log will need a new page.
    let log = fs::File::options().write(true).open(volume.0.join("log")).unwrap();
    log.set_len(64 << 10).unwrap();
    // A compaction may make room after a refusal, and the node is then right to acknowledge writes again. Those must
    // survive the kill, as all others must.
    let mut refusals_in_a_row = 0;
    eventually("five clear refusals with no acknowledgment between them", || {
        loop {
            let Some(error) = writes.try_write(&mut db) else {
                refusals_in_a_row = 0;
                continue;
            };
            refusals_in_a_row += usize::from(error.contains("cannot write to its disk"));
            return refusals_in_a_row == 5;
        }
    });

    dev.fault("kill a");
    volume.mount("remount,size=9m");
    dev.fault("start a");
    let mut db = dev.client("a");
    wait_for("reads go on", || writes.verify(&mut db).ok());
    volume.mount("remount,size=400m");
    writes.write_objects(&mut db, 500);
    writes.verify(&mut db).unwrap();
}

/// Fills a standalone server's disk, by writes or with another file. Then takes a backup, and deletes most of the data.
/// Returns the server's log.
fn a_backup_and_deletes_work_on_a_full_disk(
    size: &str,
    flags: &str,
    is_filled_by_another_file: bool,
) -> String {
    let env = TestEnv::new();
    let volume = Volume(env.path("volume"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount(size);
    let server = env.spawn(&format!("serve --data volume/data --port {} {flags}", env.port)).await_ready();
    let mut db = Client::connect(&env.address());
    let put = |id: u64| format!("OBJ.PUT {id} item {}", incompressible((0..4096).map(|n| id * 4096 + n)));
    let mut last_id = 0;
    eventually("the disk is nearly full", || {
        while last_id < 400 || !is_filled_by_another_file {
            if let Err(error) = db.try_call::<redis::Value>(&put(last_id + 1)) {
                // The disk can be nearly full for a moment while compactions lag. If the load ended there, and the other
                // file took their garbage's space, deleting all of the objects might not make enough room.
                return !is_filled_by_another_file && error.to_string().contains("takes only deletes");
            }
            last_id += 1;
        }
        true
    });
    if is_filled_by_another_file {
        assert!(fs::write(volume.0.join("filler"), vec![1; 64 << 20]).is_err());
        eventually("only deletes are taken", || match db.try_call::<redis::Value>(&put(0)) {
            Ok(_) => {
                volume.fill_again();
                false
            }
            Err(error) => error.to_string().contains("takes only deletes"),
        });
    }

    env.run(&format!("backup backup --connect {}", env.address()));
    for id in 2..=last_id {
        db.write_with_retries(&format!("OBJ.DEL {id}"));
    }
    (2..last_id / 5).for_each(|id| _ = db.write_with_retries(&put(id)));
    assert!(put(1).ends_with(&db.data(1).unwrap()));
    server.output()
}

#[test]
fn deletes_make_room_on_a_disk_that_writes_have_filled() {
    a_backup_and_deletes_work_on_a_full_disk("size=64m", "", false);
}

#[test]
fn deletes_make_room_on_a_disk_that_another_program_has_filled() {
    a_backup_and_deletes_work_on_a_full_disk("size=64m", "--feed-size 0", true);
}

/// The store is a scale model, whose buffers grow from 32 MiB of tables. Unlike a real one, it is nearly full before they shrink.
#[test]
fn deletes_make_room_on_a_disk_that_writes_have_filled_under_grown_buffers() {
    let log =
        a_backup_and_deletes_work_on_a_full_disk("size=256m", "--memory 32MiB --store-scale 1024", false);
    assert!(log.contains("resized the write buffers growth=2"), "{log}");
}

/// The store is a scale model, whose buffers grow from 32 MiB of tables and shrink at 32 MiB of free space.
#[test]
fn a_store_whose_buffers_have_grown_takes_deletes_and_heals_when_another_program_fills_its_disk() {
    let env = TestEnv::new();
    let volume = Volume(env.path("volume"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount("size=256m");
    let model = format!("serve --data volume/data --port {} --memory 32MiB --store-scale 1024", env.port);
    let mut server = env.spawn(&model).await_ready();
    let mut db = Client::connect(&env.address());
    let put = |id: u64| format!("OBJ.PUT {id} item {}", incompressible((0..4096).map(|n| id * 4096 + n)));
    let http = db.http_addresses("leader").remove(0);
    let mut last_id = 0;
    while !server.output().contains("resized the write buffers growth=2") {
        // The graph's tables must reach 32 MiB, but not twice that. This figure has the logs' tables too, so it only slows the writes.
        if scrape(&http, "liana_store_bytes") - scrape(&http, "liana_feed_table_bytes") >= 36 << 20 {
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
        last_id += 1;
        assert!(last_id < 2000, "the buffers have not grown");
        db.write_with_retries(&put(last_id));
    }

    assert!(fs::write(volume.0.join("filler"), vec![1; 256 << 20]).is_err());
    eventually("the buffers shrink", || {
        volume.fill_again();
        // If the filler has made a write fail, the store is opened again. It then names its buffers only if they are not the usual.
        let output = server.output();
        let since_reopening = output.rsplit_once("the disk works again").map(|(_, rest)| rest);
        output.contains("resized the write buffers growth=1")
            || since_reopening
                .is_some_and(|it| it.contains("link up") && !it.contains("resized the write buffers"))
    });
    (2..=last_id / 2).for_each(|id| _ = db.write_with_retries(&format!("OBJ.DEL {id}")));
    fs::remove_file(volume.0.join("filler")).unwrap();
    db.write_with_retries(&put(0));

    server.stop(Signal::KILL);
    let _server = env.spawn(&model).await_ready();
    let mut db = Client::connect(&env.address());
    assert!((last_id / 2 + 1..=last_id).chain([0, 1]).all(|id| put(id).ends_with(&db.data(id).unwrap())));
    assert!((2..=last_id / 2).all(|id| db.data(id).is_none()));
}

/// A scale model of a disk of 8 GiB, the smallest that gets the usual buffers. Two levels of those would not fit its headroom.
#[test]
fn deleting_a_quarter_frees_it_on_a_disk_that_is_small_for_its_buffers_and_that_disk_never_fills() {
    let env = TestEnv::new();
    let volume = Volume(env.path("volume"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount("size=256m");
    let model = format!("serve --data volume/data --port {} --memory 192MiB --store-scale 32", env.port);
    let server = env.spawn(&format!("{model} --feed-size 0")).await_ready();
    let mut db = Client::connect(&env.address());
    let put = |id: u64| format!("OBJ.PUT {id} item {}", incompressible((0..4096).map(|n| id * 4096 + n)));
    let http = db.http_addresses("leader").remove(0);
    let mut last_id = 0;
    eventually("the objects fill the disk", || {
        while db.try_call::<redis::Value>(&put(last_id + 1)).is_ok() {
            last_id += 1;
        }
        scrape(&http, "liana_store_bytes") > 172 << 20
    });

    (1..=last_id).filter(|id| id % 13 < 3).for_each(|id| _ = db.write_with_retries(&format!("OBJ.DEL {id}")));
    // The disk is nearly full at 192 MiB, so these fit only in the place of the deleted ones.
    (1..=last_id / 6).for_each(|n| _ = db.write_with_retries(&put(last_id + n)));
    assert!((1..=last_id).step_by(7).all(|id| db.data(id).is_none() == (id % 13 < 3)));
    assert!(!server.output().contains("the disk failed"), "{}", server.output());
}

#[test]
fn a_block_that_would_fill_a_small_disk_as_it_is_applied_is_refused_and_its_parts_are_not() {
    const LINKS: u64 = 400;
    let env = TestEnv::new();
    let volume = Volume(env.path("volume"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount("size=96m");
    let server =
        env.spawn(&format!("serve --data volume/data --port {} --feed-size 0", env.port)).await_ready();
    let mut db = Client::connect(&env.address());
    ["draft", "sent"].iter().for_each(|kind| _ = db.call::<redis::Value>(&format!("LINK.DEFINE {kind}")));
    for id in 0..LINKS {
        let data = incompressible((0..4000).map(|n| id * 4096 + n));
        eventually("the link is added", || {
            db.try_call::<redis::Value>(&format!("LINK.ADD 1 draft {id} DATA {data}")).is_ok()
        });
    }
    let mut retype = |ids: std::ops::Range<u64>| {
        db.block::<redis::Value>(ids.map(|id| format!("LINK.RETYPE 1 draft {id} sent")))
    };

    assert!(retype(0..LINKS).is_err_and(|error| error.to_string().contains("without filling it")));
    eventually("a small block is taken", || retype(0..20).is_ok());
    assert!(!server.output().contains("the disk failed"), "{}", server.output());
}

#[test]
fn writes_succeed_with_one_failed_disk_of_three_and_are_refused_with_two() {
    let env = TestEnv::with_fault_injection();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let mut db = dev.client("a");
    let [one, two] = ["a-leader-1", "a-leader-2"].map(|node| dev.data_folder(node));
    writes.write_objects(&mut db, 50);
    break_disk(&one, "nosync");
    writes.write_objects(&mut db, 50);
    break_disk(&two, "full");
    await_refusals(&mut writes, &mut db);

    repair_disk(&one, "nosync");
    repair_disk(&two, "full");
    writes.write_objects(&mut db, 50);
    writes.verify(&mut db).unwrap();
}

#[test]
fn a_leader_waits_for_a_new_disk_that_is_full_and_does_not_call_it_damaged() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let data = dev.data_folder("a-leader-1");
    dev.fault("kill a-leader-1");
    fs::remove_dir_all(data.join("store")).unwrap();
    break_disk(&data, "full");
    dev.fault("start a-leader-1");
    eventually("the leader logs the failure", || dev.log("a-leader-1").contains("takes no writes until"));
    RecordedWrites::default().write_objects(&mut dev.client("a"), 50);

    repair_disk(&data, "full");
    dev.await_ready("a-leader-1");
    let log = dev.log("a-leader-1");
    assert!(log.contains("the store is missing") && !log.contains("the store is damaged"));
    assert!(quarantine_folders(&data).is_empty());
}

#[test]
fn overwritten_data_does_not_accumulate_on_disk() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let write = format!("OBJ.PUT 1 filler {}", "x".repeat(1 << 20));
    for _ in 0..1500 {
        db.write_with_retries(&write);
    }
    let megabytes = || {
        let files = fs::read_dir(env.path("data/store")).unwrap();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum::<u64>() >> 20
    };
    eventually("1,500 MiB of writes take less than 600", || megabytes() < 600);
}

/// Mounts a small disk for the data of [`TestEnv::serve`].
fn small_disk(env: &TestEnv, options: &str) -> Volume {
    let volume = Volume(env.path("data"));
    fs::create_dir_all(&volume.0).unwrap();
    volume.mount(options);
    volume
}

#[test]
fn a_bulk_load_of_small_objects_that_fit_the_disk_is_made() {
    let env = TestEnv::new();
    let _volume = small_disk(&env, "size=110m");
    let _server = env.serve("--threads 2");
    let rows = (0..2_000_000).map(|n| format!("{},u{n}\n", n + 1000));
    fs::write(env.path("rows.csv"), String::from("id,data\n") + &String::from_iter(rows)).unwrap();
    env.run(&format!("import --bulk --objects user rows.csv --connect {}", env.address()));
    assert_eq!(Client::connect(&env.address()).data("1007 FRESH").unwrap(), "u7");
}

/// Random rows take as much room when they are staged as in tables, and here that is more than the whole disk.
#[test]
fn a_bulk_load_that_would_fill_the_disk_as_it_is_staged_is_abandoned_and_its_room_is_freed() {
    let env = TestEnv::new();
    let _volume = small_disk(&env, "size=200m");
    let _server = env.serve("--threads 2");
    let noise = || String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(1000));
    let rows = (1000..221_000).map(|id| format!("{id},{}\n", noise()));
    fs::write(env.path("rows.csv"), String::from("id,data\n") + &String::from_iter(rows)).unwrap();
    let refusal =
        env.run_failing(&format!("import --bulk --objects doc rows.csv --connect {}", env.address()));
    assert!(refusal.contains("the load's tables need"), "{refusal}");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 post new");
}

/// Together the documents compress to almost nothing, but a block of a table holds only one or two.
#[test]
fn a_bulk_load_of_similar_documents_that_would_fill_the_disk_is_abandoned() {
    let env = TestEnv::new();
    let _volume = small_disk(&env, "size=200m");
    let _server = env.serve("--threads 2");
    let word = |n: u64| format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20);
    let fields = String::from_iter((1..=64).map(|n| format!(r#","{}":"{}""#, word(n), word(n + 100))));
    let rows = (1000..201_000).map(|id| format!("{{\"id\":{id}{fields}}}\n"));
    fs::write(env.path("rows.jsonl"), String::from_iter(rows)).unwrap();
    let refusal =
        env.run_failing(&format!("import --bulk --objects settings rows.jsonl --connect {}", env.address()));
    assert!(refusal.contains("the load's tables need"), "{refusal}");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 post new");
}

#[test]
fn a_bulk_load_whose_tables_would_fill_the_disk_is_abandoned_and_a_smaller_one_is_made() {
    let env = TestEnv::new();
    let _volume = small_disk(&env, "size=128m");
    let _server = env.serve("");
    let mut db = crate::harness::Client::connect(&env.address());
    db.write("OBJ.PUT 1 post old");
    let import = |users: u64| {
        let links = (0..users * 2000).map(|n| format!("{},{}\n", 1_000_000 + n / 2000, 2_000_000 + n % 2000));
        fs::write(env.path("rows.csv"), String::from("id1,id2\n") + &String::from_iter(links)).unwrap();
        format!("import --bulk --links likes --inverse liked_by rows.csv --connect {}", env.address())
    };
    // These tables need 125 MiB, which is less than the disk, but more than is free even once a flush has freed the staging's log.
    let refusal = env.run_failing(&import(2050));
    assert!(
        refusal.contains("nothing was loaded") && refusal.contains("the load's tables need"),
        "{refusal}"
    );
    assert_eq!(db.data("1 FRESH").unwrap(), "old");
    env.run(&import(50));
}
