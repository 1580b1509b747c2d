//! A standalone server grows into a cluster of several regions, as the runbook describes.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::Signal;

use crate::harness::{Client, DevCluster, Process, TestEnv, eventually, read_until_closed};
use crate::reconfigure::{await_health, homes, reconfigure, reconfigure_failing, while_verifying};

const SMALL: &str = "--threads 1 --memory 32MiB";
const AS_NODE: &str = "serve --cluster cluster.toml --node local-leader-1 --data data";

/// The client port of the follower of the region with this number. The region's other ports follow it.
fn port_of(env: &TestEnv, number: u16) -> u16 {
    env.port + 10 * number
}

/// Records the region `rNUMBER`, and starts its leader and its follower.
fn add_region(env: &TestEnv, number: u16) -> [Process; 2] {
    let port = port_of(env, number);
    let nodes = format!("--follower 127.0.0.1:{port} --leader 127.0.0.1:{}", port + 2);
    let round_trips: String = (1..number).map(|other| format!(",r{other}=5")).collect();
    reconfigure(env, &format!("add-region r{number} {nodes} --rtt local=2{round_trips} --no-wait"));
    ["leader", "follower"].map(|role| {
        let node = format!("r{number}-{role}-1");
        env.spawn(&format!("serve --cluster r{number}.toml --node {node} --data {node} {SMALL}"))
    })
}

/// Replaces the standalone server's command line, which must come before any growth.
fn restart_as_node(env: &TestEnv, mut server: Process) -> Process {
    std::fs::write(env.path("cluster.toml"), reconfigure(env, "file")).unwrap();
    assert!(server.stop(Signal::TERM).success());
    let node = env.spawn(&format!("{AS_NODE} {SMALL}"));
    await_health(env);
    node
}

fn home_of(db: &mut Client, id: u64) -> String {
    db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1
}

#[test]
fn a_standalone_server_that_restarts_before_new_leaders_run_can_remove_them_or_grow() {
    let env = TestEnv::new();
    let mut server = restart_as_node(&env, env.serve(SMALL));
    let add = |name: &str, port: u16| {
        let addresses = format!("--address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 1);
        reconfigure(&env, &format!("add {name} --role leader --region local {addresses} --no-wait"));
    };
    add("mistyped", port_of(&env, 1));
    let as_node = format!("{AS_NODE} {SMALL}");
    assert!(server.stop(Signal::TERM).success());
    let mut server = env.spawn(&format!("{as_node} --trust-disk"));
    eventually("the server listens", || TcpStream::connect(env.address()).is_ok());
    reconfigure(&env, "remove mistyped");

    add("late", port_of(&env, 2));
    assert!(server.stop(Signal::TERM).success());
    // Only a server that has rebooted waits for the new leader.
    let server = env.spawn(&format!("{as_node} --proof none"));
    eventually("the log names the awaited leader", || server.output().contains("unheard=\"late\""));
    let _late = env.spawn(&format!("serve --cluster late.toml --node late --data late {SMALL}"));
    await_health(&env);
    reconfigure(&env, "resume");
    Client::connect(&env.address()).write("OBJ.PUT 1 note grown");
}

#[test]
fn no_node_joins_a_server_that_runs_without_a_cluster_file() {
    let env = TestEnv::new();
    let _server = env.serve(SMALL);
    let (port, before) = (port_of(&env, 1), reconfigure(&env, "file"));
    let addresses = format!("--region local --address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 1);
    let nodes = format!("--follower 127.0.0.1:{port} --leader 127.0.0.1:{}", port + 2);
    for request in [
        format!("add new --role leader {addresses} --no-wait"),
        format!("add new --role follower {addresses}"),
        format!("add-region r1 {nodes} --rtt local=2 --no-wait"),
    ] {
        let refusal = reconfigure_failing(&env, &request);
        assert!(refusal.contains("--cluster cluster.toml --node local-leader-1"), "{refusal}");
    }
    assert_eq!(reconfigure(&env, "file"), before);
}

#[test]
fn the_follower_in_the_process_of_the_only_voter_may_not_stop() {
    let env = TestEnv::new();
    let _server = restart_as_node(&env, env.serve(SMALL));
    let port = port_of(&env, 1);
    let addresses = format!("--address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 1);
    reconfigure(&env, &format!("add second --role follower --region local {addresses}"));
    let _second = env.spawn(&format!("serve --cluster second.toml --node second --data second {SMALL}"));
    let may_stop = |node| format!("status --may-stop {node} --connect {}", env.address());
    eventually("the second follower serves", || {
        env.spawn(&format!("status --connect 127.0.0.1:{port}")).wait().success()
    });
    eventually("it may stop", || env.spawn(&may_stop("second")).wait().success());
    assert!(env.run_failing(&may_stop("local-follower-1")).contains("no majority"));
}

#[test]
fn a_grown_server_refuses_its_old_command_line_on_any_disk_while_no_peer_runs() {
    let env = TestEnv::new();
    let server = env.serve(SMALL);
    Client::connect(&env.address()).write("OBJ.PUT 1 note kept");
    let mut server = restart_as_node(&env, server);
    drop(add_region(&env, 1));
    assert!(server.stop(Signal::TERM).success());
    let refusal = || env.run_failing(&format!("serve --data data --port {} {SMALL}", env.port));

    std::fs::rename(env.path("data"), env.path("unmounted")).unwrap();
    assert!(refusal().contains("has run as a node of a cluster"));
    assert!(!env.path("data").exists());

    // A server that grew under an earlier release has no mark.
    std::fs::rename(env.path("unmounted"), env.path("data")).unwrap();
    std::fs::remove_file(env.path("data.member")).unwrap();
    assert!(refusal().contains("a copy of data/shape.toml"));
    std::fs::remove_file(env.path("data/shape.toml")).unwrap();
    assert!(refusal().contains("a copy of data/shape.toml"));
    std::fs::copy(env.path("data/shape.toml"), env.path("cluster.toml")).unwrap();
    let _server = env.spawn(&format!("{AS_NODE} {SMALL} --trust-disk"));
    eventually("the server listens", || TcpStream::connect(env.address()).is_ok());
    Client::connect(&env.address()).await_data(1, "kept");
}

#[test]
fn a_server_can_remove_a_mistyped_leader_after_a_crash_and_run_standalone_again() {
    let env = TestEnv::new();
    let mut server = restart_as_node(&env, env.serve(SMALL));
    let port = port_of(&env, 1);
    let addresses = format!("--address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 1);
    reconfigure(&env, &format!("add mistyped --role leader --region local {addresses} --no-wait"));
    server.stop(Signal::KILL);

    let mut server = env.spawn(&format!("{AS_NODE} {SMALL} --trust-disk"));
    eventually("the server listens", || TcpStream::connect(env.address()).is_ok());
    reconfigure(&env, "remove mistyped");
    assert!(server.stop(Signal::TERM).success());
    std::fs::remove_file(env.path("data.member")).unwrap();
    let _server = env.serve(SMALL);
    await_health(&env);
    Client::connect(&env.address()).write("OBJ.PUT 1 note saved");
}

#[test]
fn a_standalone_server_grows_to_four_regions_and_is_then_retired() {
    let env = TestEnv::new();
    let server = env.serve(SMALL);
    let mut db = Client::connect(&env.address());
    let add = |db: &mut Client| {
        Vec::from_iter((0..12).map(|key| db.write(&format!("OBJ.ADD note x ONCE {key}")).0))
    };
    let first_ids = add(&mut db);
    let token = db.write("OBJ.PUT 1 note first").2;
    assert!(reconfigure_failing(&env, "survive region").contains("three regions"));
    assert!(reconfigure_failing(&env, "copies 2").contains("needs 2"));
    let remote = "add-region far --leader 10.0.0.1 --follower 10.0.0.2 --rtt local=50";
    assert!(reconfigure_failing(&env, remote).contains("liana reconfigure advertise"));
    assert!(reconfigure_failing(&env, "advertise 127.0.0.2").contains("nothing answers"));

    let mut server = restart_as_node(&env, server);
    let mut db = Client::connect(&env.address());

    let mut nodes = Vec::new();
    while_verifying(&env, || {
        nodes.extend((1..=3).flat_map(|number| add_region(&env, number)));
        reconfigure(&env, "resume");
        reconfigure(&env, "survive region");
    });
    assert_eq!(add(&mut db), first_ids);
    assert!(first_ids.iter().all(|&id| home_of(&mut db, id) == "local"));
    assert!(server.stop(Signal::TERM).success());
    let mut server = env.spawn(&format!("{AS_NODE} {SMALL}"));
    await_health(&env);

    let address = format!("127.0.0.1:{}", port_of(&env, 3));
    let mut db = Client::connect(&address);
    let id = db.write("OBJ.ADD note x ONCE here").0;
    assert_eq!(home_of(&mut db, id), "r3");
    assert!(reconfigure_failing(&env, "retire-region local").contains("another region"));
    env.run(&format!("reconfigure retire-region local --connect {address}"));
    assert!(server.wait().success());
    assert!(!homes(&mut db).contains(&"local".into()));
    assert_eq!(db.data(format!("1 SESSION {token}")).as_deref(), Some("first"));
    assert_eq!(db.error_code("OBJ.ADD note x HOME local"), "ERR");
    eventually("the cluster is healthy", || {
        env.spawn(&format!("status --connect {address}")).wait().success()
    });
}

#[test]
fn a_cluster_gains_a_region_and_a_second_copy_and_resumes_with_both() {
    let env = TestEnv::new();
    let flags = "--survive nothing --shards 4 --leaders 2 --followers 1 --threads 1";
    let mut dev = DevCluster::start(&env, &["a"], 0, flags);
    dev.client("a").write_all((0..40).map(|id| format!("OBJ.PUT {id} note kept")));
    dev.fault("add-region b --leaders 2 --followers 1");
    reconfigure(&env, "zone east a-leader-1 b-leader-1 --no-wait");
    let advises_resume = || {
        let mut status = env.spawn(&format!("status --connect {}", env.address()));
        status.wait();
        status.output().contains("run `liana reconfigure resume`")
    };
    eventually("the status says that the change is unfinished", advises_resume);
    reconfigure(&env, "copies 2");
    eventually("the status no longer says so", || !advises_resume());
    assert!(dev.process.stop(Signal::TERM).success());

    let dev = DevCluster::start(&env, &["a"], 0, flags);
    await_health(&env);
    let mut db = dev.client("a");
    assert!(homes(&mut db).contains(&"b".into()));
    assert_eq!(db.call::<Vec<String>>("SHARD.REPLICAS 0").len(), 4);
    assert!((0..40).all(|id| db.data(format!("{id} FRESH")).as_deref() == Some("kept")));
}

/// Linux has the whole of 127.0.0.0/8, so 127.0.0.2 stands for the address at which other machines reach the server.
#[cfg(target_os = "linux")]
#[test]
fn a_standalone_server_with_keys_is_advertised_and_restarts_as_a_node_and_is_joined() {
    let env = TestEnv::new();
    env.run("init --survive nothing --leader local=127.0.0.2 --follower local=127.0.0.2");
    let password = env.run("keys user operator --role admin");
    let environment = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", password.trim())];
    let attempt = |command: &str| {
        let mut process = env.spawn_with(&format!("{command} --connect {}", env.address()), &environment);
        process.wait().success().then(|| process.output())
    };
    let log_in = |address: &str| {
        let mut client = Client::connect_securely(address, &env.path("cluster.keys/ca.pem"));
        client.call::<()>(&format!("AUTH operator {}", password.trim()));
        client
    };
    let flags = format!("--keys cluster.keys {SMALL}");
    let mut server = env.serve(&format!("--bind 0.0.0.0 --peer-port {} {flags}", env.port + 2));
    let token = log_in(&env.address()).write("OBJ.PUT 1 note first").2;

    attempt("reconfigure advertise 127.0.0.2").unwrap();
    std::fs::write(env.path("cluster.toml"), attempt("reconfigure file").unwrap()).unwrap();
    assert!(server.stop(Signal::TERM).success());
    let _server = env.spawn(&format!("{AS_NODE} --bind 0.0.0.0 {flags}"));
    eventually("both tiers are back", || attempt("status").is_some());

    let port = port_of(&env, 1);
    let nodes = format!("--follower 127.0.0.1:{port} --leader 127.0.0.1:{}", port + 2);
    attempt(&format!("reconfigure add-region r1 {nodes} --rtt local=2 --no-wait")).unwrap();
    assert!(env.run_failing("keys node r1-leader-1").contains("liana reconfigure file"));
    let _nodes = ["r1-leader-1", "r1-follower-1"].map(|node| {
        env.run(&format!("keys --keys cluster.keys node {node} --cluster r1.toml"));
        env.spawn(&format!("serve --cluster r1.toml --node {node} --data {node} {flags}"))
    });
    assert!(attempt("reconfigure resume").unwrap().contains("Done"));
    let mut remote = log_in(&format!("127.0.0.1:{port}"));
    assert_eq!(remote.data(format!("1 SESSION {token}")).as_deref(), Some("first"));
    assert_eq!(log_in(&env.address()).data("1 FRESH").as_deref(), Some("first"));
}

#[test]
fn a_grown_server_that_starts_on_an_empty_disk_with_its_old_command_line_is_stopped_by_its_peers() {
    let env = TestEnv::new();
    let flags = format!("--peer-port {} {SMALL}", env.port + 2);
    let mut server = restart_as_node(&env, env.serve(&flags));
    let _nodes = add_region(&env, 1);
    reconfigure(&env, "resume");
    server.stop(Signal::KILL);
    let output = env.run_failing(&format!("serve --data empty --port {} {flags}", env.port));
    assert!(output.contains("whose nodes are dialling this server"), "{output}");
}

#[test]
fn a_grown_server_is_stopped_by_its_peers_even_if_it_was_given_no_port_for_them() {
    let env = TestEnv::new();
    let mut server = restart_as_node(&env, env.serve(SMALL));
    let _nodes = add_region(&env, 1);
    reconfigure(&env, "resume");
    server.stop(Signal::KILL);
    let output = env.run_failing(&format!("serve --data empty --port {} {SMALL}", env.port));
    assert!(
        output.contains("whose nodes are dialling this server") && !output.contains("ready:"),
        "{output}"
    );
}

/// The peers dial a port that the server no longer has, as if it had grown under a release whose default was random.
#[test]
fn a_grown_server_whose_port_for_peers_has_changed_is_stopped_over_http() {
    let env = TestEnv::new();
    let flags = format!("--http-port {} {SMALL}", env.port + 1);
    let server = env.serve(&format!("--peer-port {} {flags}", env.port + 2));
    assert!(!server.output().contains("ERROR"), "a new server has lost nothing: {}", server.output());
    let mut server = restart_as_node(&env, server);
    let _nodes = add_region(&env, 1);
    reconfigure(&env, "resume");
    reconfigure(&env, "drain local");
    server.stop(Signal::KILL);
    let output = env.run_failing(&format!("serve --data empty --port {} {flags}", env.port));
    assert!(output.contains("whose nodes are dialling this server"), "{output}");
}

/// A leader's certificate from before format 10 names no role either, so a follower's stands in for it.
#[test]
fn a_server_with_keys_is_stopped_by_any_node_of_its_former_cluster_and_by_no_stranger() {
    let env = TestEnv::new();
    let (peer, client) = (env.port + 6, env.port + 12);
    env.run(&format!(
        "init --survive nothing --leader local=127.0.0.1:{peer} --follower local=127.0.0.1:{client}"
    ));
    let flags = format!("{SMALL} --keys cluster.keys");
    let mut server = env.serve(&format!("{flags} --peer-port {peer}"));
    let mut stranger = TcpStream::connect(("127.0.0.1", peer)).unwrap();
    stranger.write_all(b"LIANA/13-14 forged local-follower-1 local-leader-1 0\n").unwrap();
    read_until_closed(stranger);

    let _follower =
        env.spawn(&format!("serve --cluster cluster.toml --node local-follower-1 --data other {flags}"));
    assert!(!server.wait().success());
    let output = server.output();
    assert!(output.contains("Keep this data folder") && !output.contains("cluster forged"), "{output}");
}
