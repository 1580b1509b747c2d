//! Pipelines that a healthy cluster must serve whole, and in time.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use redis::{RedisResult, Value};

use crate::harness::{Client, DevCluster, TestEnv};
use crate::proxy::Proxy;

/// Sends the commands on a new connection before it reads any reply, and returns the errors.
fn errors_of(address: &str, commands: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut connection = redis::Client::open(format!("redis://{address}")).unwrap().get_connection().unwrap();
    let mut pipeline = redis::pipe();
    for command in commands {
        let words = Vec::from_iter(command.split(' '));
        pipeline.cmd(words[0]).arg(&words[1..]);
    }
    let replies: Vec<RedisResult<Value>> = pipeline.ignore_errors().query(&mut connection).unwrap();
    replies.into_iter().filter_map(|reply| Some(reply.err()?.to_string())).collect()
}

/// A log entry has room for only some of the increments, and turns the others away.
#[test]
fn an_increment_of_a_large_link_is_not_overtaken_by_another_write_to_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE open");
    db.call::<()>("LINK.DEFINE closed");
    for owner in 1..=5 {
        db.write_all(
            (0..60).map(|id| format!("LINK.ADD {owner} open {id} TIME 0 DATA {}", "x".repeat(20_000))),
        );
        let pair =
            |id| [format!("LINK.INCR {owner} open {id} 1"), format!("LINK.RETYPE {owner} open {id} closed")];
        assert_eq!(errors_of(&env.address(), (0..60).flat_map(pair)), [""; 0]);
        let (_, _, links): crate::harness::List =
            db.call(&format!("LINK.TIMERANGE {owner} closed 1 1 100 FRESH"));
        assert_eq!(links.len(), 60);
    }
}

/// Sends batches of commands as fast as TCP lets it, with a `PING` after each. Returns the longest that a batch waited for its
/// answers, once it had been sent.
fn slowest_answer(address: &str, batches: u64, command: impl Fn(u64) -> String + Send) -> Duration {
    const BATCH: u64 = 1000;
    let socket = &TcpStream::connect(address).unwrap();
    let (sent, send_times) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for batch in 0..batches {
                let text = String::from_iter((batch * BATCH..(batch + 1) * BATCH).map(&command)) + "PING\r\n";
                { socket }.write_all(text.as_bytes()).unwrap();
                sent.send(Instant::now()).unwrap();
            }
            socket.shutdown(Shutdown::Write).unwrap();
        });
        let pongs = BufReader::with_capacity(1 << 20, socket)
            .split(b'\n')
            .filter(|line| line.as_ref().unwrap() == b"+PONG\r");
        let waits = Vec::from_iter(pongs.zip(send_times).map(|(_, sent_at)| sent_at.elapsed()));
        assert_eq!(waits.len() as u64, batches);
        waits.into_iter().max().unwrap()
    })
}

#[test]
fn an_import_without_a_window_gets_every_answer_within_five_seconds() {
    import_without_a_window(2000, 150, false);
}

#[test]
fn an_import_through_a_proxy_gets_every_answer_within_five_seconds() {
    import_without_a_window(200, 500, true);
}

fn import_without_a_window(batches: u64, rtt_ms: u32, through_proxy: bool) {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], rtt_ms, "--shards 3");
    let mut db = cluster.client("a");
    (0..20).for_each(|id| _ = db.write_with_retries(&format!("OBJ.PUT {id} t x")));
    let proxy = through_proxy.then(|| Proxy::start(&env, "", &[]));
    let address = proxy.as_ref().map_or(env.address(), |proxy| proxy.address.clone());
    let slowest = slowest_answer(&address, batches, |id| format!("OBJ.PUT {id} t x\r\n"));
    assert!(slowest < Duration::from_secs(5), "the defect: {slowest:?}");
}

/// The blocks have their conditions on two shards in turn, so on one connection each would wait for the one before it.
#[test]
fn the_writes_of_a_proxys_clients_do_not_wait_for_each_other() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], 150, "--shards 3 --followers 1");
    let mut db = cluster.client("a");
    let mut homed_in = |region| {
        (1..).find(|id| db.call::<(u64, String, Value)>(&format!("LOCATE {id}")).1 == region).unwrap()
    };
    let ids: [u64; 2] = [homed_in("b"), homed_in("c")];
    ids.iter().for_each(|id| _ = db.write_with_retries(&format!("OBJ.PUT {id} t {{}}")));
    let address = &Proxy::start(&env, "--threads 1", &[]).address;
    std::thread::scope(|scope| {
        for client in 0..60 {
            let (merged, put) = (ids[client % 2], ids[1 - client % 2]);
            let block = [
                "MULTI".into(),
                format!("OBJ.MERGE {merged} {{}}"),
                format!("OBJ.PUT {put} t {{}}"),
                "EXEC".into(),
            ];
            scope.spawn(|| assert_eq!(errors_of(address, block), [""; 0]));
            std::thread::sleep(Duration::from_millis(10));
        }
    });
}

#[test]
fn a_deep_pipeline_of_slow_reads_through_a_proxy_is_answered_within_five_seconds() {
    let env = TestEnv::new();
    let _cluster = DevCluster::start(&env, &["a", "b", "c"], 500, "--shards 3");
    let proxy = Proxy::start(&env, "", &[]);
    let slowest_at =
        |address: &str| slowest_answer(address, 60, |id| format!("OBJ.GET {} FRESH\r\n", id % 10));
    let direct = slowest_at(&env.address());
    assert!(direct < Duration::from_secs(5), "the control took {direct:?}");
    let slowest = slowest_at(&proxy.address);
    assert!(slowest < Duration::from_secs(5), "the defect: {slowest:?}, and {direct:?} without the proxy");
}
