//! One client connection to a follower, which matches replies with the commands that wait for them.

use std::collections::VecDeque;

use liana_model::NodeId;
use liana_protocol::resp::Value as Reply;

use super::feed::SentFeedRead;
use super::plans::SentPlan;
use super::reads::{ConnectionVersions, SentRead};
use super::tickets::PartialReply;
use super::writes::{SentWrite, WriteOrder};
use crate::time::{Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::World;

/// Every command must get a reply within this time, whatever the faults.
const ANSWER_WITHIN: Micros = 5 * SECOND;

/// Identifies a command that was sent, so that its reply can be asked for.
pub type CommandId = u64;

pub enum Command {
    Read(SentRead),
    Plan(Box<SentPlan>),
    Write(SentWrite),
    Feed(SentFeedRead),
    /// `HELLO 3`, `CLIENT TICKETS` or `CLIENT ABSENCES`. No fault excuses an error.
    Handshake,
    /// `MULTI`, or one of a block's writes. Its `EXEC` is a [`Command::Write`].
    Queued,
    /// An operator's command. It names no item, so its reply is not checked.
    Admin,
}

/// A command that has not been answered in full.
pub struct Sent {
    pub command_id: CommandId,
    pub command: Command,
    /// When its five seconds began: when it was sent, or when its follower was last seen to be paused or
    /// slow.
    pub since: Micros,
    /// The promise that a refusal would break, or `None` if the command may fail.
    pub must_succeed: Option<Promise>,
}

pub struct Connection {
    pub follower: NodeId,
    /// The follower's incarnation when the connection was opened.
    incarnation: u32,
    /// The commands that have no reply yet, oldest first.
    pub waiting: VecDeque<Sent>,
    /// The commands that have a reply which has not been checked, usually because it still holds tickets.
    partial: Vec<(Sent, PartialReply)>,
    /// The start of a reply whose end has not arrived.
    pub input: Vec<u8>,
    pub versions: ConnectionVersions,
    pub write_order: WriteOrder,
    /// The refusal that one of the open block's writes got, which its `EXEC` must then answer with `EXECABORT`.
    pub refusal_in_block: Option<Reply>,
}

impl Connection {
    pub fn new(follower: NodeId, world: &World) -> Connection {
        Connection {
            follower,
            incarnation: world.incarnation(follower),
            waiting: VecDeque::new(),
            partial: Vec::new(),
            input: Vec::new(),
            versions: ConnectionVersions::default(),
            write_order: WriteOrder::default(),
            refusal_in_block: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.partial.is_empty()
    }

    /// The commands that have not been answered in full, oldest first.
    pub fn unanswered(&mut self) -> impl Iterator<Item = &mut Sent> {
        self.partial.iter_mut().map(|(sent, _)| sent).chain(&mut self.waiting)
    }

    /// Matches a reply with the oldest waiting command, or a push with the ticket that it answers.
    pub fn receive(&mut self, reply: Reply) -> Checked {
        if let Reply::Push(parts) = &reply
            && let [_, ticket, answer] = &parts[..]
        {
            let is_held = self.partial.iter_mut().any(|(_, reply)| reply.fill_in(ticket, answer));
            check!(is_held, Promise::Answers, "nobody holds the ticket of {reply:?}");
            return Ok(());
        }
        let Some(sent) = self.waiting.pop_front() else {
            violated!(Promise::Answers, "nobody asked for {reply:?}")
        };
        let items = if let Command::Read(read) = &sent.command { read.read.items.len() } else { 1 };
        self.partial.push((sent, PartialReply::new(reply, items)));
        Ok(())
    }

    /// Takes a command whose reply is complete. No command is checked before an earlier write, because a read
    /// may be required to see that write.
    pub fn next_to_check(&mut self) -> Option<(Sent, Reply)> {
        for (place, (sent, reply)) in self.partial.iter_mut().enumerate() {
            match &mut sent.command {
                Command::Read(read) => read.note_own_writes(&self.versions),
                Command::Plan(plan) => plan.note_own_writes(&self.versions),
                _ => {}
            }
            if reply.is_whole() {
                let (sent, reply) = self.partial.remove(place);
                return Some((sent, reply.into_reply()));
            } else if matches!(sent.command, Command::Write(_)) {
                break;
            }
        }
        None
    }

    /// Checks the reply to a command that is part of a block. A follower that cannot read the catalog may refuse a
    /// write at once. The `EXECABORT` that must follow is then replaced by that refusal.
    pub fn note_block_reply(&mut self, command: &Command, reply: Reply) -> Checked<Reply> {
        match (command, reply.code()) {
            (Command::Queued, None) => {}
            (Command::Queued, Some("UNAVAILABLE" | "OVERLOADED")) => {
                self.refusal_in_block = Some(reply.clone())
            }
            (Command::Queued, Some(_)) => violated!(Promise::Answers, "a command of a block got {reply:?}"),
            (Command::Write(write), code) if write.is_block => {
                if let Some(refusal) = self.refusal_in_block.take() {
                    check!(
                        code == Some("EXECABORT"),
                        Promise::Blocks,
                        "after {refusal:?}, EXEC got {reply:?}"
                    );
                    return Ok(refusal);
                }
            }
            _ => {}
        }
        Ok(reply)
    }

    pub fn is_open(&self, world: &World) -> bool {
        world.is_running(self.follower) && world.incarnation(self.follower) == self.incarnation
    }
}

impl Sent {
    pub fn check_deadline(&self, follower: NodeId, world: &World) -> Checked {
        let command_id = self.command_id;
        let waited = world.now() - self.since;
        check!(
            waited <= ANSWER_WITHIN,
            Promise::Answers,
            "command {command_id} at {follower} waited {waited} us"
        );
        Ok(())
    }
}
