//! A real leader's peer connections, with the test in the role of its follower.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use liana_model::cluster::Topology;
use liana_protocol::peer::Hello;

use crate::harness::{DevCluster, TestEnv};

#[test]
fn a_late_handshake_on_an_older_connection_does_not_replace_a_newer_connection() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    dev.fault("kill a-follower-1");
    let topology = Topology::new(dev.cluster.clone()).unwrap();
    let [follower, leader] = ["a-follower-1", "a-leader-1"].map(|name| topology.find_node(name).unwrap());
    let hello = Hello::new(&topology, follower).line(&topology, leader);
    let connect = || {
        let socket = TcpStream::connect(topology.node(leader).peer_listen.as_ref().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        socket
    };
    let is_accepted = |socket: &mut TcpStream| {
        socket.write_all(hello.as_bytes()).unwrap();
        socket.read(&mut [0]).is_ok_and(|count| count > 0)
    };

    let mut abandoned = connect();
    let mut later = connect();
    assert!(is_accepted(&mut later));
    assert!(!is_accepted(&mut abandoned));
    assert!(is_accepted(&mut connect()), "a follower that has restarted must be able to connect");
}
