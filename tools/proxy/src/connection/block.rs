//! Collects the commands between `MULTI` and `EXEC`.
//!
//! A block of writes goes to a follower in one piece, so no other client's command comes into it. A block of reads is
//! taken as a pipeline is, so its reads are routed like any others.
//!
//! A command with a link type that the proxy does not know is *checked*: a follower is asked whether it would queue it, and its
//! reply is the client's. To do so for tokens too would add a round trip to most blocks.

use liana_model::Millis;
use liana_model::block::MAX_BYTES;
use liana_protocol::resp::{
    BlockBuilder, Code, CommandWriter, Control, Error, InvalidBlock, Outline, Request,
};

use super::Connection;
use super::input::Step;
use super::ordered::Draft;
use super::queue::State;
use crate::upstream::{Upstream, code_of};

/// Commands with further new types are each checked.
const MAX_CHECKED_TYPES: usize = 16;
/// Checks go one at a time, and each may cross regions. A command that has waited this long is queued without one.
const LAST_CHECK: Millis = 1000;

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
    /// The link types that a check has found to be defined, or is about to.
    checked_types: Vec<Vec<u8>>,
    /// The reply to `EXEC` if the check that is under way fails. Later commands wait for that.
    failure_of_check: Option<Error>,
}

impl Block {
    pub fn bytes(&self) -> usize {
        self.writes.bytes()
            + self.limits.bytes()
            + self.reads.capacity()
            + self.checked_types.iter().map(|name| size_of_val(name) + name.len()).sum::<usize>()
    }

    /// Takes the reply to the check of the last command.
    pub(super) fn end_check(&mut self, reply: &[u8]) {
        if let Some(failure) = self.failure_of_check.take().filter(|_| code_of(reply).is_some()) {
            *self = Block { failure: Some(failure), ..Block::default() };
        }
    }

    fn knows_types(&self, link_types: &[&[u8]], upstream: &Upstream) -> bool {
        link_types
            .iter()
            .all(|&name| upstream.knows_types(&[name]) || self.checked_types.iter().any(|it| it == name))
    }

    fn add(&mut self, words: &[&[u8]], outline: Outline, upstream: &mut Upstream) {
        if let Err(reason) = self.push(words, outline, upstream) {
            self.fail(reason, words[0]);
        }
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
        let Some(mut block) = self.block.take_if(|block| block.failure_of_check.is_none()) else {
            return Step::Waits;
        };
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
            Ok(outline)
                if !block.knows_types(&outline.link_types, upstream)
                    && upstream.now < self.intake.arrived_at + LAST_CHECK =>
            {
                let step = self.check(words, upstream);
                if matches!(step, Step::Taken) {
                    let failure = InvalidBlock::BadCommand.error(Some((block.commands + 1, words[0])));
                    let failure = block.failure.clone().unwrap_or(failure);
                    block.checked_types.extend(outline.link_types.iter().map(|name| name.to_vec()));
                    block.checked_types.truncate(MAX_CHECKED_TYPES);
                    block.add(words, outline, upstream);
                    block.failure_of_check = Some(failure);
                }
                self.block = Some(block);
                return step;
            }
            Ok(outline) => {
                block.add(words, outline, upstream);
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
