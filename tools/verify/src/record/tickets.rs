//! Reassembles the replies on a connection that uses tickets, and restores their order.
//!
//! On such a connection a follower may send a number (a ticket) in place of a reply, and push the real reply
//! later. A reply is recorded as answered once it and all earlier replies are complete. That time is never
//! earlier than the true time, which is all that the checkers rely on.

use std::collections::VecDeque;
use std::io;

use super::resp::Value::{self, Array, Number, Push, Text};

#[derive(Default)]
pub struct Tickets {
    /// For each command that has had no reply yet, whether it is a `READ`.
    sent: VecDeque<bool>,
    /// The replies that have not been returned yet, each with whether its command is a `READ`.
    replies: VecDeque<(Value, bool)>,
    /// How many tickets each reply contained when it arrived.
    counts: VecDeque<usize>,
}

impl Tickets {
    /// Records that a command was sent.
    pub fn expect_reply(&mut self, command: &[String]) {
        self.sent.push_back(command[0] == "READ");
    }

    /// Handles a value from the follower, which is either the next reply or a push that answers a ticket.
    pub fn receive(&mut self, value: Value) -> io::Result<()> {
        let Push(push) = value else {
            let is_read = self.sent.pop_front().ok_or_else(|| unexpected(&value))?;
            let mut reply = (value, is_read);
            self.counts.push_back(
                ticket_positions(&mut reply).iter().filter(|position| is_ticket(position)).count(),
            );
            self.replies.push_back(reply);
            return Ok(());
        };
        let [Text(kind), ticket @ Number(_), reply] = &push[..] else { return Err(unexpected(&push)) };
        if kind != "ticket" || is_ticket(reply) {
            return Err(unexpected(&push));
        }
        let position =
            self.replies.iter_mut().flat_map(ticket_positions).find(|position| *position == ticket);
        let Some(position) = position else { return Err(unexpected(&push)) };
        *position = reply.clone();
        Ok(())
    }

    /// Removes and returns the oldest reply, unless it still contains a ticket.
    pub fn next_complete(&mut self) -> Option<Value> {
        if ticket_positions(self.replies.front_mut()?).iter().any(is_ticket) {
            return None;
        }
        self.replies.pop_front().map(|(reply, _)| reply)
    }

    /// The number of tickets in the next reply. Call this once for each command, even if its reply never
    /// completes.
    pub fn next_count(&mut self) -> usize {
        self.counts.pop_front().unwrap_or(0)
    }
}

/// The positions that can hold a ticket: each item of a `READ`, or otherwise the whole reply.
fn ticket_positions(reply: &mut (Value, bool)) -> &mut [Value] {
    match reply {
        (Array(items), true) => items,
        (whole, _) => std::slice::from_mut(whole),
    }
}

fn is_ticket(value: &Value) -> bool {
    matches!(value, Number(_))
}

fn unexpected(value: &impl std::fmt::Debug) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("no command or ticket was waiting for {value:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(ticket: u64, reply: Value) -> Value {
        Push(vec![Text("ticket".into()), Number(ticket), reply])
    }

    fn after(commands: &[&str], replies: Vec<Value>) -> Tickets {
        let mut tickets = Tickets::default();
        commands.iter().for_each(|&name| tickets.expect_reply(&[name.into()]));
        replies.into_iter().for_each(|reply| tickets.receive(reply).unwrap());
        tickets
    }

    #[test]
    fn a_reply_waits_for_its_pushes_and_those_behind_it_wait_too() {
        let count = Array(vec![Number(7), Number(0)]);
        let mut tickets =
            after(&["READ", "LINK.COUNT"], vec![Array(vec![Value::Nil, Number(7)]), count.clone()]);
        assert_eq!(tickets.next_complete(), None);
        tickets.receive(push(7, count.clone())).unwrap();
        assert_eq!(tickets.next_complete(), Some(Array(vec![Value::Nil, count.clone()])));
        assert_eq!(tickets.next_complete(), Some(count));
        assert_eq!([tickets.next_count(), tickets.next_count()], [1, 0]);
    }

    #[test]
    fn a_ticket_that_is_answered_twice_or_was_never_given_is_an_error() {
        let mut tickets = after(&["OBJ.GET"], vec![Number(1), push(1, Value::Nil)]);
        assert!(tickets.receive(push(1, Value::Nil)).is_err());
        assert!(tickets.receive(push(2, Value::Nil)).is_err());
    }
}
