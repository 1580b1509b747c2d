//! Passes each `SHARD.SCAN` and `SHARD.CHANGES` to a replica, and its page back to the client. Scans bypass the cache.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::catalog::Catalog;
use liana_model::expiry;
use liana_model::feed::FeedQuery;
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::scan::{Page, ScanError};
use liana_model::{Key, Now};
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error, Reply, ScanRequest};

use super::catalog_check;
use crate::context::PartitionContext;
use crate::job::{AnswerContent, ScanJob, error_reply};
use crate::shared::Gauge;
use crate::timeouts::READ_TIMEOUT;

/// With this many pages unanswered in all partitions, further scans are shed.
const MAX_SCANS: usize = 64;

#[derive(Default)]
pub struct Scans {
    /// Each scan by its request number, and whether it has been sent. A scan of a remote replica may have to
    /// wait for a connection.
    waiting: BTreeMap<u64, (ScanJob, bool)>,
    /// The pages that have a link type without a name, by the request number of their [`catalog_check`].
    unnamed: BTreeMap<u64, (ScanJob, Page)>,
}

impl Scans {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.unnamed.len()
    }

    pub fn submit(&mut self, job: ScanJob, context: &mut PartitionContext) {
        if self.len() + context.usage.others(Gauge::Scans) >= MAX_SCANS {
            return answer(&job, Err(busy()), context);
        }
        let request = context.next_request();
        self.waiting.insert(request, (job, send(request, &job, context)));
    }

    pub fn tick(&mut self, context: &mut PartitionContext, now: Now) {
        self.unnamed.retain(|_, (job, _)| {
            let is_late = job.deadline <= now.steady;
            if is_late {
                answer(job, Err(unknown_type()), context);
            }
            !is_late
        });
        self.waiting.retain(|&request, (job, sent)| {
            if job.deadline <= now.steady {
                let reason = format!("the replica of shard {} cannot be reached", job.request.shard());
                answer(job, Err(Code::Unavailable.because(reason)), context);
                return false;
            }
            *sent = *sent || send(request, job, context);
            true
        });
    }

    pub fn scanned(&mut self, request: u64, page: Result<Page, ScanError>, context: &mut PartitionContext) {
        let Some((job, _)) = self.waiting.remove(&request) else { return };
        let page = page.map_err(|reason| match reason {
            ScanError::Behind => Code::Unavailable.because("the replica has not yet reached the read view"),
            ScanError::Gone => Code::Err
                .because("the replica no longer holds the read view; start again from SHARD.READVIEW"),
            ScanError::Busy => busy(),
        });
        let schema = context.shared.schema();
        match page {
            Ok(page)
                if page
                    .items
                    .iter()
                    .any(|(key, _)| !key.is_object() && schema.catalog.name(key.kind).is_none()) =>
            {
                let check =
                    catalog_check::begin(job.client, job.deadline.saturating_sub(READ_TIMEOUT), context);
                self.unnamed.insert(check, (job, page));
            }
            page => answer(&job, page.map(|page| render(&job, page, &schema.catalog)), context),
        }
    }

    pub fn rows_arrived(&mut self, request: u64, page: Option<Bytes>, context: &mut PartitionContext) {
        let Some((job, _)) = self.waiting.remove(&request) else { return };
        let mut bytes = Vec::new();
        let page = page.ok_or_else(|| Code::Unavailable.because("the replica may not answer reads yet"));
        let reply = page.map(|page| _ = Reply::new(&mut bytes, job.protocol).bulk(page));
        answer(&job, reply.map(|()| bytes), context);
    }

    pub fn catalog_checked(
        &mut self,
        request: u64,
        catalog: Option<&Catalog>,
        context: &mut PartitionContext,
    ) {
        let Some((job, page)) = self.unnamed.remove(&request) else { return };
        answer(&job, catalog.map(|catalog| render(&job, page, catalog)).ok_or_else(unknown_type), context);
    }
}

fn unknown_type() -> Error {
    Code::Unavailable.because("this follower has not yet heard of a link type")
}

pub(super) fn busy() -> Error {
    Code::Overloaded.because("too many pages are being read; try again later")
}

fn send(request: u64, job: &ScanJob, context: &mut PartitionContext) -> bool {
    let shard = job.request.shard();
    context.need_stream(shard);
    let (message, replica) = match job.request {
        ScanRequest::View(scan, replica) => (Message::Scan { request, scan }, replica),
        ScanRequest::Changes(_, after) => {
            (Message::ReadFeed { request, shard, query: FeedQuery::Rows { after } }, None)
        }
    };
    replica.or(context.source(shard).node()).is_some_and(|node| context.connections.send(node, &message))
}

fn answer(job: &ScanJob, reply: Result<Vec<u8>, Error>, context: &mut PartitionContext) {
    context.answer(
        job.client,
        AnswerContent::Read(job.reply_id, reply.unwrap_or_else(|error| error_reply(&error)).into()),
    );
}

/// Leaves out the lists whose types the catalog lacks, which no client can read.
fn render(job: &ScanJob, Page { items, checksum, next }: Page, catalog: &Catalog) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut reply = Reply::new(&mut bytes, job.protocol);
    reply
        .array(4)
        .bulk_or_nil(next.map(|cursor| cursor.to_string()).as_deref())
        .bulk(format!("{checksum:032x}"));
    let (objects, lists): (Vec<(Key, Bytes)>, _) = items.into_iter().partition(|(key, _)| key.is_object());
    let visible = objects.iter().filter(|(key, _)| *key != Key::CATALOG);
    let objects: Vec<_> = visible
        .map(|(key, row)| (key.id, expiry::split(row)))
        .filter_map(|(id, (ttl, state))| Some((id, ttl, Object::decode(state)?)))
        .collect();
    reply.array(objects.len());
    for (id, ttl, object) in objects {
        reply.array(4 + usize::from(ttl.is_some()));
        reply.integer(id).integer(object.version).bulk(object.kind).bulk(object.data);
        ttl.into_iter().for_each(|ttl| _ = reply.integer(ttl));
    }
    let with_name = |(key, state): (Key, Bytes)| Some((key, state, catalog.name(key.kind)?));
    let lists: Vec<_> = lists.into_iter().filter_map(with_name).collect();
    reply.array(lists.len());
    for (key, state, name) in lists {
        let list = List::decode(&state);
        reply
            .array(6)
            .integer(key.id)
            .bulk(name)
            .bulk_or_nil(catalog.inverse_name(key.kind))
            .integer(list.version)
            .integer(list.count);
        reply.array(list.links.count());
        for link in list.links {
            reply.array(3).integer(link.position.id2).integer(link.position.time).bulk(link.data);
        }
    }
    bytes
}
