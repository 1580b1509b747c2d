//! A connection's reads go to several followers, and still keep the promises of one connection.

use std::io::{BufRead, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Signal, kill_process};

use super::{connect_through, ids_of, lines_until_closed, start};
use crate::harness::{Client, TIMEOUT, TestEnv, Written, eventually, reads, scrape_text};

type Object = Option<(u64, String, String)>;

#[test]
fn no_read_goes_back_at_a_stale_follower_even_after_a_million_other_items() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let ids = Vec::from_iter(ids_of(&cluster, "a-follower-1").take(3));
    let [updated, deleted, liked] = ids[..] else { unreachable!() };
    let reads =
        [format!("OBJ.GET {updated}"), format!("OBJ.GET {deleted}"), format!("LINK.COUNT {liked} likes")];
    let (mut writer, mut stale, mut reader) =
        (cluster.client("a"), cluster.client_of("a-follower-2"), proxy.client());
    stale.write_all([updated, deleted].map(|id| format!("OBJ.PUT {id} post old")));
    let old: Vec<redis::Value> = stale.pipeline(reads.clone());
    cluster.fault("isolate a-follower-2");
    writer.write_all([
        format!("OBJ.UPDATE {updated} new"),
        format!("OBJ.DEL {deleted}"),
        format!("LINK.ADD {liked} likes 9"),
    ]);
    let new: Vec<redis::Value> = reader.pipeline(reads.clone());
    assert!(old.iter().zip(&new).all(|(old, new)| old != new) && new[1] == redis::Value::Nil);
    for thousand in 1..=1000 {
        let items = String::from_iter((0..1000).map(|id| format!(" OBJ {}", 1000 * thousand + id)));
        eventually("the other items are read", || {
            reader.try_call::<Vec<Object>>(&format!("READ{items}")).is_ok()
        });
    }

    cluster.fault("kill a-follower-1");
    assert_eq!(stale.pipeline::<redis::Value>(reads.clone()), old, "the other follower would go back");
    for read in &reads {
        assert_eq!(reader.error_code(read), "UNAVAILABLE");
    }
    cluster.fault("heal");
    for (read, new) in reads.iter().zip(new) {
        eventually("the read is answered", || {
            reader.try_call(read).map(|it: redis::Value| assert_eq!(it, new)).is_ok()
        });
    }
}

#[test]
fn a_hot_id_never_goes_back_and_no_read_fails_while_followers_stall_and_die() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| {
                let (mut reader, mut last) = (proxy.client(), (0, 0));
                while !is_over.load(Relaxed) {
                    let count: (u64, u64) = reader.call("LINK.COUNT 1 liked_by");
                    assert!(count >= last, "{count:?} came after {last:?}");
                    last = count;
                }
                assert!(last.1 > 0);
            });
        }
        scope.spawn(|| {
            let mut writer = proxy.client();
            let fans = (2..).take_while(|_| !is_over.load(Relaxed));
            fans.for_each(|fan| assert_eq!(writer.write(&format!("LINK.ADD {fan} likes 1")).0, 1));
        });
        let faults = scope.spawn(|| {
            let down = || proxy.metric("followers{state=\"down\",thread=\"0\"}");
            for (fault, repair) in [("pause", "resume"), ("kill", "start")] {
                for follower in ["a-follower-1", "a-follower-2"] {
                    let reads = || proxy.metric("commands_total{kind=\"read\"}");
                    let before = reads();
                    eventually("there are more reads", || reads() > before + 20_000);
                    cluster.fault(&format!("{fault} {follower}"));
                    eventually("the follower is given up", || down() == 1);
                    cluster.fault(&format!("{repair} {follower}"));
                    cluster.await_ready(follower);
                    eventually("the follower is used again", || down() == 0);
                }
            }
        });
        let outcome = faults.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn a_read_that_waits_for_a_stalled_follower_is_hedged() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let (mut db, id) = (proxy.client(), ids_of(&cluster, "a-follower-2").next().unwrap());
    let (_, version, _) = db.write(&format!("OBJ.PUT {id} post hello"));
    // These earn the hedge.
    db.pipeline::<Object>(vec![format!("OBJ.GET {id}"); 100]);
    let before = proxy.metric("hedges_total");
    kill_process(cluster.pid("a-follower-2"), Signal::STOP).unwrap();
    eventually("a read is hedged", || {
        assert_eq!(db.call::<Object>(&format!("OBJ.GET {id}")).unwrap().0, version);
        proxy.metric("hedges_total") > before
    });
    kill_process(cluster.pid("a-follower-2"), Signal::CONT).unwrap();
}

#[test]
fn a_follower_on_a_slow_machine_says_so_and_is_sent_no_read_of_the_slots_that_it_has_lent() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let (mut db, mut direct) = (proxy.client(), cluster.client_of("a-follower-1"));
    let slow = &cluster.node("a-follower-2").http;
    cluster.fault("stall a-follower-2 --ms 90 --every-ms 100");
    eventually("it has lent everything", || {
        direct.call::<String>("INFO").contains("lent_slots:a-follower-2=4")
    });
    assert!(scrape_text(slow, "liana_scheduling_delay_seconds").parse::<f64>().unwrap() > 0.003);
    // It is prompt from now on, so only the loan keeps the proxy from it.
    cluster.fault("heal");
    let mut ids = ids_of(&cluster, "a-follower-2");
    eventually("the proxy has heard of the loan", || {
        let before = reads(slow, "miss");
        ids.by_ref().take(20).for_each(|id| assert_eq!(db.call::<Object>(&format!("OBJ.GET {id}")), None));
        reads(slow, "miss") == before
    });
}

#[test]
fn a_connection_sees_its_own_writes_at_another_follower_and_no_other_connection_waits_for_them() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let fan = ids_of(&cluster, "a-follower-1").next().unwrap();
    let posts = Vec::from_iter(ids_of(&cluster, "a-follower-2").take(300));
    let counts =
        format!("READ{}", String::from_iter(posts.iter().map(|post| format!(" COUNT {post} liked_by"))));
    let (mut single, mut block, mut other) = (proxy.client(), proxy.client(), proxy.client());
    let read = |db: &mut crate::harness::Client, text: &str| {
        Vec::from_iter(db.call::<Vec<[u64; 2]>>(text).iter().map(|it| it[1]))
    };
    assert_eq!(read(&mut other, &counts), [0; 300]);
    cluster.fault("isolate a-follower-2");
    single.write(&format!("LINK.ADD {fan} likes {}", posts[0]));
    // The block reaches more shards than its token can name.
    block.block::<Vec<Written>>(posts.iter().map(|post| format!("LINK.ADD {fan} likes {post}"))).unwrap();

    assert_eq!(read(&mut other, &counts), [0; 300], "the posts' owner has missed the writes");
    // They run together, because the first answer would raise the floor for all connections.
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(read(&mut single, &format!("READ COUNT {} liked_by", posts[0])), [1]));
        assert_eq!(read(&mut block, &counts), [1; 300]);
    });
}

#[test]
fn a_block_of_reads_is_routed_and_is_refused_whole_if_a_follower_finds_a_bad_command() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let mut db = proxy.client();
    db.write_all((0..100).map(|id| format!("OBJ.PUT {id} post {id}")));
    let objects: Vec<Object> = db.block((0..30_000).map(|id| format!("OBJ.GET {}", id % 100))).unwrap();
    assert!((0..30_000).map(|id| (id % 100).to_string()).eq(objects.into_iter().map(|it| it.unwrap().2)));
    assert_eq!(db.block::<Vec<redis::Value>>(["PING", "OBJ.GET 1", "LOCATE 1"]).unwrap().len(), 3);
    for bad in [
        ["OBJ.GET 1", "LINK.COUNT 1 hates"],
        ["OBJ.DEL 1", "LINK.ADD 1 hates 2"],
        ["OBJ.DEL 1", "AUTH x"],
        ["OBJ.DEL 1", "PING"],
    ] {
        assert_eq!(db.block::<()>(bad).unwrap_err().code(), Some("EXECABORT"), "{bad:?}");
        assert!(db.call::<Object>("OBJ.GET 1 FRESH").is_some());
    }
}

#[test]
fn a_fresh_read_goes_to_another_follower_before_a_cut_off_one_has_refused_it() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let id = ids_of(&cluster, "a-follower-1").next().unwrap();
    let mut client = proxy.client();
    client.write_with_retries(&format!("OBJ.PUT {id} post x"));
    cluster.fault("isolate a-follower-1");
    // This read reaches the follower first, so it is refused no later than the proxy's.
    let mut direct = std::net::TcpStream::connect(env.address()).unwrap();
    direct.write_all(format!("OBJ.GET {id}\r\n").as_bytes()).unwrap();
    assert_eq!(client.call::<(u64, String, String)>(&format!("OBJ.GET {id} FRESH")).2, "x");
    direct.set_nonblocking(true).unwrap();
    assert!(direct.peek(&mut [0]).is_err(), "the proxy has waited for the refusal");
}

#[test]
fn a_deep_pipeline_of_misses_leaves_a_follower_that_is_cut_off() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let ids = ids_of(&cluster, "a-follower-2").take(1_000);
    // The padding makes this a deep pipeline.
    let commands = String::from_iter(ids.map(|id| format!("OBJ.GET {id:100}\n"))) + "QUIT\n";
    let mut connections = [proxy.send(""), connect_through(&proxy, "a-follower-2")];
    cluster.fault("isolate a-follower-2");
    connections.iter_mut().for_each(|it| it.get_mut().write_all(commands.as_bytes()).unwrap());
    for lines in connections.map(lines_until_closed) {
        assert_eq!((lines.iter().find(|line| line.starts_with('-')), lines.len()), (None, 1_001));
    }
    let retries = proxy.metric("retries_total");
    assert!(retries < 500, "{retries} reads have waited for that follower, where each first window has 64");
}

#[test]
fn a_pipeline_of_large_objects_is_served_in_full_after_many_small_ones() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1");
    let proxy = super::Proxy::start(&env, "", &[]);
    proxy.client().put_a_megabyte(1, "x");
    let replies = proxy.send(&format!("{}{}QUIT\n", "OBJ.GET 2\n".repeat(3000), "OBJ.GET 1\n".repeat(300)));
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(replies.lines().map(Result::unwrap).find(|line| line.starts_with('-')), None);
}

#[test]
fn many_busy_connections_are_gathered_and_each_gets_its_own_answers() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let mut writer = proxy.client();
    writer.write_all((0..20).map(|id| format!("OBJ.PUT {id} post own-{id}")));
    // No later read through this proxy goes back behind these.
    writer.pipeline::<Object>((0..20).map(|id| format!("OBJ.GET {id}")));
    let is_gathering = || proxy.metric("gathering{thread=\"0\"}") == 1;
    let mut clients = Vec::from_iter((0..20).map(|_| proxy.send("")));
    let mut read_everywhere = || {
        for (id, client) in clients.iter_mut().enumerate() {
            client.get_mut().write_all(format!("OBJ.GET {id} FRESH\n").repeat(100).as_bytes()).unwrap();
        }
        for (id, client) in clients.iter_mut().enumerate() {
            let data = client.lines().take(600).skip(5).step_by(6).map(Result::unwrap);
            assert_eq!(Vec::from_iter(data), vec![format!("own-{id}"); 100]);
        }
    };
    // Between the two looks at the gauge, reads have waited for ticks.
    let began = std::time::Instant::now();
    let mut was_gathering = false;
    while !(std::mem::replace(&mut was_gathering, is_gathering()) && was_gathering) {
        assert!(began.elapsed() < TIMEOUT, "the proxy never gathered");
        read_everywhere();
    }
    eventually("gathering ends with the load", || !is_gathering());
    read_everywhere();
}

#[test]
fn a_token_that_looks_like_an_option_gets_the_followers_error() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    cluster.client("a").call::<()>("LINK.DEFINE upto");
    for read in ["READ COUNT 1 upto", "LINK.COUNT 1 upto", "PLAN COUNT 1 upto", "READ OBJ 1 ATOMIC"] {
        for options in ["TIMEOUT 4000 SESSION timeout UPTO 1", "UPTO 1 SESSION upto TIMEOUT 4000"] {
            let command = format!("{read} {options}");
            let error =
                |mut client: Client| client.try_call::<redis::Value>(&command).unwrap_err().to_string();
            assert_eq!(error(proxy.client()), error(cluster.client("a")), "{command}");
        }
    }
}
