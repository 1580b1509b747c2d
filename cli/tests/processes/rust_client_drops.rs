//! Dropping the future of one of the Rust client's calls harms no later call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use liana_client::{Client, Result, Session, Start, item};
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
