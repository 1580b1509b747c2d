//! Writes are retried through another follower, at most once in effect, and never out of order.

use std::io::{BufRead, Write};

use rustix::process::{Signal, kill_process};

use super::{Proxy, ids_of, lines_until_closed, start, without_bulk_text};
use crate::harness::{TestEnv, Written, eventually, timed};

#[test]
fn a_write_whose_follower_dies_before_it_answers_gets_its_first_result_unless_a_later_one_has_overtaken_it() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let id = ids_of(&cluster, "a-follower-2").next().unwrap();
    proxy.client().write_all((0..4).map(|next| format!("OBJ.DEL {}", id + next)));
    // The follower still passes writes on, but hears no outcome.
    cluster.fault("cut a-leader-1 a-follower-2");
    let replies = proxy.send(&format!(
        "LINK.ADD {id} likes 7\nMULTI\nLINK.ADD {id} likes 8\nEXEC\nOBJ.PUT {id} post first\nOBJ.PUT {id} post second ONCE mine\nQUIT\n"
    ));
    let mut direct = cluster.client("a");
    eventually("the writes have taken effect", || {
        let object: Option<(u64, String, String)> = direct.call(&format!("OBJ.GET {id}"));
        object.is_some_and(|it| it.2 == "second")
            && direct.call::<[u64; 2]>(&format!("LINK.COUNT {id} likes"))[1] == 2
    });
    cluster.fault("kill a-follower-2");

    let lines = lines_until_closed(replies);
    let headers = without_bulk_text(&lines);
    let outcomes = headers.windows(2).filter(|pair| pair[0] == "*3" || pair[1].starts_with('-'));
    let outcomes = Vec::from_iter(outcomes.map(|pair| pair[1].split(' ').next().unwrap()));
    assert_eq!(outcomes, [":1", ":1", "-UNKNOWN", ":0"], "{lines:?}");
    assert_eq!(proxy.metric("retries_total"), 3);
    let (_, version, _) = direct.write(&format!("OBJ.PUT {id} post second ONCE mine"));
    assert!(lines.contains(&format!(":{version}")), "the caller's key has passed unchanged");
    assert_eq!(direct.call::<(u64, String, String)>(&format!("OBJ.GET {id} FRESH")).0, version);
}

#[test]
fn an_isolated_block_whose_follower_dies_before_it_answers_is_made_once() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let id = ids_of(&cluster, "a-follower-2").next().unwrap();
    proxy.client().write_all((0..4).map(|next| format!("OBJ.DEL {}", id + next)));
    cluster.fault("cut a-leader-1 a-follower-2");
    // A second attempt of the block would fail its own check.
    let likes = String::from_iter((1..=8).map(|post| format!("LINK.ADD {id} likes {post} LIMIT 8\n")));
    let replies =
        proxy.send(&format!("MULTI\nOBJ.CHECK {id} ABSENT\nOBJ.PUT {id} user new\n{likes}EXEC\nQUIT\n"));
    let mut direct = cluster.client("a");
    direct.await_data(id, "new");
    cluster.fault("kill a-follower-2");

    let lines = lines_until_closed(replies);
    let headers = without_bulk_text(&lines);
    let results = Vec::from_iter(headers.windows(2).filter(|pair| pair[0] == "*3").map(|pair| pair[1]));
    assert_eq!(results, [[":0"].as_slice(), &[":1"; 9]].concat(), "{lines:?}");
    assert_eq!(proxy.metric("retries_total"), 1);
    let mut db = proxy.client();
    assert_eq!(db.error_code(&format!("LINK.ADD {id} likes 9 LIMIT 8")), "CONFLICT");
    assert_eq!(db.error_code(&format!("OBJ.CHECK {id} EXISTS")), "ERR");
    let swap = [format!("LINK.DEL {id} likes 1"), format!("LINK.ADD {id} likes 9 LIMIT 8")];
    db.block::<Vec<Written>>(swap).unwrap();
    assert_eq!([1, 9].map(|post| db.call::<[u64; 2]>(&format!("LINK.COUNT {post} liked_by"))[1]), [0, 1]);
}

#[test]
fn a_proxy_that_is_told_to_stop_answers_the_commands_that_it_has() {
    let env = TestEnv::new();
    let (cluster, mut proxy) = start(&env);
    let idle = proxy.send("");
    cluster.fault("pause a-leader-1");
    let busy = proxy.send("OBJ.PUT 1 post hello\nOBJ.GET 1\n");
    eventually("the commands have arrived", || proxy.metric("commands_total{kind=\"read\"}") == 1);
    kill_process(proxy.process.pid(), Signal::TERM).unwrap();
    assert!(lines_until_closed(idle).is_empty());
    cluster.fault("resume a-leader-1");
    assert_eq!(lines_until_closed(busy).last().unwrap(), "hello");
    assert!(proxy.process.wait().success());
}

#[test]
fn a_connection_outlives_the_loss_of_every_follower() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut db = proxy.client();
    // This leaves the connection with an idle link of its own.
    db.call::<()>("INFO");
    cluster.fault("kill a-follower-1");
    cluster.fault("kill a-follower-2");
    for command in ["OBJ.PUT 1 post refused", "OBJ.GET 1", "INFO"] {
        assert_eq!(db.error_code(command), "UNAVAILABLE");
    }
    cluster.fault("start a-follower-2");
    assert_eq!(db.write_with_retries("OBJ.PUT 1 post hello ONCE key").0, 1);
}

#[test]
fn a_pipeline_that_a_cut_off_follower_refuses_moves_to_another_in_its_order() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let id = ids_of(&cluster, "a-follower-2").next().unwrap();
    // The proxy is stopped meanwhile, or it would learn to avoid that follower.
    let (mut client, pid) = (proxy.client(), proxy.process.pid());
    kill_process(pid, Signal::STOP).unwrap();
    cluster.fault("isolate a-follower-2");
    let mut direct = cluster.client_of("a-follower-2");
    eventually("the follower refuses writes at once", || {
        let mut code = String::new();
        timed(|| code = direct.error_code(&format!("OBJ.DEL {id} ONCE key"))).as_millis() < 100
            && code == "UNAVAILABLE"
    });
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(500));
        kill_process(pid, Signal::CONT).unwrap();
    });
    let written: Vec<Written> = client.pipeline((0..20).map(|step| format!("OBJ.PUT {id} post {step}")));
    assert!(written.is_sorted_by(|earlier, later| earlier.1 < later.1), "{written:?}");
    assert!(proxy.metric("retries_total") > 0);

    // A write stays refused once a later command has run that could have been a read of the feed.
    for _ in 0..20 {
        let lines =
            lines_until_closed(proxy.send(&format!("INFO\nOBJ.PUT {id} post x\nLOCATE {id}\nQUIT\n")));
        let has = |start| lines.iter().any(|line| line.starts_with(start));
        assert_eq!(has("node:a-follower-2"), has("-UNAVAILABLE"), "{lines:?}");
    }
    // The proxy soon keeps such commands from that follower, unless it has no better one.
    cluster.fault("isolate a-follower-1");
    let mut direct = cluster.client_of("a-follower-1");
    eventually("the other follower refuses too", || {
        direct.error_code(&format!("OBJ.DEL {id}")) == "UNAVAILABLE"
    });
    let proxy = {
        drop(proxy);
        Proxy::start(&env, "", &[])
    };
    let lines = lines_until_closed(proxy.send(&format!("INFO\nOBJ.PUT {id} post x\nLOCATE {id}\nQUIT\n")));
    assert!(lines.iter().any(|line| line.starts_with("-UNAVAILABLE")), "{lines:?}");
    assert_eq!(proxy.metric("retries_total"), 0);
}

/// The first line of the reply to a blocking read of the feed, whose follower dies after it has made the write behind it.
fn feed_read_before_a_write(start_id: &str) -> String {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut direct = cluster.client("a");
    let shard = (direct.call::<(u64, String, Option<String>)>("LOCATE 1").0 + 1) % 64;
    let mut replies = proxy.send("INFO\nECHO end\n");
    let info = Vec::from_iter((&mut replies).lines().map(Result::unwrap).take_while(|line| line != "end"));
    let follower = info.iter().find_map(|line| line.strip_prefix("node:")).unwrap();
    let commands = format!("XREAD BLOCK 2000 STREAMS changes:{shard} {start_id}\nOBJ.PUT 1 post hello\n");
    replies.get_mut().write_all(commands.as_bytes()).unwrap();
    direct.await_data(1, "hello");
    kill_process(cluster.pid(follower), Signal::KILL).unwrap();
    replies.lines().next().unwrap().unwrap()
}

#[test]
fn a_read_of_the_feed_with_a_write_behind_it_outlives_its_follower() {
    assert_eq!(feed_read_before_a_write("0"), "*-1");
}

#[test]
fn a_read_of_the_feed_from_now_with_a_write_behind_it_outlives_its_follower() {
    assert_eq!(feed_read_before_a_write("$"), "*-1");
}

#[test]
fn large_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write() {
    expect_no_wait_behind_writes_to_a_lost_shard(24, 500_000);
}

#[test]
fn many_smaller_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write() {
    expect_no_wait_behind_writes_to_a_lost_shard(500, 50_000);
}

fn expect_no_wait_behind_writes_to_a_lost_shard(clients: u64, bytes: usize) {
    let env = TestEnv::new();
    let flags = "--survive nothing --leaders 2 --followers 1 --threads 1 --shards 2 --follower-memory 1GiB";
    let cluster = crate::harness::DevCluster::start(&env, &["a"], 0, flags);
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = proxy.client();
    db.write_all((0..50).map(|id| format!("OBJ.DEL {id}")));
    let mut direct = cluster.client("a");
    let [healthy, lost] = ["a-leader-1", "a-leader-2"].map(|leader| {
        (0..50).find(|id| direct.call::<(u64, String, String)>(&format!("LOCATE {id}")).2 == leader).unwrap()
    });
    cluster.fault("pause a-leader-2");
    let put = redis::cmd("OBJ.PUT").arg(lost).arg("post").arg("x".repeat(bytes)).get_packed_command();
    let waiting = Vec::from_iter((0..clients).map(|_| proxy.send(str::from_utf8(&put).unwrap())));
    eventually("they have arrived", || proxy.metric("commands_total{kind=\"write\"}") == 50 + clients);

    db.write(&format!("OBJ.PUT {healthy} post hello"));
    let first = waiting[0].get_ref();
    first.set_nonblocking(true).unwrap();
    assert!(first.peek(&mut [0]).is_err(), "the write has waited until the others had failed");
}

#[test]
fn no_write_is_sent_to_a_follower_that_says_that_it_is_cut_off() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let id = ids_of(&cluster, "a-follower-2").next().unwrap();
    cluster.fault("isolate a-follower-2");
    let mut client = proxy.client();
    eventually("a write needs no retry", || {
        let before = proxy.metric("retries_total");
        client.try_call::<Written>(&format!("OBJ.PUT {id} post hello")).is_ok()
            && proxy.metric("retries_total") == before
    });
}

#[test]
fn a_saved_write_is_acknowledged_although_its_reply_is_behind_a_timeout() {
    let env = TestEnv::new();
    let cluster = crate::harness::DevCluster::start(
        &env,
        &["a", "b"],
        20,
        "--survive nothing --followers 1 --shards 2",
    );
    let proxy = Proxy::start(&env, "", &[]);
    let mut db = cluster.client("a");
    let [near, far] = ["a", "b"].map(|home| db.write_with_retries(&format!("OBJ.ADD post x HOME {home}")).0);
    cluster.fault("isolate b");
    // The first command gives the connection a private link, whose replies come in order.
    let block = format!("MULTI\nOBJ.ADD post y HOME a\nOBJ.PUT {far} post y\nEXEC");
    let lines = lines_until_closed(proxy.send(&format!("LOCATE 1\n{block}\nOBJ.PUT {near} post y\nQUIT\n")));
    assert_eq!(
        without_bulk_text(&lines).iter().filter(|line| line.starts_with("-UN")).count(),
        1,
        "{lines:?}"
    );
}

#[test]
fn a_blocks_command_with_an_undefined_type_gets_its_error_at_once_as_at_a_follower() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [direct, proxied] = [cluster.client("a"), proxy.client()].map(|mut client| {
        let commands = "MULTI,OBJ.PUT 1 post never,LINK.ADD 1 undefined 2,LINK.ADD 1 undefined 3,OBJ.DEL 2,EXEC,\
            MULTI,LINK.COUNT 1 undefined,EXEC,OBJ.GET 1";
        Vec::from_iter(commands.split(',').map(|it| client.try_call::<Option<String>>(it).map_err(|it| it.to_string())))
    });
    assert!(direct[2].is_err());
    assert_eq!(proxied, direct);
}

#[test]
fn a_block_with_a_type_that_the_proxy_has_yet_to_learn_is_made_once() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let commands =
        "LINK.DEFINE new\nMULTI\nLINK.ADD 1 new 2\nLINK.ADD 1 new 3\nEXEC\nLINK.COUNT 1 new\nQUIT\n";
    let lines = lines_until_closed(proxy.send(commands));
    assert_eq!(lines[..7], ["+OK", "+OK", "+QUEUED", "+QUEUED", "*2", "*3", ":1"], "{lines:?}");
    assert_eq!(lines[lines.len() - 2], ":2", "{lines:?}");
}

#[test]
#[ignore = "a known issue"]
fn a_blocks_command_with_a_bad_token_gets_its_error_at_once_as_at_a_follower() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [direct, proxied] = [cluster.client("a"), proxy.client()].map(|mut client| {
        client.call::<()>("MULTI");
        client.try_call::<String>("OBJ.DEL 1 SESSION garbled")
    });
    assert!(direct.is_err());
    assert!(proxied.is_err(), "the defect: {proxied:?}");
}

#[test]
fn a_command_whose_timeout_passes_in_the_proxy_is_neither_sent_nor_sent_again() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    proxy.client().write("OBJ.PUT 1 post saved TIMEOUT 60000");
    let commands = "OBJ.PUT 1 post never TIMEOUT 0\nOBJ.GET 1 TIMEOUT 0\nREAD OBJ 1 OBJ 2 TIMEOUT 0\n\
        MULTI\nOBJ.DEL 2\nOBJ.DEL 1 TIMEOUT 0\nEXEC\nOBJ.GET 1 FRESH TIMEOUT 60000\nQUIT\n";
    let lines = lines_until_closed(proxy.send(commands));

    assert_eq!(
        lines.iter().filter(|line| line.starts_with("-UNAVAILABLE the command's timeout")).count(),
        5,
        "{lines:?}"
    );
    assert!(lines.contains(&"saved".into()), "{lines:?}");
    assert_eq!((proxy.metric("retries_total"), proxy.metric("commands_total{kind=\"write\"}")), (0, 1));
}
