//! A follower answers whatever must wait with a ticket, and pushes its answer later. So on a shared
//! connection, one user's hits do not wait behind another's miss.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use redis::{PushInfo, PushKind, Value};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A caller that has not come for an answer by then has given up.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// Of one connection. None once that has broken.
pub struct Tickets(Mutex<Option<Counter>>);

struct Counter {
    /// Either the answer or its caller may come first, and leaves the other's end here.
    open: HashMap<i64, (Instant, End)>,
    swept_at: Instant,
}

enum End {
    Answer(Value),
    Caller(oneshot::Sender<Value>),
}

impl Tickets {
    pub fn new() -> Tickets {
        Tickets(Mutex::new(Some(Counter { open: HashMap::new(), swept_at: Instant::now() })))
    }

    pub fn hear(&self, push: PushInfo) {
        match (push.kind, <[Value; 2]>::try_from(push.data)) {
            (PushKind::Disconnection, _) => *self.counter() = None,
            (_, Ok([Value::Int(ticket), answer])) => self.meet(ticket, End::Answer(answer)),
            _ => {}
        }
    }

    /// Puts the answers in place of the tickets in a reply. Returns None if the connection breaks first.
    pub async fn redeem(&self, mut reply: Value, has_items: bool) -> Option<Value> {
        let items = match &mut reply {
            Value::Array(items) if has_items => items,
            whole => std::slice::from_mut(whole),
        };
        for item in items {
            let Value::Int(ticket) = *item else { continue };
            let (caller, answer) = oneshot::channel();
            self.meet(ticket, End::Caller(caller));
            *item = answer.await.ok()?;
        }
        Some(reply)
    }

    fn meet(&self, ticket: i64, end: End) {
        let (now, mut counter) = (Instant::now(), self.counter());
        let Some(Counter { open, swept_at }) = &mut *counter else { return };
        match (open.remove(&ticket), end) {
            (Some((_, End::Answer(answer))), End::Caller(caller))
            | (Some((_, End::Caller(caller))), End::Answer(answer)) => _ = caller.send(answer),
            (_, end) => _ = open.insert(ticket, (now, end)),
        }
        if now - *swept_at > KEPT_FOR {
            open.retain(|_, (since, _)| now - *since < KEPT_FOR);
            *swept_at = now;
        }
    }

    fn counter(&self) -> MutexGuard<'_, Option<Counter>> {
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
        tickets.hear(push(2, Value::Okay));
        let mut whole =
            Box::pin(tickets.redeem(Value::Array(vec![Value::Int(1), Value::Nil, Value::Int(2)]), true));
        assert_eq!((&mut whole).now_or_never(), None);
        tickets.hear(push(1, Value::Nil));
        assert_eq!(whole.now_or_never(), Some(Some(Value::Array(vec![Value::Nil, Value::Nil, Value::Okay]))));
    }

    #[test]
    fn a_broken_connection_ends_the_wait() {
        let (tickets, reply) = (Tickets::new(), || Value::Int(1));
        let mut before = Box::pin(tickets.redeem(reply(), false));
        assert_eq!((&mut before).now_or_never(), None);
        tickets.hear(PushInfo { kind: PushKind::Disconnection, data: Vec::new() });
        assert_eq!(
            (before.now_or_never(), tickets.redeem(reply(), false).now_or_never()),
            (Some(None), Some(None))
        );
    }
}
