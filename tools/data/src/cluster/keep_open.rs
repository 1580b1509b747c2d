//! Keeps read views open on every replica, by asking each for an empty page.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use liana_client::Error;
use liana_model::scan::{KEEP_OPEN_INTERVAL, KEEP_OPEN_WHILE_IDLE_INTERVAL};
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::{Cluster, ReadView};

const EVERY: Duration = Duration::from_millis(KEEP_OPEN_INTERVAL);
const IDLE_TURNS_PER_TOUCH: u64 = KEEP_OPEN_WHILE_IDLE_INTERVAL / KEEP_OPEN_INTERVAL;
/// A follower sheds pages beyond 64, and a backup keeps two sets of views.
const IN_FLIGHT: usize = 28;
/// This is just under the time for which a follower holds a request for a dead replica. So the requests in flight are all that it
/// holds, and the client repeats none of them.
const PATIENCE: Duration = Duration::from_millis(4500);
/// The cursor of an empty last page.
const END_OF_SHARD: &str = "18446744073709551615:65535:0:0";

impl Cluster {
    /// Keeps the views open on every replica, so that a scan that starts late, or that loses its replica, can go on.
    pub async fn keep_open(&self, views: &[ReadView]) -> ! {
        self.keep_open_if(views, || true).await
    }

    /// The same, but while a count of the output stands still, only on the disks that have room.
    pub async fn keep_open_for_reader(&self, view: ReadView, output: &AtomicU64) -> ! {
        let (mut seen, mut idle_turns) = (0, 0);
        let is_reading = || {
            let count = output.load(Relaxed);
            idle_turns = if std::mem::replace(&mut seen, count) == count { idle_turns + 1 } else { 0 };
            idle_turns % IDLE_TURNS_PER_TOUCH == 0
        };
        self.keep_open_if(&[view], is_reading).await
    }

    async fn keep_open_if(&self, views: &[ReadView], mut is_wanted: impl FnMut() -> bool) -> ! {
        let room = Semaphore::new(IN_FLIGHT);
        loop {
            sleep(EVERY).await;
            if !is_wanted() {
                continue;
            }
            let mut by_node = HashMap::<_, Vec<_>>::new();
            for (&view, nodes) in
                views.iter().zip(join_all(views.iter().map(|it| self.replicas(it.shard))).await)
            {
                nodes.into_iter().flatten().for_each(|node| by_node.entry(node).or_default().push(view));
            }
            join_all(by_node.into_iter().map(|(node, views)| self.touch_all(node, views, &room))).await;
        }
    }

    /// Leaves a node that does not answer for the next turn. One that is dead costs a single request, and holds up no other.
    async fn touch_all(&self, node: String, mut views: Vec<ReadView>, room: &Semaphore) {
        let has_answered = async |&view: &ReadView| {
            let _room = room.acquire().await;
            let page = timeout(PATIENCE, self.page(view, END_OF_SHARD, &["REPLICA", &node])).await;
            page.is_ok_and(|page| !page.is_err_and(|it| it.downcast_ref().is_some_and(Error::is_transient)))
        };
        // One replica that lags must not always stand for its node.
        views.shuffle(&mut rand::rng());
        let (first, others) = views.split_at(1);
        for some in std::iter::once(first).chain(others.chunks(IN_FLIGHT)) {
            if !join_all(some.iter().map(&has_answered)).await.contains(&true) {
                return;
            }
        }
    }
}
