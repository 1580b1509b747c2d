//! `--socket`, and the life of its file.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use rustix::process::Signal;

use super::Proxy;
use crate::harness::{TIMEOUT, TestEnv, eventually};

/// Sends inline commands, and returns all that comes before the proxy closes the connection.
fn exchange(path: &Path, commands: &str) -> String {
    let (mut socket, mut replies) = (UnixStream::connect(path).unwrap(), String::new());
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(commands.as_bytes()).unwrap();
    socket.read_to_string(&mut replies).unwrap();
    replies
}

#[test]
fn a_unix_socket_serves_as_the_port_does_and_counts_against_the_same_limit() {
    let env = TestEnv::new();
    let (_server, path) = (env.serve(""), env.path("proxy.sock"));
    let proxy = Proxy::start(&env, "--socket proxy.sock --max-clients 2", &[]);
    let mut by_port = proxy.client();
    by_port.write("OBJ.PUT 1 post by-port");
    let replies = exchange(&path, "OBJ.PUT 2 post by-socket\nREAD OBJ 1 OBJ 2\nQUIT\n");
    assert!(replies.contains("by-port") && replies.ends_with("by-socket\r\n+OK\r\n"), "{replies}");

    eventually("that client has gone", || proxy.metric("clients") == 1);
    let _second = UnixStream::connect(&path).unwrap();
    assert_eq!(exchange(&path, ""), "-ERR max number of clients reached\r\n");
}

#[test]
fn a_proxy_replaces_only_a_dead_socket_and_removes_its_own() {
    let env = TestEnv::new();
    let (_server, path) = (env.serve(""), env.path("proxy.sock"));
    let another = |path: &str| {
        let refusal = env.run_failing(&format!("proxy --connect {} --port 0 --socket {path}", env.address()));
        assert!(refusal.contains(&format!("cannot listen on {path}")), "{refusal}");
    };
    std::fs::write(env.path("notes"), "kept").unwrap();
    ["notes", "no-folder/proxy.sock", &"long".repeat(50)].into_iter().for_each(another);
    assert_eq!(std::fs::read_to_string(env.path("notes")).unwrap(), "kept");

    let mut first = Proxy::start(&env, "--socket proxy.sock", &[]);
    another("proxy.sock");
    assert_eq!(exchange(&path, "QUIT\n"), "+OK\r\n");
    first.process.stop(Signal::KILL);
    assert!(path.exists());

    let mut second = Proxy::start(&env, "--socket proxy.sock", &[]);
    assert_eq!(exchange(&path, "QUIT\n"), "+OK\r\n");
    assert!(second.process.stop(Signal::TERM).success() && !path.exists());
}

#[test]
fn a_proxy_that_stops_leaves_its_successors_socket() {
    let env = TestEnv::new();
    let (_server, path) = (env.serve(""), env.path("proxy.sock"));
    let mut old = Proxy::start(&env, "--socket proxy.sock", &[]);
    std::fs::remove_file(&path).unwrap();
    let _successor = UnixListener::bind(&path).unwrap();
    assert!(old.process.stop(Signal::TERM).success());
    UnixStream::connect(&path).unwrap();
}

#[test]
fn replies_that_fill_a_unix_socket_arrive_whole() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let proxy = Proxy::start(&env, "--socket proxy.sock", &[]);
    let data = "x".repeat(50_000);
    proxy.client().write(&format!("OBJ.PUT 1 post {data}"));
    let replies = exchange(&env.path("proxy.sock"), &("OBJ.GET 1\n".repeat(200) + "QUIT\n"));
    assert_eq!(replies.lines().filter(|&line| line == data).count(), 200);
}
