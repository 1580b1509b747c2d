//! Followers that an autoscaler starts and stops, with no operator's command.

use std::collections::BTreeSet;

use redis::Value;
use rustix::process::{Signal, kill_process};

use crate::harness::{Client, TestEnv, eventually};

const SEAT: &str = "eu-seat-1";

/// The followers that `TOPOLOGY` lists, if they are exactly those that own slots.
fn members(db: &mut Client) -> Option<BTreeSet<String>> {
    let nodes: Vec<(String, String, Value, Value, Value)> = db.call("TOPOLOGY");
    let listed =
        BTreeSet::from_iter(nodes.into_iter().filter(|node| node.1 == "follower").map(|node| node.0));
    let owner = |row| {
        let (_, _, owner): (u16, u16, Value) = redis::from_redis_value(row).unwrap();
        redis::from_redis_value::<(String, u16, String)>(owner).unwrap().2
    };
    (listed == db.call::<Vec<Value>>("CLUSTER SLOTS eu").into_iter().map(owner).collect()).then_some(listed)
}

#[test]
fn a_seat_is_a_member_only_while_its_follower_runs_and_is_taken_again_after_a_silence() {
    let env = TestEnv::new();
    let address = |node: u16| format!("127.0.0.1:{}", env.port + 5 * node);
    let machines = ["follower", "leader", "seat", "seat"].iter().zip(0..);
    let machines: String = machines.map(|(kind, node)| format!(" --{kind} eu={}", address(node))).collect();
    env.run(&format!("init --insecure --survive nothing --shards 4 {machines}"));
    let start =
        |name| env.spawn(&format!("serve --cluster cluster.toml --node {name} --data {name} --threads 1"));
    let _fixed = ["eu-leader-1", "eu-follower-1"].map(start);
    env.run("bootstrap --cluster cluster.toml");
    let mut db = Client::connect(&address(0));
    db.write_with_retries("OBJ.PUT 1 note first ONCE first");
    let mut await_seat = |is_taken: bool| {
        let expected = BTreeSet::from_iter(
            ["eu-follower-1", SEAT].map(String::from).into_iter().take(1 + usize::from(is_taken)),
        );
        eventually("the seat changes", || members(&mut db).as_ref() == Some(&expected));
        eventually("the cluster is healthy", || {
            env.spawn(&format!("status --connect {}", address(0))).wait().success()
        });
    };
    await_seat(false);

    let seat = start(SEAT);
    await_seat(true);
    let mut through_seat = Client::connect(&address(2));
    through_seat.await_data(1, "first");

    kill_process(seat.pid(), Signal::STOP).unwrap();
    await_seat(false);
    Client::connect(&address(0)).write("OBJ.PUT 1 note second");
    kill_process(seat.pid(), Signal::CONT).unwrap();
    await_seat(true);
    through_seat.await_data(1, "second");
    assert_eq!(env.run(&format!("reconfigure file --connect {}", address(0))).matches("[[node]]").count(), 4);
}

#[test]
fn a_rebooted_leader_waits_for_a_dead_seat_only_until_that_is_forgotten() {
    let env = TestEnv::new();
    let [follower, leader, seat] = [0, 5, 10].map(|at| format!("127.0.0.1:{}", env.port + at));
    env.run(&format!(
        "init --insecure --survive nothing --shards 4 --follower eu={follower} --leader eu={leader} --seat eu={seat}"
    ));
    let start = |name| {
        let serve = format!("serve --cluster cluster.toml --node {name} --data {name} --threads 1");
        env.spawn_with(&serve, &[("LIANA_PROOF", "none")])
    };
    let [mut leader, _follower] = ["eu-leader-1", "eu-follower-1"].map(start);
    env.run("bootstrap --cluster cluster.toml");
    let mut db = Client::connect(&follower);
    let mut end_seat_and_reboot = |db: &mut Client, signal, awaits_vacancy: bool| {
        let mut seat = start(SEAT);
        eventually("the seat is taken", || members(db).is_some_and(|it| it.contains(SEAT)));
        if !awaits_vacancy {
            leader.stop(Signal::KILL);
        }
        seat.stop(signal);
        if awaits_vacancy {
            eventually("the seat is vacant", || members(db).is_some_and(|it| !it.contains(SEAT)));
            leader.stop(Signal::KILL);
        }
        leader = start("eu-leader-1");
    };
    for signal in [Signal::TERM, Signal::KILL] {
        end_seat_and_reboot(&mut db, signal, true);
        db.write_with_retries("OBJ.PUT 1 note first");
    }

    end_seat_and_reboot(&mut db, Signal::KILL, false);
    eventually("the status names the seat", || {
        let mut status = env.spawn(&format!("status --connect {follower}"));
        !status.wait().success() && status.output().contains(&format!("`liana reconfigure excuse {SEAT}`"))
    });
    assert_eq!(db.error_code("OBJ.PUT 1 note refused"), "UNAVAILABLE");
    env.run(&format!("reconfigure excuse {SEAT} --connect {follower}"));
    db.write_with_retries("OBJ.PUT 1 note second");
}

#[test]
fn neither_a_vacant_seat_nor_a_follower_that_never_started_stands_in_for_the_last_one() {
    let env = TestEnv::new();
    let [first, leader, seat, new, new_http] =
        [0, 5, 10, 15, 16].map(|at| format!("127.0.0.1:{}", env.port + at));
    let machines = format!("--follower eu={first} --leader eu={leader} --seat eu={seat}");
    env.run(&format!("init --insecure --survive nothing --shards 4 {machines}"));
    let start =
        |file, name| env.spawn(&format!("serve --cluster {file} --node {name} --data {name} --threads 1"));
    let _running = ["eu-leader-1", "eu-follower-1"].map(|name| start("cluster.toml", name));
    env.run("bootstrap --cluster cluster.toml");
    Client::connect(&first).write_with_retries("OBJ.PUT 1 note first ONCE first");
    env.run(&format!(
        "reconfigure add new --role follower --region eu --address {new} --http {new_http} --connect {first}"
    ));

    let remove = format!("reconfigure remove eu-follower-1 --dry-run --connect {first}");
    assert!(env.run_failing(&remove).contains("the last follower of the region"));
    let _new = start("new.toml", "new");
    eventually("the first may leave", || env.spawn(&remove).wait().success());
}

#[test]
fn only_a_follower_can_be_a_seat() {
    let env = TestEnv::new();
    let init = "init --insecure --survive nothing --leader eu=a --follower eu=b --seat eu=c";
    env.run(init);
    let file = std::fs::read_to_string(env.path("cluster.toml")).unwrap();
    std::fs::write(
        env.path("cluster.toml"),
        file.replace("role = \"leader\"", "role = \"leader\"\nseat = true"),
    )
    .unwrap();
    assert!(env.run_failing("bootstrap --cluster cluster.toml").contains("only a follower can be a seat"));
}
