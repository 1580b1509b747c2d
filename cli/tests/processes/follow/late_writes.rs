//! The network delivers a write of `liana follow` after later ones.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::thread::spawn;

use redis::{InfoDict, Value};

use super::Migration;
use crate::harness::{DevCluster, TestEnv, eventually, shift_clock};

/// Returns an address of the follower. A connection to it falls silent at a write that has the word "delayed", and is
/// handed over with the bytes that it has kept back.
fn delaying_proxy(follower: String) -> (String, Receiver<(TcpStream, Vec<u8>)>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, delayed) = channel();
    let own_address = address.clone();
    spawn(move || {
        for mut tool in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&follower).unwrap();
            let (mut replies, mut back) = (server.try_clone().unwrap(), tool.try_clone().unwrap());
            // The tool asks for the followers' addresses, and must be told the proxy's.
            let [real, own] = [&follower, &own_address].map(|it| format!("${}\r\n{it}\r\n", it.len()));
            spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length @ 1..) = replies.read(&mut buffer) {
                    _ = match str::from_utf8(&buffer[..length]) {
                        Ok(text) => back.write_all(text.replace(&real, &own).as_bytes()),
                        Err(_) => back.write_all(&buffer[..length]),
                    };
                }
            });
            let sender = sender.clone();
            spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length @ 1..) = tool.read(&mut buffer) {
                    if String::from_utf8_lossy(&buffer[..length]).contains("delayed") {
                        _ = sender.send((server, buffer[..length].to_vec()));
                        return;
                    }
                    server.write_all(&buffer[..length]).unwrap();
                }
            });
        }
    });
    (address, delayed)
}

#[test]
fn a_write_that_arrives_after_a_new_copy_does_not_bring_its_deleted_row_back() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    let delayed;
    (migration.connect, delayed) = delaying_proxy(env.address());
    let first_run = migration.follow("");
    migration.sql("INSERT INTO users (bio) VALUES ('delayed')");
    let (connection, write) = delayed.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    drop((first_run, connection));

    migration.connect = env.address();
    migration.sql("DELETE FROM users");
    let _second_run = migration.follow("--copy-again");
    let mut connection = TcpStream::connect(env.address()).unwrap();
    connection.write_all(&write).unwrap();
    connection.read_exact(&mut [0]).unwrap();
    migration.assert_same_data();
}

#[test]
fn each_batch_raises_the_fence_although_the_checkpoints_versions_are_an_hour_ahead() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let shift_clocks =
        |to| dev.cluster.nodes.iter().for_each(|it| shift_clock(&dev.data_folder(&it.name), to));
    let (migration, mut db) = (Migration::new(&env), dev.client("a"));
    let _follow = migration.follow("");
    env.run(&format!("export --connect {} --objects postgres_checkpoint --no-header id.csv", env.address()));
    let checkpoint = std::fs::read_to_string(env.path("id.csv")).unwrap();
    let checkpoint = checkpoint.split(',').next().unwrap();
    let shards = db.call::<InfoDict>("INFO").get::<u16>("shards").unwrap();
    let (its_shard, ..): (u16, Value, Value) = db.call(&format!("LOCATE {checkpoint}"));

    // Only a shard that is written while the clock is fast gets ahead.
    let mut version_of = |shard| db.write_with_retries(&format!("SHARD.RESERVE {shard} 0")).1;
    let ahead = version_of(its_shard) + 3_000_000_000;
    shift_clocks(3600);
    eventually("the versions follow the clock", || version_of(its_shard) > ahead);
    shift_clocks(0);

    let add_users = "INSERT INTO users (karma) SELECT generate_series(1, 1000)";
    migration.commit(add_users);
    let (version, ..): (u64, String, String) = db.call(&format!("OBJ.GET {checkpoint} FRESH"));
    migration.commit(add_users);
    for shard in 0..shards {
        let (fence, ..) = db.write(&format!("SHARD.FENCE {shard} {checkpoint} 1"));
        assert!(fence > version, "shard {shard} would take a write of the batch before");
    }
}
