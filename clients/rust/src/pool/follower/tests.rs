//! A race that a real cluster cannot be made to show on cue.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};

use super::super::Pool;
use super::*;
use crate::Config;

/// Plays the only follower of a region.
fn serve(mut socket: &TcpStream) -> Option<()> {
    let mut lines = BufReader::new(socket).lines().map_while(std::io::Result::ok);
    loop {
        let words: usize = lines.next()?[1..].parse().unwrap();
        let reply = match Vec::from_iter((&mut lines).take(2 * words))[1].as_str() {
            "INFO" => "$24\r\nnode:f\nregion:r\nshards:1\r\n",
            "TOPOLOGY" => "*1\r\n*5\r\n+f\r\n+follower\r\n+r\r\n+f:1\r\n+f:2\r\n",
            "CLUSTER" => "*0\r\n",
            _ => "+OK\r\n",
        };
        socket.write_all(reply.as_bytes()).ok()?;
    }
}

/// The table of versions trusts a connection not to go back, and a restarted follower's new connection may.
#[tokio::test(flavor = "multi_thread")]
async fn an_answer_from_a_new_connection_does_not_get_the_number_of_the_old_one() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = Config::new(&listener.local_addr().unwrap().to_string());
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|socket| _ = std::thread::spawn(move || serve(&socket)))
    });
    let pool = Pool::connect(config).await.unwrap();
    let (follower, kind) = (pool.region().followers[0].clone(), ConnectionKind::Reads);
    let old = follower.number(kind);

    // This is `disconnect`, which has taken its lock just before a read begins on another thread.
    let read = {
        let mut connection = follower.lazy_connection(kind);
        let read =
            tokio::spawn(async move { pool.send_idempotent(kind, 1.into(), &redis::cmd("PING")).await });
        while follower.activity.progress().sent == 0 {
            std::thread::yield_now();
        }
        follower.replace(kind, &mut connection);
        read
    };
    assert_ne!(read.await.unwrap().unwrap().follower, old);
}

/// Each failed probe replaces the connection, so a follower that stays down goes through many numbers.
#[test]
fn no_later_connection_passes_for_the_one_that_gave_a_newer_answer() {
    let dialer = Dialer::for_seeds(&Config::new("127.0.0.1:1")).unwrap().remove(0);
    let (follower, kind) = (Follower::new("f".into(), dialer), ConnectionKind::Reads);
    let mut versions = crate::hedging::Versions::default();
    versions.admit(1, Some(9), follower.number(kind)).unwrap();
    for probe in 0..200_000 {
        follower.replace(kind, &mut follower.lazy_connection(kind));
        assert!(versions.admit(1, Some(8), follower.number(kind)).is_err(), "after {probe} probes");
    }
}
