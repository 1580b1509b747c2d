//! The builder for writes. Its type parameter ensures that a write offers only the options that its command takes.

mod batch;
mod block;
pub mod verb;

use std::marker::PhantomData;
use std::time::Duration;

use futures_util::future::BoxFuture;
use redis::{Cmd, ToRedisArgs};

pub use self::batch::WriteBatch;
pub use self::block::Block;
use crate::client::Client;
use crate::error::{Error, Result};
use crate::graph::{Id, Version};
use crate::pool::{Deadline, Failure, Pool, Target};
use crate::reply::parse;
use crate::session::Session;

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written<T> {
    /// The outcome, as the [`Client`] method that made the write describes it.
    pub result: T,
    /// The version that the write gave to the object, or to the list of `id1` and the link's type.
    pub version: Version,
}

/// A write that is sent when it is awaited. Writes that are awaited concurrently may take effect in any order.
#[must_use = "a write does nothing until it is awaited, or pushed to a block or a batch"]
pub struct Write<'a, V> {
    pool: &'a Pool,
    pending: PendingWrite,
    session: Option<&'a mut Session>,
    verb: PhantomData<V>,
}

impl<'a, V> Write<'a, V> {
    /// `id` only chooses the follower.
    pub(crate) fn new(client: &'a Client, id: Id, words: impl ToRedisArgs) -> Self {
        let mut command = Cmd::new();
        command.arg(words);
        let pending = PendingWrite { command, id, once: None, if_version: None, deadline: client.deadline };
        Write { pool: &client.pool, pending, session: None, verb: PhantomData }
    }

    /// Adds the write to those that the session's reads see.
    pub fn session(self, session: &'a mut Session) -> Self {
        Write { session: Some(session), ..self }
    }

    /// Sets the idempotency key, of 1 to 64 bytes. The same write with the same key takes effect only once within
    /// five minutes. Pass the id of your own request if that request may be repeated. The default key is random.
    pub fn once(mut self, key: impl Into<String>) -> Self {
        self.pending.once = Some(key.into());
        self
    }

    /// Sets the priority, as for [a read](crate::Read::priority). Unlike a read, a refused write is retried.
    pub fn priority(self, priority: u8) -> Self {
        self.option("PRIORITY", priority)
    }

    /// Fails with [`Error::Invalid`] if the shard has seen a higher number of the named fence. Liana's tools use this.
    #[doc(hidden)]
    pub fn fence(mut self, name_and_number: Option<(u64, u64)>) -> Self {
        self.pending.command.arg(name_and_number.map(|fence| ("FENCE", fence)));
        self
    }

    /// Hands the write over to a block or a batch. A block or batch updates only the session that it is sent with, so a
    /// write that has its own session is refused.
    fn into_pending(self) -> Result<PendingWrite> {
        if self.session.is_some() {
            return Err(Error::Invalid("pass the session to `commit` or `send`, not to each write".into()));
        }
        Ok(self.pending)
    }

    fn option(mut self, name: &str, value: impl ToRedisArgs) -> Self {
        self.pending.command.arg(name).arg(value);
        self
    }
}

impl Write<'_, verb::AddObject> {
    /// Purges the object once this time has passed, rounded up to a millisecond. It is not for a bare new id.
    pub fn ttl(self, ttl: Duration) -> Self {
        self.option("TTL", ttl.as_nanos().div_ceil(1_000_000).to_string())
    }

    /// The region that will order the object's writes. The default is the client's own.
    pub fn home(self, region: &str) -> Self {
        self.option("HOME", region)
    }

    /// Puts the object on the same shard as this id.
    pub fn near(self, id: Id) -> Self {
        self.option("NEAR", id)
    }
}

impl Write<'_, verb::EditObject> {
    /// Purges the object once this time has passed, rounded up to a millisecond. It is only for a put.
    pub fn ttl(self, ttl: Duration) -> Self {
        self.option("TTL", ttl.as_nanos().div_ceil(1_000_000).to_string())
    }

    /// Fails with [`Error::Conflict`] unless the object is at this version. An absent object is at version 0.
    pub fn if_version(mut self, version: Version) -> Self {
        self.pending.if_version = Some(version);
        self
    }
}

impl Write<'_, verb::AddLink> {
    /// Sets the link's time, by which its list is sorted. The default is the current Unix time in milliseconds.
    pub fn time(self, time: u64) -> Self {
        self.option("TIME", time)
    }

    /// Sets the link's data, which is empty by default.
    pub fn data(self, data: impl AsRef<[u8]>) -> Self {
        self.option("DATA", data.as_ref())
    }

    /// Leaves a link that exists as it is.
    pub fn if_absent(mut self) -> Self {
        self.pending.command.arg("NX");
        self
    }

    /// Then deletes up to 16 of the list's last links, until it has this many (1 to 10,000). The type must have no inverse.
    pub fn keep(self, links: u64) -> Self {
        self.option("KEEP", links)
    }

    /// Fails with [`Error::Conflict`] if the link is new, and the list has this many already.
    pub fn limit(self, links: u64) -> Self {
        self.option("LIMIT", links)
    }

    /// Fails with [`Error::Conflict`] unless the link and its inverse have these digests. Liana's tools use this.
    #[doc(hidden)]
    pub fn if_link(self, [link, inverse]: [u64; 2]) -> Self {
        self.option("IFLINK", (link, inverse))
    }
}

impl<'a, V: verb::Verb> IntoFuture for Write<'a, V> {
    type Output = Result<Written<V::Result>>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Write { pool, pending, session, .. } = self;
        Box::pin(async move {
            let (result, version, token) = pending.send(pool, session.as_deref()).await?;
            if let Some(session) = session {
                session.token = token;
            }
            Ok(Written { result: V::result(result), version })
        })
    }
}

/// A write's reply: its result, its version and its token.
type WriteReply = (u64, Version, String);

/// A write that has not been sent, whatever its kind.
struct PendingWrite {
    /// The command, without the options that the other fields hold.
    command: Cmd,
    id: Id,
    once: Option<String>,
    if_version: Option<Version>,
    deadline: Deadline,
}

impl PendingWrite {
    async fn send(self, pool: &Pool, session: Option<&Session>) -> Result<WriteReply> {
        let PendingWrite { mut command, id, once, if_version, deadline } = self;
        let once = once.unwrap_or_else(random_key);
        append_options(&mut command, if_version, session.map_or("", Session::as_str));
        command.arg("ONCE").arg(&once);
        let answer = pool
            .send_write(session.map(|it| &it.unanswered), Target::of_write(id, deadline), (&command).into())
            .await;
        parse(answer.map_err(|failure| final_error(failure, once, if_version))?.reply)
    }
}

fn append_options(command: &mut Cmd, if_version: Option<Version>, token: &str) {
    command.arg(if_version.map(|version| ("IFVERSION", version)));
    // Always send a token, even an empty one. Otherwise the shared connection would act as one session for all users.
    command.arg("SESSION").arg(token);
}

fn random_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Chooses the error to report. The last error describes only the last attempt, and an earlier attempt with an
/// unknown outcome may still take effect. The exception is a conflict over a version other than 0: an object never
/// returns to such a version, so no attempt can succeed any more.
fn final_error(
    Failure { error, has_unknown_attempt }: Failure,
    once: String,
    if_version: Option<Version>,
) -> Error {
    match error {
        Error::Conflict(_) if if_version.is_some_and(|version| version != 0) => error,
        Error::Unknown { reason, .. } => Error::Unknown { reason, once },
        _ if has_unknown_attempt => Error::Unknown { reason: error.to_string(), once },
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_unknown_attempt(error: Error, if_version: Option<Version>) -> Error {
        final_error(Failure { error, has_unknown_attempt: true }, "key".into(), if_version)
    }

    #[test]
    fn a_refused_retry_does_not_settle_the_first_attempt() {
        let error = after_unknown_attempt(Error::Unavailable("no leader".into()), None);
        assert_eq!(error, Error::Unknown { reason: "no leader".into(), once: "key".into() });
    }

    #[test]
    fn a_conflict_settles_it_unless_the_object_could_be_absent_again() {
        assert!(matches!(after_unknown_attempt(Error::Conflict(String::new()), Some(7)), Error::Conflict(_)));
        assert!(matches!(
            after_unknown_attempt(Error::Conflict(String::new()), Some(0)),
            Error::Unknown { .. }
        ));
    }
}
