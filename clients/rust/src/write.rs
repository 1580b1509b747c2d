//! The builder for writes. Its type parameter ensures that a write offers only the options that its command takes.

use std::marker::PhantomData;

use futures_util::future::BoxFuture;
use redis::{Cmd, ToRedisArgs};

use crate::error::{Error, Result};
use crate::graph::{Id, Version};
use crate::pool::{ConnectionKind, Failure, Pool};
use crate::reply::parse;
use crate::session::Session;

/// The kinds of [`Write`].
pub mod verb {
    /// A write that creates an object with a new id.
    pub struct AddObject;
    /// A write that replaces, changes or deletes the object of a given id.
    pub struct EditObject;
    /// A write that adds or replaces a link.
    pub struct AddLink;
    /// A write that deletes or retypes a link.
    pub struct EditLink;

    /// Determines the result of a kind of write.
    pub trait Verb: Send + 'static {
        /// The new id for [`AddObject`], and a `bool` for the others.
        type Result;

        #[doc(hidden)]
        fn result(number: u64) -> Self::Result;
    }

    impl Verb for AddObject {
        type Result = crate::graph::Id;

        fn result(id: u64) -> Self::Result {
            id
        }
    }

    macro_rules! impl_boolean_verb {
        ($($verb:ident),+) => {$(
            impl Verb for $verb {
                type Result = bool;

                fn result(number: u64) -> bool {
                    number != 0
                }
            }
        )+};
    }

    impl_boolean_verb!(EditObject, AddLink, EditLink);
}

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written<T> {
    /// The outcome, as the [`Client`](crate::Client) method that made the write describes it.
    pub result: T,
    /// The version that the write gave to the object, or to the list of `id1` and the link's type.
    pub version: Version,
}

/// A write that is sent when it is awaited. Writes that are awaited concurrently may take effect in any order.
#[must_use = "a write does nothing until it is awaited"]
pub struct Write<'a, V> {
    pool: &'a Pool,
    command: Cmd,
    id: Id,
    session: Option<&'a mut Session>,
    once: Option<String>,
    if_version: Option<Version>,
    verb: PhantomData<V>,
}

impl<'a, V> Write<'a, V> {
    /// `id` only chooses the follower.
    pub(crate) fn new(pool: &'a Pool, id: Id, words: impl ToRedisArgs) -> Self {
        let mut command = Cmd::new();
        command.arg(words);
        Write { pool, command, id, session: None, once: None, if_version: None, verb: PhantomData }
    }

    /// Adds the write to those that the session's reads see.
    pub fn session(self, session: &'a mut Session) -> Self {
        Write { session: Some(session), ..self }
    }

    /// Sets the idempotency key, of 1 to 64 bytes. The same write with the same key takes effect only once within
    /// five minutes. Pass the id of your own request if that request may be repeated. The default key is random.
    pub fn once(self, key: impl Into<String>) -> Self {
        Write { once: Some(key.into()), ..self }
    }

    /// Sets the priority, as for [a read](crate::Read::priority). Unlike a read, a refused write is retried.
    pub fn priority(self, priority: u8) -> Self {
        self.option("PRIORITY", priority)
    }

    fn option(mut self, name: &str, value: impl ToRedisArgs) -> Self {
        self.command.arg(name).arg(value);
        self
    }
}

impl Write<'_, verb::AddObject> {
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
    /// Fails with [`Error::Conflict`] unless the object is at this version. An absent object is at version 0.
    pub fn if_version(self, version: Version) -> Self {
        Write { if_version: Some(version), ..self }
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
}

impl<'a, V: verb::Verb> IntoFuture for Write<'a, V> {
    type Output = Result<Written<V::Result>>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Write { pool, mut command, id, session, once, if_version, .. } = self;
        let once = once.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        command.arg(if_version.map(|version| ("IFVERSION", version))).arg("ONCE").arg(&once);
        // Always send a token, even an empty one. Otherwise the shared connection would act as one session for all
        // users.
        command.arg("SESSION").arg(session.as_ref().map_or("", |session| session.as_str()));
        Box::pin(async move {
            let reply =
                pool.send(ConnectionKind::Writes, id.into(), &command).await.map(|answer| answer.reply);
            let (result, version, token) =
                parse(reply.map_err(|failure| final_error(failure, once, if_version))?)?;
            if let Some(session) = session {
                session.token = token;
            }
            Ok(Written { result: V::result(result), version })
        })
    }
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
