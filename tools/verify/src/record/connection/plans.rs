//! Sends a plan, and records each of its rounds as a read of its own.

use super::{Connection, RECONNECT_PAUSE, Token};
use crate::history::{Exchange, Operation, Purpose, Read};
use crate::record::commands::args;
use crate::record::plan::{Plan, ROUNDS};
use crate::record::resp::Value;

impl Connection {
    /// Nothing is recorded if the follower cannot be reached, or is of a release that has no plans.
    pub async fn plan(&mut self, plan: &Plan, token: Option<&Token>) {
        let Some((connection, mut socket)) = self.take_socket().await else {
            return tokio::time::sleep(RECONNECT_PAUSE).await;
        };
        let recorder = &self.recorder;
        let mut command = plan.args();
        command.extend(token.into_iter().flat_map(|token| args!["SESSION", token.text]));
        let ids = [(); ROUNDS].map(|()| recorder.unique());

        let sent = recorder.clock.now();
        socket.send(&[command]).await;
        let (reply, mut tickets) = socket.receive_counted().await;
        let during = sent..recorder.clock.now();

        let is_unknown = matches!(&reply, Ok(Value::Error(text)) if text.starts_with("ERR unknown command"));
        for (id, (queries, answers)) in ids.into_iter().zip(plan.rounds(reply)).filter(|_| !is_unknown) {
            let exchange = Exchange::Read(Read { queries, freshness: plan.freshness }, answers);
            recorder.operations().push_back(Operation {
                purpose: Purpose::Plan,
                session: token.map(|token| token.writes.clone()),
                tickets: std::mem::take(&mut tickets),
                ..self.new_operation(id, connection, during.clone(), exchange)
            });
        }
        if !socket.has_failed() {
            self.socket = Some((connection, socket));
        }
    }
}
