//! `MULTI`, `EXEC` and `DISCARD`: queues a block's commands, and runs them at `EXEC`.
//!
//! A block of writes becomes one write, which [`liana_model::block`] follows from here. A block of reads is kept as
//! text, and at `EXEC` is taken like any other input, behind the header of an array. The `EXEC` stays in the input
//! until all of those reads have been taken, so a long block pauses and yields just as a pipeline does.
//!
//! A command that does not parse gets its error at once, as in Redis. Any other reason to refuse the block is given by
//! `EXEC`, because a stock client shows only one of a block's errors.

use liana_model::Millis;
use liana_protocol::resp::{BlockBuilder, Code, Control, InvalidBlock, ParseError, ReadRequest, Request};

use super::accounting::RawCommand;
use super::cluster::no_block_of_writes;
use super::input::no_leader_yet;
use super::multi_block::QueuedBlock;
use super::new_ids::NewIds;
use super::newcomer::no_config_yet;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::shared::NodeView;

impl Session {
    /// Takes a command that comes between `MULTI` and the end of its block. Returns false if the command must wait.
    #[cold]
    pub(super) fn take_command_in_block(
        &mut self,
        command: RawCommand,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        let words = command.words;
        let mut block = self.multi.queued.take().expect("the caller has seen an open block");
        let mut read = ReadRequest::default();
        thread.time_slice.look_at_clock();
        self.output.begin();
        match self.parse_without_logging_in(words, view, &mut read) {
            Ok(Request::Control(Control::Exec)) => return self.execute_block(block, command, view, thread),
            Ok(Request::Control(Control::Discard)) => {
                self.reply().status("OK");
                self.account_for(command, thread);
                return true;
            }
            Ok(Request::Control(Control::Quit)) => self.control(Control::Quit, view, thread.now),
            Ok(Request::Control(Control::Multi)) => {
                self.reply().error(&Code::Err.because("MULTI calls can not be nested"));
            }
            Ok(request) => {
                if let Err(reason) = block.push(request, words, read.items.len(), self.output.gives_tickets) {
                    block.fail(reason, words);
                }
                self.reply().status("QUEUED");
            }
            Err(ParseError::NotInConfig(_)) if !view.is_config_confirmed() => {
                if !self.no_config(None, thread) {
                    self.multi.queued = Some(block);
                    return false;
                }
                // The block is valid for all that is known, so its client must be allowed to try again.
                block.failure.get_or_insert_with(no_config_yet);
                block.fail(InvalidBlock::BadCommand, words);
            }
            Err(ParseError::Invalid(error) | ParseError::NotInConfig(error)) => {
                self.reply().error(&error);
                block.fail(InvalidBlock::BadCommand, words);
            }
            Err(ParseError::NoTokenKey) => {
                if !self.no_token_key(thread) {
                    self.multi.queued = Some(block);
                    return false;
                }
                block.fail(InvalidBlock::BadCommand, words);
            }
            Err(ParseError::UndefinedType(name)) => {
                if !self.undefined_type(&name, view, thread) {
                    self.multi.queued = Some(block);
                    return false;
                }
                block.fail(InvalidBlock::BadCommand, words);
            }
        }
        self.multi.queued = Some(block);
        true
    }

    fn execute_block(
        &mut self,
        block: Box<QueuedBlock>,
        exec: RawCommand,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        if let Some(error) = &block.failure {
            self.reply().error(error);
        } else if block.writes.is_empty() {
            // The reads are counted and timed one by one, so the `EXEC` is accounted for before they reserve replies.
            if block.answered_bytes.is_none() {
                self.reply().array(block.read_commands);
                self.account_for(exec, thread);
            }
            return self.answer_reads(block, view, thread);
        } else if self.config.is_cluster_port {
            self.reply().error(&no_block_of_writes(view));
        } else if self.write_awaits_feed_reads(thread) {
            self.multi.queued = Some(block);
            return false;
        } else if !view.is_config_confirmed() && block.writes.has_new_ids() {
            if !self.no_config(block.writes.timeout(), thread) {
                self.multi.queued = Some(block);
                return false;
            }
        } else {
            self.submit_block(block.writes, view, thread);
        }
        self.account_for(exec, thread);
        true
    }

    fn submit_block(&mut self, writes: BlockBuilder, view: &NodeView, thread: &mut ThreadState) {
        let blocks_later_reads = writes.has_write_without_session();
        let mut new_ids = NewIds::default();
        match writes.finish(view.topology(), |placement, once| new_ids.place(placement, once, view, thread)) {
            Err(reason) => _ = self.reply().error(&reason.error(None)),
            Ok(request) if self.may_outlive_its_key(&request) => _ = self.reply().error(&no_leader_yet()),
            Ok(request) => self.submit_write(Box::new(request), blocks_later_reads, new_ids, view, thread),
        }
    }

    /// Takes as many of the block's reads as the session may. If some remain, the block stays open.
    fn answer_reads(
        &mut self,
        mut block: Box<QueuedBlock>,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        let start = block.answered_bytes.unwrap_or(0);
        // A client cannot follow a `MOVED` that is inside a block.
        let may_redirect_at = std::mem::replace(&mut self.may_redirect_at, Millis::MAX);
        self.multi.forbids_pause = self.output.gives_tickets;
        let end = start + self.parse_commands(&block.reads[start..], view, thread);
        self.answer_batch(&block.reads[start..], view, thread);
        self.multi.forbids_pause = false;
        self.may_redirect_at = may_redirect_at;
        if end == block.reads.len() {
            self.has_yielded = false;
            return true;
        }
        block.answered_bytes = Some(end);
        self.multi.queued = Some(block);
        false
    }
}
