//! Brings a near replica that has lost power back to where it was.
//!
//! It syncs its log, but not how much of it was committed. So it restarts a moment behind its followers, and in a region
//! that is cut off, nobody else could tell it more. Until it is level it can give them no stream.

use liana_graph::cluster::LogPosition;
use liana_graph::history::Position;
use liana_graph::{NodeId, Version};
use liana_wire::peer::{Links, Message};

use super::Source;

/// The furthest that a near replica has said it had come: its watermark, and the entry that it had applied.
#[derive(Clone, Copy, Default)]
pub struct Reminder {
    watermark: Version,
    committed: LogPosition,
}

impl Source {
    pub fn seen(&self) -> Position {
        self.seen
    }

    pub fn note_applied(&mut self, replica: NodeId, watermark: Version, position: Position) {
        if (position.history, position.version) > (self.seen.history, self.seen.version) {
            self.seen = position;
        }
        if watermark > self.reminder.watermark && self.has_near(replica) {
            self.reminder = Reminder { watermark, committed: position.entry };
        }
    }

    pub fn remind(&self, replica: NodeId, offered: Version, links: &mut Links) {
        let Reminder { watermark, committed } = self.reminder;
        if offered < watermark && self.has_near(replica) {
            links.send(replica, &Message::Remind { shard: self.shard, committed });
        }
    }

    fn has_near(&self, replica: NodeId) -> bool {
        self.near().iter().any(|near| near.node == replica)
    }
}
