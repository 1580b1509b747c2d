//! A standalone server is killed under load and loses RocksDB's list of files, so none of its copies can be verified.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::process::Signal;

use crate::harness::{Client, Process, TestEnv, eventually, wait_for};

/// The lines of the files that recoveries have saved, each of which must begin with a warning.
pub fn saved_writes(env: &TestEnv) -> Vec<serde_json::Value> {
    let mut lines = Vec::new();
    for file in fs::read_dir(env.path("data/unapplied-writes")).unwrap() {
        let text = fs::read_to_string(file.unwrap().path()).unwrap();
        assert!(text.lines().next().unwrap().contains("may have been refused"));
        lines.extend(
            text.lines().skip(1).map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()),
        );
    }
    lines
}

/// Sends blocks across shards, and writes that are refused, until the server dies. Returns the ids that were acknowledged.
fn write_until_killed(address: &str, next: &AtomicU64) -> Vec<u64> {
    let (mut db, mut acknowledged) = (Client::connect(address), Vec::new());
    loop {
        let id = next.fetch_add(2, Relaxed);
        if db.block::<redis::Value>([id, id + 1].map(|id| format!("OBJ.PUT {id} item {id}"))).is_err() {
            return acknowledged;
        }
        acknowledged.extend([id, id + 1]);
        assert!(db.try_call::<redis::Value>(&format!("OBJ.PUT {id} item refused IFVERSION 0")).is_err());
    }
}

#[test]
fn a_salvaged_server_waits_out_its_keys_and_keeps_or_lists_every_acknowledged_write() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let (address, next) = (env.address(), AtomicU64::new(1));
    let acknowledged = std::thread::scope(|scope| {
        let writers = [(); 8].map(|()| scope.spawn(|| write_until_killed(&address, &next)));
        eventually("the writers are busy", || next.load(Relaxed) > 600);
        server.stop(Signal::KILL);
        writers.map(|writer| writer.join().unwrap()).concat()
    });
    let current = fs::read_to_string(env.path("data/store/CURRENT")).unwrap();
    fs::remove_file(env.path("data/store").join(current.trim())).unwrap();

    let _server = env.spawn(&format!("serve --data data --port {}", env.port));
    let recover = |flags: &str| {
        let command = format!("recover --connect {address} {flags}");
        Process::spawn(&env.path(""), &command, &[("LIANA_ALLOW_DUPLICATES", "false")])
    };
    let outcome = |mut process: Process| (process.wait().success(), process.output());
    let shards = wait_for("every shard is lost", || {
        let listing: serde_json::Value = serde_json::from_str(&outcome(recover("--json")).1).ok()?;
        listing["catalog_shard"].as_u64().filter(|&last| !listing["lost"][last as usize].is_null())
    });

    fs::write(env.path("data/unapplied-writes"), "in the way").unwrap();
    let (is_done, output) = outcome(recover("--all --accept-loss --allow-duplicates"));
    assert!(!is_done && output.contains("cannot save the unapplied writes"), "{output}");
    fs::remove_file(env.path("data/unapplied-writes")).unwrap();

    let mut waiting = recover("--all --accept-loss");
    eventually("the command waits", || waiting.output().contains("may have lost ONCE keys"));
    waiting.stop(Signal::KILL);
    assert_eq!(Client::connect(&address).error_code("OBJ.GET 1"), "UNAVAILABLE");

    let (is_done, output) = outcome(recover("--all --accept-loss --allow-duplicates"));
    assert!(is_done && output.contains("data/unapplied-writes"), "{output}");
    let unapplied = saved_writes(&env).into_iter().filter(|line| line["was_applied"] != true);
    let listed: Vec<_> = unapplied.flat_map(|line| line["writes"].as_array().unwrap().clone()).collect();
    let mut db = Client::connect(&address);
    for id in acknowledged.iter().map(u64::to_string) {
        match db.data(&id) {
            Some(data) => assert_eq!(data, id),
            None => assert!(
                listed.iter().any(|write| write["id"] == id && write["data"] == id),
                "{id} is lost silently"
            ),
        }
    }
    for shard in 0..shards {
        let changes: Vec<redis::Value> = db.call(&format!("XRANGE changes:{shard} - +"));
        assert_eq!(changes, [], "a part was delivered again");
    }
}
