//! Greedy clients cost the proxy a bounded amount, and hold up nobody else.

use super::{Proxy, lines_until_closed};
use crate::harness::{TestEnv, eventually, peak_mebibytes};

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
