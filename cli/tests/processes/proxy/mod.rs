//! `liana proxy`. The conformance suite and the check of the promises also run through it.

mod bulk_loads;
mod fallback;
mod feed;
mod freezes;
mod limits;
mod plans;
mod reads;
mod room;
mod scans;
mod socket;
pub mod sweep;
mod writes;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use liana_model::slot::slot_of;

use crate::harness::{Client, DevCluster, Process, TIMEOUT, TestEnv, scrape_with_headers, wait_for};

/// What [`Proxy::metric`] sends. A proxy needs it in `LIANA_METRICS_PASSWORD` only if its cluster has passwords.
pub const METRICS_PASSWORD: &str = "only-for-the-metrics-of-a-test";

/// A running proxy, on the last ports of its test.
pub struct Proxy {
    pub process: Process,
    pub address: String,
    http: String,
}

impl Proxy {
    pub fn start(env: &TestEnv, flags: &str, environment: &[(&str, &str)]) -> Proxy {
        let (port, http) = (env.port + 47, format!("127.0.0.1:{}", env.port + 48));
        let command = format!("proxy --connect {} --port {port} --http {http} {flags}", env.address());
        Proxy {
            process: env.spawn_with(&command, environment).await_ready(),
            address: format!("127.0.0.1:{port}"),
            http,
        }
    }

    pub fn client(&self) -> Client {
        Client::connect(&self.address)
    }

    pub fn metric(&self, series: &str) -> u64 {
        let login = format!("Authorization: Bearer {METRICS_PASSWORD}\r\n");
        scrape_with_headers(&self.http, &format!("liana_proxy_{series}"), &login).parse().unwrap()
    }

    /// Sends inline commands on a new connection, and does not wait for their replies.
    fn send(&self, commands: &str) -> BufReader<TcpStream> {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The proxy may close the connection first.
        _ = socket.write_all(commands.as_bytes());
        BufReader::new(socket)
    }
}

/// A connection whose private link goes to that follower.
fn connect_through(proxy: &Proxy, follower: &str) -> BufReader<TcpStream> {
    wait_for("a connection gets that follower", || {
        let mut replies = proxy.send("INFO\nECHO end\n");
        let info =
            Vec::from_iter((&mut replies).lines().map(Result::unwrap).take_while(|line| line != "end"));
        info.contains(&format!("node:{follower}")).then_some(replies)
    })
}

fn lines_until_closed(replies: BufReader<TcpStream>) -> Vec<String> {
    replies.lines().map(Result::unwrap).collect()
}

/// Leaves out the text of each bulk string, since a token that begins with a dash looks like an error.
fn without_bulk_text(lines: &[String]) -> Vec<&str> {
    let mut lines = lines.iter();
    let mut kept = Vec::new();
    while let Some(line) = lines.next() {
        if line.starts_with('$') && line != "$-1" {
            lines.next();
        }
        kept.push(line.as_str());
    }
    kept
}

#[test]
fn an_error_is_told_from_a_token_that_begins_with_a_dash() {
    let lines = ["$2", "-q", "$-1", "-OVERLOADED", "$2", "$1", "-ERR"].map(String::from);
    assert_eq!(without_bulk_text(&lines), ["$2", "$-1", "-OVERLOADED", "$2", "-ERR"]);
}

/// One region with two followers, in which `likes` has the inverse `liked_by`.
pub fn start(env: &TestEnv) -> (DevCluster<'_>, Proxy) {
    let cluster = DevCluster::start(
        env,
        &["a"],
        0,
        "--survive nothing --threads 1 --shards 64 --follower-memory 256MiB",
    );
    cluster.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    (cluster, Proxy::start(env, "", &[]))
}

/// The ids whose commands a proxy sends to this follower while it works.
fn ids_of(cluster: &DevCluster, follower: &'static str) -> impl Iterator<Item = u64> + use<> {
    let rows: Vec<redis::Value> = cluster.client("a").call("CLUSTER SLOTS a");
    let rows: Vec<(u16, u16, (String, u16, String))> =
        rows.into_iter().map(|row| redis::from_redis_value(row).unwrap()).collect();
    (1..).filter(move |&id| {
        rows.iter().any(|(first, last, owner)| owner.2 == follower && (first..=last).contains(&&slot_of(id)))
    })
}
