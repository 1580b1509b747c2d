//! A connection that takes tickets, against a follower that says what it is told to and then falls silent.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::*;
use crate::history::{Clock, History, Item, Node, Setup, Survive};
use crate::promises::{Allowances, Report, check};

const GREETING: &str = "%1\r\n+proto\r\n:3\r\n+OK\r\n";
const TICKETS: &str = "every ticket answered in 5 s";
const COMMANDS: &str = "every command answered in 5 s";

async fn report_on_one_read(says: &str) -> Report {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client_address = Some(listener.local_addr().unwrap().to_string());
    let nodes =
        vec![Node { name: "f".into(), region: "r".into(), client_address, http_address: String::new() }];
    let setup =
        Setup { began: 0, seed: 0, survive: Survive::Nothing, takes_tickets: true, nodes, lanes: Vec::new() };
    let recorder = Arc::new(Recorder::new(setup.clone(), Clock::start()));
    // It is the connections with even numbers that take tickets.
    assert_eq!(recorder.unique(), 1);
    let mut connection = Connection::new(&recorder, 0, Purpose::Load);
    let follower = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(says.as_bytes()).await.unwrap();
        stream
    };
    tokio::join!(follower, connection.call(Request::plain(vec![Ask::whole(Item::Object(1))])));
    let history = History { setup, faults: Vec::new(), calls: recorder.calls().iter().cloned().collect() };
    check(&history, Allowances { clock_skew: 0, catch_up: 0 })
}

#[tokio::test]
async fn tickets_are_untested_until_one_is_given() {
    let without = report_on_one_read(&format!("{GREETING}_\r\n")).await;
    assert!(without.violated().is_empty() && without.untested().contains(&TICKETS), "{without}");
    let with = report_on_one_read(&format!("{GREETING}:9\r\n>3\r\n+ticket\r\n:9\r\n_\r\n")).await;
    assert!(with.violated().is_empty() && !with.untested().contains(&TICKETS), "{with}");
}

#[tokio::test]
async fn a_ticket_that_is_never_answered_is_caught() {
    assert_eq!(report_on_one_read(&format!("{GREETING}:9\r\n")).await.violated(), [COMMANDS, TICKETS]);
}

#[tokio::test]
async fn a_follower_that_hangs_on_the_handshake_is_caught() {
    assert_eq!(report_on_one_read("%1\r\n+proto\r\n:3\r\n").await.violated(), [COMMANDS]);
}

#[tokio::test]
async fn a_follower_that_refuses_the_handshake_is_caught() {
    let report = report_on_one_read("%1\r\n+proto\r\n:3\r\n-ERR no\r\n").await;
    assert_eq!(report.violated(), ["replies have the contract's form"]);
}
