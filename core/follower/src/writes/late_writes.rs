//! The reply to `SHARD.READCUT`.

use liana_model::Id;
use liana_model::block::BlockWrite;
use liana_model::catalog::Catalog;
use liana_model::command::{LinkEdit, ObjectEdit};
use liana_model::cut::LateWrite;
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
        reply.array(6).bulk(operation).integer(id).bulk(kind).integer(id2).integer(time).bulk(data);
    }
    Some(bytes)
}

/// No shard records a write with a condition, or one that leaves it a choice.
fn fields<'a>(write: &'a LateWrite, catalog: &'a Catalog) -> Option<Fields<'a>> {
    Some(match write {
        LateWrite::Inverse(list, id2) => ("inverse", list.id, catalog.name(list.kind)?, *id2, 0, b""),
        LateWrite::OfBlock(BlockWrite::Object { id, edit, .. }) => match edit {
            ObjectEdit::Put { kind, data, .. } => ("put", *id, kind, 0, 0, data),
            ObjectEdit::Update(data) => ("update", *id, "", 0, 0, data),
            ObjectEdit::Delete => ("del", *id, "", 0, 0, b""),
            ObjectEdit::Merge(_) => return None,
        },
        LateWrite::OfBlock(BlockWrite::Link { id1, kind, id2, edit }) => {
            let (operation, time, data): (_, _, &[u8]) = match edit {
                LinkEdit::Add { time, data } => ("link", (*time)?, data),
                LinkEdit::Delete => ("unlink", 0, b""),
                LinkEdit::Retype(new_kind) => ("retype", 0, catalog.name(new_kind.id)?.as_bytes()),
                LinkEdit::AddIf { .. } => return None,
            };
            (operation, *id1, catalog.name(kind.id)?, *id2, time, data)
        }
        LateWrite::OfBlock(BlockWrite::Add { .. } | BlockWrite::NewId { .. }) => return None,
    })
}
