//! Reads of the store, packed up to be run away from the leader's own thread.

use bytes::Bytes;
use liana_graph::query::Query;
use liana_graph::{Key, NodeId, ShardId, Version};
use liana_store::Reader;
use liana_store::disk::{Area, Result};

use crate::scans::{PageFound, PageRead};

/// Once a batch has read this much, the rest of it is shed.
const BATCH_BYTES: usize = 16 << 20;
/// A read that walks more links than this is kept apart, so that the quick ones do not wait for it.
const LONG_WALK: u64 = 2000;

pub enum ReadBatch {
    Items(ItemReads),
    Page(PageRead),
}

pub enum ReadResults {
    Items(ItemsFound),
    Page(PageFound),
}

pub(crate) struct Job {
    pub shard: ShardId,
    pub key: Key,
    pub task: Task,
}

pub(crate) enum Task {
    Fill {
        number: u64,
        depth: u64,
    },
    Answer {
        follower: NodeId,
        request: u64,
        queries: Vec<Query>,
    },
    /// Its watermark is set when it begins.
    Consult {
        follower: NodeId,
        request: u64,
        queries: Vec<Query>,
        watermark: Version,
    },
    Roster {
        number: u64,
        bytes: usize,
    },
}

pub struct ItemReads {
    pub(crate) reader: Reader,
    pub(crate) jobs: Vec<(Area, Job)>,
}

/// The states that each job found, or `None` if it was shed.
pub struct ItemsFound(pub(crate) Vec<(Job, Option<Vec<Bytes>>)>);

impl Job {
    pub fn is_slow(&self) -> bool {
        let walk = |query: &Query| match *query {
            Query::Range { offset, limit } => offset.saturating_add(limit),
            Query::After { limit, .. } => limit,
            Query::Pick(ref ids) => 10 * ids.len() as u64,
            Query::Object | Query::Count => 0,
        };
        match &self.task {
            Task::Fill { .. } => false,
            Task::Answer { queries, .. } | Task::Consult { queries, .. } => {
                queries.iter().map(walk).fold(0, u64::saturating_add) > LONG_WALK
            }
            Task::Roster { .. } => true,
        }
    }
}

impl ReadBatch {
    pub fn is_slow(&self) -> bool {
        match self {
            ReadBatch::Items(reads) => reads.jobs.first().is_some_and(|(_, job)| job.is_slow()),
            ReadBatch::Page(_) => true,
        }
    }

    pub fn run(self) -> Result<ReadResults> {
        match self {
            ReadBatch::Items(reads) => reads.run().map(ReadResults::Items),
            ReadBatch::Page(read) => read.run().map(ReadResults::Page),
        }
    }
}

impl ItemReads {
    fn run(self) -> Result<ItemsFound> {
        let (mut results, mut bytes) = (Vec::with_capacity(self.jobs.len()), 0);
        for (area, job) in self.jobs {
            let states = match &job.task {
                _ if bytes > BATCH_BYTES => None,
                Task::Fill { depth, .. } => Some(vec![self.reader.fill(area, job.key, *depth)?]),
                Task::Roster { bytes, .. } => {
                    Some(vec![self.reader.ids(area, job.key, *bytes)?.encode().into()])
                }
                Task::Consult { .. } if job.key.is_object() => {
                    Some(vec![self.reader.fill(area, job.key, 0)?])
                }
                Task::Answer { queries, .. } | Task::Consult { queries, .. } => {
                    Some(self.reader.answer(area, job.key, queries)?)
                }
            };
            bytes += states.iter().flatten().map(Bytes::len).sum::<usize>();
            results.push((job, states));
        }
        Ok(ItemsFound(results))
    }
}
