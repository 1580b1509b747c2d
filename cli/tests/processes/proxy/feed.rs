//! A connection that reads the feed does not depend on one follower.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use super::{Proxy, connect_through, ids_of, lines_until_closed, start};
use crate::harness::{Client, DevCluster, TestEnv, eventually, scrape};

fn send(connection: &mut BufReader<TcpStream>, commands: &str) {
    connection.get_mut().write_all(commands.as_bytes()).unwrap();
}

fn locate(client: &mut Client, id: u64) -> (u64, String, Option<String>) {
    client.call(&format!("LOCATE {id}"))
}

#[test]
fn a_blocking_read_whose_follower_dies_late_waits_only_for_the_rest_of_its_time() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut connection = connect_through(&proxy, "a-follower-2");
    send(&mut connection, "XREAD BLOCK 3500 STREAMS changes:0 0\nQUIT\n");
    sleep(Duration::from_secs(2));
    kill_process(cluster.pid("a-follower-2"), Signal::KILL).unwrap();
    assert_eq!(lines_until_closed(connection), ["*-1", "+OK"]);
}

#[test]
fn another_attempt_at_a_read_from_now_shows_the_write_behind_it_and_not_the_one_before() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut direct = cluster.client_of("a-follower-1");
    let shard = locate(&mut direct, 1).0;
    let mut connection = connect_through(&proxy, "a-follower-2");
    // The read of an idle stream keeps the later replies at the follower.
    let idle = format!("XREAD BLOCK 2500 STREAMS changes:{} 0", (shard + 1) % 64);
    let read = format!("XREAD BLOCK 2500 STREAMS changes:{shard} $");
    send(&mut connection, &format!("OBJ.PUT 1 post before\n{idle}\n{read}\nOBJ.PUT 1 post behind\nQUIT\n"));
    direct.await_data(1, "behind");
    kill_process(cluster.pid("a-follower-2"), Signal::KILL).unwrap();
    let lines = lines_until_closed(connection);
    assert!(lines.contains(&"behind".into()) && !lines.contains(&"before".into()), "{lines:?}");
}

#[test]
fn a_connection_that_reads_the_feed_leaves_a_follower_that_is_cut_off() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let shard = locate(&mut cluster.client("a"), 1).0;
    let mut connection = connect_through(&proxy, "a-follower-2");
    cluster.fault("isolate a-follower-2");
    sleep(Duration::from_secs(6));
    send(&mut connection, &format!("OBJ.PUT 1 post hello\nXREAD STREAMS changes:{shard} 0\nQUIT\n"));
    let lines = lines_until_closed(connection);
    assert!(lines[0] == "*3" && lines.contains(&"hello".into()), "{lines:?}");
}

#[test]
fn the_feed_shows_a_connection_the_write_that_another_follower_took() {
    let env = TestEnv::new();
    let flags = "--survive nothing --leaders 2 --copies 2 --threads 1 --shards 8";
    let cluster = DevCluster::start(&env, &["a"], 0, flags);
    let proxy = Proxy::start(&env, "", &[]);
    let mut direct = cluster.client("a");
    direct.write_all((1..100).map(|id| format!("OBJ.DEL {id}")));
    // Each id has the follower and the primary of one number.
    let [first, second] =
        [("a-follower-1", "a-leader-1"), ("a-follower-2", "a-leader-2")].map(|(follower, leader)| {
            ids_of(&cluster, follower)
                .take(1000)
                .find(|&id| locate(&mut direct, id).2.as_deref() == Some(leader))
                .unwrap()
        });
    let read = format!("XRANGE changes:{} - +", locate(&mut direct, first).0);
    cluster.fault("cut a-leader-1 a-follower-2");
    direct.write(&format!("OBJ.PUT {first} post old"));
    let mut behind = cluster.client_of("a-follower-2");
    eventually("the second follower reads the second leader's copy", || {
        format!("{:?}", behind.try_call::<redis::Value>(&read)).contains("old")
    });

    cluster.fault("cut a-leader-1 a-leader-2");
    let mut replies = proxy.send(&format!("OBJ.PUT {first} post mine\nECHO end\n"));
    (&mut replies).lines().map(Result::unwrap).find(|line| line == "end");
    send(&mut replies, &format!("OBJ.PUT {second} post other\n{read}\nQUIT\n"));
    eventually("the read has arrived", || proxy.metric("commands_total{kind=\"other\"}") == 1);
    sleep(Duration::from_millis(200));
    cluster.fault("heal");
    let lines = lines_until_closed(replies);
    assert!(lines.contains(&"mine".into()), "{lines:?}");
}

#[test]
fn a_read_from_now_skips_no_change_that_is_made_while_its_follower_hangs() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut direct = cluster.client_of("a-follower-1");
    direct.write("OBJ.PUT 1 post before");
    let shard = locate(&mut direct, 1).0;
    let mut connection = connect_through(&proxy, "a-follower-2");
    send(&mut connection, &format!("XREAD BLOCK 4000 STREAMS changes:{shard} $\nQUIT\n"));
    sleep(Duration::from_secs(1));
    cluster.fault("pause a-follower-2");
    direct.write("OBJ.PUT 1 post meanwhile");
    let lines = lines_until_closed(connection);
    cluster.fault("resume a-follower-2");
    assert!(lines.contains(&"meanwhile".into()), "{lines:?}");
}

#[test]
fn a_blocking_read_behind_a_slow_write_waits_only_for_the_rest_of_its_time() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let quiet = (locate(&mut cluster.client("a"), 1).0 + 1) % 64;
    cluster.fault("pause a-leader-1");
    let replies = proxy.send(&format!("OBJ.PUT 1 post x\nXREAD BLOCK 0 STREAMS changes:{quiet} 0\nQUIT\n"));
    sleep(Duration::from_secs(1));
    cluster.fault("resume a-leader-1");
    let lines = lines_until_closed(replies);
    assert_eq!(lines[lines.len() - 2], "*-1", "{lines:?}");
}

#[test]
fn a_read_from_now_makes_no_leader_read_an_old_entry() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, "", &[]);
    let mut direct = Client::connect(&env.address());
    direct.write("OBJ.PUT 1 post old");
    proxy.client().call::<()>(&format!("XREAD BLOCK 200 STREAMS changes:{} $", locate(&mut direct, 1).0));
    let http = direct.http_addresses("follower").remove(0);
    eventually("the read and its question are counted", || {
        scrape(&http, "liana_feed_reads_total{result=\"ok\"}") == 2
    });
    assert_eq!(scrape(&http, "liana_feed_entries_total"), 0);
}

#[test]
fn a_late_answer_names_the_position_that_was_now_when_it_was_asked_for() {
    let env = TestEnv::new();
    let (cluster, _proxy) = start(&env);
    let mut direct = cluster.client_of("a-follower-1");
    let version = cluster.client_of("a-follower-2").write("OBJ.PUT 1 post before").1;
    let question = format!("PING\nXINFO POSITION changes:{} $\nQUIT\n", locate(&mut direct, 1).0);
    let mut connection =
        BufReader::new(TcpStream::connect(cluster.node("a-follower-2").client.as_ref().unwrap()).unwrap());
    cluster.fault("isolate a-follower-2");
    send(&mut connection, &question);
    connection.read_line(&mut String::new()).unwrap();
    sleep(Duration::from_millis(100));
    direct.write("OBJ.PUT 1 post meanwhile");
    cluster.fault("heal");
    let lines = lines_until_closed(connection);
    assert!(lines[1].starts_with(&format!("{version}-")), "{lines:?}");
}

#[test]
fn a_read_that_does_not_block_is_sent_again_however_late_its_follower_is_lost() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut connection = connect_through(&proxy, "a-follower-2");
    // The first read keeps the second's reply at the follower.
    send(&mut connection, "XREAD BLOCK 4000 STREAMS changes:0 0\nXRANGE changes:0 - +\nQUIT\n");
    sleep(Duration::from_millis(3200));
    kill_process(cluster.pid("a-follower-2"), Signal::KILL).unwrap();
    assert_eq!(lines_until_closed(connection), ["*-1", "*0", "+OK"]);
}

#[test]
fn a_short_blocking_read_behind_a_slow_write_still_blocks() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut other = cluster.client("a");
    let shard = locate(&mut other, 1).0;
    for address in [env.address(), proxy.address] {
        let mut connection = BufReader::new(TcpStream::connect(address).unwrap());
        cluster.fault("pause a-leader-1");
        send(
            &mut connection,
            &format!("OBJ.PUT 1 post x\nXREAD BLOCK 1500 STREAMS changes:{shard} $\nQUIT\n"),
        );
        sleep(Duration::from_millis(1500));
        cluster.fault("resume a-leader-1");
        connection.read_line(&mut String::new()).unwrap();
        for _ in 0..5 {
            sleep(Duration::from_millis(200));
            other.write_with_retries("OBJ.PUT 1 post later");
        }
        let lines = lines_until_closed(connection);
        assert!(lines.contains(&"later".into()), "{lines:?}");
    }
}
