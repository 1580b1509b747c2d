//! Tests a connection that uses tickets, against a fake follower that sends fixed bytes and then nothing
//! more.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::*;
use crate::checkers::{Report, Tolerances, check};
use crate::history::{Clock, History, Item, Node, Setup, Survive};

const GREETING: &str = "%1\r\n+proto\r\n:3\r\n+OK\r\n";
const TICKETS: &str = "every ticket answered in 5 s";
const COMMANDS: &str = "every command answered in 5 s";

async fn report_on_one_read(reply_bytes: &str) -> Report {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client_address = Some(listener.local_addr().unwrap().to_string());
    let nodes =
        vec![Node { name: "f".into(), region: "r".into(), client_address, http_address: String::new() }];
    let setup = Setup {
        started_at: 0,
        seed: 0,
        survive: Survive::Nothing,
        uses_tickets: true,
        nodes,
        unwatched_followers: Vec::new(),
        probes: Vec::new(),
    };
    let recorder = Arc::new(Recorder::new(setup.clone(), Clock::start()));
    // Only connections with even numbers use tickets, so use up the number 1.
    assert_eq!(recorder.unique(), 1);
    let mut connection = Connection::new(&recorder, 0, Purpose::Load);
    let follower = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(reply_bytes.as_bytes()).await.unwrap();
        stream
    };
    tokio::join!(follower, connection.execute(Request::plain(vec![Query::whole(Item::Object(1))])));
    let history = History {
        setup,
        faults: Vec::new(),
        operations: recorder.operations().iter().cloned().collect(),
        consumers: Vec::new(),
        purges: Vec::new(),
        contests: Vec::new(),
    };
    check(&history, Tolerances { clock_skew: 0, catch_up: 0, round_trip: 0 })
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
    assert_eq!(report.violated(), ["every reply is well formed"]);
}
