//! Each action of `liana fault` has its documented effect, and the cluster recovers from it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::harness::{DevCluster, TestEnv, eventually, exists, timed};

/// Starts three regions, and adds a post whose home is `a`. Every follower has cached the post when this returns.
fn cluster_with_a_post(env: &TestEnv) -> (DevCluster<'_>, u64) {
    let regions = ["a", "b", "c"];
    let dev = DevCluster::start(env, &regions, 20, "--followers 1");
    let (post, _, _) = dev.client("a").write("OBJ.ADD post first");
    for region in regions {
        dev.client(region).await_data(post, "first");
    }
    (dev, post)
}

#[test]
fn a_killed_region_stays_down_until_it_is_started_and_then_catches_up() {
    let env = TestEnv::new();
    let (dev, post) = cluster_with_a_post(&env);
    dev.fault("kill a");
    assert!(!exists(dev.pid("a-leader-1")) && !exists(dev.pid("a-follower-1")));

    dev.client("b").write_with_retries(&format!("OBJ.UPDATE {post} second"));
    assert!(!exists(dev.pid("a-leader-1")));

    dev.fault("start a");
    assert!(exists(dev.pid("a-leader-1")));
    dev.client("a").await_data(post, "second");
    dev.client("a").write_with_retries(&format!("OBJ.UPDATE {post} third"));
}

#[test]
fn a_home_with_three_voters_takes_writes_after_its_primary_is_killed() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1");
    let mut db = dev.client("a");
    let (post, _, _) = db.write("OBJ.ADD post first");
    let (_, _, primary): (u64, String, String) = db.call(&format!("LOCATE {post}"));
    dev.fault(&format!("kill {primary}"));
    db.write_with_retries(&format!("OBJ.UPDATE {post} second"));
    dev.client("a").await_data(post, "second");
}

#[test]
fn a_paused_follower_answers_only_once_it_is_resumed() {
    let env = TestEnv::new();
    let (dev, post) = cluster_with_a_post(&env);
    dev.fault("pause b-follower-1");
    let mut socket = TcpStream::connect(dev.node("b-follower-1").client.as_ref().unwrap()).unwrap();
    socket.write_all(b"*1\r\n$4\r\nPING\r\n").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut answer = [0; 7];
    assert!(socket.read(&mut answer).is_err());
    dev.client("a").write(&format!("OBJ.UPDATE {post} second"));

    dev.fault("resume b-follower-1");
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    socket.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"+PONG\r\n");
    dev.client("b").await_data(post, "second");
}

#[test]
fn an_isolated_region_serves_stale_data_and_refuses_fresh_and_session_reads() {
    let env = TestEnv::new();
    let (dev, post) = cluster_with_a_post(&env);
    dev.fault("isolate c");
    let (_, _, token) = dev.client("a").write(&format!("OBJ.UPDATE {post} second"));

    let mut cut_off = dev.client("c");
    assert_eq!(cut_off.error_code(&format!("OBJ.GET {post} SESSION {token}")), "UNAVAILABLE");
    assert_eq!(cut_off.error_code(&format!("OBJ.GET {post} FRESH")), "UNAVAILABLE");
    assert_eq!(cut_off.data(post).unwrap(), "first");

    dev.fault("heal");
    cut_off.await_data(post, "second");
}

#[test]
fn a_write_whose_reply_is_lost_in_a_one_way_partition_is_applied_and_reported_as_unknown() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 20, "--followers 1 --survive nothing");
    let mut away = dev.client("b");
    let (post, _, _) = away.write("OBJ.ADD post first HOME a");
    dev.fault("cut a b");
    assert_eq!(away.error_code(&format!("OBJ.UPDATE {post} second")), "UNKNOWN");
    assert_eq!(dev.client("a").data(format!("{post} FRESH")).unwrap(), "second");

    dev.fault("heal");
    away.await_data(post, "second");
}

#[test]
fn a_degraded_network_slows_writes_between_regions_until_it_is_healed() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 2, "--followers 1 --survive nothing");
    let mut away = dev.client("b");
    let (post, _, _) = away.write("OBJ.ADD post 0 HOME a");
    let mut ten_writes =
        || timed(|| (1..=10).for_each(|n| _ = away.write_with_retries(&format!("OBJ.UPDATE {post} {n}"))));

    // Ten writes cross between the regions twenty times, and each crossing takes 200 ms or more on average.
    dev.fault("degrade --jitter-ms 400 --loss 0.01");
    assert!(ten_writes() > Duration::from_secs(2));
    dev.fault("heal");
    eventually("writes are quick again", || ten_writes() < Duration::from_secs(2));
    dev.client("a").await_data(post, "10");
}

/// Returns the longest of the round trips to a follower during one second.
fn slowest_ping(dev: &DevCluster, follower: &str) -> Duration {
    let mut client = dev.client_of(follower);
    let began = Instant::now();
    let pings = std::iter::repeat_with(|| timed(|| _ = client.call::<String>("PING")));
    pings.take_while(|_| began.elapsed() < Duration::from_secs(1)).max().unwrap_or(began.elapsed())
}

#[test]
fn periodic_stalls_a_cpu_quota_and_a_replayed_trace_each_delay_a_follower_until_it_is_healed() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let rows = (0..100).map(|n| format!("follower-1,{},300\n", 400 * n));
    std::fs::write(
        env.path("stalls.csv"),
        format!("machine,start_ms,length_ms\n{}", rows.collect::<String>()),
    )
    .unwrap();
    let held_up = || slowest_ping(&dev, "a-follower-1") > Duration::from_millis(200);
    for fault in [
        "stall a --role follower --ms 300 --every-ms 400",
        "starve a-follower-1 --cores 0.01 --period-ms 400",
        "replay a stalls.csv",
    ] {
        dev.fault(fault);
        eventually(fault, held_up);
        dev.fault("heal");
        eventually("the follower answers promptly again", || !held_up());
    }
}

#[test]
fn a_slow_disk_delays_each_write_until_it_is_healed() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing --disk-faults");
    let mut db = dev.client("a");
    let mut write = || timed(|| _ = db.write_with_retries("OBJ.PUT 1 post text"));
    dev.fault("slow-disk a --ms 300");
    assert!(write() >= Duration::from_millis(300));
    dev.fault("heal");
    eventually("writes are quick again", || write() < Duration::from_millis(300));
}

#[test]
fn a_miss_that_waits_for_a_slow_disk_holds_up_no_other_miss() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing --disk-faults");
    // A start reads some rows, and may cache their blocks. So the post lies between two others, and fills a block alone.
    // The write after it also keeps the start from applying it again from the log.
    let mut writer = dev.client("a");
    let mut shard_of = |id| writer.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
    let shard = shard_of(1);
    let neighbours = Vec::from_iter((1..).filter(|&id| shard_of(id) == shard).take(3));
    for id in &neighbours {
        writer.write_with_retries(&format!("OBJ.PUT {id} post {}", "x".repeat(8 << 10)));
    }
    let read_post = format!("OBJ.GET {}", neighbours[1]);
    // The restart moves the post into a table, and empties every cache.
    dev.fault("kill a");
    dev.fault("start a");
    dev.await_ready("a-follower-1");
    let mut db = dev.client("a");
    let mut other = dev.client("a");
    // The table's Bloom filter answers for absent objects, so these misses never wait for the disk.
    let mut miss_absent_objects = |ids: Range<u64>| ids.for_each(|id| assert_eq!(db.data(id), None));
    miss_absent_objects(1000..1200);

    dev.fault("slow-disk a --ms 3000");
    std::thread::scope(|scope| {
        let slow_read = scope.spawn(|| other.try_call::<redis::Value>(&read_post));
        std::thread::sleep(Duration::from_millis(200));
        let took = timed(|| miss_absent_objects(2000..2003));
        assert!(!slow_read.is_finished(), "the post did not come from the slow disk");
        assert!(took < Duration::from_secs(2), "other misses waited for the disk");
    });
}

#[test]
fn status_fails_while_a_replica_is_behind_or_a_shard_has_no_primary_although_every_node_answers() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--followers 1");
    let await_status = |is_healthy: bool, test: &dyn Fn(&str) -> bool| {
        eventually("the status", || {
            let mut status = env.spawn(&format!("status --connect {}", env.address()));
            let (is_success, output) = (status.wait().success(), status.output());
            assert!(!is_success || output.contains(" 0 without a primary, 0 under-replicated"), "{output}");
            is_success == is_healthy && !output.contains("no answer") && test(&output)
        })
    };
    await_status(true, &|_| true);
    dev.fault("isolate c-leader-1");
    await_status(false, &|it| it.contains(" 0 without a primary") && !it.contains(" 0 under-replicated"));
    dev.fault("isolate b-leader-1");
    await_status(false, &|it| it.contains(" 13 without a primary"));
    dev.fault("heal");
    await_status(true, &|_| true);
}
