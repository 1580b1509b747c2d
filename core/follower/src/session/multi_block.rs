//! The commands that a session has queued since `MULTI`. [`multi`](super::multi) runs them.

use liana_model::block;
use liana_protocol::resp::{BlockBuilder, Code, CommandBuilder, Control, Error, InvalidBlock, Request};

/// The RESP3 push that answers a ticket must not be sent in the middle of the array that `EXEC` returns. So
/// on a connection with tickets, a block of reads is answered without a pause, and may be only as large as
/// one `READ`.
const MAX_ITEMS_WITH_TICKETS: usize = 1000;

/// A connection's open block, if it has one.
#[derive(Default)]
pub(super) struct MultiBlock {
    pub queued: Option<Box<QueuedBlock>>,
    /// A block's reads are being answered, and the session must not pause before the last.
    pub forbids_pause: bool,
}

#[derive(Default)]
pub struct QueuedBlock {
    pub writes: BlockBuilder,
    /// The commands that change nothing, encoded.
    pub reads: Vec<u8>,
    pub read_commands: usize,
    pub read_items: usize,
    /// Once `EXEC` has begun to answer the reads, how many of their bytes it has taken.
    pub answered_bytes: Option<usize>,
    /// How many commands have been queued.
    commands: usize,
    /// The reply to `EXEC`, with the first reason to refuse the block. Such a block keeps no commands.
    pub failure: Option<Error>,
}

impl MultiBlock {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    /// About how much memory the queued commands take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.queued.as_ref().map_or(0, |block| block.writes.bytes() + block.reads.len())
    }

    /// Handles a command that comes outside any block.
    pub fn apply(&mut self, control: &Control) -> Result<(), Error> {
        match control {
            Control::Multi => self.queued = Some(Box::default()),
            Control::Exec => return Err(Code::Err.because("EXEC without MULTI")),
            Control::Discard => return Err(Code::Err.because("DISCARD without MULTI")),
            _ => {}
        }
        Ok(())
    }
}

impl QueuedBlock {
    /// `words` are those of the command that the block cannot take.
    pub fn fail(&mut self, reason: InvalidBlock, words: &[&[u8]]) {
        let failure =
            self.failure.take().unwrap_or_else(|| reason.error(Some((self.commands + 1, words[0]))));
        *self = QueuedBlock { failure: Some(failure), ..QueuedBlock::default() };
    }

    pub fn push(
        &mut self,
        request: Request,
        words: &[&[u8]],
        items: usize,
        has_tickets: bool,
    ) -> Result<(), InvalidBlock> {
        if self.failure.is_some() {
            return Ok(());
        }
        match request {
            Request::Write(write) => self.writes.push(*write)?,
            request if request.may_be_in_block_of_reads(has_tickets) => {
                let mut command = CommandBuilder::default();
                for word in words {
                    command.data(word);
                }
                self.reads.extend(command.encode());
                self.read_commands += 1;
                self.read_items += items.max(1);
            }
            _ => return Err(InvalidBlock::ForbiddenCommand),
        }
        if !self.writes.is_empty() && !self.reads.is_empty() {
            Err(InvalidBlock::ReadsAndWrites)
        } else if self.reads.len() > block::MAX_BYTES {
            Err(InvalidBlock::TooLarge)
        } else if has_tickets && self.read_items > MAX_ITEMS_WITH_TICKETS {
            Err(InvalidBlock::TooManyItems)
        } else {
            self.commands += 1;
            Ok(())
        }
    }
}
