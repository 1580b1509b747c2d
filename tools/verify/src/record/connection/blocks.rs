//! Sends a block, and records each of its writes as an operation of its own.

use super::{Connection, RECONNECT_PAUSE, Request, Token};
use crate::history::{Exchange, Failure, Operation, OperationId, Write};
use crate::record::commands::args;
use crate::record::replies;
use crate::record::resp::Value;

impl Connection {
    /// Sends the writes between `MULTI` and `EXEC`. If the block fails, every write is recorded with that failure. If
    /// the follower cannot be reached, the result is empty.
    pub async fn block(&mut self, writes: &[Write], token: Option<&Token>) -> Vec<Operation> {
        let Some((connection, mut socket)) = self.take_socket().await else {
            tokio::time::sleep(RECONNECT_PAUSE).await;
            return Vec::new();
        };
        let recorder = &self.recorder;
        let mut commands = vec![args!["MULTI"]];
        for write in writes {
            commands.push(Request::Write(write.clone(), token.cloned()).args(recorder.clock.unix));
        }
        commands.push(args!["EXEC"]);
        let ids: Vec<OperationId> = writes.iter().map(|_| recorder.unique()).collect();

        let sent = recorder.clock.now();
        socket.send(&commands).await;
        let mut queued: Vec<Result<Value, Failure>> = Vec::new();
        for _ in 0..=writes.len() {
            queued.push(socket.receive().await);
        }
        let (reply, tickets) = socket.receive_counted().await;
        let during = sent..recorder.clock.now();

        let outcomes = replies::acks_of_block(queued, reply);
        let mut operations = Vec::new();
        for ((id, write), outcome) in ids.into_iter().zip(writes).zip(outcomes) {
            let operation =
                self.new_operation(id, connection, during.clone(), Exchange::Write(write.clone(), outcome));
            operations.push(Operation { session: token.map(|token| token.writes.clone()), ..operation });
        }
        operations[0].tickets = tickets;
        recorder.operations().extend(operations.iter().cloned());
        if !socket.has_failed() {
            self.socket = Some((connection, socket));
        }
        operations
    }
}
