//! Finalising an upgrade, and refusing unknown formats. These tests need only this build: `make upgrade-trial` mixes two.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::SystemTime;

use rustix::process::Signal;

use crate::harness::{Client, DevCluster, TestEnv, eventually, read_until_closed};

fn folder_format(dev: &DevCluster, node: &str) -> i64 {
    let identity = fs::read_to_string(dev.data_folder(node).join("identity.toml")).unwrap();
    identity.parse::<toml::Table>().unwrap()["format"].as_integer().unwrap()
}

#[test]
fn a_new_format_begins_only_when_it_is_finalised_with_every_node_up() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 2, "--followers 1 --format 13");
    let formats = || dev.cluster.nodes.iter().map(|node| folder_format(&dev, &node.name)).collect::<Vec<_>>();
    let finalize = format!("upgrade finalize --connect {}", env.address());
    let status = format!("upgrade status --connect {}", env.address());
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes");
    db.write("LINK.ADD 1 likes 2");
    assert!(env.run(&status).contains("Every node knows format 14"));

    let assert_refuses_peer = |formats: &str, name: &str, own_formats: &str| {
        let mut old_node = TcpStream::connect(dev.node("a-leader-1").peer_listen.as_ref().unwrap()).unwrap();
        writeln!(old_node, "LIANA/{formats} {} {name} a-leader-1 0", dev.cluster.id).unwrap();
        let reply = read_until_closed(&mut old_node);
        assert!(reply.starts_with(&format!("LIANA/{own_formats} ")), "the reply says why it is refused");
        eventually("the refusal is logged", || {
            dev.log("a-leader-1").contains(&format!("run a newer release on {name}"))
        });
    };
    assert_refuses_peer("11-12", "c-follower-1", "13-14");

    dev.fault("kill c-follower-1");
    assert!(env.run_failing(&finalize).contains("node c-follower-1: no answer"));
    dev.fault("start c-follower-1");
    dev.await_ready("c-follower-1");
    env.run(&format!("{finalize} --dry-run"));
    assert_eq!(formats(), [13; 6]);

    assert!(env.run(&finalize).contains("All 6 nodes and 13 shards use format 14"));
    eventually("every folder records the format", || formats() == [14; 6]);
    assert!(env.run(&finalize).contains("Format 14 is finalised"));

    // A node that has lost its disk starts from the first cluster file, which still names the old format.
    dev.fault("kill b-leader-1");
    fs::remove_dir_all(dev.data_folder("b-leader-1")).unwrap();
    dev.fault("start b-leader-1");
    dev.await_ready("b-leader-1");
    assert_eq!(formats(), [14; 6]);

    assert_refuses_peer("12-13", "b-follower-1", "14-14");
}

#[test]
fn a_node_starts_from_a_cluster_file_of_a_forgotten_format_if_its_saved_config_is_newer() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing --format 13");
    env.run(&format!("upgrade finalize --connect {}", env.address()));
    let saved = || fs::read_to_string(dev.data_folder("a-leader-1").join("shape.toml")).unwrap_or_default();
    eventually("the leader has saved the config", || saved().contains("format = 14"));
    dev.fault("kill a-leader-1");

    let file = env.path(DevCluster::DIR).join("cluster.toml");
    let mut cluster: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    cluster.insert("format".into(), 7.into());
    fs::write(&file, cluster.to_string()).unwrap();
    let data = dev.data_folder("a-leader-1");
    let arguments = format!("--cluster {} --node a-leader-1 --data {}", file.display(), data.display());
    let _leader = env.spawn(&format!("serve {arguments}"));
    dev.client("a").write_with_retries("OBJ.PUT 1 user alice");
}

#[test]
fn a_folder_of_an_unknown_format_is_refused_and_not_touched() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 user alice");
    server.stop(Signal::KILL);
    let bytes_and_times = || -> BTreeMap<PathBuf, (Vec<u8>, SystemTime)> {
        let files = env.contents("data").into_iter().chain([(env.path("data"), Vec::new())]);
        files
            .map(|(path, bytes)| (path.clone(), (bytes, path.metadata().unwrap().modified().unwrap())))
            .collect()
    };

    // A crash while a newer release raised the format can leave either file as it was.
    for (file, format) in [("identity.toml", 200), ("identity-copy.toml", 200), ("identity.toml", 6)] {
        let file = env.path("data").join(file);
        let original = fs::read(&file).unwrap();
        fs::write(&file, format!("format = {format}\nand = 'more'\n")).unwrap();
        let before = bytes_and_times();
        let refusal = env.run_failing(&format!("serve --data data --port {}", env.port));
        assert!(
            refusal.contains(&format!("is in format {format}, and this program knows only")),
            "{refusal}"
        );
        assert!(bytes_and_times() == before, "the folder was touched");
        fs::write(&file, original).unwrap();
    }

    let _server = env.serve("");
    assert_eq!(Client::connect(&env.address()).data(1).unwrap(), "alice");
}
