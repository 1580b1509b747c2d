//! Dropping the future of one of the Rust client's calls harms no later call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use liana_client::{Client, Error, Result, Session, Start, item};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::harness::{TestEnv, editing_proxy};

#[tokio::test]
async fn a_batch_that_is_dropped_while_its_tokens_are_merged_leaves_the_session_as_it_was() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let merging = Arc::new(Notify::new());
    let (has_dropped, dropped) = std::sync::mpsc::channel::<()>();
    let notify = merging.clone();
    let hold_merge = move |commands: String| {
        if commands.contains("SESSION.MERGE") {
            notify.notify_one();
            _ = dropped.recv();
        }
        commands
    };
    let db = Client::connect(&editing_proxy(env.address(), hold_merge, |replies| replies)).await?;
    let mut session = Session::new();
    db.put_object(1, "post", "mine").session(&mut session).await?;
    let before = session.clone();
    let mut batch = db.batch();
    (2..20).for_each(|id| batch.push(db.put_object(id, "post", "")));
    tokio::select! {
        _ = batch.send(&mut session) => panic!("the batch needs no merge"),
        () = merging.notified() => drop(has_dropped),
    }
    assert_eq!(session, before);
    assert!(db.read(item::object(1)).session(&session).await?.is_some());
    Ok(())
}

#[tokio::test]
async fn calls_of_a_feed_that_are_dropped_share_one_request() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let requests = Arc::new(AtomicUsize::new(0));
    let counter = requests.clone();
    let count = move |commands: String| {
        counter.fetch_add(commands.matches("XREAD").count(), Ordering::Relaxed);
        commands
    };
    let db = Client::connect(&editing_proxy(env.address(), count, |replies| replies)).await?;
    let mut feed = db.changes(Start::Now).await?;
    let began = Instant::now();
    for _ in 0..100 {
        assert!(timeout(Duration::from_millis(2), feed.next()).await.is_err());
    }
    assert!(feed.poll(Duration::ZERO).await?.is_empty());
    // Each request blocks for three seconds.
    assert!(requests.load(Ordering::Relaxed) as u64 <= 2 + began.elapsed().as_secs());

    for id in [1, 2] {
        db.put_object(id, "post", "").await?;
        let dropped_until_it_comes = async {
            loop {
                if let Ok(change) = timeout(Duration::from_millis(1), feed.next()).await {
                    return change;
                }
            }
        };
        let change = timeout(Duration::from_secs(60), dropped_until_it_comes).await;
        assert_eq!(change.expect("a change is missing")?.id, id);
    }
    Ok(())
}

/// Returns a client of the server, one whose `LINK.ADD` is held on its way until the sender is dropped, and the news that it is held.
async fn hold_add(env: &TestEnv) -> Result<(Client, Client, Sender<()>, Arc<Notify>)> {
    let direct = Client::connect(&env.address()).await?;
    direct.define("likes", None).await?;
    let (is_held, (release, released)) = (Arc::new(Notify::new()), std::sync::mpsc::channel::<()>());
    let notify = is_held.clone();
    let hold = move |commands: String| {
        if commands.contains("LINK.ADD") {
            notify.notify_one();
            _ = released.recv();
        }
        commands
    };
    let slow = Client::connect(&editing_proxy(env.address(), hold, |replies| replies)).await?;
    slow.put_object(1, "post", "").await?;
    Ok((direct, slow, release, is_held))
}

/// Lets the link's add reach the server only after its caller has left. The delete that follows goes by another connection.
async fn add_is_left_and_then_deleted(leave: impl AsyncFn(&Client, &mut Session, &Notify)) -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (direct, slow, release, is_held) = hold_add(&env).await?;
    let mut session = Session::new();
    leave(&slow, &mut session, &is_held).await;

    let hurried = direct.with_timeout(Duration::from_millis(200));
    let early = hurried.delete_link(1, "likes", 2).session(&mut session).await;
    assert!(matches!(early, Err(Error::TimedOut(_))), "the delete has overtaken the add: {early:?}");
    drop(release);
    assert!(direct.delete_link(1, "likes", 2).session(&mut session).await?.result);
    Ok(())
}

#[tokio::test]
#[ignore = "a known issue"]
async fn a_write_that_is_held_for_longer_than_any_answer_takes_keeps_its_place() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (direct, slow, release, is_held) = hold_add(&env).await?;
    let mut session = Session::new();
    tokio::select! {
        _ = slow.add_link(1, "likes", 2).session(&mut session).into_future() => panic!("the add was not held"),
        () = is_held.notified() => {}
    }
    direct.delete_link(1, "likes", 2).session(&mut session).await?;
    drop(release);
    for _ in 0..200 {
        let has_landed = direct.delete_link(1, "likes", 2).await?.result;
        assert!(!has_landed, "the defect: the add has landed after the delete");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test]
async fn a_write_waits_for_one_of_its_session_that_was_cut_short() -> Result<()> {
    add_is_left_and_then_deleted(async |db, session, _| {
        let added = db.with_timeout(Duration::from_secs(2)).add_link(1, "likes", 2).session(session).await;
        assert!(matches!(added, Err(Error::Unknown { .. })), "{added:?}");
    })
    .await
}

#[tokio::test]
async fn a_write_waits_for_a_block_of_its_session_that_was_dropped() -> Result<()> {
    add_is_left_and_then_deleted(async |db, session, is_held| {
        let mut block = db.block();
        block.push(db.add_link(1, "likes", 2));
        tokio::select! {
            _ = block.commit(session) => panic!("the block was not held"),
            () = is_held.notified() => {}
        }
    })
    .await
}

#[tokio::test]
async fn a_write_waits_for_a_batch_of_its_session_that_was_dropped() -> Result<()> {
    add_is_left_and_then_deleted(async |db, session, is_held| {
        let mut batch = db.batch();
        batch.push(db.add_link(1, "likes", 2));
        tokio::select! {
            _ = batch.send(session) => panic!("the batch was not held"),
            () = is_held.notified() => {}
        }
    })
    .await
}
