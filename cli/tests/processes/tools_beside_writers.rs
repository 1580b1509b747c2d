//! A tool never overwrites what a client has written between the tool's read and its write.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::spawn;

use crate::harness::{Client, List, TestEnv};

/// Returns an address of the follower, at which `write` is made just before each `LINK.ADD` is passed on.
pub fn overtaking_each_add(follower: String, write: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    spawn(move || {
        for mut tool in listener.incoming().flatten() {
            let (mut server, mut db) = (TcpStream::connect(&follower).unwrap(), Client::connect(&follower));
            let (mut replies, mut back) = (server.try_clone().unwrap(), tool.try_clone().unwrap());
            spawn(move || std::io::copy(&mut replies, &mut back));
            spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length @ 1..) = tool.read(&mut buffer) {
                    let commands = String::from_utf8_lossy(&buffer[..length]);
                    if commands.contains("LINK.ADD") && commands.contains("TIME") {
                        db.write_with_retries(write);
                    }
                    server.write_all(&buffer[..length]).unwrap();
                }
            });
        }
    });
    address
}

#[test]
fn an_import_that_keeps_what_exists_keeps_a_link_that_is_added_after_it_has_looked() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let address = overtaking_each_add(env.address(), "LINK.ADD 2 fans 1 TIME 9 DATA new");
    fs::write(env.path("likes.csv"), "id1,id2,time,data\n1,2,5,old\n").unwrap();
    env.run(&format!("import --connect {address} --links likes --inverse fans --keep-existing likes.csv"));
    let (_, _, likes): List = Client::connect(&env.address()).call("LINK.RANGE 1 likes 0 9 FRESH");
    assert_eq!(likes, [(2, 9, "new".into())]);
}
