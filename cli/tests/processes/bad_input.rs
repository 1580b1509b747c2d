//! Bad input gets one clear message, and changes nothing.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;

use crate::harness::{Client, Dev, Site};

/// The command fails with one error, which mentions `clue`.
#[track_caller]
fn fails(site: &Site, command: &str, clue: &str) {
    let mut process = site.spawn(command);
    assert!(matches!(process.wait().code(), Some(1 | 2)), "it did not fail as bad input does");
    let message = process.output();
    assert!(message.starts_with("error: ") && message.matches("error: ").count() == 1, "not one error");
    assert!(message.contains(clue), "no word of {clue}");
}

/// It fails, and every file of the site is as it was.
#[track_caller]
fn refused(site: &Site, command: &str, clue: &str) {
    let before = site.contents("");
    fails(site, command, clue);
    assert!(site.contents("") == before, "liana {command} changed some file");
}

/// Writes the file of a cluster with one leader and one follower, on the site's ports.
fn init(site: &Site, file: &str) {
    let (follower, leader) = (site.port, site.port + 2);
    let nodes = format!("--follower a=127.0.0.1:{follower} --leader a=127.0.0.1:{leader}");
    site.run(&format!("init --cluster {file} --survive nothing {nodes}"));
}

#[test]
fn a_wrong_command_or_flag() {
    let site = Site::new();
    fs::write(site.path("words.json"), "near and far").unwrap();
    fs::write(site.path("ragged.json"), "[[0, 1], [1]]").unwrap();
    for (command, clue) in [
        ("launch", "launch"),
        ("serve --colour red", "--colour"),
        ("serve --data d --port many", "--port"),
        ("serve --data d --memory lots", "--memory"),
        ("serve --data d --node a-leader-1", "--cluster"),
        ("serve --data words.json", "words.json"),
        ("dev", "--dir"),
        ("dev --dir words.json", "words.json"),
        ("dev --dir d --regions a,a", "twice"),
        ("dev --dir d --regions Paris", "Paris"),
        ("dev --dir d --regions a,b --survive region", "three regions"),
        ("dev --dir d --survive node --leaders 2", "needs 3"),
        ("dev --dir d --survive anything", "--survive"),
        ("dev --dir d --copies 3", "--copies"),
        ("dev --dir d --followers 0", "--followers"),
        ("dev --dir d --shards 1", "shards"),
        ("dev --dir d --threads 0", "--threads"),
        ("dev --dir d --follower-memory 12", "512MiB"),
        ("dev --dir d --port 65530", "--port"),
        ("dev --dir d --rtt absent.json", "absent.json"),
        ("dev --dir d --rtt words.json", "words.json"),
        ("dev --dir d --regions a,b --rtt ragged.json", "2 rows of 2"),
        ("fault --dir d heal", "no liana dev"),
        ("fault --dir d explode", "explode"),
        ("fault --dir d degrade --loss 2", "--loss"),
        ("init --leader db1 --follower a=db2", "REGION=HOST"),
        ("init --leader a=db1 --follower a=db2", "needs 3"),
        ("init --leader a=db1 --leader a=db1 --follower a=db2 --survive nothing", "twice"),
        ("init --leader a=db1 --follower a=db2 --survive nothing --cluster words.json", "exists"),
    ] {
        refused(&site, command, clue);
    }
}

#[test]
fn a_wrong_cluster_file() {
    let site = Site::new();
    init(&site, "good.toml");
    refused(&site, "serve --data d --cluster absent.toml --node a-leader-1", "absent.toml");
    refused(&site, "serve --data d --cluster good.toml --node a-leader-9", "a-leader-9");

    let good = fs::read_to_string(site.path("good.toml")).unwrap();
    for (right, wrong, clue) in [
        ("copies = 1", "copies = ", "bad.toml"),
        ("copies = 1", "copies = 1\ncolour = 2", "colour"),
        ("copies = 1", "copies = 9", "copies"),
        ("region = \"a\"", "region = \"mars\"", "mars"),
    ] {
        fs::write(site.path("bad.toml"), good.replace(right, wrong)).unwrap();
        refused(&site, "serve --data d --cluster bad.toml --node a-leader-1", clue);
    }
}

#[test]
fn a_port_in_use() {
    let site = Site::new();
    init(&site, "cluster.toml");
    let (first, third) = (site.port, site.port + 2);
    let _squatters = [first, third].map(|port| TcpListener::bind(("127.0.0.1", port)).unwrap());
    for (command, port) in [
        (format!("serve --data d --port {first}"), first),
        ("serve --data d --cluster cluster.toml --node a-follower-1".into(), first),
        ("serve --data d --cluster cluster.toml --node a-leader-1".into(), third),
        (format!("dev --dir d --port {}", first + 1), third),
    ] {
        refused(&site, &command, &port.to_string());
    }
}

#[test]
fn a_data_folder_of_another_node_or_cluster() {
    let site = Site::new();
    init(&site, "ours.toml");
    init(&site, "theirs.toml");
    let mut leader = site.spawn("serve --data d --cluster ours.toml --node a-leader-1");
    let mut follower = site.spawn("serve --data f --cluster ours.toml --node a-follower-1");
    site.run("bootstrap --cluster ours.toml");
    Client::connect(&site.address()).insist("OBJ.PUT 1 post kept");
    assert!(follower.stop(Signal::TERM).success() && leader.stop(Signal::TERM).success());

    refused(&site, "serve --data d --cluster ours.toml --node a-follower-1", "a-leader-1");
    refused(&site, "serve --data d --cluster theirs.toml --node a-leader-1", "cluster");
    refused(&site, &format!("serve --data d --port {}", site.port), "a-leader-1");
}

#[test]
fn a_data_folder_that_a_running_server_holds() {
    let site = Site::new();
    let _server = site.serve("");
    fails(&site, &format!("serve --data data --port {}", site.port + 10), "data");
    Client::connect(&site.address()).write("OBJ.PUT 1 post unharmed");
}

#[test]
fn a_dev_folder_that_is_in_use_or_was_made_with_other_flags() {
    let site = Site::new();
    let mut dev = Dev::start(&site, &["a"], 0, "--survive nothing");
    let again = format!("dev --dir {} --port {} --regions a --survive nothing", Dev::DIR, site.port);
    fails(&site, &again, "running");
    fails(&site, &format!("fault --dir {} kill a-leader-9", Dev::DIR), "a-leader-9");
    dev.client("a").write("OBJ.PUT 1 post unharmed");
    dev.process.stop(Signal::INT);

    refused(&site, &format!("{again} --followers 3"), "--followers 2");
    refused(&site, &format!("fault --dir {} heal", Dev::DIR), "no liana dev");
}

#[test]
fn a_node_that_cannot_start_ends_dev_with_its_reason() {
    let site = Site::new();
    let mut dev = Dev::start(&site, &["a"], 0, "--survive nothing --leaders 2");
    dev.process.stop(Signal::INT);
    let data = |node: &str| site.path(Dev::DIR).join(node).join("data");
    fs::remove_dir_all(data("a-leader-2")).unwrap();
    fs::rename(data("a-leader-1"), data("a-leader-2")).unwrap();

    let flags = "--regions a --survive nothing --leaders 2";
    let mut again = site.spawn(&format!("dev --dir {} --port {} {flags}", Dev::DIR, site.port));
    assert!(!again.wait().success());
    let message = again.output();
    assert!(message.starts_with("error: a-leader-2 is down") && message.contains("a-leader-1"));
}
