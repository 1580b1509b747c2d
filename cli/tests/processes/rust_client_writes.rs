//! The Rust client's blocks, batches, purges and change feed, against real clusters.

use std::time::Duration;

use liana_client::{Change, ChangeOp, Changes, Client, Config, Error, Link, Result, Session, Start, item};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{DevCluster, TestEnv, editing_proxy, eventually};

async fn connect(dev: &DevCluster<'_>, follower: &str) -> Result<Client> {
    let config = Config::new(dev.node(follower).client.as_ref().unwrap());
    Client::connect(config.retry_for(Duration::from_secs(30))).await
}

async fn take(feed: &mut Changes, count: usize) -> Result<Vec<Change>> {
    let mut changes = Vec::new();
    while changes.len() < count {
        let next = tokio::time::timeout(Duration::from_secs(60), feed.next());
        changes.push(next.await.expect("a change is missing")?);
    }
    Ok(changes)
}

#[tokio::test]
async fn a_session_reads_its_block_and_its_batch_in_a_distant_region() -> Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 300, "--followers 2 --survive nothing");
    let near = connect(&dev, "a-follower-1").await?;
    let far = connect(&dev, "b-follower-1").await?;
    near.define("likes", Some("fans")).await?;
    let mut session = Session::new();

    let post = near.new_id().home("a").await?.result;
    let mut block = near.block().once("key");
    block.push(near.put_object(post, "post", "hello"));
    (0..500).for_each(|fan| block.push(near.add_link(fan, "likes", post)));
    let results = block.commit(&mut session).await?;
    assert_eq!(results.iter().map(|written| written.result).collect::<Vec<_>>(), [1; 501]);
    let (body, fans) = far.read((item::object(post), item::count(post, "fans"))).session(&session).await?;
    assert_eq!((body.unwrap().data, fans.count), (b"hello".into(), 500));
    assert_eq!(block.commit(&mut session).await?, results);

    let mut batch = near.batch();
    (0..1200).for_each(|id| batch.push(near.put_object(id, "note", "")));
    assert!(batch.send(&mut session).await.into_iter().all(|written| written.unwrap().result == 1));
    assert!(session.as_str().len() <= 1024 && !session.as_str().contains('.'));
    let notes: Vec<_> = (0..1200).map(item::object).collect();
    let likes: Vec<_> = (0..2500).map(|fan| item::link(post, "fans", fan)).collect();
    let (notes, likes) = far.read((notes, likes)).session(&session).await?;
    assert_eq!((notes.iter().flatten().count(), likes.iter().flatten().count()), (1200, 500));
    Ok(())
}

#[tokio::test]
async fn counters_checks_caps_and_expiry_take_effect() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = Client::connect(&env.address()).await?;
    for kind in ["views", "inbox"] {
        db.define(kind, None).await?;
    }

    assert_eq!(db.increment_link(1, "views", 2, 5).await?.result, 5);
    assert_eq!(db.increment_link(1, "views", 2, -2).priority(1).await?.result, 3);

    for (id2, exists, holds) in [(2, true, true), (2, false, false), (3, true, false), (3, false, true)] {
        let mut block = db.block();
        block.push(db.check_link(1, "views", id2, exists));
        block.push(db.put_object(9, "post", ""));
        let outcome = block.commit(&mut Session::new()).await;
        assert_eq!(matches!(outcome, Err(Error::Conflict(_))), !holds, "{outcome:?}");
        assert_eq!(db.delete_object(9).await?.result, holds);
    }

    for post in 0..5 {
        db.add_link(1, "inbox", post).time(post).keep(2).await?;
    }
    assert_eq!(db.read(item::count(1, "inbox")).fresh().await?.count, 2);

    let brief = Duration::from_micros(1);
    db.put_object(10, "story", "").ttl(Duration::from_secs(3600)).await?;
    db.put_object(11, "story", "").ttl(brief).await?;
    let added = db.add_object("story", "").ttl(brief).await?.result;
    let mut reader = crate::harness::Client::connect(&env.address());
    eventually("the brief stories expire", || [11, added].iter().all(|id| reader.data(id).is_none()));
    assert!(reader.data(10).is_some());
    Ok(())
}

#[tokio::test]
async fn a_block_fails_whole_and_a_batch_fails_write_by_write() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = Client::connect(&env.address()).await?;
    let session = &mut Session::new();

    let mut stale = db.block();
    stale.push(db.put_object(1, "post", "never"));
    stale.push(db.put_object(2, "post", "never").if_version(5));
    assert!(matches!(stale.commit(session).await, Err(Error::Conflict(_))));
    let mut misspelled = db.block();
    misspelled.push(db.put_object(1, "post", "never"));
    misspelled.push(db.add_link(1, "no_such_type", 2));
    assert!(
        matches!(misspelled.commit(session).await, Err(Error::Invalid(why)) if why.contains("no_such_type"))
    );
    let mut too_large = db.block();
    (0..1001).for_each(|id| too_large.push(db.put_object(id, "post", "never")));
    assert!(matches!(too_large.commit(session).await, Err(Error::Invalid(_))));
    assert_eq!(db.read(item::object(1)).fresh().await?, None);
    assert_eq!(db.block().commit(session).await?, []);

    let mut batch = db.batch();
    batch.push(db.put_object(1, "post", "never").if_version(5));
    batch.push(db.put_object(2, "post", "saved"));
    batch.push(db.put_object(3, "post", "never").session(&mut Session::new()));
    assert!(matches!(
        batch.send(session).await[..],
        [Err(Error::Conflict(_)), Ok(_), Err(Error::Invalid(_))]
    ));
    assert!(db.read(item::object(2)).session(session).await?.is_some());
    Ok(())
}

#[tokio::test]
async fn the_feed_tells_of_every_kind_of_change_and_of_purges() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = Client::connect(&env.address()).await?;
    db.define("saved", None).await?;
    db.put_object(1, "user", "early").await?;
    let mut feed = db.changes(Start::Now).await?;
    assert_eq!(feed.poll(Duration::from_millis(20)).await?, []);

    let version = db.put_object(1, "user", [0xff]).await?.version;
    let put = Change { id: 1, kind: "user".into(), version, op: ChangeOp::Put(vec![0xff]) };
    assert_eq!(feed.next().await?, put);
    let ops = |changes: Vec<Change>| changes.into_iter().map(|change| change.op).collect::<Vec<_>>();
    let link = ChangeOp::Link(Link { id2: 7, time: 5, data: b"x".into() });
    db.add_link(1, "saved", 7).time(5).data("x").await?;
    assert_eq!(db.clear_links(1, "saved").await?.result, 1);
    assert_eq!(ops(take(&mut feed, 2).await?), [link.clone(), ChangeOp::Unlink(7)]);
    db.add_link(1, "saved", 7).time(5).data("x").await?;
    assert!(db.purge_object(1).await?.result);
    assert_eq!(ops(take(&mut feed, 3).await?), [link, ChangeOp::Delete, ChangeOp::Unlink(7)]);

    for start in [Start::Oldest, Start::Beginning] {
        assert_eq!(db.changes(start).await?.next().await?.op, ChangeOp::Put(b"early".into()));
    }
    assert!(matches!(db.changes(Start::Cursor("garbled")).await, Err(Error::Invalid(_))));
    Ok(())
}

#[tokio::test]
async fn a_cursor_whose_changes_are_no_longer_kept_is_trimmed() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("--feed-age 0");
    let db = Client::connect(&env.address()).await?;
    let cursor = db.changes(Start::Now).await?.cursor();
    db.put_object(1, "user", "not kept").await?;
    let mut feed = db.changes(Start::Cursor(&cursor)).await?;
    assert!(matches!(feed.poll(Duration::from_secs(5)).await, Err(Error::Trimmed(_))));
    assert_eq!(db.changes(Start::Now).await?.poll(Duration::ZERO).await?, []);
    Ok(())
}

#[tokio::test]
async fn a_position_with_the_stamp_of_another_history_is_trimmed() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let change_last_digit = |commands: String| {
        let mut bytes = commands.clone().into_bytes();
        if commands.contains("XREAD") && !commands.ends_with("\n0-0\r\n") {
            bytes[commands.len() - 3] ^= 1;
        }
        String::from_utf8(bytes).unwrap()
    };
    let db = Client::connect(&editing_proxy(env.address(), change_last_digit, |replies| replies)).await?;
    let mut block = db.block();
    (0..100).for_each(|id| block.push(db.put_object(id, "post", "")));
    block.commit(&mut Session::new()).await?;
    let mut from_the_beginning = db.changes(Start::Beginning).await?;
    take(&mut from_the_beginning, 100).await?;
    for mut feed in [from_the_beginning, db.changes(Start::Now).await?] {
        assert!(matches!(feed.poll(Duration::ZERO).await, Err(Error::Trimmed(_))));
    }
    Ok(())
}

/// Writes each round's number to six objects. A block that took effect twice would meet its own version, and conflict.
async fn count_up(db: Client, rounds: u8) -> Result<()> {
    let mut session = Session::new();
    let mut version = 0;
    for round in 0..rounds {
        let mut block = db.block();
        block.push(db.put_object(0, "count", [round]).if_version(version));
        block.push(db.put_object(1, "count", [round]));
        version = block.commit(&mut session).await?[0].version;
        let mut batch = db.batch();
        (2..6).for_each(|id| batch.push(db.put_object(id, "count", [round])));
        batch.send(&mut session).await.into_iter().collect::<Result<Vec<_>>>()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_die_and_a_consumer_moves_abroad_and_no_change_is_lost_or_repeated() -> Result<()> {
    const ROUNDS: u8 = 30;
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 40, "--followers 2");
    let db = connect(&dev, "a-follower-1").await?;
    let mut feed = db.changes(Start::Now).await?;
    let writer = tokio::spawn(count_up(db, ROUNDS));
    let mut seen = take(&mut feed, 15).await?;
    for follower in ["a-follower-1", "a-follower-2"] {
        dev.fault(&format!("kill {follower}"));
        seen.extend(take(&mut feed, 40).await?);
        dev.fault(&format!("start {follower}"));
        dev.await_ready(follower);
    }
    writer.await.unwrap()?;

    let mut feed = connect(&dev, "b-follower-1").await?.changes(Start::Cursor(&feed.cursor())).await?;
    seen.extend(take(&mut feed, 6 * usize::from(ROUNDS) - seen.len()).await?);
    for id in 0..6 {
        let ops = seen.iter().filter(|change| change.id == id).map(|change| change.op.clone());
        assert!(ops.eq((0..ROUNDS).map(|round| ChangeOp::Put(vec![round]))), "object {id}: {seen:?}");
    }
    Ok(())
}

#[tokio::test]
async fn no_write_goes_to_another_region_by_a_second_address_or_by_one_that_has_moved() -> Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 20, "--followers 1 --survive nothing");
    let [near, far] = ["a-follower-1", "b-follower-1"].map(|name| dev.node(name).client.clone().unwrap());
    let client =
        Client::connect(Config::new(&format!("{near},{far}")).retry_for(Duration::from_secs(8))).await?;
    dev.fault("kill a-follower-1");
    let moved = TcpListener::bind(&near).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = moved.accept().await {
            let mut callee = TcpStream::connect(&far).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
        }
    });
    assert!(client.add_object("post", "once").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_write_that_is_too_large_fails_alone() -> Result<()> {
    let env = TestEnv::new();
    let server = env.serve("");
    let client = Client::connect(&env.address()).await?;
    let mut batch = client.batch();
    batch.push(client.put_object(1, "post", "fine"));
    batch.push(client.put_object(2, "post", vec![0; 17 << 20]));
    assert!(matches!(batch.send(&mut Session::new()).await[..], [Ok(_), Err(Error::Invalid(_))]));
    // The refusal is the client's own, so nothing has been sent.
    drop(server);
    assert!(matches!(client.put_object(2, "post", vec![0; 17 << 20]).await, Err(Error::Invalid(_))));
    Ok(())
}

#[tokio::test]
async fn a_reader_that_has_seen_no_change_does_not_cross_into_another_cluster() -> Result<()> {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let config = Config::new(&env.address()).retry_for(Duration::from_secs(30));
    let mut feed = Client::connect(config).await?.changes(Start::Now).await?;
    server.stop(rustix::process::Signal::TERM);
    std::fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    assert!(matches!(feed.poll(Duration::ZERO).await, Err(Error::Trimmed(_))));
    Ok(())
}
