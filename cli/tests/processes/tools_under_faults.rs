//! Import, export, backup, check and restore, while leaders die and replicas move under them.

use std::fs;

use rustix::process::{Signal, kill_process};

use crate::bulk::spawn_until;
use crate::harness::{Client, DevCluster, Process, TestEnv, eventually, with_link_writes};

/// Enough for many pages of a scan in each shard. Each post is liked once.
const LIKES: u64 = 60_000;

fn start_import(env: &TestEnv) -> Process {
    let rows: String = (0..LIKES).map(|n| format!("{},{},{n}\n", 1000 + n % 100, 10_000 + n)).collect();
    fs::write(env.path("likes.csv"), format!("id1,id2,time\n{rows}")).unwrap();
    env.spawn(&format!("import --connect {} --links likes --inverse fans likes.csv", env.address()))
}

fn likes(db: &mut Client) -> u64 {
    let count = |id| db.try_call::<(u64, u64)>(&format!("LINK.COUNT {id} likes")).map_or(0, |list| list.1);
    (1000..1100).map(count).sum()
}

fn restart(dev: &DevCluster, node: &str) {
    dev.fault(&format!("kill {node}"));
    dev.fault(&format!("start {node}"));
}

#[track_caller]
fn succeeds(mut process: Process) {
    assert!(process.wait_up_to(std::time::Duration::from_secs(180)).success());
}

#[test]
fn tools_finish_while_their_replica_restarts_or_moves_and_the_backup_can_be_restored() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let import = start_import(&env);
    let mut db = dev.client("b");
    eventually("some rows are loaded", || likes(&mut db) > 0);
    restart(&dev, "a-leader-1");
    succeeds(import);
    dev.await_ready("a-leader-1");

    let connect = format!("--connect {}", env.address());
    let replace = || {
        dev.fault("add a leader --replace a-leader-1");
        env.run(&format!("reconfigure resume {connect}"));
    };
    let faults: [(&str, &dyn Fn()); 2] = [("restart", &|| restart(&dev, "a-leader-1")), ("move", &replace)];
    for (name, inject_fault) in faults {
        db.write(&format!("OBJ.PUT 77 note {name}"));
        let commands = [format!("backup {name}"), format!("export --links fans {name}.csv"), "check".into()];
        let tools = commands.map(|command| pause_midway(env.spawn(&format!("{command} {connect}"))));
        inject_fault();
        for tool in &tools {
            kill_process(tool.pid(), Signal::CONT).unwrap();
        }
        with_link_writes(vec![dev.client("c")], || tools.into_iter().for_each(succeeds));
        let exported = fs::read_to_string(env.path(&format!("{name}.csv"))).unwrap();
        assert_eq!(exported.lines().count() as u64, 1 + LIKES);
    }
    assert!(dev.process.stop(Signal::TERM).success());
    fs::remove_dir_all(env.path(DevCluster::DIR)).unwrap();
    restore_through_faults(&env, "move");
}

/// Pauses the tool just after its first output, by which time it has opened its read views.
fn pause_midway(tool: Process) -> Process {
    eventually("the tool begins", || tool.output().contains(" shards "));
    std::thread::sleep(std::time::Duration::from_millis(100));
    kill_process(tool.pid(), Signal::STOP).unwrap();
    tool
}

fn restore_through_faults(env: &TestEnv, backup: &str) {
    let dev = DevCluster::start(env, &["x"], 0, "--shards 5 --followers 1");
    let restore = format!("restore {backup}");
    let (mut first, _held) = spawn_until(env, &env.address(), &restore, ("COMMIT", "4"));
    restart(&dev, "x");
    assert!(!first.stop(Signal::KILL).success());

    for number in 1..=3 {
        dev.await_ready(&format!("x-leader-{number}"));
    }
    let mut db = dev.client("x");
    let (second, release) = spawn_until(env, &env.address(), &restore, ("ADVANCE", "4"));
    dev.fault("kill x-leader-1");
    release.send(()).unwrap();
    dev.fault("start x-leader-1");
    succeeds(second);
    dev.await_ready("x-leader-1");
    env.run(&format!("check --connect {}", env.address()));
    assert_eq!((likes(&mut db), db.data(77).as_deref()), (LIKES, Some(backup)));
}

#[test]
fn tools_decide_nothing_from_a_follower_that_is_cut_off() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --leaders 2 --followers 2 --shards 4");
    // The tools begin with the follower that owns the id 0.
    let slots: Vec<(u16, u16, (String, u16, String))> = dev.client("a").call("CLUSTER SLOTS a");
    let slot = liana_model::slot::slot_of(0);
    let (_, _, (_, _, first)) = slots.into_iter().find(|owner| (owner.0..=owner.1).contains(&slot)).unwrap();
    let healthy = if first == "a-follower-1" { "a-follower-2" } else { "a-follower-1" };
    let connect = format!("--connect {}", dev.node(healthy).client.as_ref().unwrap());
    dev.client_of(&first).call::<()>("LINK.DEFINE follows");
    dev.fault(&format!("isolate {first}"));
    dev.client_of(healthy).call::<()>("LINK.DEFINE likes");

    env.run(&format!("backup {connect} copy"));
    assert!(fs::read_to_string(env.path("copy/manifest.json")).unwrap().contains("likes"));
    env.run(&format!("reconfigure {connect} remove a-leader-2 --no-wait"));
    assert!(env.run(&format!("reconfigure {connect} resume")).contains("moved"));
}
