//! The reply to `SHARD.READCUT`.

use liana_model::block::BlockWrite;
use liana_model::catalog::Catalog;
use liana_model::command::{LinkEdit, ObjectEdit};
use liana_model::cut::LateWrite;
use liana_model::{Id, MAX_NUMBER};
use liana_protocol::resp::{Protocol, Reply};

/// The operation, the id, the type, id2, the time and the data.
type Fields<'a> = (&'static str, Id, &'a str, Id, u64, &'a [u8]);

/// Returns `None` if the catalog lacks one of the link types.
pub fn render(writes: &[LateWrite], catalog: &Catalog) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut reply = Reply::new(&mut bytes, Protocol::Resp2);
    reply.array(writes.len());
    for write in writes {
        let (operation, id, kind, id2, time, data) = fields(write, catalog)?;
        let limit = limit_of(write);
        reply.array(6 + usize::from(limit.is_some()));
        reply.bulk(operation).integer(id).bulk(kind).integer(id2).integer(time).bulk(data);
        limit.into_iter().for_each(|limit| _ = reply.integer(limit));
    }
    Some(bytes)
}

/// The seventh field, which is the argument of `KEEP` or `TTL`.
fn limit_of(write: &LateWrite) -> Option<u64> {
    match *write {
        LateWrite::OfBlock(BlockWrite::Link { edit: LinkEdit::AddWith { keep, .. }, .. }) => keep,
        LateWrite::OfBlock(BlockWrite::Object { edit: ObjectEdit::PutWithTtl { ttl, .. }, .. }) => Some(ttl),
        LateWrite::OfBlock(_) | LateWrite::Inverse(..) | LateWrite::Isolated => None,
    }
}

/// No shard records a write with a condition, or one that leaves it a choice.
fn fields<'a>(write: &'a LateWrite, catalog: &'a Catalog) -> Option<Fields<'a>> {
    Some(match write {
        LateWrite::Isolated => ("isolated", 0, "", 0, 0, b""),
        LateWrite::Inverse(list, id2) => ("inverse", list.id, catalog.name(list.kind)?, *id2, 0, b""),
        LateWrite::OfBlock(BlockWrite::Object { id, edit, .. }) => match edit {
            ObjectEdit::Put { kind, data, .. } | ObjectEdit::PutWithTtl { kind, data, .. } => {
                ("put", *id, kind, 0, 0, data)
            }
            ObjectEdit::Update(data) => ("update", *id, "", 0, 0, data),
            ObjectEdit::Delete => ("del", *id, "", 0, 0, b""),
            ObjectEdit::Merge(_) | ObjectEdit::Check(_) => return None,
        },
        LateWrite::OfBlock(BlockWrite::Link { id1, kind, id2, edit }) => {
            let (operation, time, data): (_, _, &[u8]) = match edit {
                LinkEdit::Add { time, data } => ("link", (*time)?, data),
                LinkEdit::Delete => ("unlink", 0, b""),
                LinkEdit::Retype(new_kind) => ("retype", 0, catalog.name(new_kind.id)?.as_bytes()),
                LinkEdit::AddWith { time, data, if_absent, keep: _ } => {
                    (if *if_absent { "linknx" } else { "link" }, (*time)?, data)
                }
                // No time is higher, so the lowest delta loses nothing by this.
                LinkEdit::Increment(delta) => {
                    (if *delta < 0 { "decr" } else { "incr" }, delta.unsigned_abs().min(MAX_NUMBER), b"")
                }
                LinkEdit::AddIf { .. } | LinkEdit::AddLimited { .. } | LinkEdit::Check { .. } => return None,
            };
            (operation, *id1, catalog.name(kind.id)?, *id2, time, data)
        }
        LateWrite::OfBlock(
            BlockWrite::Add { .. } | BlockWrite::AddWithTtl { .. } | BlockWrite::NewId { .. },
        ) => return None,
    })
}
