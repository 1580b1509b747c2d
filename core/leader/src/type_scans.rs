//! Serves the pages of [scans of a type](liana_model::type_scan), a few at a time, so that they leave the disk to the misses.

use std::collections::VecDeque;

use liana_model::history::{Relation, ShardPosition};
use liana_model::scan::ScanError;
use liana_model::type_scan::{TypePage, TypeScan};
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{Connections, Message};
use liana_store::engine::{self, CopyPrefix};
use liana_store::{Reader, Replica, Store};

use crate::damage::unless_damaged;
use crate::timeouts::{SLOW_QUERY_EXPIRY, TYPE_PAGE_TIME};

const MAX_QUEUED: usize = 64;
const MAX_RUNNING: usize = 2;

/// A worker's requests for pages.
#[derive(Default)]
pub struct TypeScans {
    /// Each with the time when it was asked for.
    queued: VecDeque<(Asker, TypeScan, ShardPosition, Millis)>,
    running: usize,
}

#[derive(Clone, Copy)]
pub struct Asker {
    pub follower: NodeId,
    pub request: u64,
}

/// A page to be read from a snapshot of the engine, on any thread.
pub struct TypePageRead {
    asker: Asker,
    reader: Reader,
    prefix: CopyPrefix,
    scan: TypeScan,
}

/// The result of a [`TypePageRead`].
pub struct TypePageResult {
    asker: Asker,
    /// `None` if the read met damage.
    page: Option<TypePage>,
}

impl TypeScans {
    pub fn request(
        &mut self,
        asker: Asker,
        scan: TypeScan,
        from: ShardPosition,
        connections: &mut Connections,
        now: Now,
    ) {
        if self.queued.len() < MAX_QUEUED {
            self.queued.push_back((asker, scan, from, now.steady));
        } else {
            asker.answer(Err(ScanError::Busy), connections);
        }
    }

    /// Must be called straight after the store's flush, when its replicas and its engine agree.
    pub fn start_reads(
        &mut self,
        store: &Store,
        connections: &mut Connections,
        now: Now,
    ) -> Vec<TypePageRead> {
        let mut reads = Vec::new();
        while self.running < MAX_RUNNING
            && let Some((asker, scan, from, asked_at)) = self.queued.pop_front()
        {
            match store.replica(scan.shard).filter(|replica| may_answer(replica, &from, now)) {
                None => asker.answer(Err(ScanError::Behind), connections),
                Some(_)
                    if connections.is_congested(asker.follower)
                        || now.since(asked_at) >= SLOW_QUERY_EXPIRY =>
                {
                    asker.answer(Err(ScanError::Busy), connections)
                }
                Some(replica) => {
                    self.running += 1;
                    reads.push(TypePageRead {
                        asker,
                        reader: store.reader(),
                        prefix: replica.prefix(),
                        scan,
                    });
                }
            }
        }
        reads
    }

    pub fn finish(&mut self, TypePageResult { asker, page }: TypePageResult, connections: &mut Connections) {
        self.running -= 1;
        asker.answer(page.ok_or(ScanError::Gone), connections);
    }
}

/// The follower has judged its own position fit for the reader, so the replica must have passed through that. The follower
/// would take the page for one from before a bulk load that it has yet to hear of.
fn may_answer(replica: &Replica, from: &ShardPosition, now: Now) -> bool {
    replica.may_answer(now)
        && !replica.is_closed_for_load()
        && replica.relation(from) == Relation::Reached
        && from.version >= replica.opened_load().version
}

impl Asker {
    fn answer(self, page: Result<TypePage, ScanError>, connections: &mut Connections) {
        if connections.is_up(self.follower) {
            connections.send(self.follower, &Message::TypeScanned { request: self.request, page });
        }
    }
}

impl TypePageRead {
    pub fn run(self, elapsed: &dyn Fn() -> Millis) -> engine::Result<TypePageResult> {
        let is_late = || elapsed() >= TYPE_PAGE_TIME;
        let page = unless_damaged(self.reader.type_page(self.prefix, &self.scan, &is_late))?;
        Ok(TypePageResult { asker: self.asker, page })
    }
}
