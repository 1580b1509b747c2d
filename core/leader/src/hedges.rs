//! Answers the misses of a follower whose own source is slow.
//!
//! Such a follower has no stream from this replica, so the answer stands alone: it names the replica's watermark, and the
//! follower judges whether it may use it. A hedge is extra work, so it is refused as soon as the store is busy, and what
//! it reads does not enter the cache.

use bytes::Bytes;
use liana_model::history::Relation;
use liana_model::list::List;
use liana_model::query::Query;
use liana_model::{Key, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Hedge, HedgeAnswer, Message};
use liana_store::Replica;

use crate::fills::Fills;
use crate::list_filters::select;
use crate::reads::{Job, Task};

/// With this many reads of the store unfinished, a hedge would only lengthen a queue.
const BUSY: usize = 512;

impl Fills {
    pub fn hedge(
        &mut self,
        follower: NodeId,
        hedge: Hedge,
        replica: &Replica,
        links: &mut Connections,
        now: Now,
    ) {
        let (Hedge { request, key, queries, from }, shard) = (hedge, replica.shard());
        let mut states = None;
        if replica.may_answer(now)
            && replica.relation(&from) == Relation::Reached
            && !links.is_congested(follower)
        {
            self.asked += 1;
            states = self.answer_from_cache(shard, key, &queries);
            let job = Job { shard, key, task: Task::Hedge { follower, request, queries } };
            if states.is_none() && !job.is_slow() && self.reads.unfinished() < BUSY && self.reads.push(job) {
                self.hedges.insert((follower, request), shard);
                return;
            }
        }
        send(follower, request, states, replica, links);
    }

    /// A hedge is forgotten if its replica was replaced or reset while the store was being read.
    pub(crate) fn finish_hedge(
        &mut self,
        (follower, request): (NodeId, u64),
        states: Option<Vec<Bytes>>,
        replica: Option<&Replica>,
        links: &mut Connections,
    ) {
        if let (Some(_), Some(replica)) = (self.hedges.remove(&(follower, request)), replica) {
            send(follower, request, states, replica, links);
        }
    }

    fn answer_from_cache(&mut self, shard: ShardId, key: Key, queries: &[Query]) -> Option<Vec<Bytes>> {
        let state = self.cache.get(shard, key)?;
        if key.is_object() {
            return Some(vec![Bytes::copy_from_slice(state)]);
        }
        let list = List::decode(state);
        let selected: Option<Vec<Bytes>> = queries.iter().map(|query| select(query, &list)).collect();
        selected.or_else(|| self.list_filters.answer(key, &list, queries))
    }
}

fn send(
    follower: NodeId,
    request: u64,
    states: Option<Vec<Bytes>>,
    replica: &Replica,
    links: &mut Connections,
) {
    let (states, watermark) = (states.unwrap_or_default(), replica.watermark().version);
    links.send(
        follower,
        &Message::HedgeAnswer(HedgeAnswer { shard: replica.shard(), request, states, watermark }),
    );
}
