//! Batches of independent writes, which share one round trip and one session.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::join_all;

use super::{PendingWrite, Write, Written};
use crate::client::Client;
use crate::error::Result;
use crate::graph::Id;
use crate::pool::timeouts::MERGE_GRACE;
use crate::pool::{Command, ConnectionKind, Target, earlier};
use crate::reply::parse;
use crate::session::Session;

/// A batch is sent in rounds of several windows. A window has at most this many writes, whose tokens are merged together.
const WINDOW_WRITES: usize = 1000;
const FIRST_WINDOWS: usize = 4;
const MAX_WINDOWS: usize = 16;
const ROUND_BYTES: usize = 8 << 20;
/// A round has the windows that the cluster, at its last pace, saves in this time. More might wait until they timed out.
const ROUND_TIME: Duration = Duration::from_millis(2500);

/// Any number of writes that succeed or fail each by itself, in any order.
///
/// ```no_run
/// # async fn like(client: liana_client::Client, mut session: liana_client::Session) -> liana_client::Result<()> {
/// let mut batch = client.batch();
/// for post in 100..120 {
///     batch.push(client.add_link(7, "likes", post));
/// }
/// for result in batch.send(&mut session).await {
///     result?;
/// }
/// # Ok(()) }
/// ```
#[must_use = "a batch does nothing until it is sent"]
pub struct WriteBatch<'a> {
    client: &'a Client,
    writes: Vec<Result<PendingWrite>>,
}

impl<'a> WriteBatch<'a> {
    pub(crate) fn new(client: &'a Client) -> Self {
        WriteBatch { client, writes: Vec::new() }
    }

    /// Appends a write. If the write has a session of its own, it fails with [`Error::Invalid`](crate::Error::Invalid).
    pub fn push<V>(&mut self, write: Write<'_, V>) {
        let limit = |write: PendingWrite| PendingWrite {
            deadline: earlier(write.deadline, self.client.deadline),
            ..write
        };
        self.writes.push(write.into_pending().map(limit));
    }

    /// Sends the writes together, and adds those that succeed to the writes that the session's reads see. Returns
    /// each write's error or result, in order. A result is a number: an id, a count, a time, or 1 for true and 0 for false.
    #[must_use = "any of the writes may have failed"]
    pub async fn send(self, session: &mut Session) -> Vec<Result<Written<u64>>> {
        let pool = &*self.client.pool;
        let mut results = Vec::with_capacity(self.writes.len());
        let mut writes = self.writes.into_iter();
        let mut windows = FIRST_WINDOWS;
        while writes.len() > 0 {
            let (sender, began) = (Some(&*session), Instant::now());
            let length = round_length(writes.as_slice(), windows);
            let ids = Vec::from_iter(
                writes.as_slice()[..length].iter().map(|it| it.as_ref().map_or(0, |it| it.id)),
            );
            let sent =
                writes.by_ref().take(length).map(|write| async move { write?.send(pool, sender).await });
            let replies = join_all(sent).await;
            let affordable = length as f64 * ROUND_TIME.div_duration_f64(began.elapsed());
            windows = (affordable as usize / WINDOW_WRITES).clamp(1, MAX_WINDOWS);
            for (index, window) in replies.chunks(WINDOW_WRITES).enumerate() {
                // The follower of a write that was saved is known to answer.
                let Some(saved) = window.iter().position(Result::is_ok) else { continue };
                let mut tokens: BTreeSet<_> =
                    window.iter().flatten().map(|(_, _, token)| token.clone()).collect();
                // These writes were sent without the tokens of the round's earlier windows.
                if index > 0 && !session.token.is_empty() {
                    tokens.insert(session.token.clone());
                }
                adopt_tokens(
                    self.client,
                    ids[index * WINDOW_WRITES + saved],
                    session,
                    Vec::from_iter(tokens),
                )
                .await;
            }
            results.extend(
                replies
                    .into_iter()
                    .map(|reply| reply.map(|(result, version, _)| Written { result, version })),
            );
        }
        results
    }
}

/// How many of these writes are sent next.
fn round_length(writes: &[Result<PendingWrite>], windows: usize) -> usize {
    let mut bytes = 0;
    let has_room = |write: &&Result<PendingWrite>| {
        let has_room = bytes < ROUND_BYTES;
        bytes += write.as_ref().map_or(0, |write| Command::from(&write.command).size());
        has_room
    };
    writes.iter().take(windows * WINDOW_WRITES).take_while(has_room).count()
}

/// The writes of a batch each return a token that lacks the others. A follower merges them, and needs no other node.
async fn adopt_tokens(client: &Client, id: Id, session: &mut Session, tokens: Vec<String>) {
    // The concatenated tokens cover the same writes, but may be too long to use. So the session gets them only if no
    // follower answers, and not if this future is dropped meanwhile.
    let mut token = tokens.join(".");
    if tokens.len() > 1 {
        let mut command = redis::cmd("SESSION.MERGE");
        command.arg(tokens);
        let deadline = client.deadline.map(|deadline| deadline.max(Instant::now().into()) + MERGE_GRACE);
        let answer =
            client.pool.send_idempotent(ConnectionKind::Writes, Target::by(id, deadline), &command).await;
        if let Ok(merged) = answer.and_then(|answer| parse(answer.reply)) {
            token = merged;
        }
    }
    session.token = token;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_ends_at_its_limit_of_writes_or_of_bytes() {
        let writes = |count: usize, bytes: usize| {
            let command = redis::cmd("OBJ.UPDATE").arg(1).arg(vec![0u8; bytes]).take();
            let write = |_| {
                Ok(PendingWrite {
                    command: command.clone(),
                    id: 1,
                    once: None,
                    if_version: None,
                    deadline: None,
                })
            };
            round_length(&Vec::from_iter((0..count).map(write)), 1)
        };
        assert_eq!([writes(1500, 10), writes(20, 1 << 20), writes(2, 9 << 20)], [1000, 8, 1]);
    }
}
