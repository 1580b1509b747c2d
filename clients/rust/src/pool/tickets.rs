//! Matches pushed answers with the callers that hold their tickets.
//!
//! A follower replies to anything that must wait with a ticket, and pushes the answer later. So on a shared
//! connection, one user's hits do not wait behind another user's miss.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use redis::{PushInfo, PushKind, Value};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::timeouts::TICKET_LIFETIME;

/// The open tickets of one connection. It holds `None` once the connection has broken.
pub struct Tickets(Mutex<Option<OpenTickets>>);

struct OpenTickets {
    /// Either the answer or its caller may arrive first, and then waits here for the other.
    open: HashMap<i64, (Instant, Arrival)>,
    swept_at: Instant,
}

enum Arrival {
    Answer(Value),
    Caller(oneshot::Sender<Value>),
}

impl Tickets {
    pub fn new() -> Tickets {
        Tickets(Mutex::new(Some(OpenTickets { open: HashMap::new(), swept_at: Instant::now() })))
    }

    pub fn handle_push(&self, push: PushInfo) {
        match (push.kind, <[Value; 2]>::try_from(push.data)) {
            (PushKind::Disconnection, _) => *self.state() = None,
            (_, Ok([Value::Int(ticket), answer])) => self.rendezvous(ticket, Arrival::Answer(answer)),
            _ => {}
        }
    }

    /// Replaces the tickets in a reply with their answers. Returns `None` if the connection breaks first.
    pub async fn redeem(&self, mut reply: Value, has_items: bool) -> Option<Value> {
        let items = match &mut reply {
            Value::Array(items) if has_items => items,
            whole => std::slice::from_mut(whole),
        };
        for item in items {
            let Value::Int(ticket) = *item else { continue };
            let (caller, answer) = oneshot::channel();
            self.rendezvous(ticket, Arrival::Caller(caller));
            *item = answer.await.ok()?;
        }
        Some(reply)
    }

    /// Delivers the answer if both the answer and its caller have now arrived. Otherwise stores the first of them.
    fn rendezvous(&self, ticket: i64, arrival: Arrival) {
        let now = Instant::now();
        let mut state = self.state();
        let Some(OpenTickets { open, swept_at }) = &mut *state else { return };
        match (open.remove(&ticket), arrival) {
            (Some((_, Arrival::Answer(answer))), Arrival::Caller(caller))
            | (Some((_, Arrival::Caller(caller))), Arrival::Answer(answer)) => _ = caller.send(answer),
            (_, arrival) => _ = open.insert(ticket, (now, arrival)),
        }
        if now - *swept_at > TICKET_LIFETIME {
            open.retain(|_, (since, _)| now - *since < TICKET_LIFETIME);
            *swept_at = now;
        }
    }

    fn state(&self) -> MutexGuard<'_, Option<OpenTickets>> {
        self.0.lock().expect("nothing panics while holding it")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn push(ticket: i64, answer: Value) -> PushInfo {
        PushInfo { kind: PushKind::Other("ticket".into()), data: vec![Value::Int(ticket), answer] }
    }

    #[test]
    fn an_answer_may_come_before_its_caller_or_after() {
        let tickets = Tickets::new();
        tickets.handle_push(push(2, Value::Okay));
        let mut whole =
            Box::pin(tickets.redeem(Value::Array(vec![Value::Int(1), Value::Nil, Value::Int(2)]), true));
        assert_eq!((&mut whole).now_or_never(), None);
        tickets.handle_push(push(1, Value::Nil));
        assert_eq!(whole.now_or_never(), Some(Some(Value::Array(vec![Value::Nil, Value::Nil, Value::Okay]))));
    }

    #[test]
    fn a_broken_connection_ends_the_wait() {
        let (tickets, reply) = (Tickets::new(), || Value::Int(1));
        let mut before = Box::pin(tickets.redeem(reply(), false));
        assert_eq!((&mut before).now_or_never(), None);
        tickets.handle_push(PushInfo { kind: PushKind::Disconnection, data: Vec::new() });
        assert_eq!(
            (before.now_or_never(), tickets.redeem(reply(), false).now_or_never()),
            (Some(None), Some(None))
        );
    }
}
