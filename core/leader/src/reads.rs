//! Reads of the store, packed up to be run away from the leader's own thread.

use bytes::Bytes;
use liana_model::list::List;
use liana_model::query::{LONG_WALK, Query};
use liana_model::{Id, Key, NodeId, ShardId};
use liana_store::engine::{CopyPrefix, Result};
use liana_store::{
    ChunkRead, ChunkReadResult, ChunkWrite, ChunkWriteResult, PrefetchRead, PrefetchResults, Reader,
    StoredItem,
};
use smallvec::{SmallVec, smallvec};

use crate::damage::unless_damaged;
use crate::list_filters::Stretch;
use crate::scans::{PageFound, PageRead};

/// Once a batch has read this much, the rest of it is shed.
const BATCH_BYTES: usize = 16 << 20;
const FEW_READS: usize = 8;
/// A hedge is not answered in pages, so one whose answer is larger than this gets none.
const HEDGE_BYTES: usize = 1 << 20;

pub enum ReadBatch {
    Items(ItemReads),
    Page(PageRead),
    Prefetch(PrefetchRead),
    Chunks(ChunkRead),
    /// It writes a file, but one that is not yet part of the store.
    Table(ChunkWrite),
}

pub enum ReadResults {
    Items(ItemsFound),
    Page(PageFound),
    Prefetch(PrefetchResults),
    Chunks(ChunkReadResult),
    Table(ChunkWriteResult),
}

pub(crate) struct Job {
    pub shard: ShardId,
    pub key: Key,
    pub task: Task,
}

pub(crate) enum Task {
    Fill { number: u64, depth: u64 },
    Answer { follower: NodeId, request: u64, queries: Vec<Query>, room: usize },
    Hedge { follower: NodeId, request: u64, queries: Vec<Query> },
    ListFilter(Stretch),
}

pub struct ItemReads {
    pub(crate) reader: Reader,
    pub(crate) jobs: Vec<(CopyPrefix, Job)>,
}

pub struct ItemsFound {
    pub(crate) jobs: Vec<(CopyPrefix, Job)>,
    /// For each job, or `None` if it was shed.
    pub(crate) found: Vec<Option<States>>,
}

type States = SmallVec<[Bytes; 1]>;

impl Job {
    pub fn is_slow(&self) -> bool {
        match &self.task {
            Task::Fill { .. } => false,
            Task::Answer { queries, .. } | Task::Hedge { queries, .. } => {
                Query::links_walked(queries) > LONG_WALK
            }
            Task::ListFilter(_) => true,
        }
    }

    fn run(&self, item: StoredItem) -> Result<States> {
        Ok(match &self.task {
            Task::Fill { depth, .. } => smallvec![item.fill(*depth)?],
            Task::ListFilter(Stretch { from, limit, .. }) => {
                smallvec![item.ids(*from, *limit)?.into_iter().flat_map(Id::to_le_bytes).collect()]
            }
            Task::Hedge { .. } if self.key.is_object() => smallvec![item.fill(0)?],
            Task::Hedge { queries, .. } => {
                let states = item.answer(queries, HEDGE_BYTES)?;
                if exceeds(&states, HEDGE_BYTES) { States::new() } else { states.into() }
            }
            Task::Answer { queries, room, .. } => item.answer(queries, *room)?.into(),
        })
    }
}

impl ReadBatch {
    pub fn is_slow(&self) -> bool {
        match self {
            ReadBatch::Items(reads) => reads.jobs.first().is_some_and(|(_, job)| job.is_slow()),
            ReadBatch::Page(_) | ReadBatch::Chunks(_) | ReadBatch::Table(_) => true,
            ReadBatch::Prefetch(_) => false,
        }
    }

    /// Whether its results take a worker less time to handle than a thread takes to wake.
    pub fn is_small(&self) -> bool {
        match self {
            ReadBatch::Items(reads) => reads.jobs.len() <= FEW_READS && !self.is_slow(),
            ReadBatch::Prefetch(read) => read.lookups() <= FEW_READS,
            ReadBatch::Page(_) | ReadBatch::Chunks(_) | ReadBatch::Table(_) => false,
        }
    }

    pub fn is_for_snapshot(&self) -> bool {
        matches!(self, ReadBatch::Chunks(_) | ReadBatch::Table(_))
    }

    pub fn run(self) -> Result<ReadResults> {
        match self {
            ReadBatch::Items(reads) => reads.run().map(ReadResults::Items),
            ReadBatch::Page(read) => read.run().map(ReadResults::Page),
            ReadBatch::Prefetch(read) => read.run().map(ReadResults::Prefetch),
            ReadBatch::Chunks(read) => read.run().map(ReadResults::Chunks),
            ReadBatch::Table(write) => write.run().map(ReadResults::Table),
        }
    }
}

impl ItemReads {
    fn run(self) -> Result<ItemsFound> {
        let (mut found, mut bytes) = (Vec::with_capacity(self.jobs.len()), 0);
        let items = unless_damaged(self.reader.items(self.jobs.iter().map(|(area, job)| (*area, job.key))))?;
        for ((_, job), item) in self.jobs.iter().zip(items.into_iter().flatten()) {
            let states = if bytes <= BATCH_BYTES { unless_damaged(job.run(item))? } else { None };
            bytes += states.iter().flatten().map(Bytes::len).sum::<usize>();
            found.push(states);
        }
        found.resize(self.jobs.len(), None);
        Ok(ItemsFound { jobs: self.jobs, found })
    }
}

/// Whether an answer has run out of that much room, and so may have been cut short.
pub(crate) fn exceeds(states: &[Bytes], room: usize) -> bool {
    states.iter().map(|state| List::decode(state).links.0.len()).sum::<usize>() > room
}
