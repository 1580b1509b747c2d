//! Joins the writes between `MULTI` and `EXEC` into one request.

use liana_model::block::{self, Block, BlockWrite};
use liana_model::cluster::Topology;
use liana_model::command::{Digest, Operation};
use liana_model::once::{KeyHash, Once, secure_hash};
use liana_model::token::Token;
use liana_model::{Millis, ShardId};
use xxhash_rust::xxh3::xxh3_128;

use super::arguments::Priority;
use super::error::{Code, Error, quoted};
use super::write::{ObjectPlacement, WriteRequest};

/// Why a block must fail with `EXECABORT`. The messages are shown to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    /// One of the commands was answered with an error.
    #[error("that command had an error")]
    BadCommand,
    /// The block has a command such as `LINK.DEFINE`.
    #[error("that command cannot be in a block; send it by itself")]
    ForbiddenCommand,
    /// The block has both reads and writes.
    #[error("it has both writes and other commands, such as reads or PING; send those by themselves")]
    ReadsAndWrites,
    /// The block is over [`block::MAX_WRITES`] or [`block::MAX_BYTES`].
    #[error("a block holds at most 1,000 writes and 4 MiB")]
    TooLarge,
    /// The block has more reads than a connection with tickets may put in one.
    #[error("on a connection with tickets, a block reads at most 1,000 items")]
    TooManyItems,
}

impl InvalidBlock {
    /// The reply to `EXEC`. `found_at` is the number, from 1, and the name of the command that made the block invalid.
    pub fn error(self, found_at: Option<(usize, &[u8])>) -> Error {
        let place = found_at.map(|(number, name)| format!(" at its command {number}, {}", quoted(name)));
        Code::ExecAbort
            .because(format!("the block was discarded{}, because {self}", place.unwrap_or_default()))
    }
}

/// The writes of a block that is still open.
#[derive(Default)]
pub struct BlockBuilder {
    writes: Vec<QueuedWrite>,
    data_bytes: usize,
    /// The hash of the keys so far, each with its place in the block.
    key_hash: Option<KeyHash>,
    /// The `SESSION` options, joined. Every reply of a block has the same token, which covers them all.
    session: Token,
    has_write_without_session: bool,
    /// Some write has the option `ISOLATED`.
    is_isolated: bool,
    priority: Option<Priority>,
    timeout: Option<Millis>,
}

#[derive(serde::Serialize)]
struct QueuedWrite {
    /// The shard of a new id is not chosen yet, and is 0.
    write: BlockWrite,
    place: Option<ObjectPlacement>,
    once: Option<Digest>,
}

impl BlockBuilder {
    /// Whether no write has been added.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Whether some write hands out an id.
    pub fn has_new_ids(&self) -> bool {
        self.writes.iter().any(|queued| queued.write.is_new_id())
    }

    /// The first `TIMEOUT` option.
    pub fn timeout(&self) -> Option<Millis> {
        self.timeout
    }

    /// About how much memory the writes take.
    pub fn bytes(&self) -> usize {
        self.data_bytes + self.writes.len() * size_of::<QueuedWrite>()
    }

    /// Whether the block belongs to its connection's own session, whose later reads must then see it.
    pub fn has_write_without_session(&self) -> bool {
        self.has_write_without_session
    }

    /// Adds a write. After an error, the block must be dropped.
    pub fn push(&mut self, request: WriteRequest) -> Result<(), InvalidBlock> {
        let WriteRequest {
            operation,
            place,
            once,
            session,
            priority,
            timeout,
            fence,
            watch,
            isolates,
            is_exec: _,
        } = request;
        let write = BlockWrite::new(operation)
            .filter(|_| fence.is_none() && watch.is_none())
            .ok_or(InvalidBlock::ForbiddenCommand)?;
        self.data_bytes += write.data_len();
        if self.writes.len() == block::MAX_WRITES || self.data_bytes > block::MAX_BYTES {
            return Err(InvalidBlock::TooLarge);
        }
        match session {
            Some(token) => self.session.merge(&token),
            None => self.has_write_without_session = true,
        }
        self.is_isolated |= isolates;
        self.priority = self.priority.or(priority);
        self.timeout = self.timeout.or(timeout);
        if let Some(once) = once {
            self.key_hash = Some(secure_hash(&(self.key_hash, self.writes.len(), once.key_hash)));
        }
        self.writes.push(QueuedWrite { write, place, once: once.map(|once| once.digest) });
        Ok(())
    }

    /// Makes the request. `place` chooses the shard of each new id, from its `HOME` or `NEAR` option and its digest.
    pub fn finish(
        self,
        topology: &Topology,
        mut place: impl FnMut(Option<ObjectPlacement>, Option<Digest>) -> ShardId,
    ) -> Result<WriteRequest, InvalidBlock> {
        let once = self.digest();
        let places = || Vec::from_iter(self.writes.iter().map(|write| write.place));
        let key_hash = self.key_hash.map(|keys| secure_hash(&(keys, places())));
        let mut block = Block::default();
        for (index, mut queued) in (0..).zip(self.writes) {
            if let Some(shard) = queued.write.shard_of_new_id() {
                *shard = place(queued.place, once.map(|digest| block::digest_of_write(digest, index)));
            }
            block.0.push(queued.write);
        }
        let operation = match self.is_isolated || block.needs_isolation(topology) {
            false => Operation::Block(block),
            true => Operation::Isolated(block),
        };
        Ok(WriteRequest {
            operation,
            place: None,
            once: once.map(|digest| Once { digest, key_hash }),
            session: Some(self.session),
            priority: self.priority,
            timeout: self.timeout,
            fence: None,
            watch: None,
            isolates: self.is_isolated,
            is_exec: true,
        })
    }

    /// With a key on any write, the whole block is one command. So two blocks count as attempts of the same command
    /// only if all of their writes are equal.
    fn digest(&self) -> Option<Digest> {
        if self.writes.iter().all(|write| write.once.is_none()) {
            return None;
        }
        let bytes = postcard::to_stdvec(&self.writes).expect("a write always encodes");
        Some(xxh3_128(&bytes).to_le_bytes())
    }
}
