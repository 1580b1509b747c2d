//! Works out what a piece's writes will do to each side of their links with inverses, before any of them is made.
//!
//! The other side is told the values, and not the writes. So the two agree afterwards, even if a recovery had left them at odds.

use bytes::Bytes;
use liana_engine::Result;
use liana_model::block::{BlockWrite, MAX_BYTES, WriteIndex};
use liana_model::command::LinkEdit;
use liana_model::isolation::LinkSides;
use liana_model::pipeline::Rejection;
use liana_model::{Id, Key, Map, ShardId};

use crate::applier::Applier;
use crate::assignments::{Assignments, LinkId, both_directions};

/// A link's time and data, if it exists.
type Value = Option<(u64, Bytes)>;

impl Applier<'_> {
    /// `writes` are those that this shard orders. The sides come in their order.
    pub(super) fn sides_of(
        &self,
        writes: &[(WriteIndex, BlockWrite)],
    ) -> Result<std::result::Result<Vec<(ShardId, LinkSides)>, Rejection>> {
        let (mut written, mut all, mut moved_bytes) = (Map::default(), Vec::new(), 0);
        for (index, write) in writes {
            let BlockWrite::Link { id1, kind, id2, ref edit } = *write else { continue };
            if kind.inverse.is_none() || matches!(edit, LinkEdit::Check { .. }) {
                continue;
            }
            let assignments = self.try_link_edit((id1, kind, id2), edit, &written)?;
            written.extend(assignments.iter().map(|it| ((it.list, it.id2), it.value.clone())));
            if matches!(edit, LinkEdit::Retype(_)) {
                moved_bytes +=
                    assignments.last().and_then(|it| it.value.as_ref()).map_or(0, |(_, data)| data.len());
            }
            if moved_bytes > MAX_BYTES {
                let reason =
                    "the isolated block's retypes would move over 4 MiB; divide them among several blocks";
                return Ok(Err(Rejection::Invalid(reason.into())));
            }
            let (ordering, inverse_shard) = write.shards(self.topology);
            for shard in std::iter::once(ordering).chain(inverse_shard) {
                let is_there = |list: &Key| self.topology.shard_of(list.id) == shard;
                let named = Some(Key::list(id1, kind.id)).filter(is_there);
                let lists = write.access().target.items().into_iter().filter(is_there).collect();
                let assignments = assignments.iter().filter(|it| is_there(&it.list)).cloned().collect();
                all.push((
                    shard,
                    LinkSides { index: *index, lists, assignments, named, limit: named.and(write.limit()) },
                ));
            }
        }
        Ok(Ok(all))
    }

    fn try_link_edit(
        &self,
        link @ (id1, _, id2): LinkId,
        edit: &LinkEdit,
        written: &Map<(Key, Id), Value>,
    ) -> Result<Assignments> {
        let found = || -> Result<Vec<Value>> {
            let sides = both_directions(link, None).into_iter().filter(|side| self.is_local(side.list.id));
            let value =
                |list, id2| written.get(&(list, id2)).cloned().map_or_else(|| self.find_link(list, id2), Ok);
            sides.map(|side| value(side.list, side.id2)).collect()
        };
        Ok(match edit {
            LinkEdit::AddWith { if_absent: true, .. } | LinkEdit::AddLimited { if_absent: true, .. }
                if found()?.iter().any(Option::is_some) =>
            {
                Assignments::new()
            }
            LinkEdit::Add { time, data }
            | LinkEdit::AddIf { time, data, .. }
            | LinkEdit::AddWith { time, data, .. }
            | LinkEdit::AddLimited { time, data, .. } => {
                both_directions(link, Some((time.unwrap_or(self.default_link_time()), data.clone())))
            }
            LinkEdit::Delete => both_directions(link, None),
            LinkEdit::Retype(new_kind) => match found()?.into_iter().next().flatten() {
                Some(value) => both_directions(link, None)
                    .into_iter()
                    .chain(both_directions((id1, *new_kind, id2), Some(value)))
                    .collect(),
                None => Assignments::new(),
            },
            // An increment's type has no inverse.
            LinkEdit::Check { .. } | LinkEdit::Increment(_) => Assignments::new(),
        })
    }
}
