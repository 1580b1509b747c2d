//! The builder for reads. A batch becomes one `READ` for each follower that it concerns, and they are sent
//! concurrently.

use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, try_join_all};
use futures_util::{Stream, TryStreamExt, stream};
use redis::Value;

use super::batch::Batch;
use super::item;
use super::splitting::{MAX_ITEMS, Routed, commands, torn};
use crate::client::Client;
use crate::error::{Error, Result};
use crate::graph::{Id, Link};
use crate::hedging::{Known, Older, RETRIES_BEFORE_FRESH, Shown};
use crate::pool::timeouts::SHORT_MAX_AGE;
use crate::pool::{Answer, ConnectionKind, Deadline, Pool, Priority, Target};
use crate::reply::{self, parse};
use crate::session::Session;

/// How often the queries of an item that needs several `READ`s are read, in the hope that they agree on its version.
const TORN_READ_ATTEMPTS: usize = 3;
/// The links in one page of a stream. Even with the largest data, such a page is within the limit on a reply's size.
const PAGE_LINKS: u64 = 1000;

/// A read that is sent when it is awaited. Items that name the same object or list are answered from one version.
#[must_use = "a read does nothing until it is awaited"]
pub struct Read<'a, B> {
    pub(super) reader: Reader<'a>,
    pub(super) request: B,
}

/// A whole list, for [`Read::stream`].
pub struct List {
    id1: Id,
    kind: String,
}

/// Sends reads with one set of options.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub pool: &'a Pool,
    pub deadline: Deadline,
    pub session: Option<&'a Session>,
    pub max_age: Option<Duration>,
    pub fresh: bool,
    pub atomic: bool,
    /// The `UPTO` option, or 0.
    pub up_to: u64,
    /// `None` stands for the default, which is the session's priority.
    pub priority: Option<Priority>,
}

impl<'a, B> Read<'a, B> {
    pub(crate) fn new(client: &'a Client, request: B) -> Self {
        let (pool, deadline) = (&*client.pool, client.deadline);
        Read {
            reader: Reader {
                pool,
                deadline,
                session: None,
                max_age: None,
                fresh: false,
                atomic: false,
                up_to: 0,
                priority: None,
            },
            request,
        }
    }

    /// Sees every write that was made with the session, and by default has the session's [priority](Read::priority).
    pub fn session(mut self, session: &'a Session) -> Self {
        self.reader.session = Some(session);
        self
    }

    /// Sees every write that was acknowledged, to anyone, more than this long ago.
    pub fn max_age(mut self, age: Duration) -> Self {
        self.reader.max_age = Some(age);
        self
    }

    /// Sees every write that has been acknowledged to anyone. It may cross regions.
    pub fn fresh(mut self) -> Self {
        self.reader.fresh = true;
        self
    }

    /// Sees each [transaction](crate::Client::transaction) whole or not at all. The read goes to one follower, and so has at most
    /// 1,000 different items. A stream's pages are separate reads.
    pub fn atomic(mut self) -> Self {
        self.reader.atomic = true;
        self
    }

    /// Sets the priority, which must be below [`PRIORITIES`](crate::PRIORITIES). Under overload, reads with the
    /// lowest priorities are refused first, and are not retried. Give all of a web page's reads the same priority, so
    /// that a page is either served completely or refused.
    ///
    /// By default a read has its session's priority. If such a read is refused, it is retried at another follower,
    /// unless other followers are refusing reads too. A read without a session has no priority.
    pub fn priority(mut self, priority: u8) -> Self {
        self.reader.priority = Some(Priority::Chosen(priority));
        self
    }

    /// Prefers a late answer to a refusal, as a bulk job does, even with a session. The read is refused only in a long
    /// overload, and is then tried again.
    pub fn without_priority(mut self) -> Self {
        self.reader.priority = Some(Priority::None);
        self
    }
}

impl<'a> Read<'a, List> {
    pub(crate) fn list(client: &'a Client, id1: Id, kind: &str) -> Self {
        Read::new(client, List { id1, kind: kind.into() })
    }

    /// Yields every link, newest first, reading one page at a time. A link that is not written meanwhile appears
    /// exactly once, whatever happens to the other links. A stream does not use its session's priority, because one
    /// refusal would waste all the earlier pages.
    pub fn stream(self) -> impl Stream<Item = Result<Link>> + Send + Unpin + 'a {
        let Read { mut reader, request: List { id1, kind } } = self;
        reader.priority.get_or_insert(Priority::None);
        let pages = stream::try_unfold(
            (Some(item::range(id1, &kind, 0, PAGE_LINKS)), kind),
            move |(page, kind)| async move {
                let Some(page) = page else { return Ok::<_, Error>(None) };
                let links = reader.read(page).await?.links;
                let next = match links.last() {
                    Some(last) if links.len() as u64 == PAGE_LINKS => {
                        Some(item::after(id1, &kind, last, PAGE_LINKS))
                    }
                    _ => None,
                };
                Ok(Some((stream::iter(links.into_iter().map(Ok)), (next, kind))))
            },
        );
        Box::pin(pages.try_flatten())
    }
}

impl<'a, B: Batch + 'a> IntoFuture for Read<'a, B> {
    type Output = Result<B::Answer>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.reader.read(self.request))
    }
}

impl Reader<'_> {
    async fn read<B: Batch>(self, batch: B) -> Result<B::Answer> {
        let mut queries = Vec::new();
        batch.collect_queries(&mut queries);
        if self.atomic && !queries.is_empty() {
            return batch.answer(&mut Box::pin(self.send_whole("READ", &queries)).await?.into_iter());
        }
        let _in_flight = self.pool.gather(self.deadline).await;
        let mut route = self.pool.router();
        let mut routed: Vec<_> = (queries.into_iter().enumerate())
            .map(|(batch_index, query)| Routed { follower: route(query.id), batch_index, query })
            .collect();
        routed.sort_by_key(|routed| (routed.follower, routed.query.id));
        let mut replies = vec![Value::Nil; routed.len()];
        // Every follower must answer from the same bulk load, or the batch could show a part of one.
        let mut load = self.pool.load();
        loop {
            let outcome = if routed.len() <= MAX_ITEMS {
                self.read_into(&mut replies, &routed, load).await
            } else {
                // Boxing keeps the future of an ordinary read small.
                Box::pin(self.read_large(&mut replies, routed.clone(), load)).await
            };
            let Err(error) = outcome else { return batch.answer(&mut replies.into_iter()) };
            self.adopt_load(&mut load, error)?;
        }
    }

    /// Gives the error back, unless it names a later bulk load, with which the read can begin again.
    pub(super) fn adopt_load(self, load: &mut Option<u64>, error: Error) -> Result<()> {
        let Some(named) = error.named_load() else { return Err(error) };
        // An earlier load is named only when the retries have found no follower that has ours.
        self.pool.reads().load = named;
        if load.replace(named) >= Some(named) { Err(error) } else { Ok(()) }
    }

    async fn read_into(self, replies: &mut [Value], routed: &[Routed<'_>], load: Option<u64>) -> Result<()> {
        let answers = try_join_all(commands(routed).into_iter().map(|part| self.send(part, load))).await?;
        for (routed, reply) in routed.iter().zip(answers.into_iter().flatten()) {
            replies[routed.batch_index] = reply;
        }
        Ok(())
    }

    /// One list may have more queries than fit in a `READ`. They are read again until they share a version.
    async fn read_large(
        self,
        replies: &mut [Value],
        mut routed: Vec<Routed<'_>>,
        load: Option<u64>,
    ) -> Result<()> {
        routed.sort_by_key(|routed| (routed.follower, routed.query.subject()));
        for _ in 0..TORN_READ_ATTEMPTS {
            self.read_into(replies, &routed, load).await?;
            routed = torn(&routed, replies);
            if routed.is_empty() {
                return Ok(());
            }
        }
        let reason = format!("an item with over {MAX_ITEMS} queries kept changing while they were read");
        Err(Error::Unavailable(reason))
    }

    async fn send(self, part: &[Routed<'_>], load: Option<u64>) -> Result<Vec<Value>> {
        self.note_reads(part.len());
        self.send_by_demand(part, part[0].follower, 0, load).await
    }

    pub(super) fn note_reads(self, items: usize) {
        let mut reads = self.pool.reads();
        reads.budget.note_reads(items);
        reads.counts.read += items as u64;
    }

    /// Divides a part by its `UPTO` option, which would make the queries of other shards wait.
    fn send_by_demand<'f>(
        self,
        part: &'f [Routed<'_>],
        first: usize,
        discards: u8,
        load: Option<u64>,
    ) -> BoxFuture<'f, Result<Vec<Value>>>
    where
        Self: 'f,
    {
        let demands = {
            let floors = &self.pool.reads().versions.floors;
            Vec::from_iter(part.iter().map(|routed| floors.demand(routed.query.item())))
        };
        let mut rest = part;
        let answers = try_join_all(demands.chunk_by(u64::eq).map(|equal| {
            let queries = rest.split_off(..equal.len()).expect("each query has a demand");
            Reader { up_to: equal[0], ..self }.send_monotonically(queries, first, discards, load)
        }));
        Box::pin(async move { Ok(answers.await?.into_iter().flatten().collect()) })
    }

    /// Repeats a `READ` until none of its answers can be older than an answer that the client has already returned.
    async fn send_monotonically(
        self,
        part: &[Routed<'_>],
        first: usize,
        discards: u8,
        load: Option<u64>,
    ) -> Result<Vec<Value>> {
        let fresh = self.fresh || discards > RETRIES_BEFORE_FRESH;
        let known = |routed: &Routed| self.pool.reads().versions.known(routed.query.item());
        let before_fresh: Option<Vec<Known>> = fresh.then(|| part.iter().map(known).collect());
        let (replies, follower) = Reader { fresh, ..self }.send_once(part, first, load).await?;
        let shown =
            part.iter().zip(&replies).map(|(routed, reply)| (routed.query.item(), reply::shown(reply)));
        let Err(older) = self.admit(shown, follower, before_fresh) else { return Ok(replies) };
        self.pool.reads().counts.discarded += part.len() as u64;
        let first = self.pool.index_of(older.follower).unwrap_or(first);
        self.send_by_demand(part, first, discards.saturating_add(1), load).await
    }

    /// Records the replies' versions. If a reply may be too old, it fails, and names the follower to ask next.
    pub(super) fn admit(
        self,
        shown: impl Iterator<Item = (u64, Shown)>,
        follower: u64,
        before_fresh: Option<Vec<Known>>,
    ) -> std::result::Result<(), Older> {
        let versions = &mut self.pool.reads().versions;
        let mut meets_floors = true;
        for (at, (item, shown)) in shown.enumerate() {
            if let Some(before) = &before_fresh {
                versions.admit_fresh(item, shown, follower, before[at])?;
                continue;
            }
            versions.admit(item, shown, follower)?;
            let reached = match shown {
                Shown::Version(version) | Shown::AbsentAt(version) => version.max(self.up_to),
                Shown::Nil => self.up_to,
            };
            meets_floors &= versions.floors.admit(item, reached, follower);
        }
        if meets_floors { Ok(()) } else { Err(Older { follower }) }
    }

    fn priority(self) -> Priority {
        match (self.priority, self.session) {
            (Some(priority), _) => priority,
            (None, Some(session)) => Priority::OfSession(session.priority(Instant::now())),
            (None, None) => Priority::None,
        }
    }

    /// Sends one `READ`. Returns the replies, and the number of the follower that gave them.
    async fn send_once(
        self,
        part: &[Routed<'_>],
        first: usize,
        load: Option<u64>,
    ) -> Result<(Vec<Value>, u64)> {
        let mut command = redis::cmd("READ");
        part.iter().for_each(|routed| routed.query.append_to(&mut command));
        let (replies, follower) =
            self.send_command(command, part[0].query.id, part.len(), first, load).await?;
        if replies.len() != part.len() {
            return Err(Error::Protocol("READ left out an item".into()));
        }
        Ok((replies, follower))
    }

    /// Adds the options to a `READ` or a `PLAN`, and sends it.
    pub(super) async fn send_command(
        self,
        mut command: redis::Cmd,
        id: Id,
        items: usize,
        first: usize,
        load: Option<u64>,
    ) -> Result<(Vec<Value>, u64)> {
        if let Some(session) = self.session
            && !session.as_str().is_empty()
        {
            command.arg("SESSION").arg(session.as_str());
        }
        if let Some(age) = self.max_age {
            command.arg("MAXAGE").arg(age.as_millis().min(i64::MAX as u128) as u64);
        }
        if self.fresh {
            command.arg("FRESH");
        }
        command.arg(self.atomic.then_some("ATOMIC"));
        command.arg((self.up_to > 0).then_some(("UPTO", self.up_to)));
        command.arg(load.map(|load| ("LOAD", load)));
        let priority = self.priority();
        command.arg(priority.number().map(|number| ("PRIORITY", number)));
        let may_cross_regions = self.fresh || self.max_age.is_some_and(|age| age < SHORT_MAX_AGE);
        let connection_kind = if may_cross_regions { ConnectionKind::Writes } else { ConnectionKind::Reads };
        let target = Target {
            id,
            first: Some(first),
            priority,
            items,
            load,
            deadline: self.deadline,
            takes_timeout: true,
        };
        let Answer { reply, follower } = self.pool.send_idempotent(connection_kind, target, &command).await?;
        Ok((parse(reply)?, follower))
    }
}
