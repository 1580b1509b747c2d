//! A real leader's links, with the test in the place of its follower.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use liana_model::cluster::Topology;
use liana_protocol::peer::Hello;

use crate::harness::{Dev, Site};

#[test]
fn a_greeting_that_comes_after_a_later_one_is_turned_away() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a"], 0, "--followers 1 --survive nothing");
    dev.fault("kill a-follower-1");
    let topology = Topology::new(dev.cluster.clone()).unwrap();
    let [follower, leader] = ["a-follower-1", "a-leader-1"].map(|name| topology.find_node(name).unwrap());
    let greeting = Hello::new(&topology, follower).line(&topology, leader);
    let dial = || {
        let socket = TcpStream::connect(topology.node(leader).peer_listen.as_ref().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        socket
    };
    let is_welcome = |socket: &mut TcpStream| {
        socket.write_all(greeting.as_bytes()).unwrap();
        socket.read(&mut [0]).is_ok_and(|count| count > 0)
    };

    let (mut abandoned, mut later) = (dial(), dial());
    assert!(is_welcome(&mut later));
    assert!(!is_welcome(&mut abandoned));
    assert!(is_welcome(&mut dial()), "a follower that has started again must get its link");
}
