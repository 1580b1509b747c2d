//! Reads everything that was written, at every follower, once the cluster has had time to heal.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::connection::{Connection, Request};
use super::recorder::Recorder;
use super::removals::is_removed;
use crate::evidence::Deed;
use crate::history::{Ask, Exchange, Freshness, Item, Purpose, Read};

/// The contract's time for convergence, and a little.
const REST: Duration = Duration::from_millis(5100);
/// What is then left of its 30 seconds for serving fully, and a little.
const PATIENCE: Duration = Duration::from_secs(27);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const ITEMS_IN_A_READ: usize = 50;
const READS_IN_A_PIPELINE: usize = 4;

pub async fn read_back(recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    let items = written(recorder);
    sleep(REST).await;
    let mut followers = JoinSet::new();
    for (follower, node) in recorder.followers.iter().enumerate() {
        let mut connection = Connection::new(recorder, follower, Purpose::ReadBack);
        let (recorder, items, name) = (recorder.clone(), items.clone(), node.name.clone());
        followers.spawn(async move {
            // Plain first, because a FRESH read might repair a stale copy.
            for freshness in [Freshness::Any, Freshness::Fresh] {
                let was_reached = read_all(&mut connection, items.clone(), freshness).await;
                if !was_reached && is_removed(&recorder, &name).await {
                    break;
                }
                ensure!(was_reached, "{name} is still down");
            }
            Ok(())
        });
    }
    followers.join_all().await.into_iter().collect()
}

fn written(recorder: &Recorder) -> BTreeSet<Item> {
    let calls = recorder.calls();
    let deeds = Deed::gather(calls.iter());
    let effects = deeds.values().flat_map(Deed::effects).map(|effect| effect.item);
    effects.chain(deeds.values().filter_map(|deed| Some(deed.target()?.0))).collect()
}

/// Asks again for what fails, while patience lasts. Says whether the follower was reached.
async fn read_all(connection: &mut Connection, mut unread: BTreeSet<Item>, freshness: Freshness) -> bool {
    let deadline = Instant::now() + PATIENCE;
    let mut was_reached = unread.is_empty();
    loop {
        let asks: Vec<Ask> = unread.iter().copied().map(Ask::whole).collect();
        for asks in asks.chunks(ITEMS_IN_A_READ * READS_IN_A_PIPELINE) {
            let reads = asks.chunks(ITEMS_IN_A_READ).map(|asks| Read { asks: asks.to_vec(), freshness });
            for call in connection.pipeline(reads.map(|read| Request::Read(read, None)).collect()).await {
                let Exchange::Read(read, answers) = call.exchange else { continue };
                was_reached = true;
                for (ask, _) in read.asks.iter().zip(answers).filter(|(_, answer)| answer.is_ok()) {
                    unread.remove(&ask.item);
                }
            }
        }
        if unread.is_empty() || Instant::now() > deadline {
            return was_reached;
        }
        sleep(RETRY_PAUSE).await;
    }
}
