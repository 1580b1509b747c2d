//! Someone who can reach the ports, but has no password, cannot keep anyone else out.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use liana_security::{Credentials, Identity, KeyFolder};
use rustix::process::Signal;
use rustls::sign::SingleCertAndKey;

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

/// The first `length` bytes of a ClientHello of 64 KiB, in one TLS record.
fn partial_hello(length: u16) -> Vec<u8> {
    let mut record = [&[0x16, 3, 3][..], &length.to_be_bytes(), &[1, 0, 0xff, 0xf0]].concat();
    record.resize(5 + usize::from(length), 0);
    record
}

#[test]
fn a_chain_of_certificates_and_a_long_handshake_are_refused() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    let mut chain =
        Arc::unwrap_or_clone(keys.for_outgoing.client_auth_cert_resolver.resolve(&[], &[]).unwrap());
    let mut with_one_more = || {
        chain.cert.push(b"x".to_vec().into());
        let mut config = Arc::unwrap_or_clone(keys.for_outgoing.clone());
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(chain.clone()));
        Arc::new(config)
    };
    let as_openssl_sends = Credentials { tls: Some(with_one_more()), password: None, admin_key: None };
    as_openssl_sends.get(cluster.socket(LEADER_HTTP_PORT), "/metrics").unwrap();
    let with_chain = with_one_more();
    assert!(!cluster.is_accepted_as_the_follower(with_chain.clone()));
    let credentials = Credentials { tls: Some(with_chain), password: None, admin_key: None };
    assert!(credentials.get(cluster.socket(LEADER_HTTP_PORT), "/metrics").is_err());

    eventually("the leader refuses a long handshake", || {
        let mut socket = cluster.socket(LEADER_PEER_PORT);
        _ = socket.write_all(&[b"x tls\n", &partial_hello(16_000)[..]].concat());
        _ = socket.read(&mut [0]);
        cluster.nodes[0].output().contains("its TLS handshake is too long")
    });
}

#[test]
fn strangers_that_hold_much_are_closed_long_before_a_port_is_full_and_before_any_client() {
    let env = TestEnv::new();
    let cluster = Cluster::start_with(&env, "--client-memory 4MiB --threads 1");
    let mut client = cluster.client(&cluster.passwords[1]);
    for (port, length) in [(CLIENT_PORT, 8000), (HTTP_PORT, 16_000)] {
        let before = cluster.metric(HTTP_PORT, EVICTED);
        let mut strangers = Vec::new();
        eventually("strangers are evicted", || {
            strangers = (0..80).map(|_| cluster.socket(port)).collect();
            strangers.iter_mut().for_each(|socket| _ = socket.write_all(&partial_hello(length)));
            client.write_with_retries(&format!("OBJ.PUT 1 post {}", "x".repeat(256 << 10)));
            cluster.metric(HTTP_PORT, EVICTED) > before
        });
    }
}

#[test]
fn connections_that_have_logged_in_do_not_keep_out_a_probe() {
    let env = TestEnv::new();
    let cluster = Cluster::start_with(&env, "--max-clients 20");
    let credentials = Credentials::new(Some(&env.path("cluster.keys/ca.pem")), None).unwrap();
    let request = format!("GET /none HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", cluster.passwords[0]);
    let mut held = Vec::new();
    let mut status = [0; 12];
    for _ in 0..25 {
        let mut stream = credentials.wrap(cluster.socket(LEADER_HTTP_PORT)).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_exact(&mut status).unwrap();
        held.push(stream);
    }
    assert_eq!(&status, b"HTTP/1.1 429");
    assert_eq!(cluster.status(LEADER_HTTP_PORT, "GET /health", ""), 200);
}
