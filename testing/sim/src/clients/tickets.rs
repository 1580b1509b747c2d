//! Assembles a reply that was sent with tickets.
//!
//! A follower may send a ticket, which is an integer, in place of an item's answer. The answer follows later
//! in a push that names the ticket.

use liana_protocol::resp::Value as Reply;

/// A reply, split into the answers to its items. Some of the answers may still be tickets.
pub struct PartialReply {
    items: Vec<Reply>,
    /// Whether the reply is one value, and not an array of answers.
    is_single: bool,
}

impl PartialReply {
    /// `items` is the number of items that the command named.
    pub fn new(reply: Reply, items: usize) -> PartialReply {
        match reply {
            Reply::Array(answers) if items > 1 => PartialReply { items: answers, is_single: false },
            single => PartialReply { items: vec![single], is_single: true },
        }
    }

    /// Replaces the ticket with its answer. Returns false if this reply does not hold the ticket.
    pub fn fill_in(&mut self, ticket: &Reply, answer: &Reply) -> bool {
        let Some(item) = self.items.iter_mut().find(|item| *item == ticket) else { return false };
        *item = answer.clone();
        true
    }

    pub fn is_whole(&self) -> bool {
        !self.items.iter().any(|item| matches!(item, Reply::Integer(_)))
    }

    pub fn into_reply(mut self) -> Reply {
        if self.is_single { self.items.remove(0) } else { Reply::Array(self.items) }
    }
}
