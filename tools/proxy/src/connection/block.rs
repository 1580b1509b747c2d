//! Collects the commands between `MULTI` and `EXEC`.
//!
//! A block of writes goes to a follower in one piece, so no other client's command comes into it. A block of reads is
//! taken as a pipeline is, so its reads are routed like any others.

use liana_model::block::MAX_BYTES;
use liana_protocol::resp::{
    BlockBuilder, Code, CommandWriter, Control, Error, InvalidBlock, Outline, Request,
};

use super::Connection;
use super::input::Step;
use super::ordered::Draft;
use super::queue::State;
use crate::upstream::Upstream;

#[derive(Default)]
pub struct Block {
    writes: Draft,
    /// Applies the limits on a block of writes.
    limits: BlockBuilder,
    /// The commands that change nothing.
    reads: Vec<u8>,
    commands: usize,
    /// The reply to `EXEC`, with the first reason to refuse the block. Such a block keeps no commands.
    failure: Option<Error>,
}

impl Block {
    pub fn bytes(&self) -> usize {
        self.writes.bytes() + self.limits.bytes() + self.reads.capacity()
    }

    fn push(
        &mut self,
        words: &[&[u8]],
        outline: Outline,
        upstream: &mut Upstream,
    ) -> Result<(), InvalidBlock> {
        match outline.request {
            _ if self.failure.is_some() => return Ok(()),
            Some(Request::Write(write)) => {
                self.writes.push(words, &write, !upstream.knows_types(&outline.link_types));
                self.limits.push(*write)?;
            }
            _ if outline.may_be_in_block_of_reads(words[0]) => {
                CommandWriter::new(&mut self.reads, words.len()).words(words);
            }
            _ => return Err(InvalidBlock::ForbiddenCommand),
        }
        if !self.limits.is_empty() && !self.reads.is_empty() {
            Err(InvalidBlock::ReadsAndWrites)
        } else if self.reads.len() > MAX_BYTES {
            Err(InvalidBlock::TooLarge)
        } else {
            self.commands += 1;
            Ok(())
        }
    }

    fn fail(&mut self, reason: InvalidBlock, name: &[u8]) {
        let failure = self.failure.take().unwrap_or_else(|| reason.error(Some((self.commands + 1, name))));
        *self = Block { failure: Some(failure), ..Block::default() };
    }
}

impl Connection {
    pub(super) fn take_command_in_block(
        &mut self,
        words: &[&[u8]],
        outline: Result<Outline, Error>,
        upstream: &mut Upstream,
    ) -> Step {
        let mut block = self.block.take().expect("the caller has seen an open block");
        match outline {
            Ok(Outline { request: Some(Request::Control(Control::Exec)), .. }) => {
                return self.execute(block, upstream);
            }
            Ok(Outline { request: Some(Request::Control(Control::Discard)), .. }) => {
                return self.take_control(words, Control::NoOp, upstream);
            }
            Ok(Outline { request: Some(Request::Control(Control::Quit)), .. }) => {
                return self.take_control(words, Control::Quit, upstream);
            }
            Ok(Outline { request: Some(Request::Control(Control::Multi)), .. }) => {
                self.refuse(&Code::Err.because("MULTI calls can not be nested"), upstream)
            }
            Ok(outline) => {
                if let Err(reason) = block.push(words, outline, upstream) {
                    block.fail(reason, words[0]);
                }
                self.reply(upstream, |reply| _ = reply.status("QUEUED"));
            }
            Err(error) => {
                block.fail(InvalidBlock::BadCommand, words[0]);
                self.refuse(&error, upstream);
            }
        }
        self.block = Some(block);
        Step::Taken
    }

    fn execute(&mut self, mut block: Box<Block>, upstream: &mut Upstream) -> Step {
        if let Some(error) = &block.failure {
            self.refuse(error, upstream);
            Step::Taken
        } else if block.commands == 0 {
            self.reply(upstream, |reply| _ = reply.array(0));
            Step::Taken
        } else if !block.reads.is_empty() {
            self.queue.push(State::BlockOfReads { commands: block.commands, ready: 0 }, 0, upstream.now);
            self.intake.block_commands = block.commands;
            Step::Becomes(block.reads)
        } else if let Some(step) = self.delay_of(&mut block.writes, upstream) {
            self.block = Some(block);
            step
        } else {
            self.submit(block.writes, true, upstream)
        }
    }
}
