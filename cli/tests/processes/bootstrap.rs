//! Only an operator starts a history, and only once.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use liana_security::{Credentials, Identity, KeyFolder};
use rustix::process::Signal;

use crate::harness::{Client, Dev, Process, Site, eventually, obtain};
use crate::limits::last_words;

const LEADER: &str = "a-leader-1";
const FOLLOWER: &str = "a-follower-1";

/// Makes a cluster of one leader and one follower, and returns what `liana init` printed.
fn init(site: &Site, flags: &str) -> String {
    let nodes = format!("--follower a={} --leader a=127.0.0.1:{}", site.address(), site.port + 2);
    site.run(&format!("init --survive nothing {nodes} {flags}"))
}

fn serve(site: &Site, node: &str, flags: &str) -> Process {
    site.spawn(&format!("serve --cluster cluster.toml --node {node} --data {node} {flags}"))
}

#[track_caller]
fn comes_to_say(process: &Process, words: &str) {
    eventually(words, || process.output().contains(words));
}

#[test]
fn new_nodes_serve_nothing_until_the_bootstrap_which_waits_for_all_of_them_and_works_once() {
    let site = Site::new();
    assert!(init(&site, "--insecure").contains("liana bootstrap --cluster cluster.toml"));
    let (leader, follower) = (serve(&site, LEADER, ""), serve(&site, FOLLOWER, ""));
    comes_to_say(&leader, "run `liana bootstrap");
    assert_eq!(Client::connect(&site.address()).refusal("OBJ.GET 1"), "UNAVAILABLE");
    let status = site.fail(&format!("status --connect {}", site.address()));
    assert!(
        status.contains("run `liana bootstrap` if the cluster is new") && !status.contains("liana recover")
    );

    drop(follower);
    let mut bootstrap = site.spawn("bootstrap --cluster cluster.toml");
    comes_to_say(&bootstrap, "Waiting for a-follower-1");
    let _follower = serve(&site, FOLLOWER, "");
    assert!(bootstrap.wait().success());
    Client::connect(&site.address()).write("OBJ.PUT 1 post first");

    assert!(site.fail("bootstrap --cluster cluster.toml").contains("already has a history"));
    assert_eq!(Client::connect(&site.address()).data("1 FRESH").unwrap(), "first");
}

#[test]
fn a_follower_that_remembers_a_history_stops_a_second_bootstrap() {
    let site = Site::new();
    init(&site, "--insecure");
    let (leader, _follower) = (serve(&site, LEADER, ""), serve(&site, FOLLOWER, ""));
    site.run("bootstrap");
    Client::connect(&site.address()).write("OBJ.PUT 1 post first");

    drop(leader);
    fs::remove_dir_all(site.path(LEADER)).unwrap();
    let _leader = serve(&site, LEADER, "");
    assert!(site.fail("bootstrap").contains("a-follower-1 already has a history"));
    eventually("status names the loss", || {
        site.fail(&format!("status --connect {}", site.address())).contains("shards 0-256: lost")
    });
}

/// Posts an order to bootstrap to the leader, and returns the whole response.
fn order_bootstrap(site: &Site, pass: &Credentials, boot_nonce: u64) -> String {
    let body = format!(r#"{{"boot_nonce":{boot_nonce},"action":{{"bootstrap":7}}}}"#);
    let login = pass.bearer().map_or(String::new(), |bearer| format!("Authorization: {bearer}\r\n"));
    let head = format!("{login}Content-Type: application/json\r\nContent-Length: {}\r\n", body.len());
    let mut stream = pass.wrap(TcpStream::connect(("127.0.0.1", site.port + 3)).unwrap()).unwrap();
    write!(stream, "POST /v1/admin/orders HTTP/1.0\r\n{head}\r\n{body}").unwrap();
    last_words(stream)
}

fn boot_nonce(site: &Site, pass: &Credentials) -> Option<u64> {
    let inventory =
        pass.get(TcpStream::connect(("127.0.0.1", site.port + 3)).ok()?, "/v1/admin/inventory").ok()?;
    inventory.split_once("\"boot_nonce\":")?.1.split(',').next()?.parse().ok()
}

#[test]
fn an_order_needs_the_admin_role_and_the_nonce_of_the_running_process() {
    let site = Site::new();
    let (advice, keys) = (init(&site, ""), KeyFolder(site.path("cluster.keys")));
    let pass = |role: &str| {
        let password = advice.lines().find_map(|line| line.strip_prefix("  ")?.strip_prefix(role)).unwrap();
        Credentials::new(Some(&keys.authority()), Some(password.trim().into())).unwrap()
    };
    let (admin, leader) = (pass("admin"), serve(&site, LEADER, "--keys cluster.keys"));
    let nonce = obtain("an inventory", || boot_nonce(&site, &admin));
    for lesser in [pass("read"), pass("write"), Identity::load(&keys, FOLLOWER).unwrap().credentials()] {
        assert!(order_bootstrap(&site, &lesser, nonce).contains("NOPERM"));
        assert_eq!(boot_nonce(&site, &lesser), None);
    }

    drop(leader);
    let _nodes = [LEADER, FOLLOWER].map(|node| serve(&site, node, "--keys cluster.keys"));
    eventually("it is back", || boot_nonce(&site, &admin).is_some());
    assert!(order_bootstrap(&site, &admin, nonce).ends_with("\"restarted\""));
    // No order has taken effect, so the cluster is still new.
    site.run("bootstrap");
}

#[test]
fn a_bootstrap_that_reached_one_voter_of_three_is_finished_by_running_it_again() {
    let site = Site::new();
    let leaders: String =
        [2, 4, 6].map(|offset| format!(" --leader a=127.0.0.1:{}", site.port + offset)).concat();
    site.run(&format!("init --insecure --follower a={} {leaders}", site.address()));
    let _nodes = [LEADER, "a-leader-2", "a-leader-3", FOLLOWER].map(|node| serve(&site, node, ""));
    let nonce = obtain("an inventory", || boot_nonce(&site, &Credentials::default()));
    assert!(order_bootstrap(&site, &Credentials::default(), nonce).ends_with("\"done\""));
    assert_eq!(Client::connect(&site.address()).refusal("OBJ.GET 1"), "UNAVAILABLE");

    site.run("bootstrap");
    Client::connect(&site.address()).write("OBJ.PUT 1 post first");
}

#[test]
fn a_lone_server_bootstraps_itself_in_an_empty_folder_and_never_again() {
    let site = Site::new();
    let mut server = site.serve("");
    assert!(server.output().contains("bootstraps a new, empty graph"));
    Client::connect(&site.address()).write("OBJ.PUT 1 post first");
    server.stop(Signal::KILL);
    assert!(!site.serve("").output().contains("bootstraps"));

    fs::remove_dir_all(site.path("data/store")).unwrap();
    let server = site.spawn(&format!("serve --data data --port {}", site.port));
    comes_to_say(&server, "refusing to serve the lost shards 0-4");
    assert!(site.fail(&format!("status --connect {}", site.address())).contains("shards 0-4: lost"));
    assert_eq!(Client::connect(&site.address()).refusal("OBJ.GET 1"), "UNAVAILABLE");
}

#[test]
fn a_first_start_that_is_killed_at_any_moment_is_finished_by_the_next() {
    let site = Site::new();
    for milliseconds in [0, 2, 4, 8, 16, 32, 64, 96, 128, 192] {
        let mut server = site.spawn(&format!("serve --data data --port {}", site.port));
        std::thread::sleep(Duration::from_millis(milliseconds));
        server.stop(Signal::KILL);
        let mut server = site.serve("");
        Client::connect(&site.address()).write("OBJ.PUT 1 post first");
        server.stop(Signal::KILL);
        fs::remove_dir_all(site.path("data")).unwrap();
    }
}

#[test]
fn dev_bootstraps_a_new_folder_but_not_one_whose_disks_were_emptied() {
    let site = Site::new();
    let mut dev = Dev::start(&site, &["a"], 0, "--followers 1 --survive nothing");
    assert!(dev.process.output().contains("being bootstrapped"));
    dev.process.stop(Signal::TERM);

    fs::remove_dir_all(dev.data(LEADER)).unwrap();
    let flags = format!("--port {} --regions a --rtt rtt.json --followers 1 --survive nothing", site.port);
    let resumed = site.spawn(&format!("dev --dir {} {flags}", Dev::DIR));
    comes_to_say(&resumed, "no node has a history");
    assert_eq!(dev.client("a").refusal("OBJ.GET 1"), "UNAVAILABLE");
}
