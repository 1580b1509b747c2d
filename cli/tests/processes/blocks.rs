//! `MULTI` blocks and `OBJ.NEWID`, as a stock client sees them. The simulator covers most faults.

use std::io::{Read, Write};
use std::net::TcpStream;

use liana_model::cluster::Topology;
use redis::Value;

use crate::harness::{Client, DevCluster, List, TIMEOUT, TestEnv, Written, eventually};

/// Two regions, whose followers divide the shards among three partitions.
fn start_cluster(env: &TestEnv) -> DevCluster<'_> {
    let dev = DevCluster::start(env, &["a", "b"], 20, "--survive nothing --followers 1 --threads 3");
    dev.client("a").call::<()>("LINK.DEFINE wrote INVERSE written-by");
    dev.client("a").call::<()>("LINK.DEFINE inbox");
    dev
}

fn id_on_another_shard(db: &mut Client, id: u64) -> u64 {
    let mut shard_of = |id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
    let shard = shard_of(id);
    (id..).find(|&other| shard_of(other) != shard).unwrap()
}

#[track_caller]
fn error_of(db: &mut Client, commands: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    db.block::<Value>(commands).unwrap_err().code().unwrap().to_owned()
}

#[test]
fn a_post_and_its_links_are_saved_together_and_a_retry_gets_the_same_replies() {
    let env = TestEnv::new();
    let dev = start_cluster(&env);
    let mut db = dev.client("a");
    let (post, version, _) = db.write("OBJ.NEWID HOME b");
    assert_eq!((version, db.data(format!("{post} FRESH"))), (0, None));

    let mut block = vec![format!("OBJ.PUT {post} post hello ONCE key"), "OBJ.ADD note text".into()];
    block.extend((1..=20).map(|author| format!("LINK.ADD {author} wrote {post}")));
    block.extend((1..=978).map(|reader| format!("LINK.ADD {reader} inbox {post}")));
    let replies: Vec<Written> = db.block(&block).unwrap();
    assert!(replies[1].0 > 1 << 50 && replies[2..].iter().all(|reply| reply.0 == 1));
    assert_eq!(db.call::<List>(&format!("LINK.RANGE {post} written-by 0 1")).1, 20);

    // The first write's token covers the last write too, in another region.
    let token = &replies[0].2;
    let authors = (1..=20).map(|author| format!("LINK.COUNT {author} wrote SESSION {token}"));
    let inboxes = (1..=978).map(|reader| format!("LINK.COUNT {reader} inbox SESSION {token}"));
    let counts: Vec<(u64, u64)> = dev.client("b").block(authors.chain(inboxes)).unwrap();
    assert_eq!(counts, replies[2..].iter().map(|reply| (reply.1, 1)).collect::<Vec<_>>());

    db.write(&format!("OBJ.DEL {post}"));
    let retried: Vec<Written> = dev.client("a").block(&block).unwrap();
    assert!(retried.iter().zip(&replies).all(|(retry, first)| (retry.0, retry.1) == (first.0, first.1)));
    assert_eq!(db.data(format!("{post} FRESH")), None);
}

/// The third shard stays away, so the receipt never comes, and its loss is known only from the part's next primary.
#[test]
fn a_block_whose_receipt_dies_with_a_leader_is_answered_before_a_block_that_was_sent_earlier_times_out() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start(&env, &["a", "b", "c"], 10, "--survive node --shards 3 --followers 1 --threads 1");
    let topology = Topology::new(dev.cluster.clone()).unwrap();
    let ids_on = |shard| (1..).filter(|&id| topology.shard_of(id) == shard).take(100).collect::<Vec<u64>>();
    let [first, second, third] = [0, 1, 2].map(ids_on);
    let linked = *second.iter().find(|&&id| Topology::ordering_id_first(id, third[0]).0 == id).unwrap();
    let link = format!("LINK.ADD {linked} friend {}", third[0]);
    let db = &mut dev.client("a");
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    db.write(&link);
    let (_, _, primary): (u64, String, String) = db.call(&format!("LOCATE {linked}"));
    dev.fault("pause c");

    let (answers, answered) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let mut send = |name, id: u64, write: String| {
            let (mut client, answers) = (dev.client("a"), answers.clone());
            let block = [format!("OBJ.PUT {id} note block IFVERSION 0"), write];
            scope.spawn(move || answers.send((name, error_of(&mut client, block))).unwrap());
            db.await_data(id, "block");
        };
        send("waits for its shard", first[0], format!("OBJ.PUT {} note block", third[1]));
        send("has lost its receipt", first[1], format!("{link} DATA block"));
        let is_applied = || {
            format!("{:?}", db.call::<Value>(&format!("LINK.RANGE {linked} friend 0 1"))).contains("block")
        };
        eventually("the part is applied", is_applied);
        dev.fault(&format!("kill {primary}"));
    });
    assert_eq!(answered.recv().unwrap(), ("has lost its receipt", "UNKNOWN".into()));
}

#[test]
fn a_refused_or_invalid_block_changes_nothing_and_leaves_the_connection_usable() {
    let env = TestEnv::new();
    let dev = start_cluster(&env);
    let db = &mut dev.client("a");
    let other = id_on_another_shard(db, 1);
    db.write("OBJ.PUT 1 note text");
    let put = &format!("OBJ.PUT {other} note lost");

    assert_eq!(error_of(db, [put, "OBJ.DEL 1 IFVERSION 7"]), "CONFLICT");
    assert_eq!(error_of(db, [put, "OBJ.MERGE 1 {}"]), "ERR");
    for bad in [
        "OBJ.GET 1",
        "OBJ.PUT 1",
        "NONSENSE",
        "LINK.ADD 1 undefined 2",
        "LINK.DEFINE likes",
        "LINK.CLEAR 1 inbox",
        "OBJ.PURGE 1",
        "WATCH 1",
    ] {
        assert_eq!(error_of(db, [put, bad]), "EXECABORT", "{bad}");
    }
    assert_eq!(error_of(db, [&format!("{put} IFVERSION 0"), "OBJ.MERGE 1 {}"]), "ERR");
    let error = db.block::<Value>([put, put, "OBJ.PURGE 1", "OBJ.GET 1"]).unwrap_err().to_string();
    assert!(error.contains("its command 3, 'OBJ.PURGE'"), "{error}");
    assert_eq!(error_of(db, vec![put; 1001]), "EXECABORT");
    let megabyte = format!("OBJ.PUT 2 large {}", "x".repeat(1 << 20));
    assert_eq!(error_of(db, [&megabyte, &megabyte, &megabyte, &megabyte, put]), "EXECABORT");

    assert_eq!([db.error_code("EXEC"), db.error_code("DISCARD"), db.error_code("WATCH 1")], ["ERR"; 3]);
    db.call::<()>("MULTI");
    assert_eq!(db.call::<String>(put), "QUEUED");
    assert_eq!(db.error_code("MULTI"), "ERR");
    db.call::<()>("DISCARD");
    assert_eq!([1, other].map(|id| db.data(format!("{id} FRESH"))), [Some("text".into()), None]);

    assert_eq!(db.block::<Vec<Value>>([""; 0]).unwrap(), []);
    assert_eq!(
        db.block::<Vec<Written>>(["OBJ.DEL 1", &megabyte, &megabyte, &megabyte, &megabyte]).unwrap().len(),
        5
    );
}

#[test]
fn a_block_of_reads_may_be_longer_than_a_connection_s_limit_of_unanswered_commands() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write("OBJ.PUT 39999 note last");
    let objects: Vec<Option<(u64, String, String)>> =
        db.block((0..40_000).map(|id| format!("OBJ.GET {id} FRESH"))).unwrap();
    assert_eq!(objects.iter().position(Option::is_some), Some(39_999));
}

#[test]
fn with_tickets_a_block_of_writes_has_one_ticket_and_a_block_of_reads_has_one_for_each_miss() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut socket = TcpStream::connect(env.address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let blocks = "MULTI\nOBJ.PUT 1 note a\nOBJ.DEL 2\nEXEC\nMULTI\nOBJ.GET 1\nPING\nEXEC\n";
    socket.write_all(format!("HELLO 3\nCLIENT TICKETS\n{blocks}QUIT\n").as_bytes()).unwrap();
    let mut replies = String::new();
    socket.read_to_string(&mut replies).unwrap();
    let replies = replies.replace("\r\n", " ");

    assert!(replies.contains("+OK +QUEUED +QUEUED :1 +OK +QUEUED +QUEUED *2 :2 +PONG "), "{replies}");
    assert!(replies.contains("+ticket :1 *2 *3 :1 ") && replies.ends_with("note $1 a "), "{replies}");
}
