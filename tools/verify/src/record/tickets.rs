//! Puts the replies of a connection that takes tickets together again, and back in order.
//!
//! A reply counts as given when it and all before it are whole. That is never earlier than the truth, which is all
//! that the checks need.

use std::collections::VecDeque;
use std::io;

use super::resp::Value::{self, Array, Number, Push, Text};

#[derive(Default)]
pub struct Tickets {
    /// For each command that has had no reply at all, whether it is a `READ`.
    sent: VecDeque<bool>,
    replies: VecDeque<(Value, bool)>,
    /// How many tickets stood in each reply when it came.
    counts: VecDeque<usize>,
}

impl Tickets {
    pub fn note(&mut self, command: &[String]) {
        self.sent.push_back(command[0] == "READ");
    }

    pub fn take(&mut self, value: Value) -> io::Result<()> {
        let Push(push) = value else {
            let is_read = self.sent.pop_front().ok_or_else(|| unasked(&value))?;
            let mut reply = (value, is_read);
            self.counts.push_back(places(&mut reply).iter().filter(|place| is_ticket(place)).count());
            self.replies.push_back(reply);
            return Ok(());
        };
        let [Text(kind), ticket @ Number(_), reply] = &push[..] else { return Err(unasked(&push)) };
        let place = self.replies.iter_mut().flat_map(places).find(|place| *place == ticket);
        *place.filter(|_| kind == "ticket" && !is_ticket(reply)).ok_or_else(|| unasked(&push))? =
            reply.clone();
        Ok(())
    }

    pub fn next_whole(&mut self) -> Option<Value> {
        let is_whole = !places(self.replies.front_mut()?).iter().any(is_ticket);
        is_whole.then(|| self.replies.pop_front()).flatten().map(|(reply, _)| reply)
    }

    /// To be taken once for each command, whether or not its reply became whole.
    pub fn next_count(&mut self) -> usize {
        self.counts.pop_front().unwrap_or(0)
    }
}

/// Where a ticket may stand: for a whole reply, or for an item of a `READ`.
fn places(reply: &mut (Value, bool)) -> &mut [Value] {
    match reply {
        (Array(items), true) => items,
        (whole, _) => std::slice::from_mut(whole),
    }
}

fn is_ticket(value: &Value) -> bool {
    matches!(value, Number(_))
}

fn unasked(value: &impl std::fmt::Debug) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("nothing was waiting for {value:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(ticket: u64, reply: Value) -> Value {
        Push(vec![Text("ticket".into()), Number(ticket), reply])
    }

    fn after(commands: &[&str], replies: Vec<Value>) -> Tickets {
        let mut tickets = Tickets::default();
        commands.iter().for_each(|&name| tickets.note(&[name.into()]));
        replies.into_iter().for_each(|reply| tickets.take(reply).unwrap());
        tickets
    }

    #[test]
    fn a_reply_waits_for_its_pushes_and_those_behind_it_wait_too() {
        let count = Array(vec![Number(7), Number(0)]);
        let mut tickets =
            after(&["READ", "LINK.COUNT"], vec![Array(vec![Value::Nil, Number(7)]), count.clone()]);
        assert_eq!(tickets.next_whole(), None);
        tickets.take(push(7, count.clone())).unwrap();
        assert_eq!(tickets.next_whole(), Some(Array(vec![Value::Nil, count.clone()])));
        assert_eq!(tickets.next_whole(), Some(count));
        assert_eq!([tickets.next_count(), tickets.next_count()], [1, 0]);
    }

    #[test]
    fn a_ticket_that_is_answered_twice_or_was_never_given_is_garbled() {
        let mut tickets = after(&["OBJ.GET"], vec![Number(1), push(1, Value::Nil)]);
        assert!(tickets.take(push(1, Value::Nil)).is_err());
        assert!(tickets.take(push(2, Value::Nil)).is_err());
    }
}
