//! Writes the replies to `XREAD`, `XRANGE` and `XINFO`, in the forms that Redis 7 gives them.

use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::feed::{FeedChange, FeedEntry, FeedId, StampedId};
use liana_protocol::resp::{Code, Error, FeedCommand, FeedStart, Protocol, Reply, stream_name};

use super::stream::Stream;
use crate::job::FeedJob;

pub(super) fn render(job: &FeedJob, streams: &[Stream], catalog: &Catalog) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    let reply = &mut Reply::new(&mut bytes, job.protocol);
    match job.request.command {
        FeedCommand::Read { .. } => write_streams(reply, job, streams, catalog)?,
        FeedCommand::Range { .. } if job.request.count == 0 => _ = reply.nil_array(),
        FeedCommand::Range { .. } => write_entries(reply, &streams[0], false, catalog)?,
        FeedCommand::Info => write_info(reply, &streams[0], catalog)?,
        FeedCommand::Position => {
            let FeedStart::After(id) = streams[0].start else { unreachable!("`$` has been replaced") };
            reply.bulk(StampedId { id, stamp: streams[0].stamp }.to_string());
        }
    }
    Ok(bytes)
}

/// The streams that have entries are a map in RESP3, and an array of pairs in RESP2.
fn write_streams(
    reply: &mut Reply,
    job: &FeedJob,
    streams: &[Stream],
    catalog: &Catalog,
) -> Result<(), Error> {
    let protocol = job.protocol;
    let with_entries: Vec<_> = streams.iter().filter(|stream| !stream.entries.is_empty()).collect();
    match protocol {
        _ if with_entries.is_empty() => reply.nil_array(),
        Protocol::Resp2 => reply.array(with_entries.len()),
        Protocol::Resp3 => reply.map(with_entries.len()),
    };
    for stream in with_entries {
        if protocol == Protocol::Resp2 {
            reply.array(2);
        }
        reply.bulk(stream_name(stream.shard));
        write_entries(reply, stream, job.request.stamps.is_some(), catalog)?;
    }
    Ok(())
}

/// Some clients read the fields by their index, so the Redis fields that Liana does not have are still
/// present, as 0.
fn write_info(reply: &mut Reply, stream: &Stream, catalog: &Catalog) -> Result<(), Error> {
    let info = stream.info.expect("the stream has been reached");
    let first = stream.entries.first();
    reply.map(10).bulk("length").integer(info.length);
    reply.bulk("radix-tree-keys").integer(0).bulk("radix-tree-nodes").integer(0);
    reply.bulk("last-generated-id").bulk(info.last.to_string());
    reply.bulk("max-deleted-entry-id").bulk(info.trimmed_through.to_string());
    reply.bulk("entries-added").integer(info.entries_added);
    reply.bulk("recorded-first-entry-id").bulk(first.map_or(FeedId::START, |entry| entry.id).to_string());
    reply.bulk("groups").integer(0);
    for (name, entry) in [("first-entry", first), ("last-entry", stream.entries.last())] {
        reply.bulk(name);
        match entry {
            Some(entry) => write_entry(reply, entry, None, stream, catalog)?,
            None => _ = reply.nil(),
        }
    }
    Ok(())
}

fn write_entries(
    reply: &mut Reply,
    stream: &Stream,
    is_stamped: bool,
    catalog: &Catalog,
) -> Result<(), Error> {
    reply.array(stream.entries.len());
    let mut entries = stream.entries.iter().zip(&stream.entry_stamps);
    entries.try_for_each(|(entry, stamp)| {
        write_entry(reply, entry, stamp.filter(|_| is_stamped), stream, catalog)
    })
}

/// An entry is its id, and a flat array of field names and values, which are all strings.
fn write_entry(
    reply: &mut Reply,
    entry: &FeedEntry,
    stamp: Option<u32>,
    stream: &Stream,
    catalog: &Catalog,
) -> Result<(), Error> {
    // The type was known when its page arrived, so this fails only if the catalog's shard has been recovered since then.
    let type_name = |list: Key| {
        let name = stream.type_names.name(list.kind, entry.id.version, catalog);
        name.ok_or_else(|| Code::Unavailable.because("this follower has not yet heard of a link type"))
    };
    reply.array(2).bulk(StampedId { id: entry.id, stamp }.to_string());
    let mut begin = |fields: usize, op: &str, id: u64, kind: &[u8]| {
        reply.array(2 * fields).bulk("op").bulk(op).bulk("id").bulk(id.to_string()).bulk("type").bulk(kind);
    };
    match &entry.change {
        FeedChange::Put { id, kind, data } => {
            begin(4, "put", *id, kind);
            reply.bulk("data").bulk(data);
        }
        FeedChange::Delete { id, kind } => begin(3, "del", *id, kind),
        FeedChange::Link { list, id2, time, data } => {
            begin(6, "link", list.id, type_name(*list)?.as_bytes());
            reply
                .bulk("id2")
                .bulk(id2.to_string())
                .bulk("time")
                .bulk(time.to_string())
                .bulk("data")
                .bulk(data);
        }
        FeedChange::Unlink { list, id2 } => {
            begin(4, "unlink", list.id, type_name(*list)?.as_bytes());
            reply.bulk("id2").bulk(id2.to_string());
        }
    }
    Ok(())
}
