//! Greedy clients cost the proxy a bounded amount, and hold up nobody else.

use std::io::{BufRead, Write};
use std::net::TcpStream;

use super::{Proxy, lines_until_closed, without_bulk_text};
use crate::harness::{TestEnv, eventually, peak_mebibytes, reads};

#[test]
fn clients_that_do_not_read_or_do_not_finish_their_commands_are_closed_when_memory_is_short() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --client-memory 1GiB");
    let proxy = Proxy::start(&env, "--memory 64MiB", &[]);
    let mut db = proxy.client();
    db.write(&format!("OBJ.PUT 1 post {}", "x".repeat(100_000)));
    db.write("OBJ.PUT 2 post small");
    let half_a_command = format!("*2\r\n$4\r\nECHO\r\n$16000000\r\n{}", "x".repeat(15_000_000));
    let mut greedy = Vec::new();
    for _ in 0..30 {
        greedy.extend([proxy.send(&"OBJ.GET 1\n".repeat(5000)), proxy.send(&half_a_command)]);
        assert_eq!(db.call::<(u64, String, String)>("OBJ.GET 2").2, "small");
    }
    assert!(proxy.metric("closed_clients_total{reason=\"memory\"}") > 20);
    let peak = peak_mebibytes(proxy.process.pid());
    assert!(peak < 256, "the proxy took {peak} MiB");
}

#[test]
fn a_pipeline_of_large_objects_is_served_in_full() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = proxy.client();
    db.write(&format!("OBJ.PUT 1 post {}", "x".repeat(1 << 20)));
    let replies = std::io::BufRead::lines(proxy.send(&("OBJ.GET 1\n".repeat(400) + "QUIT\n")));
    assert_eq!(replies.filter(|line| line.as_ref().unwrap().len() == 1 << 20).count(), 400);
}

#[test]
fn a_client_beyond_the_limit_is_refused_until_another_has_left() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "--max-clients 2 --threads 2", &[]);
    let clients = [proxy.client(), proxy.client()];
    assert_eq!(lines_until_closed(proxy.send("")), ["-ERR max number of clients reached"]);
    drop(clients);
    eventually("both have left", || proxy.metric("clients") == 0);
    proxy.client().call::<()>("PING");
}

#[test]
fn a_proxy_does_not_listen_beyond_loopback_unprotected() {
    let env = TestEnv::new();
    let output =
        env.run_failing(&format!("proxy --connect {} --port {} --bind 0.0.0.0", env.address(), env.port + 1));
    assert!(output.contains("--insecure"), "{output}");
}

#[test]
fn wide_reads_with_long_tokens_are_answered_within_the_memory() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "--memory 32MiB", &[]);
    let mut db = proxy.client();
    let token = db.write("OBJ.PUT 1 post hello").2 + ".";
    let read = format!("READ {}SESSION", String::from_iter((0..1000).map(|id| format!("OBJ {id} "))));
    let valid = format!("{read} {}", token.repeat(15_000 / token.len()));
    let replies: Vec<Vec<Option<(u64, String, String)>>> = db.pipeline(vec![valid; 8]);
    assert!(replies.iter().all(|items| items.len() == 1000 && items.iter().flatten().count() == 1));
    assert_eq!(db.error_code(&format!("{read} {}", "a".repeat(300_000))), "ERR");
    let peak = peak_mebibytes(proxy.process.pid());
    assert!(peak < 192, "the proxy took {peak} MiB");
}

#[test]
fn a_follower_is_asked_for_little_more_than_a_client_may_leave_unread() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --memory 2GiB --client-memory 1GiB");
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = proxy.client();
    for id in 0..300 {
        db.put_a_megabyte(id, "x");
        db.data(id);
    }
    let http = db.http_addresses("follower").remove(0);
    let before = reads(&http, "hit");
    let items = String::from_iter((0..300).map(|id| format!(" OBJ {id}")));
    assert_eq!(proxy.send(&format!("READ{items}\n")).lines().next().unwrap().unwrap(), "*300");
    // This is behind all of those items on the link.
    db.data(0);
    eventually("the hits have been counted", || reads(&http, "hit") > before + 60);
    let asked = reads(&http, "hit") - before;
    assert!(asked < 200, "the follower sent {asked} objects");
}

#[test]
fn a_command_over_a_followers_limit_closes_its_own_connection_and_no_link() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --max-request 4KiB");
    let proxy = Proxy::start(&env, "", &[]);
    let is_refused = |length: usize| {
        let lines = lines_until_closed(proxy.send(&format!("OBJ.PUT 1 post {}\nQUIT\n", "x".repeat(length))));
        let last = lines.last().unwrap();
        assert!(last.starts_with("-ERR Protocol error") || (lines[0] == "*3" && last == "+OK"), "{lines:?}");
        last != "+OK"
    };
    assert!(is_refused(5000));
    // The options that the proxy adds must fit as well.
    let refusals = Vec::from_iter((3950..4100).map(is_refused));
    assert!(refusals.is_sorted() && !refusals[0]);
    assert_eq!(proxy.metric("failed_links_total"), 0);
}

#[test]
fn a_connection_that_was_full_reads_the_rest_of_its_next_command() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    // Each of these fills the connection, until the follower has refused its token.
    let write = format!(
        "*4\r\n$7\r\nOBJ.DEL\r\n$1\r\n1\r\n$7\r\nSESSION\r\n$4500000\r\n{}\r\n",
        "a".repeat(4_500_000)
    );
    let replies = proxy.send("");
    let mut socket = replies.get_ref().try_clone().unwrap();
    std::thread::spawn(move || socket.write_all((write.repeat(3) + "QUIT\n").as_bytes()));
    assert_eq!(lines_until_closed(replies).len(), 4);
}

/// A command's deadline runs once it has been taken, and not while it is in the socket.
#[test]
fn no_more_wide_reads_are_taken_behind_a_write_than_can_be_sent_in_time() {
    let env = TestEnv::new();
    let (cluster, proxy) = super::start(&env);
    let read = format!("READ{}\n", String::from_iter((0..1000).map(|id| format!(" OBJ {id}"))));
    cluster.fault("pause a-leader-1");
    let began = std::time::Instant::now();
    let replies = proxy.send("OBJ.PUT 1 post hello\n");
    let mut socket = replies.get_ref().try_clone().unwrap();
    std::thread::spawn(move || socket.write_all((read.repeat(40) + "QUIT\n").as_bytes()));
    std::thread::sleep(std::time::Duration::from_millis(300));
    let taken = proxy.metric("commands_total{kind=\"read\"}");
    assert!(taken < 20 || began.elapsed().as_millis() >= 1500, "{taken} reads were taken");
    // A write that is stuck must not keep the commands behind them out until it fails.
    eventually("all are taken", || proxy.metric("commands_total{kind=\"read\"}") == 40);
    assert!(began.elapsed().as_millis() < 4000);
    cluster.fault("resume a-leader-1");
    assert_eq!(lines_until_closed(replies).iter().filter(|line| *line == "*1000").count(), 40);
}

#[test]
fn a_deep_pipeline_is_not_refused_for_its_clients_own_pause_and_ends_at_quit() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = proxy.client();
    db.put_a_megabyte(1, "x");
    let small = "OBJ.GET 2\n".repeat(20_000);
    let commands = format!("{}{small}OBJ.PUT 3 t x\nQUIT\n{small}OBJ.DEL 3\n", "OBJ.GET 1\n".repeat(64));
    let replies = proxy.send(&commands);
    std::thread::sleep(std::time::Duration::from_secs(5));
    let lines = lines_until_closed(replies);
    assert_eq!(without_bulk_text(&lines).iter().find(|line| line.starts_with('-')), None);
    assert_eq!((lines.last().unwrap().as_str(), db.data(3).as_deref()), ("+OK", Some("x")));
}

#[test]
fn a_proxy_and_a_backup_listen_on_every_interface_of_a_machine_without_ipv6() {
    let env = TestEnv::without_ipv6();
    let _server = env.serve("--threads 1");
    let [port, http, metrics] = [46, 47, 48].map(|offset| env.port + offset);
    let connect = format!("--connect {}", env.address());
    let _proxy = env.spawn(&format!("proxy {connect} --port {port} --http [::]:{http}")).await_ready();
    let _backup =
        env.spawn(&format!("backup place --continuous {connect} --metrics [::]:{metrics}")).await_ready();
    for port in [http, metrics] {
        assert!(TcpStream::connect(("127.0.0.1", port)).is_ok(), "nothing listens on {port}");
    }
}
