//! The [purges](super::purges) that a shard has begun and not yet finished.

use std::collections::{BTreeMap, BTreeSet};

use liana_engine::{CopyPrefix, Read, Result, Space, decode, keys};
use liana_model::Version;
use liana_model::purge::Purge;

/// Objects wait to expire while a shard has this many of their purges. The limit is apart from that of the clients' purges.
const MAX_EXPIRY_PURGES: usize = 65_536;

/// A shard's unfinished purges, each of which is also a row.
#[derive(Default)]
pub struct Purges {
    /// By their versions, and so oldest first.
    pub unfinished: BTreeMap<Version, Purge>,
    /// Those that an expiry has begun. Their rows end in one more field.
    pub(crate) of_expiries: BTreeSet<Version>,
    /// How many commands with steps this replica has applied since it was opened.
    pub commands_applied: u64,
}

impl Purges {
    /// How many more objects may expire before some purge has finished.
    pub fn room_for_expiries(&self) -> usize {
        MAX_EXPIRY_PURGES.saturating_sub(self.of_expiries.len())
    }

    pub fn read(engine: &dyn Read, prefix: CopyPrefix) -> Result<Purges> {
        let mut rows = Vec::new();
        let mut of_expiries = BTreeSet::new();
        engine.scan(Space::Graph, keys::borrow(&prefix.purges()), &mut |key, value| {
            rows.push(decode(value).map(|purge| (keys::version_of_purge(key), purge)));
            of_expiries
                .extend(postcard::from_bytes::<(Purge, bool)>(value).map(|_| keys::version_of_purge(key)));
            true
        })?;
        Ok(Purges { unfinished: rows.into_iter().collect::<Result<_>>()?, of_expiries, commands_applied: 0 })
    }
}
