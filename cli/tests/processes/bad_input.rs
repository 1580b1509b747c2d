//! Bad input gets one clear message, and changes nothing.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;

use crate::harness::{Client, DevCluster, TestEnv};

/// Asserts that the command fails with exactly one error, which mentions `expected`.
#[track_caller]
fn assert_fails(env: &TestEnv, command: &str, expected: &str) {
    let mut process = env.spawn(command);
    assert!(matches!(process.wait().code(), Some(1 | 2)), "the exit code is not that of bad input");
    let message = process.output();
    assert!(message.starts_with("error: ") && message.matches("error: ").count() == 1, "not one error");
    assert!(message.contains(expected), "the error does not mention {expected}");
}

/// Asserts that the command fails, and that it changes no file in the test's folder.
#[track_caller]
fn assert_refused(env: &TestEnv, command: &str, expected: &str) {
    let before = env.contents("");
    assert_fails(env, command, expected);
    assert!(env.contents("") == before, "liana {command} changed some file");
}

/// Writes the file of a cluster with one leader and one follower, on the test's ports.
fn init(env: &TestEnv, file: &str) {
    let follower = env.port;
    let leader = env.port + 2;
    let nodes = format!("--follower a=127.0.0.1:{follower} --leader a=127.0.0.1:{leader}");
    env.run(&format!("init --cluster {file} --survive nothing {nodes}"));
}

#[test]
fn a_wrong_command_or_flag_is_refused() {
    let env = TestEnv::new();
    fs::write(env.path("words.json"), "near and far").unwrap();
    fs::write(env.path("ragged.json"), "[[0, 1], [1]]").unwrap();
    for (command, expected) in [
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
        ("dev --dir d --copies 4", "--copies"),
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
        assert_refused(&env, command, expected);
    }
}

#[test]
fn a_wrong_cluster_file_is_refused() {
    let env = TestEnv::new();
    init(&env, "good.toml");
    assert_refused(&env, "serve --data d --cluster absent.toml --node a-leader-1", "absent.toml");
    assert_refused(&env, "serve --data d --cluster good.toml --node a-leader-9", "a-leader-9");

    let good = fs::read_to_string(env.path("good.toml")).unwrap();
    for (right, wrong, expected) in [
        ("copies = 1", "copies = ", "bad.toml"),
        ("copies = 1", "copies = 1\ncolour = 2", "colour"),
        ("copies = 1", "copies = 9", "copies"),
        ("region = \"a\"", "region = \"mars\"", "mars"),
    ] {
        fs::write(env.path("bad.toml"), good.replace(right, wrong)).unwrap();
        assert_refused(&env, "serve --data d --cluster bad.toml --node a-leader-1", expected);
    }
}

#[test]
fn a_port_in_use_is_refused() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    let first = env.port;
    let third = env.port + 2;
    let _listeners = [first, third].map(|port| TcpListener::bind(("127.0.0.1", port)).unwrap());
    for (command, port) in [
        (format!("serve --data d --port {first}"), first),
        ("serve --data d --cluster cluster.toml --node a-follower-1".into(), first),
        ("serve --data d --cluster cluster.toml --node a-leader-1".into(), third),
        (format!("dev --dir d --port {}", first + 1), third),
    ] {
        assert_refused(&env, &command, &port.to_string());
    }
}

#[test]
fn a_data_folder_of_another_node_or_cluster_is_refused() {
    let env = TestEnv::new();
    init(&env, "ours.toml");
    init(&env, "theirs.toml");
    let mut leader = env.spawn("serve --data d --cluster ours.toml --node a-leader-1");
    let mut follower = env.spawn("serve --data f --cluster ours.toml --node a-follower-1");
    env.run("bootstrap --cluster ours.toml");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 post kept");
    assert!(follower.stop(Signal::TERM).success() && leader.stop(Signal::TERM).success());

    assert_refused(&env, "serve --data d --cluster ours.toml --node a-follower-1", "a-leader-1");
    assert_refused(&env, "serve --data d --cluster theirs.toml --node a-leader-1", "cluster");
    assert_refused(&env, &format!("serve --data d --port {}", env.port), "a-leader-1");
}

#[test]
fn a_data_folder_that_a_running_server_holds_is_refused() {
    let env = TestEnv::new();
    let _server = env.serve("");
    assert_fails(&env, &format!("serve --data data --port {}", env.port + 10), "data");
    Client::connect(&env.address()).write("OBJ.PUT 1 post unharmed");
}

#[test]
fn a_dev_folder_that_is_in_use_or_was_made_with_other_flags_is_refused() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a"], 0, "--survive nothing");
    let again = format!("dev --dir {} --port {} --regions a --survive nothing", DevCluster::DIR, env.port);
    assert_fails(&env, &again, "running");
    assert_fails(&env, &format!("fault --dir {} kill a-leader-9", DevCluster::DIR), "a-leader-9");
    dev.client("a").write("OBJ.PUT 1 post unharmed");
    dev.process.stop(Signal::INT);

    assert_refused(&env, &format!("{again} --followers 3"), "--followers 2");
    assert_refused(&env, &format!("fault --dir {} heal", DevCluster::DIR), "no liana dev");
}

#[test]
fn a_node_that_cannot_start_makes_liana_dev_exit_with_the_reason() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --leaders 2");
    dev.process.stop(Signal::INT);
    let data = |node: &str| env.path(DevCluster::DIR).join(node).join("data");
    fs::remove_dir_all(data("a-leader-2")).unwrap();
    fs::rename(data("a-leader-1"), data("a-leader-2")).unwrap();

    let flags = "--regions a --survive nothing --leaders 2";
    let mut again = env.spawn(&format!("dev --dir {} --port {} {flags}", DevCluster::DIR, env.port));
    assert!(!again.wait().success());
    let message = again.output();
    assert!(message.starts_with("error: a-leader-2 is down") && message.contains("a-leader-1"));
}

#[test]
fn no_command_takes_a_url_for_a_path() {
    let env = TestEnv::new();
    for command in [
        "backup ftp://bucket/x",
        "backup ftp:/bucket/x",
        "restore ftp://bucket/x",
        "export --objects post ftp://bucket/x.csv",
        "import --objects post ftp://bucket/x.csv",
        "changes --checkpoint ftp://bucket/x",
        "serve --data ftp://bucket/x",
    ] {
        let mut process = env.spawn(command);
        assert!(!process.wait().success(), "{command}");
        assert!(process.output().contains("that is a URL"), "{command}: {}", process.output());
        assert!(!env.path("ftp:").exists(), "{command}");
    }
}
