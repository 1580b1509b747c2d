//! What the follower's parts share: the way to the leaders, and the way back to the sessions.

use std::collections::BTreeSet;

use liana_graph::command::Command;
use liana_graph::{NodeId, Now, ShardId, Version};
use liana_wire::peer::{Links, Message, Proposal};

use crate::activity::Activity;
use crate::detours::Detours;
use crate::interest::Awake;
use crate::job::{Answer, ClientId, Content, Read, Tally};
use crate::shown::Name;
use crate::source::Source;

/// Once this much has been answered in a turn, further reads wait for the next tick.
const ANSWER_BYTES_PER_TURN: usize = 64 << 20;

pub struct Uplink {
    pub me: NodeId,
    pub links: Links,
    pub sources: Vec<Source>,
    pub awake: Awake,
    /// The peers whose links broke while a stream was on them, and have not come back.
    pub lost: BTreeSet<NodeId>,
    pub detours: Detours,
    pub answers: Vec<Answer>,
    pub answer_bytes: usize,
    pub tally: Tally,
    pub activity: Activity,
    /// The latest time that the follower was told, by which waits are measured.
    pub now: Now,
    /// The numbers of the requests made so far. They start at random, so that an outcome meant for an
    /// earlier run of this node matches none.
    pub requests: std::ops::Range<u64>,
}

impl Uplink {
    pub fn source(&self, shard: ShardId) -> &Source {
        &self.sources[usize::from(shard)]
    }

    /// A job needs the shard's stream.
    #[inline]
    pub fn want(&mut self, shard: ShardId) {
        if self.awake.want(shard, self.now) {
            // The catalog's stream is always open, so it is the first to know.
            let cut_off =
                self.sources.last().is_some_and(|catalog| catalog.is_cut_off(&self.links, self.now));
            self.sources[usize::from(shard)].wake(&self.lost, cut_off, &mut self.links, self.now);
        }
    }

    /// Whether the shard's stream came from another region, and is lost with no other to be expected. Until then, the near
    /// replica's answers may be older than promise 4 allows.
    pub fn is_stranded(&self, shard: ShardId) -> bool {
        let source = self.source(shard);
        self.detours.has(shard)
            && source.is_long_lost(self.now)
            && !source.may_get_far_stream(&self.links, self.now)
    }

    /// A near replica that may answer the read, while its shard is stranded.
    pub fn stand_in(&self, read: &Read) -> Option<NodeId> {
        let (replica, watermark) =
            self.is_stranded(read.shard).then(|| self.source(read.shard).best_near_offer())??;
        self.detours.allows(read, watermark).then_some(replica)
    }

    pub fn hurry(&mut self, shard: ShardId, version: Version) {
        self.sources[usize::from(shard)].hurry(version, &mut self.links);
    }

    /// Visits the source of each shard that is awake.
    pub fn each_source(&mut self, mut visit: impl FnMut(ShardId, &mut Source, &mut Links)) {
        for shard in self.awake.shards() {
            visit(shard, &mut self.sources[usize::from(shard)], &mut self.links);
        }
    }

    pub fn next_request(&mut self) -> u64 {
        self.requests.end += 1;
        self.requests.end - 1
    }

    /// Sends to the shard's source, if it has one.
    pub fn send(&mut self, shard: ShardId, message: &Message) -> bool {
        self.source(shard).peer().is_some_and(|peer| self.links.send(peer, message))
    }

    /// Returns the request's number.
    pub fn propose(&mut self, shard: ShardId, term: Option<u64>, command: Command) -> u64 {
        let request = self.next_request();
        self.send(shard, &Message::Propose(Proposal { shard, origin: self.me, request, term, command }));
        request
    }

    pub fn answer(&mut self, client: ClientId, content: Content) {
        if let Content::Read(_, bytes) = &content {
            self.answer_bytes += bytes.len();
        }
        self.answers.push(Answer { client, content });
    }

    /// To be called before the client is answered from the shard's stream, or from the cache.
    #[inline]
    pub fn show(&mut self, client: ClientId, shard: ShardId, name: Name) {
        if self.detours.has(shard) {
            self.answer(client, Content::Shown(name));
        }
    }

    pub fn has_answered_enough(&self) -> bool {
        self.answer_bytes > ANSWER_BYTES_PER_TURN
    }
}
