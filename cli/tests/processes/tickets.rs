//! The exact bytes that a connection gets after `CLIENT TICKETS`.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::{DevCluster, TIMEOUT, TestEnv};

/// Sends the commands, and returns what comes up to `end`.
fn exchange(socket: &mut TcpStream, commands: &str, end: &str) -> String {
    socket.write_all(commands.as_bytes()).unwrap();
    let mut received = String::new();
    let mut byte = [0];
    while !received.ends_with(end) {
        socket.read_exact(&mut byte).unwrap_or_else(|error| panic!("{error} after {received:?}"));
        received.push(byte[0].into());
    }
    received
}

#[test]
fn a_hit_overtakes_a_miss_whose_answer_is_pushed_even_after_quit() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing");
    let mut db = dev.client("a");
    db.write_with_retries("OBJ.PUT 1 user alice");
    db.await_data(1, "alice");
    let socket = &mut TcpStream::connect(env.address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();

    assert!(exchange(socket, "CLIENT TICKETS\r\n", "\r\n").contains("need HELLO 3"));
    exchange(socket, "HELLO 3\r\nCLIENT TICKETS\r\n", "+OK\r\n");
    assert!(exchange(socket, "HELLO 2\r\n", "\r\n").contains("need HELLO 3"));

    dev.fault("pause a-leader-1");
    assert_eq!(exchange(socket, "OBJ.GET 2\r\n", "\r\n"), ":1\r\n");
    assert!(exchange(socket, "OBJ.GET 1\r\n", "alice\r\n").starts_with("*3\r\n"));
    assert_eq!(exchange(socket, "QUIT\r\n", "\r\n"), "+OK\r\n");
    dev.fault("resume a-leader-1");
    let mut rest = String::new();
    socket.read_to_string(&mut rest).unwrap();
    assert_eq!(rest, ">3\r\n+ticket\r\n:1\r\n_\r\n");
}
