//! One client, or one follower, cannot exhaust a node.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use liana_model::cluster::Topology;
use rustix::process::Pid;

use crate::harness::{Client, Dev, List, Process, Site, eventually};

const ITEM: &str = r#"{"read":"object","id":"1"}"#;

fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

/// All that comes before the server closes the connection.
#[track_caller]
pub fn last_words(mut socket: impl Read) -> String {
    let mut words = Vec::new();
    let timed_out = socket.read_to_end(&mut words).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    assert!(!timed_out, "the connection is still open");
    String::from_utf8_lossy(&words).into_owned()
}

pub fn peak_mebibytes(pid: Pid) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.unwrap().trim().parse::<u64>().unwrap() >> 10
}

pub fn put_a_megabyte(db: &mut Client, id: u64, letter: &str) {
    db.insist(&format!("OBJ.PUT {id} large {}", letter.repeat(1 << 20)));
}

#[test]
fn a_connection_too_many_is_refused_until_another_closes() {
    let site = Site::new();
    let _server = site.serve("--max-clients 2");
    let mut clients = [(); 2].map(|()| Client::connect(&site.address()));
    clients.iter_mut().for_each(|client| client.call::<()>("PING"));
    assert!(last_words(connect(&site.address())).starts_with("-OVERLOADED"));
    drop(clients);
    eventually("there is room", || Client::connect(&site.address()).attempt::<()>("PING").is_ok());
}

#[test]
fn idle_connections_on_every_port_leave_the_store_the_files_that_it_needs() {
    const FILE_LIMIT: u32 = 256;
    let site = Site::new();
    let serve = format!("serve --data data --port {}", site.port);
    let _server = Process::spawn_with_file_limit(&site.path("."), &serve, FILE_LIMIT).ready();
    let mut db = Client::connect(&site.address());
    let shape = Topology::decode(&db.call::<Vec<u8>>("CONFIG.GET")).unwrap();
    let peer_port = shape.node(0).peer.clone().unwrap();

    for address in [site.address(), db.http_of("follower").remove(0), peer_port] {
        let _idle: Vec<_> = (0..FILE_LIMIT).map(|_| connect(&address)).collect();
        // Enough to make RocksDB start several new logs and tables.
        (0..12).for_each(|id| _ = db.write(&format!("OBJ.PUT {id} large {}", "x".repeat(1 << 20))));
    }
}

#[test]
fn a_command_that_is_too_long_is_refused_before_it_has_come() {
    let site = Site::new();
    let _server = site.serve("--max-request 1KiB");
    let mut socket = connect(&site.address());
    socket.write_all(b"PING\r\n*2\r\n$4\r\nECHO\r\n$2000\r\n").unwrap();
    assert_eq!(last_words(socket), "+PONG\r\n-ERR Protocol error: a command may be at most 1024 bytes\r\n");
}

#[test]
fn items_beyond_the_limit_on_replies_are_refused_and_the_connection_goes_on() {
    let site = Site::new();
    let (_server, mut db) = (site.serve("--max-replies 4MiB"), Client::connect(&site.address()));
    put_a_megabyte(&mut db, 1, "x");
    for _miss_and_then_hit in 0..2 {
        assert_eq!(db.refusal(&format!("READ{}", " OBJ 1".repeat(8))), "OVERLOADED");
    }
    db.call::<()>("READ OBJ 1 OBJ 1");
}

#[test]
fn an_idle_connection_is_closed_on_either_port_and_a_busy_one_is_not() {
    let site = Site::new();
    let (_server, mut db) = (site.serve("--idle-timeout 2"), Client::connect(&site.address()));
    let (idle, idle_http) = (connect(&site.address()), connect(&db.http_of("follower")[0]));
    let waiter = std::thread::spawn(|| [idle, idle_http].map(last_words));
    eventually("the idle ones are closed", || db.call::<String>("PING") == "PONG" && waiter.is_finished());
    waiter.join().unwrap();
    (0..30).for_each(|_| (std::thread::sleep(Duration::from_millis(100)), db.call::<()>("PING")).1);
}

#[test]
fn clients_that_do_not_read_or_do_not_finish_cost_bounded_memory_and_others_are_served() {
    let site = Site::new();
    let (server, mut db) = (site.serve("--client-memory 128MiB"), Client::connect(&site.address()));
    put_a_megabyte(&mut db, 1, "x");
    db.data(1);
    // Between them they ask for 100 GiB, and send 1.5.
    let unfinished = [&b"*2\r\n$4\r\nECHO\r\n$16000000\r\n"[..], &vec![0; 15 << 20]].concat();
    let mut hogs = Vec::new();
    for (round, bytes) in [b"OBJ.GET 1\r\n".repeat(1000), unfinished].iter().cycle().take(200).enumerate() {
        hogs.push(connect(&site.address()));
        _ = hogs[round].write_all(bytes);
        db.write(&format!("OBJ.PUT 2 small {round}"));
        assert_eq!(db.data(2).unwrap(), round.to_string());
    }
    assert!(peak_mebibytes(server.pid()) < 800, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn large_http_answers_are_refused_while_others_lie_unread() {
    let site = Site::new();
    let (_server, mut db) = (site.serve("--client-memory 48MiB"), Client::connect(&site.address()));
    put_a_megabyte(&mut db, 1, "x");
    let (http, body) =
        (db.http_of("follower").remove(0), format!(r#"{{"items":[{}]}}"#, [ITEM; 20].join(",")));
    let ask = || {
        let (mut socket, mut status) = (connect(&http), [0; "HTTP/1.0 200".len()]);
        let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        write!(socket, "POST /v1/read HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        socket.read_exact(&mut status).unwrap();
        (String::from_utf8_lossy(&status[9..]).into_owned(), socket)
    };
    let unread = [ask(), ask(), ask()];
    assert_eq!(unread.each_ref().map(|(status, _)| status), ["200", "200", "429"]);
    drop(unread);
    eventually("there is room again", || ask().0 == "200");
}

#[test]
fn large_http_requests_are_refused_while_others_lie_unfinished_and_those_are_given_up() {
    let site = Site::new();
    let (_server, mut db) =
        (site.serve("--client-memory 8MiB --idle-timeout 8"), Client::connect(&site.address()));
    let http = db.http_of("follower").remove(0);
    let body = format!(r#"{{"items":[{ITEM}]{}}}"#, " ".repeat(5 << 20));
    let begin = |unsent: usize| {
        let mut socket = connect(&http);
        let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        // A request that is refused may not be read to its end.
        _ = write!(socket, "POST /v1/read HTTP/1.0\r\n{head}\r\n\r\n{}", &body[..body.len() - unsent]);
        socket
    };
    let status = |mut socket: TcpStream| {
        let mut line = [0; "HTTP/1.0 200".len()];
        _ = socket.read_exact(&mut line);
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    let first = begin(1);
    // Were the two read side by side, both might be refused.
    std::thread::sleep(Duration::from_secs(2));
    let mut statuses = [first, begin(1)].map(status);
    statuses.sort();
    assert_eq!(statuses, ["400", "429"], "there is room for only one, which stalls");
    assert_eq!(status(begin(0)), "200");
}

#[test]
fn one_read_of_many_entries_that_prove_too_short_is_answered_rightly() {
    let site = Site::new();
    let (_server, mut db) = (site.serve(""), Client::connect(&site.address()));
    db.call::<()>("LINK.DEFINE likes");
    db.load((0..50 * 70).map(|n| format!("LINK.ADD {} likes {n} TIME {n}", n % 50)));
    // Only the head of each list is cached, so each count hits and the range after it does not.
    db.pipeline::<()>((0..50).map(|id| format!("LINK.COUNT {id} likes")));
    let items: String = (0..50).map(|id| format!(" COUNT {id} likes RANGE {id} likes 69 1")).collect();
    let answers: Vec<redis::Value> = db.call(&format!("READ{items}"));
    for (id, pair) in (0..).zip(answers.chunks(2)) {
        let (version, count, links): List = redis::from_redis_value_ref(&pair[1]).unwrap();
        assert_eq!((count, links), (70, vec![(id, id, String::new())]));
        assert_eq!(redis::from_redis_value_ref::<(u64, u64)>(&pair[0]).unwrap(), (version, 70));
    }
}

#[test]
fn a_client_that_reads_late_gets_every_answer() {
    let site = Site::new();
    let (server, mut db) = (site.serve(""), Client::connect(&site.address()));
    put_a_megabyte(&mut db, 1, "x");
    db.data(1);
    let mut late = connect(&site.address());
    late.write_all(&[b"OBJ.GET 1\r\n".repeat(1000), b"QUIT\r\n".into()].concat()).unwrap();
    (0..100).for_each(|_| _ = db.write("OBJ.PUT 2 small x"));
    assert_eq!(std::io::copy(&mut late, &mut std::io::sink()).unwrap() >> 20, 1000);
    assert!(peak_mebibytes(server.pid()) < 500, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn a_client_that_sends_a_long_pipeline_before_it_reads_is_not_left_stuck() {
    let site = Site::new();
    let (_server, mut client) = (site.serve(""), connect(&site.address()));
    client.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    client.write_all((echo.repeat(30_000) + "QUIT\r\n").as_bytes()).unwrap();
    assert_eq!(last_words(client).len(), 30_000 * "$1000\r\n\r\n".len() + 30_000_000 + "+OK\r\n".len());
}

#[test]
fn small_commands_that_each_rewrite_a_megabyte_are_shed_and_take_nothing_down() {
    let site = Site::new();
    let (server, mut db) = (site.serve(""), Client::connect(&site.address()));
    db.write(&format!(r#"OBJ.PUT 1 large {{"text":"{}"}}"#, "x".repeat(1_000_000)));
    let mut merger = connect(&site.address());
    merger.write_all(&[b"OBJ.MERGE 1 {\"n\":1}\r\n".repeat(5000), b"QUIT\r\n".into()].concat()).unwrap();
    assert!(last_words(merger).starts_with("*3\r\n:1\r\n"));
    assert!(!server.output().contains("malformed"));
    assert!(peak_mebibytes(server.pid()) < 1000, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn pipelined_merges_deep_inside_a_large_object_are_slowed_down_and_all_carried_out() {
    let site = Site::new();
    let (_server, mut db) = (site.serve(""), Client::connect(&site.address()));
    let nested = |core: &str| format!("{}{core}{}", r#"{"a":"#.repeat(60), "}".repeat(60));
    let ones = "1,".repeat(500_000);
    db.write(&format!("OBJ.PUT 1 deep {}", nested(&format!(r#"{{"ones":[{ones}1]}}"#))));
    let merges = format!("OBJ.MERGE 1 {}\r\n", nested(r#"{"n":1}"#)).repeat(4);
    let mut merger = connect(&site.address());
    merger.write_all((merges + "QUIT\r\n").as_bytes()).unwrap();
    assert_eq!(last_words(merger).matches("*3\r\n:1\r\n").count(), 4);
}

#[test]
fn nothing_after_a_quit_is_carried_out_though_the_client_hung_up_while_it_waited() {
    let site = Site::new();
    let _server = site.serve("");
    let mut client = connect(&site.address());
    client.write_all(b"LINK.DEFINE likes\r\nQUIT\r\nLINK.ADD 1 likes 2\r\n").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(last_words(client), "+OK\r\n+OK\r\n");
}

#[test]
fn a_paused_follower_costs_its_leader_bounded_memory_and_is_right_when_it_wakes() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a"], 0, "--survive nothing --leader-memory 64MiB");
    let (mut db, mut sleeper) = (dev.client("a"), dev.client_of("a-follower-2"));
    put_a_megabyte(&mut db, 1, "x");
    sleeper.comes_to_see(1, &"x".repeat(1 << 20));
    dev.fault("pause a-follower-2");
    (0..1500).for_each(|_| put_a_megabyte(&mut db, 1, "y"));
    db.write("OBJ.UPDATE 1 last");
    assert!(peak_mebibytes(dev.pid("a-leader-1")) < 1000, "{} MiB", peak_mebibytes(dev.pid("a-leader-1")));
    dev.fault("resume a-follower-2");
    sleeper.comes_to_see(1, "last");
}

#[test]
fn a_thousand_deep_offsets_in_one_read_cost_one_walk_of_the_list() {
    let site = Site::new();
    let (_server, mut db) = (site.serve(""), Client::connect(&site.address()));
    db.call::<()>("LINK.DEFINE likes");
    db.load((1..=150_000).map(|n| format!("LINK.ADD 1 likes {n} TIME {n}")));
    let offsets = (0..1000).map(|n| 149_999 - n / 2 * 150);
    let items: String = offsets.clone().map(|offset| format!(" RANGE 1 likes {offset} 1")).collect();
    let answers: Vec<List> = db.call(&format!("READ{items}"));
    assert!(answers.iter().map(|(_, _, links)| links[0].0).eq(offsets.map(|offset| 150_000 - offset)));
}

#[test]
fn a_pipeline_of_large_writes_to_a_far_shard_is_slowed_down_and_not_refused() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b"], 200, "--survive nothing --followers 1");
    let (id, ..) = dev.client("a").write("OBJ.ADD large x HOME b");
    let mut pipeline = redis::pipe();
    (0..48).for_each(|_| _ = pipeline.cmd("OBJ.UPDATE").arg(id).arg(vec![0u8; 1 << 20]));
    let mut client = connect(&site.address());
    client.write_all(&[pipeline.get_packed_pipeline(), b"QUIT\r\n".into()].concat()).unwrap();
    assert_eq!(last_words(client).matches("*3\r\n:1\r\n").count(), 48);
}
