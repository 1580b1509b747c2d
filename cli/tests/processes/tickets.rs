//! The exact bytes of inline commands, and of the replies after `CLIENT TICKETS`, `CLIENT ABSENCES` and `CLIENT UNORDERED`.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::{Client, DevCluster, TIMEOUT, TestEnv};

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

#[test]
fn an_absent_object_has_a_version_only_on_request_whether_it_is_a_hit_or_a_miss() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write_with_retries("OBJ.PUT 1 user alice");
    let (_, deleted_at, _) = db.write("OBJ.DEL 1");
    db.call::<()>("CLIENT ABSENCES");
    let replies: [(u64, Option<String>, Option<String>); 2] = ["OBJ.GET 1"; 2].map(|read| db.call(read));
    assert_eq!(Client::connect(&env.address()).call::<redis::Value>("OBJ.GET 1"), redis::Value::Nil);

    let (_, created_at, _) = db.write("OBJ.PUT 1 user bo");
    for (version, kind, data) in replies {
        assert!((deleted_at..created_at).contains(&version) && kind.is_none() && data.is_none());
    }
}

#[test]
fn an_inline_command_is_unquoted_and_an_open_quote_ends_the_connection() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write_with_retries("OBJ.PUT 1 user old");
    let mut socket = TcpStream::connect(env.address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let values = [r#"'{"name": "Ada"}'"#, r#""a\nb\x21""#, "\"open", "later"];
    let lines = (1..).zip(values).map(|(id, value)| format!("OBJ.PUT {id} user {value}\r\n"));
    socket.write_all(Vec::from_iter(lines).concat().as_bytes()).unwrap();
    let mut replies = String::new();
    socket.read_to_string(&mut replies).unwrap();

    assert!(replies.ends_with("-ERR Protocol error: unbalanced quotes in request\r\n"), "{replies}");
    let saved = [1, 2, 3, 4].map(|id| db.data(format!("{id} FRESH")));
    assert_eq!(saved, [Some(r#"{"name": "Ada"}"#.into()), Some("a\nb!".into()), None, None]);
}

/// In order, the two would take turns, so the merge would wait for the block's other shard.
#[test]
fn an_unordered_merge_does_not_wait_for_an_earlier_block_that_names_its_object() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 0, "--survive nothing");
    let mut db = dev.client("a");
    let [near, far] = ["a", "b"].map(|home| db.write_with_retries(&format!("OBJ.ADD t {{}} HOME {home}")).0);
    let socket = &mut TcpStream::connect(env.address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    exchange(socket, "HELLO 3\r\nCLIENT TICKETS\r\nCLIENT UNORDERED\r\n", "+OK\r\n+OK\r\n");

    dev.fault("pause b-leader-1");
    let block = format!("MULTI\r\nOBJ.UPDATE {far} x IFVERSION 1\r\nOBJ.UPDATE {near} x\r\nEXEC\r\n");
    let replies = exchange(socket, &format!("{block}OBJ.MERGE {near} {{}}\r\n"), "+ticket\r\n");
    assert_eq!(exchange(socket, "", "\r\n"), ":2\r\n", "{replies}");
    assert_eq!(exchange(socket, "", "\r\n"), "*3\r\n");
}
