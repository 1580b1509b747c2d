//! The change feed, read with a stock Redis client.

use std::collections::HashMap;
use std::time::Duration;

use redis::Value;
use rustix::process::Signal;

use crate::harness::{Client, DevCluster, TestEnv, eventually, scrape, timed, wait_for};

/// An entry's id, and its fields and values joined with spaces.
type Entry = (String, String);

fn entries(reply: &Value) -> Vec<Entry> {
    let entry = |entry: &Value| {
        let (id, fields): (String, Vec<String>) = redis::from_redis_value(entry.clone()).unwrap();
        (id, fields.join(" "))
    };
    reply.as_sequence().unwrap().iter().map(entry).collect()
}

/// The entries of an `XREAD` of one stream.
fn entries_of_stream(reply: &Value) -> Vec<Entry> {
    match reply.as_sequence().unwrap() {
        [] => Vec::new(),
        [stream] => entries(&stream.as_sequence().unwrap()[1]),
        streams => panic!("one stream was read, and {} were returned", streams.len()),
    }
}

fn stream_of(db: &mut Client, id: u64) -> String {
    let (shard, _, _): (u64, String, Option<String>) = db.call(&format!("LOCATE {id}"));
    format!("changes:{shard}")
}

fn info(db: &mut Client, stream: &str, field: &str) -> String {
    let mut fields: HashMap<String, Value> = db.call(&format!("XINFO STREAM {stream}"));
    redis::from_redis_value(fields.remove(field).unwrap()).unwrap()
}

#[test]
fn every_kind_of_change_appears_once_with_its_version_and_survives_a_kill() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.call::<()>("LINK.DEFINE loves");
    let mut version = |command| db.write(command).1;
    let put = version(r#"OBJ.PUT 7 user {"a":1}"#);
    let merge = version(r#"OBJ.MERGE 7 {"b":2}"#);
    let add = version("LINK.ADD 7 likes 8 TIME 5 DATA x");
    version("LINK.DEL 7 likes 9");
    let retype = version("LINK.RETYPE 7 likes 8 loves");
    let delete = version("OBJ.DEL 7");
    let stream = stream_of(&mut db, 7);
    let first: u64 = info(&mut db, &stream, "last-generated-id").split_once('-').unwrap().1.parse().unwrap();
    assert!((1 << 52..1 << 53).contains(&first), "the stamp is there, and exact as a floating-point number");
    let expected = [
        (format!("{put}-{first}"), r#"op put id 7 type user data {"a":1}"#.into()),
        (format!("{merge}-{first}"), r#"op put id 7 type user data {"a":1,"b":2}"#.into()),
        (format!("{add}-{first}"), "op link id 7 type likes id2 8 time 5 data x".into()),
        (format!("{retype}-{first}"), "op unlink id 7 type likes id2 8".into()),
        (format!("{retype}-{}", first + 1), "op link id 7 type loves id2 8 time 5 data x".into()),
        (format!("{delete}-{first}"), "op del id 7 type user".into()),
    ];

    server.stop(Signal::KILL);
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    assert_eq!(entries_of_stream(&db.call(&format!("XREAD STREAMS {stream} 0"))), expected);
    assert_eq!(
        entries_of_stream(&db.call(&format!("XREAD COUNT 1 STREAMS {stream} {retype}-{first}"))),
        expected[4..5]
    );
    assert_eq!(entries(&db.call(&format!("XRANGE {stream} ({put}-{first} {retype}"))), expected[1..5]);
    assert_eq!(info(&mut db, &stream, "length"), "6");
    assert_eq!(info(&mut db, &stream, "last-generated-id"), expected[5].0);
    assert_eq!(db.error_code("XREAD STREAMS changes:4096 0"), "ERR");
}

#[test]
fn a_blocked_read_ends_with_the_next_change_or_with_nil_when_its_time_is_up() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let stream = stream_of(&mut db, 7);
    db.write("OBJ.PUT 7 user old");
    let waited =
        timed(|| assert_eq!(db.call::<Value>(&format!("XREAD BLOCK 300 STREAMS {stream} $")), Value::Nil));
    assert!(waited >= Duration::from_millis(290), "{waited:?}");

    let mut consumer = Client::connect(&env.address());
    let blocked =
        std::thread::spawn(move || consumer.call::<Value>(&format!("XREAD BLOCK 0 STREAMS {stream} $")));
    eventually("the read is answered", || {
        db.write("OBJ.PUT 7 user new");
        blocked.is_finished()
    });
    assert_eq!(entries_of_stream(&blocked.join().unwrap())[0].1, "op put id 7 type user data new");
}

#[test]
fn a_consumer_that_falls_behind_the_retention_is_told_so_and_can_start_at_the_oldest_position() {
    let env = TestEnv::new();
    let _server = env.serve("--feed-size 64KiB");
    let mut db = Client::connect(&env.address());
    let stream = stream_of(&mut db, 7);
    for round in 0..200 {
        db.write(&format!("OBJ.PUT 7 user {round:01000}"));
    }
    let error = db.try_call::<Value>(&format!("XREAD STREAMS {stream} 0")).unwrap_err();
    assert_eq!(error.code(), Some("TRIMMED"));
    assert!(error.detail().unwrap().contains(&stream));

    let oldest = info(&mut db, &stream, "max-deleted-entry-id");
    let kept = entries_of_stream(&db.call(&format!("XREAD STREAMS {stream} {oldest}")));
    assert!((55..=64).contains(&kept.len()), "{}", kept.len());
    assert_eq!(info(&mut db, &stream, "length"), kept.len().to_string());
    assert_eq!(entries(&db.call(&format!("XRANGE {stream} - +"))), kept);

    let http = db.http_addresses("follower").remove(0);
    eventually("the metrics count those reads", || {
        scrape(&http, r#"liana_feed_reads_total{result="TRIMMED"}"#) == 1
            && scrape(&http, "liana_feed_entries_total") >= 2 * kept.len() as u64
    });
}

/// The disk must have 1 GiB free.
#[test]
fn a_feed_grows_beyond_256_mib_on_a_disk_with_room_and_a_restart_trims_none_of_it() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let mut db = Client::connect(&env.address());
    let (stream, data) = (stream_of(&mut db, 7), "x".repeat(1_000_000));
    (0..290).for_each(|_| _ = db.write_with_retries(&format!("OBJ.PUT 7 user {data}")));
    server.stop(Signal::KILL);

    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write_with_retries("OBJ.PUT 7 user small");
    assert_eq!(entries_of_stream(&db.call(&format!("XREAD COUNT 1 STREAMS {stream} 0"))).len(), 1);
    let http = db.http_addresses("leader").remove(0);
    eventually("the metric shows the share", || scrape(&http, "liana_feed_allowance_bytes") > 300 << 20);
}

/// A story shows that a feed keeps to the allowance of a leader that is away.
#[test]
fn the_feed_allowance_of_a_leader_that_is_away_outlasts_a_restart_of_the_others() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 0, "--followers 1");
    let file = dev.data_folder("a-leader-1").join("feed-allowances");
    // A checksum of eight bytes is followed by the number of leaders.
    let leaders = || std::fs::read(&file).ok()?.get(8).copied();
    eventually("both of the other leaders have reported", || leaders() == Some(2));

    dev.fault("kill c");
    dev.fault("kill a");
    dev.fault("start a");
    dev.client("a").write_with_retries("OBJ.PUT 7 user data");
    let http = dev.node("a-leader-1").http.clone();
    eventually("the leader has measured its disk", || scrape(&http, "liana_feed_allowance_bytes") > 0);
    // The file follows the store's memory at each measurement, which comes every five seconds.
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(leaders(), Some(2));
}

#[test]
fn a_command_of_redis_that_liana_lacks_is_answered_with_an_alternative() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    for (command, hint) in
        [("xreadgroup GROUP g c", "XREAD,"), ("XLEN s", "XINFO"), ("SCAN 0", "export"), ("HUH", "COMMAND")]
    {
        let error = db.try_call::<Value>(command).unwrap_err();
        assert!(
            error.detail().is_some_and(|text| text.starts_with("unknown command") && text.contains(hint)),
            "{error}"
        );
    }
}

#[test]
fn a_consumer_whose_region_is_lost_continues_in_another_and_misses_nothing() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let mut db = dev.client("a");
    let id = (1..).find(|&id| stream_of(&mut db, id) == "changes:0").unwrap();
    for round in 0..5 {
        db.write_with_retries(&format!("OBJ.PUT {id} post {round} ONCE {round}"));
    }
    let mut seen = entries_of_stream(&db.call("XREAD COUNT 3 STREAMS changes:0 0"));

    dev.fault("kill a");
    dev.client("b").write_with_retries(&format!("OBJ.PUT {id} post 5 ONCE 5"));
    let mut db = dev.client("c");
    while seen.len() < 6 {
        let read = format!("XREAD BLOCK 1000 STREAMS changes:0 {}", seen.last().unwrap().0);
        seen.extend(entries_of_stream(&wait_for(&read, || db.try_call(&read).ok())));
    }
    let data: Vec<_> = seen.iter().map(|(_, fields)| fields.rsplit(' ').next().unwrap()).collect();
    assert_eq!(data, ["0", "1", "2", "3", "4", "5"]);
}

#[test]
fn a_deep_pipeline_of_reads_is_answered_in_full_and_each_read_sees_the_writes_before_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let stream = stream_of(&mut db, 7);
    let reads = std::iter::repeat_n(format!("XREAD STREAMS {stream} 0"), 500);
    let replies: Vec<Value> = db.pipeline(["OBJ.PUT 7 user alice".into()].into_iter().chain(reads));
    assert!(replies[1..].iter().all(|reply| entries_of_stream(reply).len() == 1));
}

#[test]
fn a_new_cluster_at_the_same_address_refuses_the_old_clusters_positions() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let (_, old, _) = Client::connect(&env.address()).write("OBJ.PUT 7 user old");
    server.stop(Signal::TERM);
    std::fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let stream = stream_of(&mut db, 7);
    let (_, new, _) = db.write("OBJ.PUT 7 user new");
    assert_eq!(db.error_code(&format!("XREAD STREAMS {stream} {old}")), "TRIMMED");
    for position in [0, 1, new - 2] {
        assert_eq!(entries_of_stream(&db.call(&format!("XREAD STREAMS {stream} {position}"))).len(), 1);
    }
}

/// The undefined type holds the connection up for as long as a read may take.
#[test]
fn a_read_of_the_feed_that_is_late_when_it_is_taken_is_refused() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 1 --shards 1");
    cluster.fault("pause a-leader-1");
    let mut socket = std::net::TcpStream::connect(env.address()).unwrap();
    std::io::Write::write_all(&mut socket, b"LINK.COUNT 1 new\nXREAD STREAMS changes:0 0\nQUIT\n").unwrap();
    let replies = crate::harness::read_until_closed(socket);
    assert!(replies.contains("\n-OVERLOADED") && replies.ends_with("+OK\r\n"), "{replies}");
}
