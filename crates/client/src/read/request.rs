//! A batch on its way: one `READ` for each follower that it concerns, all at once.

use std::time::Duration;

use futures_util::future::{BoxFuture, try_join_all};
use futures_util::{Stream, TryStreamExt, stream};
use redis::Value;

use super::batch::Batch;
use super::item::{self, Question};
use crate::error::{Error, Result};
use crate::graph::{Id, Link};
use crate::pool::{Aim, Lane, Pool};
use crate::reply::parse;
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
    priority: Option<u8>,
}

impl<'a, B> Read<'a, B> {
    pub(crate) fn new(pool: &'a Pool, what: B) -> Self {
        Read { asker: Asker { pool, session: None, max_age: None, fresh: false, priority: None }, what }
    }

    /// Sees every write that was made with the session.
    pub fn session(mut self, session: &'a Session) -> Self {
        self.asker.session = Some(session).filter(|session| !session.as_str().is_empty());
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
    /// the same, below [`PRIORITIES`](crate::PRIORITIES), such as a hash of the viewer. Then pages are served whole.
    pub fn priority(mut self, priority: u8) -> Self {
        self.asker.priority = Some(priority);
        self
    }
}

impl<'a> Read<'a, List> {
    pub(crate) fn list(pool: &'a Pool, id1: Id, kind: &str) -> Self {
        Read::new(pool, List { id1, kind: kind.into() })
    }

    /// Every link, newest first, read a page at a time. A link that is not written meanwhile comes exactly
    /// once, whatever happens to the others.
    pub fn stream(self) -> impl Stream<Item = Result<Link>> + Send + Unpin + 'a {
        let Read { asker, what: List { id1, kind } } = self;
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
        self.pool.gather().await;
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

    async fn send(self, part: &[Routed<'_>]) -> Result<Vec<Value>> {
        let mut command = redis::cmd("READ");
        part.iter().for_each(|routed| routed.question.append_to(&mut command));
        command.arg(self.session.map(|session| ("SESSION", session.as_str())));
        command.arg(self.max_age.map(|age| ("MAXAGE", age.as_millis().min(i64::MAX as u128) as u64)));
        command.arg(self.fresh.then_some("FRESH"));
        command.arg(self.priority.map(|priority| ("PRIORITY", priority)));
        // A short `MAXAGE` is met in the same way as `FRESH`.
        let may_cross = self.fresh || self.max_age.is_some_and(|age| age < Duration::from_secs(1));
        let lane = if may_cross { Lane::Writes } else { Lane::Reads };
        let aim =
            Aim { id: part[0].question.id, first: Some(part[0].follower), yields: self.priority.is_some() };
        let replies: Vec<Value> = parse(self.pool.ask(lane, aim, &command).await?)?;
        let is_whole = replies.len() == part.len();
        is_whole.then_some(replies).ok_or_else(|| Error::Protocol("READ left out an item".into()))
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
