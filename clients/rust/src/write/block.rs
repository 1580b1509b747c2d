//! Atomic blocks of writes, which are sent between `MULTI` and `EXEC`.

use redis::{Pipeline, Value};

use super::{PendingWrite, Write, WriteReply, Written, append_options, final_error, random_key};
use crate::client::Client;
use crate::error::{Error, Result};
use crate::pool::{Command, Target, earlier};
use crate::reply::parse;
use crate::session::Session;

/// Up to 1,000 writes and 4 MiB, on any shards, that take effect all together or not at all.
///
/// [`Client::transaction`] makes an isolated one, and [`Client::block`] a plain one. Neither can clear or purge.
///
/// ```no_run
/// # async fn post(client: liana_client::Client, mut session: liana_client::Session) -> liana_client::Result<()> {
/// let post = client.new_id().await?.result;
/// let mut block = client.transaction();
/// block.push(client.put_object(post, "post", "hello"));
/// block.push(client.add_link(7, "posted", post));
/// block.commit(&mut session).await?;
/// # Ok(()) }
/// ```
#[must_use = "a block does nothing until it is committed"]
pub struct Block<'a> {
    client: &'a Client,
    writes: Vec<Result<PendingWrite>>,
    once: Option<String>,
    is_isolated: bool,
}

impl<'a> Block<'a> {
    pub(crate) fn new(client: &'a Client, is_isolated: bool) -> Self {
        Block { client, writes: Vec::new(), once: None, is_isolated }
    }

    /// Appends a write. If the write has a session or a key of its own, the block fails with [`Error::Invalid`].
    pub fn push<V>(&mut self, write: Write<'_, V>) {
        if write.pending.once.is_some() {
            self.writes.push(Err(Error::Invalid("give the key to the block, not to its writes".into())));
        } else {
            self.writes.push(write.into_pending());
        }
    }

    /// Sets the idempotency key of the whole block, as [`Write::once`] does for one write. After [`Error::Unknown`],
    /// set the error's key and commit again.
    pub fn once(self, key: impl Into<String>) -> Self {
        Block { once: Some(key.into()), ..self }
    }

    /// Sends the block, and adds it to the writes that the session's reads see. Returns each write's result as a
    /// number, in order: an id, a time, or 1 for true and 0 for false. An error applies to the whole block.
    pub async fn commit(&self, session: &mut Session) -> Result<Vec<Written<u64>>> {
        let writes = self.writes.iter().map(|write| write.as_ref().map_err(Error::clone));
        let writes = writes.collect::<Result<Vec<_>>>()?;
        let Some(first) = writes.first() else { return Ok(Vec::new()) };
        let once = self.once.clone().unwrap_or_else(random_key);
        let commands = commands(&writes, session.as_str(), &once, self.is_isolated);
        let deadline = writes.iter().map(|write| write.deadline).fold(self.client.deadline, earlier);
        let answer = self
            .client
            .pool
            .send_write(
                Some(&session.unanswered),
                Target::of_write(first.id, deadline),
                Command::Block(&commands),
            )
            .await;
        let reply = answer.map_err(|failure| final_error(failure, once, None))?.reply;
        let mut results = Vec::with_capacity(writes.len());
        for reply in parse::<Vec<Value>>(reply)? {
            let (result, version, token): WriteReply = parse(reply)?;
            session.token = token;
            results.push(Written { result, version });
        }
        Ok(results)
    }
}

/// The first write carries the token, the key and `ISOLATED` for the whole block.
fn commands(writes: &[&PendingWrite], token: &str, once: &str, is_isolated: bool) -> Pipeline {
    let mut commands = Pipeline::with_capacity(writes.len() + 2);
    commands.cmd("MULTI");
    for (index, write) in writes.iter().enumerate() {
        let mut command = write.command.clone();
        if index == 0 {
            command.arg(is_isolated.then_some("ISOLATED"));
            append_options(command.arg("ONCE").arg(once), write.if_version, token);
        } else {
            append_options(&mut command, write.if_version, "");
        }
        commands.add_command(command);
    }
    commands.cmd("EXEC");
    commands
}
