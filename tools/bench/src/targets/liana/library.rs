//! An application process that uses the `liana-client` crate itself, so that faults meet the real routing, hedging and retries.
//!
//! The other clients of this benchmark imitate that crate, because it costs the load generator several times as much.

use std::net::SocketAddr;
use std::time::Duration;

use liana_client::{Count, Object, Page, Session, Version, item};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::graph::{Id, LinkPosition, Payloads};
use crate::op::{Answer, Answers, Link, MAX_READS, Query, Read, Span, Write};
use crate::targets::{Client, Failure, Hedges, ReadReply, Replies, RequestId, WriteReply, WriteSession};

enum Outcome {
    Read(RequestId, liana_client::Result<Reply>),
    Written(RequestId, liana_client::Result<(Version, Session)>),
}

/// One round's answers, and the bytes into which they point.
#[derive(Default)]
struct Reply {
    answers: Answers,
    bytes: Vec<u8>,
}

pub struct LibraryClient<'a> {
    /// It runs only during [`Client::await_work`].
    runtime: Runtime,
    client: liana_client::Client,
    /// The worker's limit on requests in flight bounds this channel.
    sender: UnboundedSender<Outcome>,
    receiver: UnboundedReceiver<Outcome>,
    outcomes: Vec<Outcome>,
    payloads: &'a Payloads,
}

impl<'a> LibraryClient<'a> {
    pub fn connect(seed: SocketAddr, payloads: &'a Payloads) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(liana_client::Client::connect(seed.to_string().as_str()))?;
        let (sender, receiver) = unbounded_channel();
        Ok(LibraryClient { runtime, client, sender, receiver, outcomes: Vec::new(), payloads })
    }

    fn spawn(&self, call: impl Future<Output = Outcome> + Send + 'static) {
        let sender = self.sender.clone();
        self.runtime.spawn(async move { _ = sender.send(call.await) });
    }
}

impl Client for LibraryClient<'_> {
    fn read(&mut self, request_id: RequestId, _route: usize, reads: &[Read], token: &[u8]) -> bool {
        let (client, reads, session) = (self.client.clone(), reads.to_vec(), session_of(token));
        self.spawn(async move { Outcome::Read(request_id, read(&client, &reads, &session).await) });
        true
    }

    fn write(&mut self, request_id: RequestId, what: Write, session: Option<WriteSession>) -> bool {
        let data = match what {
            Write::PutObject { id, stamp } | Write::UpdateObject { id, stamp } => {
                let (stamp, body) = self.payloads.object(id, stamp);
                [&stamp, body].concat()
            }
            Write::AddLink(list, link) => self.payloads.link(list.id1, link).to_vec(),
            Write::DeleteObject(_) | Write::DeleteLink(..) | Write::RetypeLink(..) => Vec::new(),
        };
        let (client, session) = (self.client.clone(), session_of(session.map_or(b"", |it| it.token)));
        self.spawn(async move { Outcome::Written(request_id, write(&client, what, data, session).await) });
        true
    }

    fn send(&mut self) {}

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        if !timeout.is_zero() {
            self.await_work(timeout);
        }
        for outcome in self.outcomes.drain(..) {
            match outcome {
                // The client promises that no item goes back, as if it had one connection.
                Outcome::Read(id, Ok(Reply { answers, bytes })) => replies.read(
                    id,
                    Ok(ReadReply { answers: &answers, bytes: &bytes, connection_ids: [0; MAX_READS] }),
                ),
                Outcome::Read(id, Err(error)) => {
                    replies.read(id, Err(Failure::Refused(error.to_string().as_bytes())))
                }
                Outcome::Written(id, Ok((version, session))) => {
                    replies.written(id, Ok(WriteReply { version, token: session.as_str().as_bytes() }))
                }
                Outcome::Written(id, Err(error)) => {
                    replies.written(id, Err(Failure::Refused(error.to_string().as_bytes())))
                }
            }
        }
        Ok(())
    }

    fn await_work(&mut self, until_next_render: Duration) {
        let outcomes = self.receiver.recv_many(&mut self.outcomes, usize::MAX);
        let wait = until_next_render.min(Duration::from_secs(1));
        self.runtime.block_on(async { _ = tokio::time::timeout(wait, outcomes).await });
    }

    fn hedges(&self) -> Hedges {
        let counts = self.client.hedges();
        Hedges { reads: counts.read, hedged: counts.hedged, discarded: counts.discarded, ..Hedges::default() }
    }
}

fn session_of(token: &[u8]) -> Session {
    String::from_utf8_lossy(token).parse().expect("the token has come from a session")
}

async fn read(
    client: &liana_client::Client,
    reads: &[Read],
    session: &Session,
) -> liana_client::Result<Reply> {
    let (mut objects, mut counts, mut pages) = (Vec::new(), Vec::new(), Vec::new());
    for read in reads {
        let (id, kind, query) = match *read {
            Read::Object(id) => {
                objects.push(item::object(id.0));
                continue;
            }
            Read::List(list, query) => (list.id1.0, list.link_type.name(), query),
        };
        match query {
            Query::Count => counts.push(item::count(id, kind)),
            Query::Range { offset, limit } => pages.push(item::range(id, kind, offset, limit)),
            Query::Since { low, limit } => {
                pages.push(item::time_range(id, kind, low..=i64::MAX as u64, limit))
            }
            Query::Page { after, limit } => {
                let last = liana_client::Link { id2: after.id2.0, time: after.time, data: Vec::new() };
                pages.push(item::after(id, kind, &last, limit))
            }
            Query::Link(id2) => pages.push(item::link_as_page(id, kind, id2.0)),
        }
    }
    let (objects, counts, pages) = client.read((objects, counts, pages)).session(session).await?;
    let (mut objects, mut counts, mut pages) = (objects.into_iter(), counts.into_iter(), pages.into_iter());
    let mut reply = Reply::default();
    for read in reads {
        let answer = match read {
            Read::Object(_) => objects.next().map(|object| reply.add_object(object)),
            Read::List(_, Query::Count) => {
                counts.next().map(|Count { version, count }| Answer::List { version, count, links: 0..0 })
            }
            Read::List(..) => pages.next().map(|page| reply.add_page(page)),
        };
        reply.answers.items.extend(answer);
    }
    Ok(reply)
}

async fn write(
    client: &liana_client::Client,
    write: Write,
    data: Vec<u8>,
    mut session: Session,
) -> liana_client::Result<(Version, Session)> {
    let own = &mut session;
    let version = match write {
        Write::PutObject { id, .. } => {
            client.put_object(id.0, id.kind().name(), data).session(own).await?.version
        }
        Write::UpdateObject { id, .. } => client.update_object(id.0, data).session(own).await?.version,
        Write::DeleteObject(id) => client.delete_object(id.0).session(own).await?.version,
        Write::AddLink(list, link) => {
            let add = client.add_link(list.id1.0, list.link_type.name(), link.id2.0);
            add.time(link.time).data(data).session(own).await?.version
        }
        Write::DeleteLink(list, id2) => {
            client.delete_link(list.id1.0, list.link_type.name(), id2.0).session(own).await?.version
        }
        Write::RetypeLink(list, id2, to) => {
            client
                .retype_link(list.id1.0, list.link_type.name(), id2.0, to.name())
                .session(own)
                .await?
                .version
        }
    };
    Ok((version, session))
}

impl Reply {
    fn add_bytes(&mut self, bytes: &[u8]) -> Span {
        self.bytes.extend(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    fn add_object(&mut self, object: Option<Object>) -> Answer {
        let Some(Object { version, kind, data }) = object else { return Answer::Absent };
        Answer::Object { version, kind: self.add_bytes(kind.as_bytes()), data: self.add_bytes(&data) }
    }

    fn add_page(&mut self, Page { version, count, links }: Page) -> Answer {
        let first = self.answers.links.len();
        for link in links {
            let data = self.add_bytes(&link.data);
            self.answers
                .links
                .push(Link { position: LinkPosition { id2: Id(link.id2), time: link.time }, data });
        }
        Answer::List { version, count, links: first..self.answers.links.len() }
    }
}
