//! `liana changes` keeps a copy of the graph in step, whenever it is killed and whichever follower is lost.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Client, DevCluster, TestEnv, eventually};

const OBJECTS: u64 = 30_000;

/// Skips the command's messages, and a line that a kill has cut short.
fn events(output: &str) -> Vec<Value> {
    output.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// Applies events to a copy of the objects, which maps ids to data.
fn apply(output: &str, copy: &mut BTreeMap<u64, String>) {
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    for event in events(output) {
        match event["op"].as_str().unwrap() {
            "d" => copy.remove(&text(&event["before"]["id"]).parse().unwrap()),
            _ => copy.insert(text(&event["after"]["id"]).parse().unwrap(), text(&event["after"]["data"])),
        };
    }
}

#[test]
fn a_snapshot_and_then_the_feed_are_printed_in_debeziums_envelope() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let command =
        format!("changes --connect {} --checkpoint at.json --from snapshot --until-caught-up", env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write("OBJ.PUT 7 user alice");
    let snapshot = events(&env.run(&command));
    assert_eq!(snapshot.len(), 1);
    assert_eq!(snapshot[0]["op"], "r");
    assert_eq!(snapshot[0]["after"], json!({"id": "7", "type": "user", "data": "alice"}));

    let (_, version, _) = db.write("LINK.ADD 7 likes 8 TIME 5");
    db.write("OBJ.DEL 7");
    let [link, delete] = &events(&env.run(&command))[..] else { panic!("there were two changes") };
    assert_eq!(link["after"], json!({"id": "7", "type": "likes", "id2": "8", "time": "5", "data": ""}));
    let range = format!("XRANGE changes:{} {version} {version}", link["source"]["shard"]);
    let [(position, _)]: [(String, Vec<String>); 1] = db.call::<Vec<_>>(&range).try_into().unwrap();
    assert_eq!(link["source"]["position"], position);
    assert_eq!((&delete["op"], &delete["before"]), (&json!("d"), &json!({"id": "7", "type": "user"})));
    assert_eq!(env.run(&command), "");
}

#[test]
fn a_snapshot_joins_the_feed_with_no_gap_although_the_command_is_killed_under_writes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write_all((0..OBJECTS).map(|id| format!("OBJ.PUT {id} post first")));
    let command = format!("changes --connect {} --checkpoint at.json --from snapshot", env.address());
    let mut copy = BTreeMap::new();
    let is_writing = AtomicBool::new(true);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for id in (0..OBJECTS).map(|n| n * 7 % OBJECTS).take_while(|_| is_writing.load(Ordering::Relaxed))
            {
                db.write(&if id % 2 == 0 {
                    format!("OBJ.DEL {id}")
                } else {
                    format!("OBJ.PUT {id} post second")
                });
            }
        });
        // The first kills come as soon as the snapshot has begun, and the last comes during the feed.
        for awaited in [r#""op":"#, r#""op":"#, r#""op":"d""#] {
            let mut changes = env.spawn(&command);
            eventually(awaited, || changes.output().contains(awaited));
            changes.stop(Signal::KILL);
            apply(&changes.output(), &mut copy);
        }
        is_writing.store(false, Ordering::Relaxed);
    });
    apply(&env.run(&format!("{command} --until-caught-up")), &mut copy);

    let objects: Vec<Option<(u64, String, String)>> =
        db.pipeline((0..OBJECTS).map(|id| format!("OBJ.GET {id}")));
    let truth = (0..).zip(objects).filter_map(|(id, object)| Some((id, object?.2)));
    assert!(truth.eq(copy));
}

#[test]
fn a_change_is_not_appended_to_a_line_that_a_kill_has_cut_short() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let file = env.path("changes.jsonl");
    std::fs::write(&file, r#"{"op":"u","bef"#).unwrap();
    let script = format!(
        "\"$0\" changes --connect {} --checkpoint at.json --from oldest --until-caught-up >> changes.jsonl",
        env.address()
    );
    for id in [7, 8] {
        db.write(&format!("OBJ.PUT {id} user alice"));
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_liana")]).current_dir(env.path(""));
        assert!(shell.status().unwrap().success());
    }
    let output = std::fs::read_to_string(&file).unwrap();
    assert_eq!((events(&output).len(), output.lines().count()), (2, 3), "{output}");
}

#[test]
fn a_change_is_not_appended_to_a_line_that_a_kill_has_left_in_a_lasting_pipe() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let run = format!("\"$0\" changes --connect {} --checkpoint at.json --until-caught-up", env.address());
    let through_pipe = |script: &str| {
        let mut shell = Command::new("sh");
        let output =
            shell.args(["-c", script, env!("CARGO_BIN_EXE_liana")]).current_dir(env.path("")).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    assert_eq!(through_pipe(&run), "");
    Client::connect(&env.address()).write("OBJ.PUT 7 user alice");
    let output = through_pipe(&format!(r#"printf '{{"op":"u","bef'; {run}"#));
    assert_eq!(events(&output).len(), 1, "{output}");

    // Without a checkpoint, only the pipe can say that a run has come before.
    let run = run.replace("--checkpoint at.json", "--from snapshot");
    let output = through_pipe(&format!(r#"{run}; printf '{{"op":"r","bef'; {run}"#));
    assert!(output.starts_with('{') && events(&output).len() == 2, "{output}");
}

#[test]
fn the_command_carries_on_when_its_region_is_lost() {
    carries_on_after("kill a");
}

#[test]
fn the_command_carries_on_when_its_region_is_cut_off() {
    carries_on_after("isolate a");
}

#[test]
fn the_command_leaves_a_region_that_is_cut_off_although_that_regions_own_shards_are_busy() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 20, "--shards 2 --followers 1 --survive nothing");
    let followers =
        ["a", "b"].map(|region| dev.node(&format!("{region}-follower-1")).client.clone().unwrap());
    let changes = env.spawn(&format!("changes --connect {} --from oldest", followers.join(",")));
    let mut in_a = dev.client("a");
    in_a.write_with_retries("OBJ.ADD post before");
    eventually("the first change is printed", || changes.output().contains("before\"}"));

    dev.fault("isolate a");
    dev.client("b").write_with_retries("OBJ.ADD post after");
    eventually("the other region's change is printed", || {
        in_a.write_with_retries("OBJ.ADD post busy");
        changes.output().contains("after\"}")
    });
}

fn carries_on_after(fault: &str) {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    dev.client("b").write_with_retries("OBJ.PUT 1 post before");
    let followers =
        ["a", "b"].map(|region| dev.node(&format!("{region}-follower-1")).client.clone().unwrap());
    let changes = env.spawn(&format!("changes --connect {} --from oldest", followers.join(",")));
    eventually("the first change is printed", || changes.output().contains("before\"}"));

    dev.fault(fault);
    dev.client("b").write_with_retries("OBJ.PUT 2 post after ONCE 2");
    eventually("the second change is printed", || events(&changes.output()).len() == 2);
}

#[test]
fn a_checkpoint_that_is_trimmed_or_is_another_clusters_stops_the_command() {
    let env = TestEnv::new();
    let mut server = env.serve("--feed-size 0");
    let command = format!("changes --connect {} --checkpoint at.json --until-caught-up", env.address());
    env.run(&command);
    Client::connect(&env.address()).write("OBJ.PUT 7 user alice");
    assert!(env.run_failing(&command).contains("changes have been missed"));

    server.stop(Signal::TERM);
    std::fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    assert!(env.run_failing(&command).contains("a checkpoint of another cluster"));
}

#[test]
fn a_checkpoint_with_the_same_positions_from_another_history_stops_the_command() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write_all((0..100).map(|id| format!("OBJ.PUT {id} note text")));
    for start in ["now", "oldest", "snapshot"] {
        let command = format!("changes --connect {} --checkpoint {start} --from {start}", env.address());
        env.run(&format!("{command} --until-caught-up"));
        let mut checkpoint: Value = serde_json::from_slice(&std::fs::read(env.path(start)).unwrap()).unwrap();
        checkpoint["stamps"]["0"] = json!(checkpoint["stamps"]["0"].as_u64().expect("it has a stamp") ^ 1);
        std::fs::write(env.path(start), checkpoint.to_string()).unwrap();
        assert!(env.run_failing(&command).contains("changes have been missed"));
    }
}

#[test]
fn the_command_ends_quietly_when_its_reader_has_gone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write_all((0..2000).map(|id| format!("OBJ.PUT {id} note text")));
    for start in ["oldest", "snapshot"] {
        let script = format!("\"$0\" changes --connect {} --from {start} | head -n 1", env.address());
        let output = Command::new("sh").args(["-c", &script, env!("CARGO_BIN_EXE_liana")]).output().unwrap();
        assert_eq!(events(&String::from_utf8_lossy(&output.stdout)).len(), 1);
        assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    }
}

#[test]
fn a_snapshot_is_finished_although_the_server_restarts_during_it() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let data = "x".repeat(1000);
    Client::connect(&env.address()).write_all((0..OBJECTS).map(|id| format!("OBJ.PUT {id} post {data}")));
    let mut command = Command::new(env!("CARGO_BIN_EXE_liana"));
    command.args(["changes", "--connect", &env.address(), "--from", "snapshot", "--until-caught-up"]);
    let mut changes = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(changes.stdout.take().unwrap());
    // The command waits for the pipe, in the middle of its snapshot.
    output.fill_buf().unwrap();
    server.stop(Signal::KILL);
    let _server = env.serve("");

    let mut copy = BTreeMap::new();
    apply(&std::io::read_to_string(output).unwrap(), &mut copy);
    assert!(changes.wait().unwrap().success());
    assert_eq!(copy.len() as u64, OBJECTS);
}

#[test]
fn the_command_does_not_cross_into_another_cluster_although_it_has_seen_no_change() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let mut changes =
        env.spawn(&format!("changes --connect {} --checkpoint at.json --from oldest", env.address()));
    eventually("the checkpoint is saved", || env.path("at.json").exists());
    server.stop(Signal::TERM);
    std::fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    assert!(!changes.wait().success());
    assert!(changes.output().contains("the cluster has been replaced"));
}

/// A slow reader would otherwise make the other shards' requests time out, which takes minutes to show.
#[test]
fn a_snapshot_scans_one_shard_at_a_time() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--shards 3");
    dev.client("a").write_all((1..=OBJECTS).map(|id| format!("OBJ.PUT {id} post x")));
    let output = env.run(&format!("changes --from snapshot --until-caught-up --connect {}", env.address()));
    let events = events(&output);
    assert_eq!(events.len() as u64, OBJECTS);
    assert_eq!(events.chunk_by(|a, b| a["source"]["shard"] == b["source"]["shard"]).count(), 3);
}
