//! Each shard's stream: who hears it, and the recent past from which a follower can resume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use liana_graph::change::Change;
use liana_graph::{NodeId, Now, ShardId, Version};
use liana_store::{Replica, Store};
use liana_wire::peer::{Lead, Links, Message, StreamEvent};

#[derive(Default)]
struct Stream {
    subscribers: BTreeSet<NodeId>,
    /// Followers that are ahead of this replica, with the stream's number and their watermark. A
    /// watermark never falls, so they wait until the replica has caught up with them.
    applicants: BTreeMap<NodeId, (u64, Version)>,
    /// Every change after the version `recent_after`.
    recent: VecDeque<Change>,
    recent_after: Version,
    recent_bytes: usize,
    announced: Option<Lead>,
}

pub struct Streams {
    streams: BTreeMap<ShardId, Stream>,
    replay_bytes_each: usize,
}

impl Streams {
    pub fn new(store: &Store, replay_bytes: usize) -> Streams {
        let stream =
            |replica: &Replica| Stream { recent_after: replica.watermark().version, ..Stream::default() };
        let streams: BTreeMap<_, _> =
            store.replicas().map(|replica| (replica.shard(), stream(replica))).collect();
        Streams { replay_bytes_each: replay_bytes / streams.len().max(1), streams }
    }

    pub fn has(&self, shard: ShardId, follower: NodeId) -> bool {
        self.streams.get(&shard).is_some_and(|stream| stream.subscribers.contains(&follower))
    }

    pub fn subscribe(&mut self, shard: ShardId, follower: NodeId, number: u64, from: Version) {
        if let Some(stream) = self.streams.get_mut(&shard) {
            stream.subscribers.remove(&follower);
            stream.applicants.insert(follower, (number, from));
        }
    }

    pub fn unsubscribe(&mut self, shard: ShardId, follower: NodeId) {
        self.streams.get_mut(&shard).into_iter().for_each(|stream| stream.remove(follower));
    }

    pub fn forget(&mut self, follower: NodeId) {
        self.streams.values_mut().for_each(|stream| stream.remove(follower));
    }

    /// Opens the stream to each applicant that the replica has caught up with. An empty replica opens
    /// none: it would say that everything is absent.
    pub fn admit(&mut self, replica: &Replica, lead: Option<Lead>, links: &mut Links, now: Now) {
        let (shard, watermark, health) = (replica.shard(), replica.watermark(), replica.health(now));
        let Some(Stream { subscribers, applicants, recent, recent_after, .. }) = self.streams.get_mut(&shard)
        else {
            return;
        };
        applicants.retain(|&follower, &mut (stream, from)| {
            if watermark.version < from.max(1) {
                return true;
            }
            let missed =
                || recent.range(recent.partition_point(|change| change.version <= from)..).cloned().collect();
            let missed = (from >= *recent_after && from > 0).then(missed);
            for event in [StreamEvent::Opened { stream, watermark, missed, health }, StreamEvent::Lead(lead)]
            {
                links.send(follower, &Message::Stream { shard, event });
            }
            subscribers.insert(follower);
            false
        });
    }

    pub fn advance(
        &mut self,
        replica: &Replica,
        follows: Version,
        changes: Vec<Change>,
        links: &mut Links,
        now: Now,
    ) {
        let Some(stream) = self.streams.get_mut(&replica.shard()) else { return };
        stream.remember(&changes, self.replay_bytes_each);
        let event = StreamEvent::Advance {
            follows,
            watermark: replica.watermark(),
            changes,
            health: replica.health(now),
        };
        stream.broadcast(replica.shard(), event, links);
    }

    /// The replica has jumped ahead, so its stream cannot go on.
    pub fn restart(&mut self, replica: &Replica, links: &mut Links) {
        let Some(stream) = self.streams.get_mut(&replica.shard()) else { return };
        stream.broadcast(replica.shard(), StreamEvent::Closed, links);
        let applicants = std::mem::take(&mut stream.applicants);
        *stream = Stream {
            applicants,
            recent_after: replica.watermark().version,
            announced: stream.announced,
            ..Stream::default()
        };
    }

    pub fn announce(&mut self, shard: ShardId, lead: Option<Lead>, links: &mut Links) {
        if let Some(stream) = self.streams.get_mut(&shard).filter(|stream| stream.announced != lead) {
            stream.announced = lead;
            stream.broadcast(shard, StreamEvent::Lead(lead), links);
        }
    }
}

impl Stream {
    fn broadcast(&self, shard: ShardId, event: StreamEvent, links: &mut Links) {
        links.broadcast(self.subscribers.iter().copied(), &Message::Stream { shard, event });
    }

    fn remove(&mut self, follower: NodeId) {
        self.subscribers.remove(&follower);
        self.applicants.remove(&follower);
    }

    fn remember(&mut self, changes: &[Change], limit: usize) {
        self.recent_bytes += changes.iter().map(Change::size).sum::<usize>();
        self.recent.extend(changes.iter().cloned());
        while self.recent_bytes > limit {
            let Some(oldest) = self.recent.pop_front() else { break };
            self.recent_bytes -= oldest.size();
            self.recent_after = oldest.version;
        }
    }
}
