//! The signatures of session tokens, and the key that makes them.

use std::fs;
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use rustix::process::Signal;

use crate::harness::{Client, DevCluster, TestEnv, eventually};

#[test]
fn a_token_outlives_a_restart_and_is_refused_by_a_server_that_differs_only_in_its_key() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let (_, _, token) = Client::connect(&env.address()).write("OBJ.PUT 1 post hello");
    server.stop(Signal::KILL);

    let mut server = env.serve("");
    assert_eq!(Client::connect(&env.address()).data(format!("1 SESSION {token}")).unwrap(), "hello");
    server.stop(Signal::TERM);

    for name in ["data/token-keys-1", "data/token-keys-2"] {
        fs::remove_file(env.path(name)).unwrap();
    }
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    assert_eq!(db.error_code(&format!("OBJ.GET 1 SESSION {token}")), "ERR");
    assert_eq!(db.error_code(&format!("OBJ.PUT 1 post again SESSION {token}")), "ERR");
}

#[test]
fn a_wiped_leader_learns_the_key_and_gives_it_to_a_follower_that_restarts_while_cut_off() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--followers 1");
    let (_, _, token) = dev.client("a").write("OBJ.PUT 1 post hello");
    dev.fault("kill c");
    fs::remove_dir_all(dev.data_folder("c-leader-1")).unwrap();
    dev.fault("start c");
    dev.await_ready("c-leader-1");
    dev.client("c").await_data(1, "hello");
    eventually("the key is saved", || dev.data_folder("c-leader-1").join("token-keys-2").exists());

    dev.fault("isolate c");
    dev.fault("kill c-follower-1");
    dev.fault("start c-follower-1");
    let mut db = dev.client("c");
    eventually("the token is accepted", || {
        match db.try_call::<redis::Value>(&format!("OBJ.GET 1 SESSION {token}")) {
            Err(error) if error.code() != Some("UNAVAILABLE") => panic!("{error}"),
            answer => answer.is_ok(),
        }
    });
}

#[test]
fn no_tool_shows_the_key_and_the_slow_log_hides_tokens() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--followers 1");
    let mut db = dev.client("a");
    let (_, _, token) = db.write("OBJ.PUT 1 post hello");

    let mut shown = format!("{:?}", ["INFO", "TOPOLOGY"].map(|it| db.call::<redis::Value>(it))).into_bytes();
    for command in ["status --json", "reconfigure file", "recover --json", "upgrade status", "backup backup"]
    {
        let mut tool = env.spawn(&format!("{command} --connect {}", env.address()));
        // On a busy machine, `liana status` fails because reads are late.
        assert!(tool.wait().success() || tool.output().contains("\"problems\""));
        shown.extend(tool.output().bytes());
    }
    let backup = Command::new("gzip").arg("-dcfr").arg(env.path("backup")).output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&backup).contains("hello"));
    shown.extend(backup);
    shown.extend(env.contents("backup").into_values().flatten());
    shown.extend(fs::read(env.path(DevCluster::DIR).join("cluster.toml")).unwrap());
    shown.extend(dev.log("a-leader-1").bytes());
    shown.retain(|byte| !byte.is_ascii_whitespace());

    let file = fs::read(dev.data_folder("a-leader-1").join("token-keys-1")).unwrap();
    let key = &file[file.len() - 16..];
    let hex: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
    let texts = [hex.to_uppercase(), hex, format!("{key:?}"), STANDARD_NO_PAD.encode(key)];
    for mut spelling in texts.map(String::into_bytes).into_iter().chain([key.to_vec()]) {
        spelling.retain(|byte| !byte.is_ascii_whitespace());
        assert!(!shown.windows(spelling.len()).any(|window| window == spelling));
    }

    dev.fault("isolate a-follower-1");
    db.error_code(&format!("OBJ.PUT 2 post unanswered SESSION {token}"));
    let slow_log = format!("{:?}", db.call::<redis::Value>("SLOWLOG GET"));
    assert!(slow_log.contains("unanswered") && !slow_log.contains(&token[..16]), "{slow_log}");
}
