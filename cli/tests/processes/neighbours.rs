//! One client cannot spoil another's reads, nor take a node far past its memory.
//! `make measure-neighbours` measures latency in the same situations.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use crate::harness::{Client, DevCluster, List, TestEnv, peak_mebibytes, read_until_closed};

/// How long a flood lasts. A follower with a long queue begins to shed load sooner than this.
const FLOOD: Duration = Duration::from_secs(5);
const SMALL_CLUSTER: &str =
    "--survive nothing --followers 1 --threads 1 --follower-memory 32MiB --leader-memory 32MiB";
/// The most memory that this cluster's nodes may use, according to `docs/operate/memory.md`.
const FOLLOWER_MIB: u64 = 32 + 64 + 3 * 128;
const LEADER_MIB: u64 = 190 + 300;

/// A connection that sends the same commands again and again, and drops the replies. It ends when it is dropped.
struct GreedyClient(TcpStream);

impl GreedyClient {
    fn start(address: &str, commands: String) -> GreedyClient {
        let socket = TcpStream::connect(address).unwrap();
        let mut sending = socket.try_clone().unwrap();
        let mut receiving = socket.try_clone().unwrap();
        std::thread::spawn(move || while sending.write_all(commands.as_bytes()).is_ok() {});
        std::thread::spawn(move || std::io::copy(&mut receiving, &mut std::io::sink()));
        GreedyClient(socket)
    }
}

impl Drop for GreedyClient {
    fn drop(&mut self) {
        _ = self.0.shutdown(Shutdown::Both);
    }
}

/// Sends hits, misses and writes for the length of a flood. Any error fails the test.
fn use_as_an_ordinary_client(db: &mut Client) {
    db.write("OBJ.PUT 1 small x");
    let began = Instant::now();
    for cold in (1u64 << 40..).take_while(|_| began.elapsed() < FLOOD) {
        assert_eq!(db.data(1).as_deref(), Some("x"));
        assert_eq!(db.data(cold), None);
        db.write(&format!("OBJ.PUT 2 small {cold}"));
    }
}

#[test]
fn endless_deep_pages_fail_none_of_a_neighbours_commands() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((0..60_000).map(|n| format!("LINK.ADD 5 likes {n} TIME {n}")));
    let _greedy = GreedyClient::start(&env.address(), "LINK.RANGE 5 likes 50000 10\r\n".repeat(100));
    use_as_an_ordinary_client(&mut db);
    assert_eq!(
        db.call::<List>("LINK.RANGE 5 likes 50000 1").2[0].0,
        9999,
        "the neighbour's own deep page is answered too"
    );
}

#[test]
fn crawlers_fail_none_of_a_neighbours_commands_whatever_priority_they_name() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let crawl = |options: &str| (0..400_000).map(|n| format!("OBJ.GET {} {options}\r\n", 1000 + n)).collect();
    let _greedy = ["", "", "PRIORITY 99"].map(|options| GreedyClient::start(&env.address(), crawl(options)));
    use_as_an_ordinary_client(&mut dev.client("a"));
    assert!(peak_mebibytes(dev.pid("a-follower-1")) < FOLLOWER_MIB);
}

#[test]
fn endless_large_reads_writes_and_merges_fail_none_of_a_neighbours_commands() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let mut db = dev.client("a");
    for id in 100..160 {
        db.put_a_megabyte(id, "x");
    }
    db.write(&format!(r#"OBJ.PUT 7 large {{"text":"{}"}}"#, "x".repeat(1_000_000)));
    let read = format!("READ{}\r\n", (100..160).map(|id| format!(" OBJ {id}")).collect::<String>());
    let write =
        format!("*4\r\n$7\r\nOBJ.PUT\r\n$1\r\n8\r\n$1\r\nt\r\n$1000000\r\n{}\r\n", "y".repeat(1_000_000));
    let _greedy = [read, write, "OBJ.MERGE 7 '{\"n\":1}'\r\n".repeat(100)]
        .map(|it| GreedyClient::start(&env.address(), it));
    use_as_an_ordinary_client(&mut db);
    assert!(peak_mebibytes(dev.pid("a-follower-1")) < FOLLOWER_MIB);
}

#[test]
fn floods_of_writes_on_many_connections_keep_both_nodes_within_their_memory_limits() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let large = |id| {
        format!("*4\r\n$7\r\nOBJ.PUT\r\n$3\r\n{id}\r\n$1\r\nt\r\n$1000000\r\n{}\r\n", "y".repeat(1_000_000))
    };
    let small = |id: u64| (0..20_000).map(|n| format!("OBJ.PUT {} t x\r\n", id * 20_000 + n)).collect();
    let floods = (100..140).map(large).chain((1..40).map(small));
    let _greedy: Vec<_> = floods.map(|commands| GreedyClient::start(&env.address(), commands)).collect();
    std::thread::sleep(FLOOD);
    let peaks = ["a-follower-1", "a-leader-1"].map(|node| peak_mebibytes(dev.pid(node)));
    assert!(peaks[0] < FOLLOWER_MIB && peaks[1] < LEADER_MIB, "{peaks:?} MiB");
}

#[test]
fn a_large_answer_is_whole_and_of_one_version_while_its_list_changes() {
    const LINKS: u64 = 200;
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fat");
    let data = |n: u64| format!("{n:060000}");
    for n in 0..LINKS {
        db.write(&format!("LINK.ADD 1 fat {n} TIME {n} DATA {}", data(n)));
    }
    let ids: String = (0..LINKS).map(|n| format!(" {n}")).collect();
    let is_right = |links: &[(u64, u64, String)], newest: u64| {
        links.iter().zip((0..=newest).rev()).all(|(link, n)| *link == (n, n, data(n)))
    };
    let (.., picked): List = db.call(&format!("LINK.GET 1 fat{ids}"));
    assert!(picked.len() == 200 && is_right(&picked, 199));
    let (first, count, second): (List, (u64, u64), List) =
        db.call("READ RANGE 1 fat 10 100 COUNT 1 fat TIMERANGE 1 fat 150 20 1000");
    assert!(
        first.2.len() == 100 && is_right(&first.2, 189) && second.2.len() == 131 && is_right(&second.2, 150)
    );
    assert_eq!([(first.0, first.1), (second.0, second.1)], [count; 2]);

    // The newest link comes and goes, so pages of different versions would not add up to the count.
    let _changing = GreedyClient::start(
        &env.address(),
        "LINK.ADD 1 fat 999 TIME 999\r\nLINK.DEL 1 fat 999\r\nLINK.DEFINE fat\r\n".into(),
    );
    for _ in 0..10 {
        let (_, count, links): List = db.call("LINK.RANGE 1 fat 0 1000");
        assert!(links.len() as u64 == count && is_right(&links[(count - LINKS) as usize..], 199));
    }
}

/// Sends the commands and a `QUIT`, and returns all that comes back.
fn send_and_read_all(address: &str, commands: String) -> String {
    let socket = TcpStream::connect(address).unwrap();
    let mut sending = socket.try_clone().unwrap();
    std::thread::spawn(move || sending.write_all((commands + "QUIT\r\n").as_bytes()));
    read_until_closed(socket)
}

#[test]
fn a_pipeline_that_takes_many_time_slices_is_answered_whole_and_in_order() {
    const SEARCHES: usize = 5000;
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((0..1200).map(|n| format!("LINK.ADD 5 likes {n} TIME {n}")));
    db.call::<List>("LINK.RANGE 5 likes 0 1200");
    let found = send_and_read_all(&env.address(), "LINK.GET 5 likes 7 9999\r\n".into());
    let found = found.strip_suffix("+OK\r\n").unwrap();

    let numbers = || (0..SEARCHES).map(|n| format!("{n:04}"));
    let pipeline = numbers().map(|n| format!("LINK.GET 5 likes 7 9999\r\nECHO {n}\r\n")).collect();
    let expected: String = numbers().map(|n| format!("{found}$4\r\n{n}\r\n")).collect();
    assert!(send_and_read_all(&env.address(), pipeline) == expected + "+OK\r\n");
}

#[test]
fn replies_in_pieces_and_shared_replies_come_whole_with_and_without_tickets() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fat");
    db.put_a_megabyte(1, "x");
    let data = |n: u64| format!("{n:060000}");
    for n in 0..50 {
        db.write(&format!("LINK.ADD 2 fat {n} TIME {n} DATA {}", data(n)));
    }
    for handshake in ["", "HELLO 3\r\nCLIENT TICKETS\r\n"] {
        let commands = format!("{handshake}READ{}\r\nLINK.RANGE 2 fat 0 50\r\n", " OBJ 1".repeat(5));
        let replies = send_and_read_all(&env.address(), commands);
        let long_lines = replies.lines().filter(|line| line.len() > 1000);
        let (objects, links): (Vec<_>, Vec<_>) = long_lines.partition(|line| line.starts_with('x'));
        assert!(objects == vec!["x".repeat(1 << 20); 5]);
        assert!(links.into_iter().eq((0..50).rev().map(data)));
    }
}

/// Sends `handshake`, reads a cached megabyte, and then cuts the follower off. Returns the connection and its further lines.
fn cut_off_after_a_large_reply(
    env: &TestEnv,
    dev: &DevCluster,
    handshake: &str,
) -> (TcpStream, impl Iterator<Item = String> + use<>) {
    let mut db = dev.client("a");
    db.put_a_megabyte(1, "x");
    db.data(1);
    let mut socket = TcpStream::connect(env.address()).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    write!(socket, "{handshake}OBJ.GET 1\r\n").unwrap();
    lines.find(|line| line.len() >= 1_000_000).unwrap();
    dev.fault("isolate a-follower-1");
    (socket, lines)
}

/// If the rest of the pipeline stayed in the socket, its five-second deadline would begin only after the first reads had failed.
#[test]
fn a_large_reply_does_not_make_a_later_pipeline_wait_twice_for_its_errors() {
    const READS: usize = 10_000;
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let (mut socket, lines) = cut_off_after_a_large_reply(&env, &dev, "");
    let began = Instant::now();
    socket.write_all("OBJ.GET 2 FRESH\r\n".repeat(READS).as_bytes()).unwrap();
    assert_eq!(lines.take(READS).filter(|line| line.starts_with("-UNAVAILABLE")).count(), READS);
    assert!(began.elapsed() < Duration::from_secs(8), "the pipeline took {:?}", began.elapsed());
}

#[test]
fn with_tickets_a_large_reply_does_not_make_later_commands_wait_for_each_other() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let (mut socket, mut lines) = cut_off_after_a_large_reply(&env, &dev, "HELLO 3\r\nCLIENT TICKETS\r\n");
    socket.write_all(("OBJ.GET 2 FRESH\r\n".repeat(100) + "PING\r\n").as_bytes()).unwrap();
    assert_eq!(lines.find(|line| line.starts_with(['+', '-'])).unwrap(), "+PONG");
}

#[test]
fn idle_connections_do_not_keep_the_buffers_of_their_large_replies() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let mut db = dev.client("a");
    db.put_a_megabyte(1, "x");
    db.data(1);
    let mut idle: Vec<_> = (0..700).map(|_| Client::connect(&env.address())).collect();
    for client in &mut idle {
        client.data(1);
    }
    assert!(peak_mebibytes(dev.pid("a-follower-1")) < FOLLOWER_MIB);
    for client in &mut idle {
        client.call::<()>("PING");
    }
}

#[test]
fn large_http_reads_take_bounded_memory_before_they_become_json() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, SMALL_CLUSTER);
    let mut db = dev.client("a");
    db.put_a_megabyte(1, "x");
    let http = db.http_addresses("follower").remove(0);
    let body = format!(r#"{{"items":[{}]}}"#, [r#"{"read":"object","id":"1"}"#; 30].join(","));
    let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let ask = |_| {
        let mut socket = TcpStream::connect(&http).unwrap();
        write!(socket, "POST /v1/read HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        socket
    };
    let unread: Vec<_> = (0..60).map(ask).collect();
    for mut socket in &unread {
        socket.read_exact(&mut [0; 12]).unwrap();
    }
    let peak = peak_mebibytes(dev.pid("a-follower-1"));
    assert!(peak < FOLLOWER_MIB, "{peak} MiB");
}

#[test]
fn the_table_of_open_files_is_large_before_any_client_connects() {
    let env = TestEnv::new();
    let server = env.serve("--max-clients 900");
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.pid().as_raw_nonzero())).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    assert!(size.trim().parse::<u32>().unwrap() > 900);
}
