//! A standalone `liana serve`, which runs a leader and a follower in one process.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;

use crate::harness::{Client, Link, List, RecordedWrites, TestEnv, read_until_closed, reads, store_reads};

#[test]
fn acknowledged_writes_survive_a_kill_and_a_clean_stop() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    let (alice, _, _) = db.write("OBJ.ADD user alice");
    let (bob, _, _) = db.write("OBJ.ADD user bob");
    let (_, version, token) = db.write(&format!("LINK.ADD {alice} follows {bob} TIME 5 DATA hello"));

    for signal in [Signal::KILL, Signal::TERM] {
        assert_eq!(server.stop(signal).success(), signal == Signal::TERM);
        server = env.serve("");
        let mut db = Client::connect(&env.address());
        assert_eq!(db.data(alice).unwrap(), "alice");
        let follows: List = db.call(&format!("LINK.RANGE {alice} follows 0 10 SESSION {token}"));
        assert_eq!(follows, (version, 1, vec![(bob, 5, "hello".into())]));
        let (_, _, fans): List = db.call(&format!("LINK.RANGE {bob} fans 0 10"));
        assert_eq!(fans, [(alice, 5, "hello".into())]);
        let (carol, _, _) = db.write("OBJ.ADD user carol");
        assert!(carol != alice && carol != bob);
    }
}

#[test]
fn links_and_their_inverses_survive_restarts_with_other_numbers_of_threads() {
    let env = TestEnv::new();
    for (round, threads) in (0..).zip([4, 1, 3, 2]) {
        let mut server = env.serve(&format!("--threads {threads}"));
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE follows INVERSE fans");
        for fan in 50 * round..50 * (round + 1) {
            db.write(&format!("LINK.ADD {} follows 1", 100 + fan));
        }
        let (_, count, fans): List = db.call("LINK.RANGE 1 fans 0 1000");
        assert_eq!((count, fans.len() as u64), (50 * (round + 1), 50 * (round + 1)));
        server.stop(Signal::KILL);
    }
}

#[test]
fn a_list_far_larger_than_the_caches_is_counted_and_read_at_any_depth() {
    const LINKS: u64 = 200_000;
    let link = |n: u64| (n, 10 * n, format!("{n:0100}"));
    let env = TestEnv::new();
    let _server = env.serve("--memory 4MiB");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    // 7919 is prime, so this adds each link once, in a scattered order.
    let scattered = (0..LINKS).map(|n| link(n * 7919 % LINKS));
    db.write_all(
        scattered.map(|(id2, time, data)| format!("LINK.ADD 1 likes {id2} TIME {time} DATA {data}")),
    );

    let mut read = |command: &str| -> Vec<Link> {
        let (_, count, links): List = db.call(command);
        assert_eq!(count, LINKS);
        links
    };
    assert_eq!(read("LINK.RANGE 1 likes 0 2"), [199_999, 199_998].map(link));
    assert_eq!(read("LINK.RANGE 1 likes 199998 10"), [1, 0].map(link));
    assert_eq!(read("LINK.TIMERANGE 1 likes 505 490 10"), [50, 49].map(link));
    assert_eq!(read("LINK.GET 1 likes 7 200000 123456"), [123_456, 7].map(link));
    for last in (1..=20).map(|page| page * 10_000) {
        let page = read(&format!("LINK.PAGE 1 likes {} {last} 10000", 10 * last));
        assert!(page.into_iter().eq((last - 10_000..last).rev().map(link)), "the page after {last}");
    }
}

#[test]
fn metrics_count_each_item_as_a_hit_or_a_miss_and_only_misses_reach_the_store() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    let follower = db.http_addresses("follower").remove(0);
    let leader = db.http_addresses("leader").remove(0);
    let counts = || [reads(&follower, "hit"), reads(&follower, "miss"), store_reads(&leader)];
    let [hits, misses, stored] = counts();

    db.call::<()>("READ OBJ 1 OBJ 2 COUNT 3 likes");
    assert_eq!(counts(), [hits, misses + 3, stored + 3]);
    db.call::<()>("READ OBJ 1 OBJ 2 COUNT 3 likes");
    assert_eq!(counts(), [hits + 3, misses + 3, stored + 3]);
}

#[test]
fn ctrl_c_and_sigterm_both_answer_the_writes_that_the_server_has_received() {
    const WRITES: usize = 500;
    let env = TestEnv::new();
    for signal in [Signal::INT, Signal::TERM] {
        let mut server = env.serve("");
        let mut socket = TcpStream::connect(env.address()).unwrap();
        // One small segment is read in one piece, so the first reply shows that the server has received all of it.
        socket.write_all(format!("PING\r\n{}", "OBJ.PUT 1 note x\r\n".repeat(WRITES)).as_bytes()).unwrap();
        socket.read_exact(&mut [0; 7]).unwrap();
        assert!(server.stop(signal).success());
        assert_eq!(read_until_closed(socket).matches("*3\r\n").count(), WRITES);
        assert!(server.output().contains("stopping"));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn where_io_uring_and_direct_io_are_forbidden_a_server_logs_that_and_still_reads_its_tables() {
    let env = TestEnv::in_strict_container();
    let mut writes = RecordedWrites::default();
    // A setting above the machine's memory leaves none for the page cache, so the server wants direct I/O.
    let flags = "--memory 1TiB";
    let mut server = env.serve(flags);
    writes.write_objects(&mut Client::connect(&env.address()), 300);
    assert!(server.stop(Signal::TERM).success());

    let server = env.serve(flags);
    writes.verify(&mut Client::connect(&env.address())).expect("every object is read from the tables");
    let log = server.output();
    assert!(
        log.contains("io_uring is not available") && log.contains("direct I/O is not available"),
        "{log}"
    );
}

#[test]
fn a_start_syncs_every_new_folder_above_its_data_and_the_identity_that_it_finds() {
    let env = TestEnv::with_sync_log();
    let root = env.path(".").canonicalize().unwrap();
    let assert_start_syncs = |names: &[&str]| {
        drop(env.spawn(&format!("serve --data a/b/data --port {}", env.port)).await_ready());
        let synced = std::fs::read_to_string(env.path("syncs")).unwrap();
        for name in names {
            assert!(
                synced.lines().any(|line| root.join(name) == std::path::Path::new(line)),
                "{name}: {synced}"
            );
        }
        std::fs::remove_file(env.path("syncs")).unwrap();
    };
    assert_start_syncs(&["", "a", "a/b", "a/b/data"]);
    // The last start's sync may have failed.
    assert_start_syncs(&["a/b/data/identity.toml", "a/b/data/identity-copy.toml"]);
}

#[test]
fn a_folder_opens_only_with_the_shards_that_it_was_made_with() {
    let env = TestEnv::new();
    let server = env.serve("--shards 240");
    let mut db = Client::connect(&env.address());
    db.write_all((0..50).map(|id| format!("OBJ.PUT {id} user ann")));
    assert!(db.call::<String>("INFO").contains("shards:240"));
    drop(server);
    let start_with_default =
        format!("serve --data data --port {}", env.address().rsplit(':').next().unwrap());
    let lose_identity = || {
        ["identity.toml", "identity-copy.toml"]
            .map(|name| std::fs::remove_file(env.path("data").join(name)).unwrap())
    };
    assert!(env.run_failing(&start_with_default).contains("other --shards"));
    lose_identity();
    assert!(env.run_failing(&start_with_default).contains("more than 20 shards"));
    lose_identity();
    let _server = env.serve("--shards 240");
    let mut db = Client::connect(&env.address());
    (0..50).for_each(|id| db.await_data(id, "ann"));
}
