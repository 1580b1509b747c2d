//! A batch on its way: one `READ` for each follower that it concerns, all at once.

use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, try_join_all};
use futures_util::{Stream, TryStreamExt, stream};
use redis::Value;

use super::batch::Batch;
use super::item::{self, Question};
use crate::error::{Error, Result};
use crate::graph::{Id, Link};
use crate::hedging::{Known, Older, RETRIES_BEFORE_FRESH};
use crate::pool::{Aim, Answer, Lane, Pool, Priority};
use crate::reply::{self, parse};
use crate::session::Session;

/// The most that one `READ` takes.
const MAX_ITEMS: usize = 1000;
/// Even with the largest data, a page is within the limit on a reply.
const PAGE: u64 = 1000;

/// Await it for the answers. Items that name the same object or list are answered from one version.
#[must_use = "a read does nothing until it is awaited"]
pub struct Read<'a, B> {
    asker: Asker<'a>,
    what: B,
}

/// A whole list, for [`Read::stream`].
pub struct List {
    id1: Id,
    kind: String,
}

#[derive(Clone, Copy)]
struct Asker<'a> {
    pool: &'a Pool,
    session: Option<&'a Session>,
    max_age: Option<Duration>,
    fresh: bool,
    /// `None` stands for the default, which is the session's priority.
    priority: Option<Priority>,
}

impl<'a, B> Read<'a, B> {
    pub(crate) fn new(pool: &'a Pool, what: B) -> Self {
        Read { asker: Asker { pool, session: None, max_age: None, fresh: false, priority: None }, what }
    }

    /// Sees every write that was made with the session, and by default has the session's [priority](Read::priority).
    pub fn session(mut self, session: &'a Session) -> Self {
        self.asker.session = Some(session);
        self
    }

    /// Sees every write that was acknowledged, to anyone, more than this long ago.
    pub fn max_age(mut self, age: Duration) -> Self {
        self.asker.max_age = Some(age);
        self
    }

    /// Sees every write that has been acknowledged to anyone. It may cross regions.
    pub fn fresh(mut self) -> Self {
        self.asker.fresh = true;
        self
    }

    /// Under overload, the lowest priorities are refused first, and are not tried again. Give all of a page's reads
    /// the same, below [`PRIORITIES`](crate::PRIORITIES), so that pages are served whole.
    ///
    /// By default a read has the priority that its session drew. If that is refused, the read is tried at one more follower,
    /// unless the others are refusing reads too. A read with no session has no priority.
    pub fn priority(mut self, priority: u8) -> Self {
        self.asker.priority = Some(Priority::Chosen(priority));
        self
    }

    /// Prefers a late answer to a refusal, as a bulk job does, even with a session. The read is refused only in a long
    /// overload, and is then tried again.
    pub fn without_priority(mut self) -> Self {
        self.asker.priority = Some(Priority::None);
        self
    }
}

impl<'a> Read<'a, List> {
    pub(crate) fn list(pool: &'a Pool, id1: Id, kind: &str) -> Self {
        Read::new(pool, List { id1, kind: kind.into() })
    }

    /// Every link, newest first, read a page at a time. A link that is not written meanwhile comes exactly
    /// once, whatever happens to the others. A stream does not take its session's priority, since one refusal would waste
    /// all the pages before it.
    pub fn stream(self) -> impl Stream<Item = Result<Link>> + Send + Unpin + 'a {
        let Read { mut asker, what: List { id1, kind } } = self;
        asker.priority.get_or_insert(Priority::None);
        let pages = stream::try_unfold(
            (Some(item::range(id1, &kind, 0, PAGE)), kind),
            move |(page, kind)| async move {
                let Some(page) = page else { return Ok::<_, Error>(None) };
                let links = asker.read(page).await?.links;
                let last = links.last().filter(|_| links.len() as u64 == PAGE);
                let next = last.map(|last| item::after(id1, &kind, last, PAGE));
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
        Box::pin(self.asker.read(self.what))
    }
}

/// A question, with its follower and its place in the batch.
struct Routed<'q> {
    follower: usize,
    place: usize,
    question: &'q Question,
}

impl Asker<'_> {
    async fn read<B: Batch>(self, batch: B) -> Result<B::Answer> {
        let mut questions = Vec::new();
        batch.ask(&mut questions);
        let _in_flight = self.pool.gather().await;
        let mut route = self.pool.router();
        let mut routed: Vec<_> = (questions.into_iter().enumerate())
            .map(|(place, question)| Routed { follower: route(question.id), place, question })
            .collect();
        routed.sort_by_key(|routed| (routed.follower, routed.question.id));
        let answers = try_join_all(commands(&routed).into_iter().map(|part| self.send(part))).await?;
        let mut replies = vec![Value::Nil; routed.len()];
        for (routed, reply) in routed.iter().zip(answers.into_iter().flatten()) {
            replies[routed.place] = reply;
        }
        batch.answer(&mut replies.into_iter())
    }

    /// Asks until no answer is older than one that the client has returned.
    async fn send(self, part: &[Routed<'_>]) -> Result<Vec<Value>> {
        {
            let mut reads = self.pool.reads();
            reads.budget.note_reads(part.len());
            reads.counts.read += part.len() as u64;
        }
        let (mut first, mut discards) = (part[0].follower, 0);
        loop {
            let fresh = self.fresh || discards > RETRIES_BEFORE_FRESH;
            let known = |routed: &Routed| self.pool.reads().versions.known(routed.question.item());
            let before_fresh: Option<Vec<Known>> = fresh.then(|| part.iter().map(known).collect());
            let (replies, follower) = Asker { fresh, ..self }.ask(part, first).await?;
            let Err(older) = self.admit(part, &replies, follower, before_fresh) else { return Ok(replies) };
            self.pool.reads().counts.discarded += part.len() as u64;
            (first, discards) =
                (self.pool.place_of(older.follower).unwrap_or(first), discards.saturating_add(1));
        }
    }

    /// A hot id is exempt. It is read from several followers on purpose, and one of them is nearly always a little behind.
    fn admit(
        self,
        part: &[Routed<'_>],
        replies: &[Value],
        follower: u16,
        before_fresh: Option<Vec<Known>>,
    ) -> std::result::Result<(), Older> {
        let versions = &mut self.pool.reads().versions;
        for (at, (Routed { question, .. }, reply)) in part.iter().zip(replies).enumerate() {
            let (item, version) = (question.item(), reply::version(reply));
            let outcome = match &before_fresh {
                Some(before) => versions.admit_fresh(item, version, follower, before[at]),
                None => versions.admit(item, version, follower),
            };
            if outcome.is_err() && !self.pool.is_hot(question.id) {
                return outcome;
            }
        }
        Ok(())
    }

    fn priority(self) -> Priority {
        match (self.priority, self.session) {
            (Some(priority), _) => priority,
            (None, Some(session)) => Priority::OfSession(session.priority(Instant::now())),
            (None, None) => Priority::None,
        }
    }

    /// Gives the replies, and the number of the follower that they came from.
    async fn ask(self, part: &[Routed<'_>], first: usize) -> Result<(Vec<Value>, u16)> {
        let mut command = redis::cmd("READ");
        part.iter().for_each(|routed| routed.question.append_to(&mut command));
        let token = self.session.map(Session::as_str).filter(|token| !token.is_empty());
        command.arg(token.map(|token| ("SESSION", token)));
        command.arg(self.max_age.map(|age| ("MAXAGE", age.as_millis().min(i64::MAX as u128) as u64)));
        command.arg(self.fresh.then_some("FRESH"));
        let priority = self.priority();
        command.arg(priority.number().map(|number| ("PRIORITY", number)));
        // A short `MAXAGE` is met in the same way as `FRESH`.
        let may_cross = self.fresh || self.max_age.is_some_and(|age| age < Duration::from_secs(1));
        let lane = if may_cross { Lane::Writes } else { Lane::Reads };
        let aim = Aim { id: part[0].question.id, first: Some(first), priority, items: part.len() };
        let Answer { reply, follower } = self.pool.ask(lane, aim, &command).await?;
        let replies: Vec<Value> = parse(reply)?;
        if replies.len() != part.len() {
            return Err(Error::Protocol("READ left out an item".into()));
        }
        Ok((replies, follower))
    }
}

/// Cuts sorted questions into commands. Those about one id stay together, and so get one version, unless
/// they alone are too many.
fn commands<'r, 'q>(mut rest: &'r [Routed<'q>]) -> Vec<&'r [Routed<'q>]> {
    let mut commands = Vec::new();
    while let Some(first) = rest.first() {
        let mut end = rest.partition_point(|routed| routed.follower == first.follower);
        if end > MAX_ITEMS {
            let is_boundary = |&at: &usize| rest[at - 1].question.id != rest[at].question.id;
            end = (1..=MAX_ITEMS).rfind(is_boundary).unwrap_or(MAX_ITEMS);
        }
        commands.extend(rest.split_off(..end));
    }
    commands
}
