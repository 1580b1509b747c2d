//! Writes. Each has only the options that its command takes.

use std::marker::PhantomData;

use futures_util::future::BoxFuture;
use redis::{Cmd, ToRedisArgs};

use crate::error::{Error, Result};
use crate::graph::{Id, Version};
use crate::pool::{Failure, Lane, Pool};
use crate::reply::parse;
use crate::session::Session;

/// The kinds of [`Write`].
pub mod verb {
    pub struct AddObject;
    pub struct EditObject;
    pub struct AddLink;
    pub struct EditLink;

    pub trait Verb: Send + 'static {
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

    macro_rules! yes_or_no {
        ($($verb:ident),+) => {$(
            impl Verb for $verb {
                type Result = bool;

                fn result(number: u64) -> bool {
                    number != 0
                }
            }
        )+};
    }

    yes_or_no!(EditObject, AddLink, EditLink);
}

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written<T> {
    pub result: T,
    /// Of the object, or of the list (id1, type).
    pub version: Version,
}

/// Await it to make the write. Writes that are awaited together may take effect in any order.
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

    /// The same write with the same key, of 1 to 64 bytes, takes effect once in five minutes. Give the id
    /// of your own request, if that may be repeated. Otherwise the key is random.
    pub fn once(self, key: impl Into<String>) -> Self {
        Write { once: Some(key.into()), ..self }
    }

    /// As for [a read](crate::Read::priority), but a write that is refused is tried again.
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
    /// Fails with [`Error::Conflict`] unless the object is at this version. An absent one is at 0.
    pub fn if_version(self, version: Version) -> Self {
        Write { if_version: Some(version), ..self }
    }
}

impl Write<'_, verb::AddLink> {
    /// The default is now, in Unix milliseconds.
    pub fn time(self, time: u64) -> Self {
        self.option("TIME", time)
    }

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
        // Even an empty one, or the connection would be the session of all the users who share it.
        command.arg("SESSION").arg(session.as_ref().map_or("", |session| session.as_str()));
        Box::pin(async move {
            let reply = pool.send(Lane::Writes, id.into(), &command).await.map(|answer| answer.reply);
            let (result, version, token) = parse(reply.map_err(|failure| judge(failure, once, if_version))?)?;
            if let Some(session) = session {
                session.token = token;
            }
            Ok(Written { result: V::result(result), version })
        })
    }
}

/// An error describes only one attempt, and an earlier one may yet take effect. But not after a conflict over a
/// version other than 0, since such a version never comes back.
fn judge(Failure { error, in_doubt }: Failure, once: String, if_version: Option<Version>) -> Error {
    match error {
        Error::Conflict(_) if if_version.is_some_and(|version| version != 0) => error,
        Error::Unknown { reason, .. } => Error::Unknown { reason, once },
        _ if in_doubt => Error::Unknown { reason: error.to_string(), once },
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_doubt(error: Error, if_version: Option<Version>) -> Error {
        judge(Failure { error, in_doubt: true }, "key".into(), if_version)
    }

    #[test]
    fn a_refused_retry_does_not_settle_the_first_attempt() {
        let error = after_doubt(Error::Unavailable("no leader".into()), None);
        assert_eq!(error, Error::Unknown { reason: "no leader".into(), once: "key".into() });
    }

    #[test]
    fn a_conflict_settles_it_unless_the_object_could_be_absent_again() {
        assert!(matches!(after_doubt(Error::Conflict(String::new()), Some(7)), Error::Conflict(_)));
        assert!(matches!(after_doubt(Error::Conflict(String::new()), Some(0)), Error::Unknown { .. }));
    }
}
