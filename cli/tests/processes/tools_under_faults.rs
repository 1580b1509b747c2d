//! Import, export, backup, check and restore, while leaders die and replicas move under them.

use std::fs;

use rustix::process::{Signal, kill_process};

use crate::harness::{Client, Dev, Process, Site, eventually, with_churn};

/// Many pages in each shard. Each post is liked once.
const LIKES: u64 = 60_000;

fn like_everything(site: &Site) -> Process {
    let rows: String = (0..LIKES).map(|n| format!("{},{},{n}\n", 1000 + n % 100, 10_000 + n)).collect();
    fs::write(site.path("likes.csv"), format!("id1,id2,time\n{rows}")).unwrap();
    site.spawn(&format!("import --connect {} --links likes --inverse fans likes.csv", site.address()))
}

fn likes(db: &mut Client) -> u64 {
    let count = |id| db.attempt::<(u64, u64)>(&format!("LINK.COUNT {id} likes")).map_or(0, |list| list.1);
    (1000..1100).map(count).sum()
}

fn restart(dev: &Dev, node: &str) {
    dev.fault(&format!("kill {node}"));
    dev.fault(&format!("start {node}"));
}

#[track_caller]
fn succeeds(mut process: Process) {
    assert!(process.wait_up_to(std::time::Duration::from_secs(180)).success());
}

#[test]
fn what_is_read_while_its_replica_restarts_or_moves_away_is_whole_and_can_be_restored() {
    let site = Site::new();
    let mut dev = Dev::start(&site, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let (import, mut db) = (like_everything(&site), dev.client("b"));
    eventually("some rows are in", || likes(&mut db) > 0);
    restart(&dev, "a-leader-1");
    succeeds(import);
    dev.await_ready("a-leader-1");

    let connect = format!("--connect {}", site.address());
    let replace = || {
        dev.fault("add a leader --replace a-leader-1");
        site.run(&format!("reconfigure resume {connect}"));
    };
    let faults: [(&str, &dyn Fn()); 2] = [("restart", &|| restart(&dev, "a-leader-1")), ("move", &replace)];
    for (name, strike) in faults {
        db.write(&format!("OBJ.PUT 77 note {name}"));
        let commands = [format!("backup {name}"), format!("export --links fans {name}.csv"), "check".into()];
        let tools = commands.map(|command| catch_midway(site.spawn(&format!("{command} {connect}"))));
        strike();
        tools.iter().for_each(|tool| kill_process(tool.pid(), Signal::CONT).unwrap());
        with_churn(vec![dev.client("c")], || tools.into_iter().for_each(succeeds));
        let exported = fs::read_to_string(site.path(&format!("{name}.csv"))).unwrap();
        assert_eq!(exported.lines().count() as u64, 1 + LIKES);
    }
    assert!(dev.process.stop(Signal::TERM).success());
    fs::remove_dir_all(site.path(Dev::DIR)).unwrap();
    restore_through_faults(&site, "move");
}

/// Stops the tool a moment after it has said what it will do, when it has its pins.
fn catch_midway(tool: Process) -> Process {
    eventually("it begins", || tool.output().contains(" shards "));
    std::thread::sleep(std::time::Duration::from_millis(100));
    kill_process(tool.pid(), Signal::STOP).unwrap();
    tool
}

fn restore_through_faults(site: &Site, backup: &str) {
    let dev = Dev::start(site, &["x"], 0, "--shards 5 --followers 1");
    let (restore, mut db) = (format!("restore --connect {} {backup}", site.address()), dev.client("x"));
    let mut first = site.spawn(&format!("{restore} --in-flight 64"));
    eventually("some rows are in", || likes(&mut db) > 0);
    restart(&dev, "x");
    assert!(!first.stop(Signal::KILL).success());

    (1..=3).for_each(|number| dev.await_ready(&format!("x-leader-{number}")));
    let mut db = dev.client("x");
    let (before, second) = (likes(&mut db), site.spawn(&restore));
    eventually("more rows are in", || likes(&mut db) > before);
    restart(&dev, "x-leader-1");
    succeeds(second);
    dev.await_ready("x-leader-1");
    site.run(&format!("check --connect {}", site.address()));
    assert_eq!((likes(&mut db), db.data(77).as_deref()), (LIKES, Some(backup)));
}
