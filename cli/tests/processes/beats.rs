//! A busy follower reads the connections that have slack only at its beats, and all others at once.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Instant;

use crate::harness::{DevCluster, TIMEOUT, TestEnv, eventually, scrape};

const CROWD: u64 = 100;

struct Connection(BufReader<TcpStream>);

impl Connection {
    fn open(address: &str, greeting: &str) -> Connection {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut connection = Connection(BufReader::new(socket));
        connection.send(&format!("{greeting}ECHO greeted\r\n"));
        while connection.line() != "greeted" {}
        connection
    }

    fn send(&mut self, commands: &str) {
        self.0.get_mut().write_all(commands.as_bytes()).unwrap();
    }

    fn line(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.0.read_line(&mut line).unwrap(), 0, "the connection has ended");
        line.trim_end().into()
    }

    /// The data of the next object, whether it comes in place or after a ticket.
    fn data(&mut self) -> String {
        while self.line() != "*3" {}
        (0..5).map(|_| self.line()).last().unwrap()
    }
}

/// Connections that each read an object of their own, and the follower's count of those that are on the beat.
struct Crowd {
    connections: Vec<Connection>,
    http: String,
}

impl Crowd {
    fn new(dev: &DevCluster, greeting: &str) -> Crowd {
        let mut db = dev.client("a");
        db.write_with_retries("OBJ.PUT 0 post own-0");
        db.write_all((1..CROWD).map(|id| format!("OBJ.PUT {id} post own-{id}")));
        let follower = dev.node("a-follower-1");
        let address = follower.client.as_ref().unwrap();
        let connections = (0..CROWD).map(|_| Connection::open(address, greeting)).collect();
        Crowd { connections, http: follower.http.clone() }
    }

    fn on_beat(&self) -> u64 {
        scrape(&self.http, "liana_client_connections_batched")
    }

    fn read(&mut self) {
        for (id, connection) in self.connections.iter_mut().enumerate() {
            connection.send(&format!("OBJ.GET {id}\r\n"));
        }
        for (id, connection) in self.connections.iter_mut().enumerate() {
            assert_eq!(connection.data(), format!("own-{id}"));
        }
    }

    fn read_until_on_beat(&mut self, count: u64) {
        let began = Instant::now();
        while self.on_beat() != count {
            assert!(began.elapsed() < TIMEOUT, "{} are on the beat, and not {count}", self.on_beat());
            (0..10).for_each(|_| self.read());
        }
    }
}

const WITH_SLACK: &str = "HELLO 3\r\nCLIENT TICKETS\r\nCLIENT SLACK 4000\r\n";

fn start(env: &TestEnv, threads: usize) -> DevCluster<'_> {
    DevCluster::start(env, &["a"], 0, &format!("--survive nothing --followers 1 --threads {threads}"))
}

#[test]
fn connections_are_on_the_beat_only_while_they_have_slack_and_the_follower_is_busy() {
    let env = TestEnv::new();
    let dev = start(&env, 2);
    let mut crowd = Crowd::new(&dev, WITH_SLACK);
    crowd.read_until_on_beat(CROWD);

    for connection in &mut crowd.connections[..10] {
        connection.send("CLIENT SLACK 0\r\n");
        assert_eq!(connection.line(), "+OK");
    }
    crowd.read_until_on_beat(CROWD - 10);
    crowd.connections.truncate(80);
    crowd.read_until_on_beat(70);
    eventually("the beats end with the load", || crowd.on_beat() == 0);
    crowd.read();
}

#[test]
fn clients_that_pause_are_found_to_have_slack() {
    let env = TestEnv::new();
    let dev = start(&env, 1);
    let mut crowd = Crowd::new(&dev, "");
    eventually("all are on the beat", || {
        crowd.read();
        crowd.on_beat() == CROWD
    });
}

#[test]
fn a_reply_is_not_held_for_a_miss_that_is_slow() {
    let env = TestEnv::new();
    let dev = start(&env, 1);
    let mut crowd = Crowd::new(&dev, WITH_SLACK);
    crowd.read_until_on_beat(CROWD);
    dev.fault("pause a-leader-1");
    crowd.read_until_on_beat(CROWD);

    let connection = &mut crowd.connections[0];
    connection.send("OBJ.GET 1000\r\nPING\r\n");
    assert!(connection.line().starts_with(':'));
    assert_eq!(connection.line(), "+PONG");
    dev.fault("resume a-leader-1");
    assert_eq!([(); 4].map(|()| connection.line())[3], "_");
}

#[test]
fn a_plan_on_the_beat_is_answered_although_each_of_its_rounds_misses() {
    let env = TestEnv::new();
    let dev = start(&env, 2);
    let mut db = dev.client("a");
    let mut crowd = Crowd::new(&dev, "CLIENT SLACK 4000\r\n");
    db.call::<()>("LINK.DEFINE next");
    let path = |id| [(id + 1000, id + 2000), (id + 2000, id + 3000), (id + 3000, id)];
    db.write_all((0..CROWD).flat_map(path).map(|(from, to)| format!("LINK.ADD {from} next {to}")));
    crowd.read_until_on_beat(CROWD);

    let steps = "QUIET RANGE @1 next 0 1 QUIET RANGE @2 next 0 1 OBJ @3";
    for (id, connection) in (1000..).zip(&mut crowd.connections) {
        connection.send(&format!("PLAN QUIET RANGE {id} next 0 1 {steps}\r\n"));
    }
    for (id, connection) in crowd.connections.iter_mut().enumerate() {
        assert_eq!(connection.data(), format!("own-{id}"));
    }
}

#[test]
fn a_connection_on_the_beat_can_send_and_take_more_than_its_socket_holds() {
    let env = TestEnv::new();
    let dev = start(&env, 1);
    let mut crowd = Crowd::new(&dev, WITH_SLACK);
    crowd.read_until_on_beat(CROWD);

    let (connection, data) = (&mut crowd.connections[0], "x".repeat(500_000));
    let words = ["OBJ.PUT", "1000", "post", &data].map(|word| format!("${}\r\n{word}\r\n", word.len()));
    connection.send(&format!("*4\r\n{}{}", words.concat(), "OBJ.GET 1000\r\n".repeat(20)));
    let lines = std::iter::repeat_with(|| connection.line()).filter(|line| line.starts_with(['x', '-']));
    assert!(lines.take(20).all(|line| line == data));
}
