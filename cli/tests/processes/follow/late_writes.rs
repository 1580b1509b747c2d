//! The network delivers a write of `liana follow` after later ones.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::thread::spawn;

use super::Migration;
use crate::harness::TestEnv;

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
