//! Only an operator starts a history, and only once.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use liana_security::{Credentials, Identity, KeyFolder};
use rustix::process::Signal;

use crate::harness::{Client, DevCluster, Process, TestEnv, eventually, read_until_closed, wait_for};

const LEADER: &str = "a-leader-1";
const FOLLOWER: &str = "a-follower-1";

/// Makes a cluster of one leader and one follower, and returns what `liana init` printed.
fn init(env: &TestEnv, flags: &str) -> String {
    let nodes = format!("--follower a={} --leader a=127.0.0.1:{}", env.address(), env.port + 2);
    env.run(&format!("init --survive nothing {nodes} {flags}"))
}

fn serve(env: &TestEnv, node: &str, flags: &str) -> Process {
    env.spawn(&format!("serve --cluster cluster.toml --node {node} --data {node} {flags}"))
}

#[track_caller]
fn await_output(process: &Process, text: &str) {
    eventually(text, || process.output().contains(text));
}

#[test]
fn new_nodes_serve_nothing_until_the_bootstrap_which_waits_for_all_of_them_and_works_once() {
    let env = TestEnv::new();
    assert!(init(&env, "--insecure").contains("liana bootstrap --cluster cluster.toml"));
    let leader = serve(&env, LEADER, "");
    let follower = serve(&env, FOLLOWER, "");
    await_output(&leader, "run `liana bootstrap");
    assert_eq!(Client::connect(&env.address()).error_code("OBJ.GET 1"), "UNAVAILABLE");
    let status = env.run_failing(&format!("status --connect {}", env.address()));
    assert!(
        status.contains("run `liana bootstrap` if the cluster is new") && !status.contains("liana recover")
    );

    drop(follower);
    let mut bootstrap = env.spawn("bootstrap --cluster cluster.toml");
    await_output(&bootstrap, "Waiting for a-follower-1");
    let _follower = serve(&env, FOLLOWER, "");
    assert!(bootstrap.wait().success());
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");

    assert!(env.run_failing("bootstrap --cluster cluster.toml").contains("already has a history"));
    assert_eq!(Client::connect(&env.address()).data("1 FRESH").unwrap(), "first");
}

#[test]
fn a_follower_that_remembers_a_history_stops_a_second_bootstrap() {
    let env = TestEnv::new();
    init(&env, "--insecure");
    let leader = serve(&env, LEADER, "");
    let _follower = serve(&env, FOLLOWER, "");
    env.run("bootstrap");
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");

    drop(leader);
    fs::remove_dir_all(env.path(LEADER)).unwrap();
    let _leader = serve(&env, LEADER, "");
    assert!(env.run_failing("bootstrap").contains("a-follower-1 already has a history"));
    eventually("status names the loss", || {
        env.run_failing(&format!("status --connect {}", env.address())).contains("shards 0-256: lost")
    });
}

#[test]
fn a_bootstrap_that_a_saved_cache_stops_names_a_remedy_that_works() {
    let env = TestEnv::new();
    init(&env, "--insecure --shards 2");
    fs::create_dir(env.path("saved")).unwrap();
    let start = || [FOLLOWER, LEADER].map(|node| (node, serve(&env, node, "--saved-cache saved")));
    let wipe = |nodes: [(&str, Process); 2]| {
        for (node, mut process) in nodes {
            process.stop(Signal::TERM);
            fs::remove_dir_all(env.path(node)).unwrap();
        }
    };
    let nodes = start();
    env.run("bootstrap");
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");
    Client::connect(&env.address()).await_data(1, "first");
    wipe(nodes);

    let nodes = start();
    // A follower shows its saved positions only a moment after its start.
    eventually("the status shows the loss", || {
        let mut status = env.spawn(&format!("status --connect {}", env.address()));
        !status.wait().success() && status.output().contains("liana recover")
    });
    let refusal = env.run_failing("bootstrap");
    assert!(refusal.contains("saved cache") && refusal.contains("liana-caches-*"), "{refusal}");
    wipe(nodes);

    fs::read_dir(env.path("saved")).unwrap().for_each(|it| fs::remove_dir_all(it.unwrap().path()).unwrap());
    let _nodes = start();
    env.run("bootstrap");
    Client::connect(&env.address()).write("OBJ.PUT 1 post second");
}

/// Posts an order to bootstrap to the leader, and returns the whole response.
fn order_bootstrap(env: &TestEnv, credentials: &Credentials, boot_nonce: u64) -> String {
    post_order(env, credentials, boot_nonce, r#"{"bootstrap":7}"#)
}

fn post_order(env: &TestEnv, credentials: &Credentials, boot_nonce: u64, action: &str) -> String {
    let body = format!(r#"{{"boot_nonce":{boot_nonce},"action":{action}}}"#);
    let purpose = liana_protocol::resp::Purpose::Post { node: LEADER, path: "/v1/admin/orders" };
    let signed = credentials.admin_key.as_ref().map(|key| format!("Bearer {}", key.sign(purpose)));
    let login = signed
        .or(credentials.bearer())
        .map_or(String::new(), |bearer| format!("Authorization: {bearer}\r\n"));
    let head = format!("{login}Content-Type: application/json\r\nContent-Length: {}\r\n", body.len());
    let mut stream = credentials.wrap(TcpStream::connect(("127.0.0.1", env.port + 3)).unwrap()).unwrap();
    write!(stream, "POST /v1/admin/orders HTTP/1.0\r\n{head}\r\n{body}").unwrap();
    read_until_closed(stream)
}

/// Returns the random number that identifies this run of the leader's process, if the credentials may read it.
fn boot_nonce(env: &TestEnv, credentials: &Credentials) -> Option<u64> {
    let inventory =
        credentials.get(TcpStream::connect(("127.0.0.1", env.port + 3)).ok()?, "/v1/admin/inventory").ok()?;
    inventory.split_once("\"boot_nonce\":")?.1.split(',').next()?.parse().ok()
}

#[test]
fn an_order_needs_the_admin_role_and_the_nonce_of_the_running_process() {
    let env = TestEnv::new();
    let instructions = init(&env, "");
    let keys = KeyFolder(env.path("cluster.keys"));
    let credentials_of = |role: &str| {
        let password =
            instructions.lines().find_map(|line| line.strip_prefix("  ")?.strip_prefix(role)).unwrap();
        Credentials::new(Some(&keys.authority()), Some(password.trim().into())).unwrap()
    };
    let admin = credentials_of("admin");
    let leader = serve(&env, LEADER, "--keys cluster.keys");
    let nonce = wait_for("an inventory", || boot_nonce(&env, &admin));
    for not_admin in [
        credentials_of("read"),
        credentials_of("write"),
        Identity::load(&keys, FOLLOWER).unwrap().credentials(),
    ] {
        assert!(order_bootstrap(&env, &not_admin, nonce).contains("NOPERM"));
        assert_eq!(boot_nonce(&env, &not_admin), None);
    }

    drop(leader);
    let _nodes = [LEADER, FOLLOWER].map(|node| serve(&env, node, "--keys cluster.keys"));
    eventually("the leader has restarted", || boot_nonce(&env, &admin).is_some());
    assert!(order_bootstrap(&env, &admin, nonce).ends_with("\"restarted\""));
    assert!(
        post_order(&env, &admin, nonce, r#"{"discard":{"shard":0,"copy":1}}"#).ends_with("\"restarted\"")
    );
    // No order has taken effect, so the cluster is still new.
    env.run("bootstrap");
}

#[test]
fn an_older_commands_order_to_recover_is_declined() {
    let env = TestEnv::new();
    init(&env, "--insecure --shards 2");
    let _nodes = [LEADER, FOLLOWER].map(|node| serve(&env, node, ""));
    env.run("bootstrap");
    let order = r#"{"recover":{"shard":0,"copy":0,"above_history":0,"above_term":0,"above_version":0,"above_cursor":0,
        "above_type":0,"accepted_damage":0,"remedies":{"accepted":"none","allows_duplicates":true,"skipped":[]}}}"#;
    let nonce = wait_for("an inventory", || boot_nonce(&env, &Credentials::default()));
    let reply = post_order(&env, &Credentials::default(), nonce, order);
    assert!(reply.ends_with(r#"{"declined":"older_command"}"#));
}

#[test]
fn a_bootstrap_that_reached_one_voter_of_three_is_finished_by_running_it_again() {
    let env = TestEnv::new();
    let leaders: String =
        [2, 4, 6].map(|offset| format!(" --leader a=127.0.0.1:{}", env.port + offset)).concat();
    env.run(&format!("init --insecure --follower a={} {leaders}", env.address()));
    let _nodes = [LEADER, "a-leader-2", "a-leader-3", FOLLOWER].map(|node| serve(&env, node, ""));
    let nonce = wait_for("an inventory", || boot_nonce(&env, &Credentials::default()));
    assert!(order_bootstrap(&env, &Credentials::default(), nonce).ends_with("\"done\""));
    assert_eq!(Client::connect(&env.address()).error_code("OBJ.GET 1"), "UNAVAILABLE");

    env.run("bootstrap");
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");
}

#[test]
fn a_standalone_server_bootstraps_itself_in_an_empty_folder_and_never_again() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    assert!(server.output().contains("bootstraps a new, empty graph"));
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");
    server.stop(Signal::KILL);
    assert!(!env.serve("").output().contains("bootstraps"));

    fs::remove_dir_all(env.path("data/store")).unwrap();
    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    await_output(&server, "refusing to serve the lost shards 0-20");
    assert!(env.run_failing(&format!("status --connect {}", env.address())).contains("shards 0-20: lost"));
    assert_eq!(Client::connect(&env.address()).error_code("OBJ.GET 1"), "UNAVAILABLE");
}

#[test]
fn a_first_start_that_is_killed_at_any_moment_is_finished_by_the_next() {
    let env = TestEnv::new();
    for milliseconds in [0, 2, 4, 8, 16, 32, 64, 96, 128, 192] {
        let mut server = env.spawn(&format!("serve --data data --port {}", env.port));
        std::thread::sleep(Duration::from_millis(milliseconds));
        server.stop(Signal::KILL);
        let mut server = env.serve("");
        Client::connect(&env.address()).write("OBJ.PUT 1 post first");
        server.stop(Signal::KILL);
        fs::remove_dir_all(env.path("data")).unwrap();
    }
}

#[test]
fn dev_bootstraps_a_new_folder_but_not_one_whose_disks_were_emptied() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    assert!(dev.process.output().contains("being bootstrapped"));
    dev.process.stop(Signal::TERM);

    fs::remove_dir_all(dev.data_folder(LEADER)).unwrap();
    let flags = format!("--port {} --regions a --rtt rtt.json --followers 1 --survive nothing", env.port);
    let resumed = env.spawn(&format!("dev --dir {} {flags}", DevCluster::DIR));
    await_output(&resumed, "no node has a history");
    assert_eq!(dev.client("a").error_code("OBJ.GET 1"), "UNAVAILABLE");
}
