//! Someone who can reach the ports, but has no password, cannot keep anyone else out.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use liana_security::{Identity, KeyFolder};
use rustix::process::Signal;

use super::{CLIENT_PORT, Cluster, HTTP_PORT, LEADER_HTTP_PORT, LEADER_PEER_PORT};
use crate::harness::{Process, TestEnv, eventually, timed};

const EVICTED: &str = "liana_unauthenticated_evicted_total";

#[test]
fn idle_sockets_keep_out_neither_a_probe_nor_a_client() {
    let env = TestEnv::new();
    let cluster = Cluster::start_with(&env, "--max-clients 40 --threads 2");
    let mut earlier = cluster.client(&cluster.passwords[1]);
    let mut idle = Vec::new();
    for count in 0..100 {
        idle.extend([HTTP_PORT, CLIENT_PORT].map(|port| cluster.socket(port)));
        // Half of the sockets begin a handshake that they never finish.
        idle.iter_mut().rev().take(count % 2 * 2).for_each(|socket| _ = socket.write(&[0x16]));
        assert_eq!(cluster.status(HTTP_PORT, "GET /health", ""), 200);
    }
    cluster.client(&cluster.passwords[1]).write("OBJ.PUT 1 post again");
    earlier.call::<()>("PING");
    assert!(cluster.metric(HTTP_PORT, EVICTED) > 0);
}

#[test]
fn idle_sockets_do_not_keep_out_a_peer() {
    const FILE_LIMIT: u32 = 256;
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    cluster.nodes.iter_mut().for_each(|node| _ = node.stop(Signal::TERM));
    let serve =
        "serve --cluster cluster.toml --node a-leader-1 --data a-leader-1 --keys cluster.keys --threads 1";
    cluster.nodes[0] = Process::spawn_with_file_limit(&env.path("."), serve, FILE_LIMIT);
    eventually("the leader listens", || {
        TcpStream::connect(("127.0.0.1", env.port + LEADER_PEER_PORT)).is_ok()
    });
    eventually("the leader is ready", || cluster.status(LEADER_HTTP_PORT, "GET /ready", "") == 200);

    let _idle: Vec<_> = (0..FILE_LIMIT).map(|_| cluster.socket(LEADER_PEER_PORT)).collect();
    let keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    assert!(cluster.is_accepted_as_the_follower(keys.for_outgoing));
    assert!(cluster.metric(LEADER_HTTP_PORT, EVICTED) > 0);
}

#[test]
fn wrong_passwords_are_counted_logged_and_slowed_and_delay_nobody_else() {
    let env = TestEnv::new();
    let cluster = Cluster::start_with(&env, "--threads 1");
    let password = &cluster.passwords[1];
    let mut guesser = cluster.anonymous_client();
    // The delays are 250, 500 and 1,000 ms, less up to a millisecond each for the rounding of the clock.
    let three_guesses =
        timed(|| (0..3).for_each(|_| assert_eq!(guesser.error_code("AUTH write guess"), "WRONGPASS")));
    assert!(three_guesses > Duration::from_millis(1700));
    guesser.call::<()>(&format!("AUTH write {password}"));
    let over_http = timed(|| assert_eq!(cluster.status(HTTP_PORT, "GET /metrics", "Bearer guess"), 401));
    assert!(over_http > Duration::from_millis(240));
    assert_eq!(cluster.metric(HTTP_PORT, "liana_failed_logins_total"), 4);
    let log = cluster.nodes[1].output();
    assert!(log.contains("failed login from=127.0.0.1") && !log.contains("guess"), "{log}");
    let slow_commands: redis::Value = cluster.client(&cluster.passwords[2]).call("SLOWLOG GET");
    assert!(!format!("{slow_commands:?}").contains("guess"));

    // A pipeline is answered in time, but most of its guesses are not even looked at. Meanwhile the same user, from the
    // same address, is served by the node's only thread.
    std::thread::scope(|scope| {
        let guesses = format!("{}AUTH write {password}\r\nQUIT\r\n", "AUTH write guess\r\n".repeat(100));
        let cluster = &cluster;
        let pipeline = scope.spawn(move || cluster.exchange(CLIENT_PORT, &guesses));
        eventually("the guesses begin", || cluster.metric(HTTP_PORT, "liana_failed_logins_total") > 4);
        cluster.client(password).write("OBJ.PUT 1 post again");
        assert_eq!(pipeline.join().unwrap().matches("-WRONGPASS").count(), 101);
    });
}
