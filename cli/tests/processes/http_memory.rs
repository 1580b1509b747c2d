//! Whatever an HTTP client makes a follower hold is bounded, in size and in time.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use crate::harness::{Client, TestEnv, eventually, peak_mebibytes, read_until_closed};

/// Sends a request's head, and as much of its body as is given.
fn begin(address: &str, request: &str, length: usize, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let head = format!("Content-Type: application/json\r\nContent-Length: {length}");
    _ = socket.write_all(format!("{request} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes());
    socket
}

fn status(mut socket: &TcpStream) -> String {
    let mut line = [0; "HTTP/1.0 200".len()];
    _ = socket.read_exact(&mut line);
    String::from_utf8_lossy(&line[9..]).into_owned()
}

#[test]
fn a_body_that_would_be_far_larger_once_parsed_or_quoted_gets_a_short_refusal() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let http = Client::connect(&env.address()).http_addresses("follower").remove(0);
    let shards: Vec<_> = (0..50_000).map(|shard| format!(r#""{shard}":"0""#)).collect();
    for (status, path, body) in [
        (422, "/v1/read", format!(r#"{{"items":"{}"}}"#, "\x7f".repeat(1 << 20))),
        (400, "/v1/changes/read", format!(r#"{{"after":{{{}}}}}"#, shards.join(","))),
        (400, "/v1/write", format!(r#"{{"writes":[{{"write":"put","id":[{}0]}}]}}"#, "0,".repeat(1 << 20))),
    ] {
        let response = read_until_closed(begin(&http, &format!("POST {path}"), body.len(), &body));
        assert!(response.len() < 4096 && response.starts_with(&format!("HTTP/1.0 {status}")), "{path}");
    }
}

#[test]
fn a_response_of_middling_size_is_charged_to_the_budget() {
    let env = TestEnv::new();
    let _server = env.serve("--client-memory 4MiB");
    let mut db = Client::connect(&env.address());
    let http = db.http_addresses("follower").remove(0);
    db.write(&format!("OBJ.PUT 1 post {}", "x".repeat(200_000)));
    let get = || status(&begin(&http, "GET /v1/objects/1", 0, ""));
    assert_eq!(get(), "200");
    let mut unfinished = None;
    eventually("an unfinished request leaves no room", || {
        unfinished = Some(begin(&http, "POST /v1/read", 5 << 20, &" ".repeat((4 << 20) - 100_000)));
        std::thread::sleep(Duration::from_secs(1));
        get() == "429"
    });
    assert_eq!(status(&begin(&http, "GET /metrics", 0, "")), "200");
}

#[test]
fn a_body_that_trickles_and_a_response_that_is_not_read_lose_their_memory() {
    let env = TestEnv::new();
    let _server = env.serve("--client-memory 48MiB --idle-timeout 2");
    let http = Client::connect(&env.address()).http_addresses("follower").remove(0);
    let mut trickling = begin(&http, "POST /v1/read", 1 << 20, "");
    eventually("the request is dropped", || trickling.write_all(b" ").is_err());

    let call = |request, body: &str| begin(&http, request, body.len(), body);
    let object = format!(r#"{{"type":"post","data":"{}"}}"#, "x".repeat(1 << 20));
    eventually("the object is saved", || status(&call("PUT /v1/objects/1", &object)).starts_with('2'));
    let batch = format!(r#"{{"items":[{}]}}"#, [r#"{"read":"object","id":"1"}"#; 20].join(","));
    let mut unread = Vec::new();
    eventually("more responses have begun than fit in the budget", || {
        unread.extend(Some(call("POST /v1/read", &batch)).filter(|socket| status(socket) == "200"));
        unread.len() > 2
    });
}

#[test]
fn a_response_of_many_small_links_takes_little_more_memory_than_its_json() {
    let env = TestEnv::new();
    let server = env.serve("--client-memory 256MiB --threads 1");
    let mut db = Client::connect(&env.address());
    let http = db.http_addresses("follower").remove(0);
    db.call::<String>("LINK.DEFINE saved");
    db.write_all((1..=10_000).map(|id2| format!("LINK.ADD 1 saved {id2}")));
    let read = |lists| {
        let items = vec![r#"{"read":"range","id1":"1","type":"saved","limit":10000}"#; lists];
        let body = format!(r#"{{"items":[{}]}}"#, items.join(","));
        let response = read_until_closed(begin(&http, "POST /v1/read", body.len(), &body));
        assert_eq!(response.matches(r#""id2":"#).count(), lists * 10_000, "{response:.300}");
        response.len() as u64 >> 20
    };
    read(1);
    let before = peak_mebibytes(server.pid());
    let json = read(50);
    let grown = peak_mebibytes(server.pid()) - before;
    assert!(grown < 5 * json, "{grown} MiB for {json} MiB of JSON");
}
