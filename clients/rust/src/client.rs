//! The client, with one method for each command.

use std::sync::Arc;
use std::time::{Duration, Instant};

use redis::{Cmd, FromRedisValue, Value};

use crate::config::Config;
use crate::error::{Error, Result};
use crate::feed::{Changes, Start};
use crate::graph::{Id, Link, LinkType, Version};
use crate::hedging::Counts;
use crate::pool::{Deadline, Pool, earlier};
use crate::read::{Batch, Dependent, List, Plan, Read};
use crate::reply::parse;
use crate::write::verb::{
    AddLink, AddObject, CheckObject, ClearLinks, EditLink, EditObject, IncrementLink, PurgeObject,
};
use crate::write::{Block, Write, WriteBatch};

const ATTEMPTS_AT_ONE_FOLLOWER: usize = 5;

/// A handle to the followers of one region. Clones share the same connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) pool: Arc<Pool>,
    pub(crate) deadline: Deadline,
}

impl Client {
    /// Connects to a cluster, given a follower's address or a [`Config`]. It must be called within a Tokio runtime.
    pub async fn connect(config: impl Into<Config>) -> Result<Client> {
        Ok(Client { pool: Pool::connect(config.into()).await?, deadline: None })
    }

    /// Returns a handle whose calls all end by the deadline, or by this handle's if that is earlier. It is as cheap as a
    /// clone, so make one for each page.
    ///
    /// A write that has been sent by then fails with [`Error::Unknown`], which has its key, and any other call with
    /// [`Error::TimedOut`]. Dropping a call's future is safe too, but tells nothing of a write.
    pub fn with_deadline(&self, deadline: Instant) -> Client {
        Client { pool: self.pool.clone(), deadline: earlier(self.deadline, Some(deadline.into())) }
    }

    /// As [`Client::with_deadline`], with the time counted from now.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Instant::now()
            .checked_add(timeout)
            .map_or_else(|| self.clone(), |deadline| self.with_deadline(deadline))
    }

    /// Reads an [`item`](crate::item), or a tuple or `Vec` of any number of items, in one round trip. Without
    /// options, the answers may miss other users' most recent writes.
    pub fn read<B: Batch>(&self, batch: B) -> Read<'_, B> {
        Read::new(self, batch)
    }

    /// Reads items, and [steps](crate::Step) that take their ids from others, in one round trip. A source that is
    /// not in the batch itself is read, but not returned.
    ///
    /// ```no_run
    /// # use liana_client::{Client, each, item};
    /// # async fn page(client: &Client) -> liana_client::Result<()> {
    /// let posts = each(&item::range(7, "feed", 0, 10));
    /// let (posts, liked) = client.plan((posts.object(), posts.linked_from(7, "likes"))).await?;
    /// for (id, post) in posts {
    ///     println!("{post:?} {}", liked.contains_key(&id));
    /// }
    /// # Ok(()) }
    /// ```
    pub fn plan<B: Batch<Dependent>>(&self, batch: B) -> Read<'_, Plan<B>> {
        Read::new(self, Plan(batch))
    }

    /// Reads a whole list, of any length, as a [`stream`](Read::stream).
    pub fn links(&self, id1: Id, kind: &str) -> Read<'_, List> {
        Read::list(self, id1, kind)
    }

    /// Creates an object. The result is its new id.
    pub fn add_object(&self, kind: &str, data: impl AsRef<[u8]>) -> Write<'_, AddObject> {
        Write::new(self, rand::random(), ("OBJ.ADD", kind, data.as_ref()))
    }

    /// Hands out an id as [`Client::add_object`] would, but creates no object, so that a [`Block`] can name the id.
    pub fn new_id(&self) -> Write<'_, AddObject> {
        Write::new(self, rand::random(), "OBJ.NEWID")
    }

    /// Creates or replaces an object. The result is whether it is new.
    pub fn put_object(&self, id: Id, kind: &str, data: impl AsRef<[u8]>) -> Write<'_, EditObject> {
        Write::new(self, id, ("OBJ.PUT", id, kind, data.as_ref()))
    }

    /// As [`Client::put_object`], but fails with [`Error::Conflict`] if the id has an
    /// object of another type.
    pub fn put_object_keeping_type(
        &self,
        id: Id,
        kind: &str,
        data: impl AsRef<[u8]>,
    ) -> Write<'_, EditObject> {
        Write::new(self, id, ("OBJ.PUT", id, kind, data.as_ref(), "KEEPTYPE"))
    }

    /// Replaces an object's data. The result is whether it was found.
    pub fn update_object(&self, id: Id, data: impl AsRef<[u8]>) -> Write<'_, EditObject> {
        Write::new(self, id, ("OBJ.UPDATE", id, data.as_ref()))
    }

    /// Applies a JSON merge patch (RFC 7396). The result is whether the object was found.
    pub fn merge_object(&self, id: Id, patch: &str) -> Write<'_, EditObject> {
        Write::new(self, id, ("OBJ.MERGE", id, patch))
    }

    /// Deletes an object, but not its links. The result is whether the object was found.
    pub fn delete_object(&self, id: Id) -> Write<'_, EditObject> {
        Write::new(self, id, ("OBJ.DEL", id))
    }

    /// Adds a link, or replaces its time and data. The result is whether it is new.
    pub fn add_link(&self, id1: Id, kind: &str, id2: Id) -> Write<'_, AddLink> {
        Write::new(self, id1, ("LINK.ADD", id1, kind, id2))
    }

    /// Deletes a link and its inverse. The result is whether the link was found.
    pub fn delete_link(&self, id1: Id, kind: &str, id2: Id) -> Write<'_, EditLink> {
        Write::new(self, id1, ("LINK.DEL", id1, kind, id2))
    }

    /// Moves a link to another of `id1`'s lists. The result is whether it was found.
    pub fn retype_link(&self, id1: Id, kind: &str, id2: Id, new_kind: &str) -> Write<'_, EditLink> {
        Write::new(self, id1, ("LINK.RETYPE", id1, kind, id2, new_kind))
    }

    /// Adds to a link's time, which starts at 0, and stops at 0 and at 2^63-1. The type must have no inverse. The result
    /// is the new time.
    pub fn increment_link(&self, id1: Id, kind: &str, id2: Id, delta: i64) -> Write<'_, IncrementLink> {
        Write::new(self, id1, ("LINK.INCR", id1, kind, id2, delta))
    }

    /// Only for a [`Block`], which then fails with [`Error::Conflict`] unless the link exists, or is absent, as `exists`
    /// says. The check sees the block's earlier writes.
    pub fn check_link(&self, id1: Id, kind: &str, id2: Id, exists: bool) -> Write<'_, EditLink> {
        Write::new(self, id1, ("LINK.CHECK", id1, kind, id2, if exists { "EXISTS" } else { "ABSENT" }))
    }

    /// As [`Client::check_link`], for an object.
    pub fn check_object(&self, id: Id, exists: bool) -> Write<'_, CheckObject> {
        Write::new(self, id, ("OBJ.CHECK", id, if exists { "EXISTS" } else { "ABSENT" }))
    }

    /// The same, for an object's version. An absent object is at version 0.
    pub fn check_version(&self, id: Id, version: Version) -> Write<'_, CheckObject> {
        Write::new(self, id, ("OBJ.CHECK", id, "VERSION", version))
    }

    /// Deletes all of a list's links, and their inverses, in the background. The result is how many links it had.
    pub fn clear_links(&self, id1: Id, kind: &str) -> Write<'_, ClearLinks> {
        Write::new(self, id1, ("LINK.CLEAR", id1, kind))
    }

    /// Makes these links the whole list, in one step. The type must have no inverse. The result is how many links it had.
    pub fn replace_links(&self, id1: Id, kind: &str, links: &[Link]) -> Write<'_, ClearLinks> {
        let words = Vec::from_iter(links.iter().map(|link| (link.id2, link.time, &link.data[..])));
        Write::new(self, id1, ("LINK.REPLACE", id1, kind, links.len(), words))
    }

    /// Deletes an object at once, and clears all of its lists in the background. The result is whether it was found.
    pub fn purge_object(&self, id: Id) -> Write<'_, PurgeObject> {
        Write::new(self, id, ("OBJ.PURGE", id))
    }

    /// Starts to collect writes that take effect all together or not at all, isolated from all other writes.
    pub fn transaction(&self) -> Block<'_> {
        Block::new(self, true)
    }

    /// Is faster than a [`transaction`](Client::transaction), but two that race may leave a mixture of their writes.
    pub fn block(&self) -> Block<'_> {
        Block::new(self, false)
    }

    /// Starts to collect independent writes, to be sent together.
    pub fn batch(&self) -> WriteBatch<'_> {
        WriteBatch::new(self)
    }

    /// Follows the change feed of all shards. The starting position is fixed by the time that this returns.
    /// A deadline applies only until then.
    pub async fn changes(&self, start: Start<'_>) -> Result<Changes> {
        Changes::open(self.pool.clone(), start, self.deadline).await
    }

    /// Permanently defines a link type and its inverse. Repeating the same definition is harmless.
    pub async fn define(&self, kind: &str, inverse: Option<&str>) -> Result<()> {
        self.call(redis::cmd("LINK.DEFINE").arg(kind).arg(inverse.map(|inverse| ("INVERSE", inverse)))).await
    }

    /// Lists the link types that have been defined.
    pub async fn link_types(&self) -> Result<Vec<LinkType>> {
        let types: Vec<Value> = self.call(&redis::cmd("LINK.TYPES")).await?;
        types.into_iter().map(|pair| parse(pair).map(|(name, inverse)| LinkType { name, inverse })).collect()
    }

    /// What [hedging](crate::hedging) has done since the client connected.
    pub fn hedges(&self) -> Counts {
        self.pool.reads().counts
    }

    /// Sends any other command, such as `LOCATE`. The command may be retried, so it must be idempotent. All such
    /// commands go to the same follower, until it fails one and another follower answers that.
    pub async fn call<T: FromRedisValue>(&self, command: &Cmd) -> Result<T> {
        parse(self.pool.call(command, self.deadline).await?.reply)
    }

    /// As [`Client::call`], for a command of Liana's own whose signature covers more than its words.
    #[doc(hidden)]
    pub async fn call_signing<T: FromRedisValue>(&self, command: &Cmd, signed: &Cmd) -> Result<T> {
        parse(self.pool.call_signing(command, signed, self.deadline).await?.reply)
    }

    /// As [`Client::call`], but the answer comes from a follower that has just answered `first`. A follower that is cut
    /// off answers some commands from what it remembers, and cannot answer a write.
    pub async fn call_after<T: FromRedisValue>(&self, first: &Cmd, command: &Cmd) -> Result<T> {
        for _ in 0..ATTEMPTS_AT_ONE_FOLLOWER {
            let follower = self.pool.call(first, self.deadline).await?.follower;
            let answer = self.pool.call(command, self.deadline).await?;
            if answer.follower == follower {
                return parse(answer.reply);
            }
        }
        Err(Error::Unavailable("no follower has answered two commands in a row".into()))
    }
}
