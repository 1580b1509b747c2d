//! `PLAN` at a follower, and what must be the same through a proxy.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Instant;

use redis::Value;

use crate::harness::{Client, DevCluster, TIMEOUT, TestEnv, read_until_closed, reads, scrape};
use crate::proxy::{self, Proxy};

/// Makes two tests of each check, which is given the address of one region in which `likes` has the inverse `liked_by`.
macro_rules! at_a_follower_and_through_a_proxy {
    ($($check:ident),* $(,)?) => {$(
        mod $check {
            use super::*;

            #[test]
            fn at_a_follower() {
                let env = TestEnv::new();
                let _running = proxy::start(&env);
                $check(&env.address());
            }

            #[test]
            fn through_a_proxy() {
                let env = TestEnv::new();
                let (_cluster, proxy) = proxy::start(&env);
                $check(&proxy.address);
            }
        }
    )*};
}

at_a_follower_and_through_a_proxy!(
    a_plan_answers_as_its_reads_do,
    a_bad_plan_fails_whole_and_replies_keep_their_order,
    a_plan_sees_the_writes_that_are_pipelined_before_it_in_every_round,
    a_plan_may_read_more_of_one_id_and_more_in_all_than_a_read_may,
    a_block_of_reads_may_hold_plans_and_a_bad_one_aborts_it,
    a_plan_keeps_the_protocol_in_which_it_was_sent,
    a_deep_pipeline_of_wide_plans_is_answered_whole,
);

fn send(address: &str, commands: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(commands.as_bytes()).unwrap();
    socket
}

/// The replies to inline commands, the last of which is `QUIT`.
fn replies(address: &str, commands: &str) -> Vec<String> {
    read_until_closed(send(address, commands)).lines().map(String::from).collect()
}

fn array(values: impl IntoIterator<Item = Value>) -> Value {
    Value::Array(values.into_iter().collect())
}

/// What a step with a ref in its id must answer, found by asking the command for each id.
fn for_each(client: &mut Client, ids: &[u64], command: impl Fn(u64) -> String) -> Value {
    array(ids.iter().map(|&id| array([Value::Int(id as i64), client.call(&command(id))])))
}

fn a_plan_answers_as_its_reads_do(address: &str) {
    let client = &mut Client::connect(address);
    // A proxy does not know this type yet, so the first plans go another way than the last.
    client.call::<()>("LINK.DEFINE feed");
    client.write_all((10..15).map(|post| format!("LINK.ADD 7 feed {post} TIME {post} DATA d{post}")));
    client.write_all((11..15).map(|post| format!("OBJ.PUT {post} post text-{post}")));
    let likes = [(42, 11, 5), (42, 13, 2), (43, 13, 9), (44, 14, 7), (42, 99, 1)];
    client.write_all(likes.map(|(user, post, time)| format!("LINK.ADD {user} likes {post} TIME {time}")));
    let posts = [14, 13, 12, 11, 10];
    let expected = array([
        client.call("LINK.RANGE 7 feed 0 10"),
        for_each(client, &posts, |id| format!("OBJ.GET {id}")),
        client.call("LINK.GET 42 likes 10 11 12 13 14"),
        for_each(client, &posts[1..3], |id| format!("LINK.TIMERANGE {id} liked_by 8 1 5")),
        for_each(client, &[42], |id| format!("LINK.COUNT {id} likes")),
        client.call("LINK.RANGE 42 likes 0 0"),
        Value::Nil,
        for_each(client, &[43, 44], |id| format!("LINK.PAGE {id} likes 9 14 1")),
    ]);
    let plan = "PLAN RANGE 7 feed 0 10 OBJ @1 LINK 42 likes @1 TIMERANGE @1:1:2 liked_by 8 1 5 COUNT @4 likes \
                LINK 42 likes @1:9:1 QUIET MERGE @1 liked_by 99 0 2 PAGE @7 likes 9 14 1";
    for options in ["", "FRESH", "UPTO 1 MAXAGE 10 PRIORITY 3"] {
        assert_eq!(client.call::<Value>(&format!("{plan} {options}")), expected);
    }
    let plan = "PLAN QUIET RANGE 42 likes 0 9 MERGE @1 liked_by 99 0 3";
    type Merged = (u64, u64, u64, u64, String);
    let (_, merged): ((), Vec<Merged>) = client.call(plan);
    assert_eq!(
        Vec::from_iter(merged.iter().map(|it| (it.0, it.2, it.3))),
        [(13, 43, 9), (11, 42, 5), (13, 42, 2)]
    );
}

fn a_bad_plan_fails_whole_and_replies_keep_their_order(address: &str) {
    // The step with the undefined type would read nothing.
    let commands = "PLAN RANGE 1 likes 0 1 COUNT @1 nosuch\nPLAN OBJ @1\nPLAN OBJ 1 SESSION junk\nPLAN OBJ 1\nECHO end\nQUIT\n";
    let lines = replies(address, commands);
    assert!(
        lines[..3].iter().all(|line| line.starts_with("-ERR")) && lines[0].contains("nosuch"),
        "{lines:?}"
    );
    assert_eq!(lines[3..], ["*1", "$-1", "$3", "end", "+OK"]);
    assert_eq!(
        replies(address, "HELLO 3\nPLAN OBJ 1 QUIET OBJ 1\nQUIT\n").rchunks(4).next().unwrap(),
        ["*2", "_", "_", "+OK"]
    );
}

fn a_plan_sees_the_writes_that_are_pipelined_before_it_in_every_round(address: &str) {
    let page = |id| {
        format!(
            "OBJ.PUT {id} post new-{id}\nLINK.ADD 1 likes {id} TIME {id}\nPLAN RANGE 1 likes 0 500 OBJ @1\n"
        )
    };
    let lines = replies(address, &(String::from_iter((100..150).map(page)) + "QUIT\n"));
    for id in 100..150 {
        let shown = lines.iter().filter(|line| **line == format!("new-{id}")).count();
        assert!(shown >= 150 - id, "{id} was shown {shown} times");
    }
}

fn a_plan_may_read_more_of_one_id_and_more_in_all_than_a_read_may(address: &str) {
    let client = &mut Client::connect(address);
    client.write_all((1..=1000).map(|id| format!("LINK.ADD 5000 likes {id} TIME {}", id % 7)));
    let plan = "PLAN RANGE 5000 likes 0 1000 LINK 5000 likes @1 LINK 5000 likes @1 COUNT @1 liked_by OBJ @1";
    let (all, first, second, counts, objects): (Value, Value, Value, Vec<Value>, Vec<Value>) =
        client.call(plan);
    assert_eq!((&first, &second, counts.len(), objects.len()), (&all, &all, 1000, 1000));
}

fn a_block_of_reads_may_hold_plans_and_a_bad_one_aborts_it(address: &str) {
    let client = &mut Client::connect(address);
    client.write_all(["LINK.ADD 1 likes 2", "OBJ.PUT 2 post text"].map(String::from));
    let plan = "PLAN RANGE 1 likes 0 9 OBJ @1";
    let replies: [Value; 3] = client.block([plan, "OBJ.GET 2", plan]).unwrap();
    assert_eq!(replies, [plan, "OBJ.GET 2", plan].map(|read| client.call::<Value>(read)));
    for other in ["PLAN OBJ @1", "OBJ.DEL 2"] {
        assert_eq!(client.block::<()>([plan, other]).unwrap_err().code(), Some("EXECABORT"), "{other}");
    }
}

fn a_plan_keeps_the_protocol_in_which_it_was_sent(address: &str) {
    Client::connect(address).write("LINK.ADD 1 likes 2");
    let lines =
        replies(address, "PLAN QUIET RANGE 1 likes 0 9 OBJ @1 FRESH\nHELLO 3\nCLIENT ABSENCES\nQUIT\n");
    assert_eq!(lines[..7], ["*2", "$-1", "*1", "*2", ":2", "$-1", "%7"]);
}

/// Together these plans would make more jobs than a follower queues, since every read with `FRESH` is one.
fn a_deep_pipeline_of_wide_plans_is_answered_whole(address: &str) {
    let client = &mut Client::connect(address);
    client.write_all((1..=1000).map(|id| format!("LINK.ADD 5000 likes {id}")));
    let plans =
        (0..50).map(|_| "PLAN QUIET RANGE 5000 likes 0 1000 COUNT @1 liked_by QUIET OBJ @1 FRESH".into());
    for ((), counts, ()) in client.pipeline::<((), Vec<(u64, (u64, u64))>, ())>(plans) {
        assert!(counts.len() == 1000 && counts.iter().all(|(_, (_, count))| *count == 1));
    }
}

/// One region, in which user 1 likes the posts 2 and 3. The follower has that list and post 2, and its leader is paused.
fn start_without_post_3(env: &TestEnv) -> DevCluster<'_> {
    let cluster = DevCluster::start(env, &["a"], 0, "--survive nothing --followers 1");
    let mut db = cluster.client("a");
    db.call::<()>("LINK.DEFINE likes");
    db.write_all(
        ["LINK.ADD 1 likes 2 TIME 9", "LINK.ADD 1 likes 3 TIME 8", "OBJ.PUT 2 post two"].map(String::from),
    );
    db.call::<Value>("READ RANGE 1 likes 0 9 OBJ 2");
    cluster.fault("pause a-leader-1");
    cluster
}

#[test]
fn a_plan_that_misses_gets_one_ticket_and_a_plan_that_hits_overtakes_it() {
    let env = TestEnv::new();
    let cluster = start_without_post_3(&env);
    let plans = "PLAN QUIET RANGE 1 likes 0 9 QUIET OBJ @1 QUIET COUNT @1 likes\nPLAN QUIET RANGE 1 likes 0 1 QUIET OBJ @1";
    let socket = send(&env.address(), &format!("HELLO 3\nCLIENT TICKETS\n{plans}\nQUIT\n"));
    let mut lines =
        BufReader::new(socket).lines().map(Result::unwrap).skip_while(|line| line != "+OK").skip(1);
    assert_eq!(Vec::from_iter(lines.by_ref().take(5)), [":1", "*2", "_", "_", "+OK"]);
    cluster.fault("resume a-leader-1");
    assert_eq!(Vec::from_iter(lines), [">3", "+ticket", ":1", "*3", "_", "_", "_"]);
}

#[test]
fn a_read_that_is_never_answered_fails_alone_and_later_rounds_do_not_wait_again() {
    let env = TestEnv::new();
    let _cluster = start_without_post_3(&env);
    let proxy = Proxy::start(&env, "", &[]);
    // Each of the three rounds has a hit, and a miss that waits until its deadline.
    let plan =
        "PLAN QUIET RANGE 1 likes 0 9 QUIET OBJ 3 OBJ @1 LINK 1 likes @1:0:1 QUIET COUNT @4 likes\nQUIT\n";
    let began = Instant::now();
    let [direct, proxied] =
        [&env.address(), &proxy.address].map(|address| send(address, plan)).map(read_until_closed);
    assert!(began.elapsed().as_secs() < 9, "two rounds have each waited for a deadline");
    assert!(direct.contains("two") && direct.matches("\r\n-").count() == 3, "{direct}");
    assert!(
        proxied.ends_with("+OK\r\n") && proxied.contains("-UNAVAILABLE") | proxied.contains("-OVERLOADED"),
        "{proxied}"
    );
}

#[test]
fn a_plan_whose_timeout_has_passed_begins_no_further_miss() {
    let env = TestEnv::new();
    let cluster = start_without_post_3(&env);
    cluster.fault("resume a-leader-1");
    cluster.client("a").write_with_retries("LINK.ADD 4 likes 5");
    let proxy = Proxy::start(&env, "", &[]);
    proxy.client().call::<Value>("PLAN RANGE 1 likes 0 9");
    cluster.fault("pause a-leader-1");
    let plan = "PLAN RANGE 4 likes 0 9 OBJ @1 TIMEOUT 300\nQUIT\n";
    let sockets = [&env.address(), &proxy.address].map(|address| send(address, plan));
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.fault("resume a-leader-1");
    for reply in sockets.map(read_until_closed) {
        assert!(reply.contains("timeout passed"), "{reply}");
    }
}

#[test]
fn a_plan_counts_as_one_command_and_each_of_its_reads_as_a_hit_or_a_miss() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((2..12).map(|id| format!("LINK.ADD 1 likes {id}")));
    let http = &db.http_addresses("follower")[0];
    let mut counts = || {
        db.call::<Value>("PLAN RANGE 1 likes 0 99 OBJ @1 COUNT @1 likes RANGE @1 likes 0 1");
        [reads(http, "hit"), reads(http, "miss")]
    };
    let [first, second] = [counts(), counts()];
    assert_eq!([second[0] - first[0], second[1] - first[1]], [31, 0]);
    crate::harness::eventually("both plans are counted", || {
        scrape(http, "liana_commands_total{command=\"plan\"}") == 2
    });
}

#[test]
fn a_plan_whose_reply_would_pass_the_limit_gets_errors_and_keeps_its_connection() {
    let env = TestEnv::new();
    let _server = env.serve("--max-replies 4MiB");
    let proxy = Proxy::start(&env, "", &[]);
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    for id in 2..10 {
        db.put_a_megabyte(id, "x");
        db.write(&format!("LINK.ADD 1 likes {id}"));
    }
    // The objects are misses at first, and then hits.
    for _ in 0..2 {
        let reply = read_until_closed(send(&env.address(), "PLAN QUIET RANGE 1 likes 0 9 OBJ @1\nQUIT\n"));
        assert_eq!([reply.matches("large").count(), reply.matches("-OVERLOADED").count()], [3, 5]);
        assert!(reply.ends_with("+OK\r\n"));
    }
    let steps = " OBJ @1".repeat(31);
    let reply =
        read_until_closed(send(&proxy.address, &format!("PLAN QUIET RANGE 1 likes 0 9{steps}\nQUIT\n")));
    assert!(reply.len() < 100 << 20 && reply.contains("-OVERLOADED") && reply.ends_with("+OK\r\n"));
}

#[test]
fn a_cluster_port_lists_the_key_of_a_plan_and_never_redirects_one() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a"], 0, "--survive nothing");
    let db = &mut Client::connect(cluster.node("a-follower-1").cluster_client.as_ref().unwrap());
    let [info]: [Vec<Value>; 1] = db.call("COMMAND INFO plan");
    assert_eq!(info[3..6], [2, 2, 1].map(Value::Int));
    for id in 0..20 {
        db.call::<Value>(&format!("PLAN OBJ {id}"));
    }
}

#[test]
fn wide_plans_that_outgrow_the_clients_memory_are_shed_and_keep_their_connections() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(
        &env,
        &["a"],
        0,
        "--survive nothing --followers 1 --threads 1 --follower-memory 64MiB",
    );
    let mut db = cluster.client("a");
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((1..=1000).map(|id| format!("LINK.ADD 5000 likes {id}")));
    db.call::<Value>("PLAN QUIET RANGE 5000 likes 0 1000 QUIET COUNT @1 likes");
    // Each plan keeps over 2 MiB while its one miss waits.
    cluster.fault("pause a-leader-1");
    let plan = format!(
        "PLAN QUIET RANGE 5000 likes 0 1000 OBJ @1:0:1{}\nQUIT\n",
        " QUIET COUNT @1 likes".repeat(19)
    );
    let sockets = Vec::from_iter((0..100).map(|_| send(&env.address(), &plan)));
    let replies = Vec::from_iter(sockets.into_iter().map(read_until_closed));
    assert!(replies.iter().all(|reply| reply.ends_with("+OK\r\n")), "a connection was closed");
    let shed = replies.iter().filter(|reply| reply.starts_with("-OVERLOADED")).count();
    assert!((1..100).contains(&shed), "{shed} were shed");
}
