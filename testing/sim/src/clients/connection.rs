//! One connection to a follower, and the commands that wait on it.

use std::collections::VecDeque;

use liana_model::NodeId;

use super::reads::{ConnectionVersions, SentRead};
use super::resp::Reply;
use super::tickets::PartialReply;
use super::writes::{SentWrite, WriteOrder};
use crate::time::{Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::World;

const ANSWER_WITHIN: Micros = 5 * SECOND;

/// Names a command that was sent.
pub type CommandId = u64;

pub enum Command {
    Read(SentRead),
    Write(SentWrite),
    /// Either command by which a connection comes to take tickets. No fault excuses an error.
    Handshake,
    /// An operator's. It names no item, so there is nothing to check.
    Admin,
}

pub struct Sent {
    pub command_id: CommandId,
    pub command: Command,
    /// When it was sent, or its follower was last seen to be hindered.
    pub since: Micros,
    /// The promise that a failure would break.
    pub must_succeed: Option<Promise>,
}

pub struct Connection {
    pub follower: NodeId,
    incarnation: u32,
    pub waiting: VecDeque<Sent>,
    /// Those that have a reply, but not yet the answers to its tickets.
    partial: Vec<(Sent, PartialReply)>,
    /// The start of a reply, whose end is still to come.
    pub input: Vec<u8>,
    pub versions: ConnectionVersions,
    pub write_order: WriteOrder,
}

impl Connection {
    pub fn new(follower: NodeId, world: &World) -> Connection {
        let (waiting, partial, input, versions, write_order) = Default::default();
        Connection {
            follower,
            incarnation: world.incarnation(follower),
            waiting,
            partial,
            input,
            versions,
            write_order,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.partial.is_empty()
    }

    /// Oldest first.
    pub fn unanswered(&mut self) -> impl Iterator<Item = &mut Sent> {
        self.partial.iter_mut().map(|(sent, _)| sent).chain(&mut self.waiting)
    }

    /// Takes a reply or a push.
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

    /// A command that has its whole reply. None passes an unanswered write, which may be owed to it.
    pub fn next_to_check(&mut self) -> Option<(Sent, Reply)> {
        for (place, (sent, reply)) in self.partial.iter_mut().enumerate() {
            if let Command::Read(read) = &mut sent.command {
                read.note_own_writes(&self.versions);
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

    pub fn is_open(&self, world: &World) -> bool {
        world.is_running(self.follower) && world.incarnation(self.follower) == self.incarnation
    }
}

impl Sent {
    pub fn check_deadline(&self, follower: NodeId, world: &World) -> Checked {
        let (command_id, waited) = (self.command_id, world.now() - self.since);
        check!(
            waited <= ANSWER_WITHIN,
            Promise::Answers,
            "command {command_id} at {follower} waited {waited} us"
        );
        Ok(())
    }
}
