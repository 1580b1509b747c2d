//! Wide plans and large replies wait for room in the proxy. They are not refused where a follower answers them, and delay nobody else.

use std::io::{BufRead, Write};

use redis::Value;

use super::{Proxy, lines_until_closed};
use crate::harness::{Client, TestEnv, eventually, peak_mebibytes, reads};

/// Makes id 1 follow a thousand others.
fn follow_a_thousand(db: &mut Client) {
    db.call::<()>("LINK.DEFINE follows");
    db.write_all((1000..2000).map(|id| format!("LINK.ADD 1 follows {id} TIME 1")));
}

/// Reads 20,000 items, and replies with 20 nils.
fn widest_plan() -> String {
    let steps = String::from_iter((0..19).map(|offset| format!(" QUIET RANGE @1 follows {offset} 1")));
    format!("PLAN QUIET RANGE 1 follows 0 1000{steps}")
}

/// Expects whole replies to [`widest_plan`]. A plan may be refused only if it has waited for seconds, as on a slow machine.
#[track_caller]
fn count_answered(lines: &[String]) -> usize {
    let is_expected = |line: &&String| {
        ["*20", "$-1", "+OK"].contains(&line.as_str())
            || ["waited too long", "not answered in time"].iter().any(|reason| line.contains(reason))
    };
    assert_eq!(lines.iter().find(|line| !is_expected(line)), None);
    lines
        .split(|line| line == "*20")
        .filter(|steps| steps.iter().filter(|it| *it == "$-1").count() == 20)
        .count()
}

#[test]
fn wide_plans_of_many_clients_wait_for_memory_and_get_no_client_closed() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    follow_a_thousand(&mut Client::connect(&env.address()));
    let proxy = Proxy::start(&env, "--memory 32MiB", &[]);
    proxy.client().call::<Value>(&widest_plan());
    let mut clients = Vec::from_iter((0..200).map(|_| proxy.send("")));
    let plan = widest_plan() + "\nQUIT\n";
    clients.iter_mut().for_each(|client| client.get_mut().write_all(plan.as_bytes()).unwrap());
    let replies = Vec::from_iter(clients.into_iter().map(lines_until_closed));
    assert_eq!(replies.iter().filter(|lines| lines.last().is_none_or(|last| last != "+OK")).count(), 0);
    assert!(count_answered(&replies.concat()) > 0);
    let peak = peak_mebibytes(proxy.process.pid());
    assert!(peak < 192, "the proxy took {peak} MiB");
}

#[test]
fn a_pipeline_of_wide_plans_goes_on_one_at_a_time() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    follow_a_thousand(&mut Client::connect(&env.address()));
    let proxy = Proxy::start(&env, "", &[]);
    let replies = proxy.send(&((widest_plan() + "\n").repeat(32) + "QUIT\n"));
    assert!(count_answered(&lines_until_closed(replies)) > 0);
}

#[test]
fn a_merge_of_more_than_the_proxys_memory_is_answered_as_at_a_follower() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --memory 1GiB");
    let db = &mut Client::connect(&env.address());
    follow_a_thousand(db);
    db.call::<()>("LINK.DEFINE posts");
    let data = "x".repeat(10_000);
    for id in 1000..2000 {
        db.write_all(
            (0..4).map(|n| format!("LINK.ADD {id} posts {id}{n} TIME {} DATA {data}", id * 7 % 997 + n)),
        );
    }
    let plan = "PLAN QUIET RANGE 1 follows 0 1000 MERGE @1 posts 9999 0 4";
    let direct: (Value, Vec<Value>) = db.call(plan);
    assert_eq!(direct.1.len(), 4);
    assert!(Proxy::start(&env, "--memory 32MiB", &[]).client().call::<(Value, Vec<Value>)>(plan) == direct);
}

#[test]
fn the_answers_of_an_id_that_takes_several_commands_outlast_those_of_other_ids() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --max-request 4KiB");
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    let data = "x".repeat(2000);
    db.write_all((1..=900).map(|id| format!("LINK.ADD 450 likes {id} TIME {} DATA {id}{data}", id % 7)));
    db.write_all((1..=900).map(|id| format!("OBJ.PUT {id} post {id}{data}")));
    let plan = "PLAN QUIET RANGE 450 likes 0 1000 OBJ @1 LINK 450 likes @1";
    assert!(Proxy::start(&env, "", &[]).client().call::<Value>(plan) == db.call::<Value>(plan));
}

#[test]
fn a_client_that_does_not_read_has_few_of_its_large_atomic_reads_sent() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --memory 1GiB");
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = proxy.client();
    db.write_all((0..1000).map(|id| format!("OBJ.PUT {id} post {}", "x".repeat(10_000))));
    let read = format!("READ{} ATOMIC", String::from_iter((0..1000).map(|id| format!(" OBJ {id}"))));
    db.call::<Value>(&read);
    let http = db.http_addresses("follower").remove(0);
    let asked = || reads(&http, "hit") + reads(&http, "miss");
    eventually("those reads have been counted", || asked() >= 1000);
    let before = asked();
    let mut replies = proxy.send(&(read + "\n").repeat(40));
    assert_eq!((&mut replies).lines().next().unwrap().unwrap(), "*1000");
    // This is behind all that is on the link.
    assert!(db.data(0).is_some());
    eventually("the reads have been counted", || asked() > before + 1000);
    let sent = (asked() - before) / 1000;
    assert!(sent < 15, "the follower has answered {sent} of them");
}

#[test]
fn reads_that_have_their_answers_do_not_fill_a_connection_behind_a_blocking_read() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    proxy.client().write("OBJ.PUT 1 post hello");
    let replies = proxy.send("XREAD BLOCK 0 STREAMS changes:0 $\n");
    let mut socket = replies.get_ref().try_clone().unwrap();
    std::thread::spawn(move || socket.write_all(("OBJ.GET 1\n".repeat(30_000) + "QUIT\n").as_bytes()));
    assert_eq!(lines_until_closed(replies).iter().filter(|line| *line == "hello").count(), 30_000);
}
