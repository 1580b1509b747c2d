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
use crate::analysis::LogicalWrite;
use crate::history::{Exchange, Freshness, Item, Purpose, Query, Read};

/// Slightly more than the five seconds that the contract allows for convergence.
const CONVERGENCE_WAIT: Duration = Duration::from_millis(5100);
/// Slightly more than what then remains of the 30 seconds in which a follower must serve every read again.
const RETRY_LIMIT: Duration = Duration::from_secs(27);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const ITEMS_IN_A_READ: usize = 50;
const READS_IN_A_PIPELINE: usize = 4;

/// Returns an error if a follower that still belongs to the cluster cannot be reached.
pub async fn read_back(recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    let items = written(recorder);
    sleep(CONVERGENCE_WAIT).await;
    let mut followers = JoinSet::new();
    for (follower, node) in recorder.followers.iter().enumerate() {
        let mut connection = Connection::new(recorder, follower, Purpose::ReadBack);
        let recorder = recorder.clone();
        let items = items.clone();
        let name = node.name.clone();
        followers.spawn(async move {
            // The plain reads come first, because a FRESH read might repair a stale cache entry and so hide
            // it.
            for freshness in [Freshness::Any, Freshness::Fresh] {
                if !read_all(&recorder, &name, &mut connection, items.clone(), freshness).await {
                    return Some(name);
                }
            }
            None
        });
    }
    for name in followers.join_all().await.into_iter().flatten() {
        ensure!(is_removed(recorder, &name).await, "{name} is still down");
    }
    Ok(())
}

/// Every item that a write named or may have changed.
fn written(recorder: &Recorder) -> BTreeSet<Item> {
    let operations = recorder.operations();
    let writes = LogicalWrite::gather(operations.iter());
    let effects = writes.values().flat_map(LogicalWrite::effects).map(|effect| effect.item);
    effects.chain(writes.values().filter_map(|write| Some(write.target()?.0))).collect()
}

/// Reads the items, and retries those that fail until `RETRY_LIMIT`. Returns whether the follower was
/// reached. An unreachable follower that has been removed from the cluster is not retried.
async fn read_all(
    recorder: &Recorder,
    follower: &str,
    connection: &mut Connection,
    mut unread: BTreeSet<Item>,
    freshness: Freshness,
) -> bool {
    let deadline = Instant::now() + RETRY_LIMIT;
    let mut was_reached = unread.is_empty();
    loop {
        let queries: Vec<Query> = unread.iter().copied().map(Query::whole).collect();
        for queries in queries.chunks(ITEMS_IN_A_READ * READS_IN_A_PIPELINE) {
            let reads =
                queries.chunks(ITEMS_IN_A_READ).map(|queries| Read { queries: queries.to_vec(), freshness });
            for operation in connection.pipeline(reads.map(|read| Request::Read(read, None)).collect()).await
            {
                let Exchange::Read(read, answers) = operation.exchange else { continue };
                was_reached = true;
                for (query, _) in read.queries.iter().zip(answers).filter(|(_, answer)| answer.is_ok()) {
                    unread.remove(&query.item);
                }
            }
            // A machine that is gone does not refuse connections, so each further pipeline would wait for a timeout.
            if !was_reached {
                break;
            }
        }
        if unread.is_empty() || Instant::now() > deadline {
            return was_reached;
        }
        if !was_reached && is_removed(recorder, follower).await {
            return false;
        }
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;
    use crate::history::{Clock, Node, Setup, Survive};

    /// A `TOPOLOGY` reply that lists only the follower `remaining`.
    const TOPOLOGY: &[u8] = b"*1\r\n*5\r\n+remaining\r\n+follower\r\n+r\r\n+address\r\n+http\r\n";

    #[tokio::test]
    async fn a_removed_follower_is_not_retried() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = |name: &str, address| Node {
            name: name.into(),
            region: "r".into(),
            client_address: Some(address),
            http_address: String::new(),
        };
        // Nothing can listen on port 0, so every connection to the removed follower fails.
        let nodes = vec![
            node("removed", "127.0.0.1:0".into()),
            node("remaining", listener.local_addr().unwrap().to_string()),
        ];
        let setup = Setup {
            started_at: 0,
            seed: 0,
            survive: Survive::Nothing,
            uses_tickets: false,
            nodes,
            unwatched_followers: Vec::new(),
            probes: Vec::new(),
        };
        let recorder = Arc::new(Recorder::new(setup, Clock::start()));
        let mut connection = Connection::new(&recorder, 0, Purpose::ReadBack);
        let answer_topology = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.write_all(TOPOLOGY).await.unwrap();
            stream
        };
        let read = read_all(&recorder, "removed", &mut connection, [Item::Object(1)].into(), Freshness::Any);
        let both = async { tokio::join!(answer_topology, read) };
        let (_, was_reached) = timeout(RETRY_LIMIT / 2, both).await.expect("the read-back kept retrying");
        assert!(!was_reached);
    }
}
