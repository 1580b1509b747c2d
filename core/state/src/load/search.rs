//! Tells whether a load that has closed a shard brings a given item.

use liana_engine::{CopyPrefix, Read, Result, Space, decode};
use liana_model::Key;
use liana_model::load::chunk;

use super::LoadState;

/// Whether the copy is closed for a load whose chunks lack the item, which is then the same before the load and after it.
/// The chunks stay until the shard opens. If they are out of order, the load will be rejected, and leaves everything alone.
pub fn leaves_alone(view: &dyn Read, prefix: CopyPrefix, key: Key) -> Result<bool> {
    let Some(row) = view.get(Space::Graph, &prefix.load())? else { return Ok(false) };
    let load: LoadState = decode(&row)?;
    if !load.status.phase.is_closed() {
        return Ok(false);
    }
    let kinds = (0..).zip(std::iter::once(0).chain(load.types.iter().map(|kind| kind.id)));
    for (position, _) in kinds.filter(|&(_, kind)| kind == key.kind) {
        let wanted = (key.id, position);
        let mut candidates = 0..load.chunks;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let bytes = view.get(Space::Feed, &prefix.staged_chunk(middle))?.unwrap_or_default();
            let mut items =
                chunk::records(&bytes).flatten().map(|record| (record.id, record.kind)).peekable();
            let Some(&first) = items.peek() else { return Ok(false) };
            match items.find(|&item| item >= wanted) {
                Some(item) if item == wanted => return Ok(false),
                Some(item) if item == first => candidates.end = middle,
                Some(_) => break,
                None => candidates.start = middle + 1,
            }
        }
    }
    Ok(true)
}
