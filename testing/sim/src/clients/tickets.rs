//! Replies in which some items are tickets, until the pushes that answer those have come.

use super::resp::Reply;

/// A reply, as the answers to its items.
pub struct PartialReply {
    items: Vec<Reply>,
    /// A lone item's answer is not in an array.
    is_lone: bool,
}

impl PartialReply {
    /// `items` is how many the command named.
    pub fn new(reply: Reply, items: usize) -> PartialReply {
        match reply {
            Reply::Array(answers) if items > 1 => PartialReply { items: answers, is_lone: false },
            lone => PartialReply { items: vec![lone], is_lone: true },
        }
    }

    /// Returns whether it held the ticket.
    pub fn fill_in(&mut self, ticket: &Reply, answer: &Reply) -> bool {
        self.items.iter_mut().find(|held| *held == ticket).map(|held| *held = answer.clone()).is_some()
    }

    pub fn is_whole(&self) -> bool {
        !self.items.iter().any(|item| matches!(item, Reply::Integer(_)))
    }

    pub fn into_reply(mut self) -> Reply {
        if self.is_lone { self.items.remove(0) } else { Reply::Array(self.items) }
    }
}
