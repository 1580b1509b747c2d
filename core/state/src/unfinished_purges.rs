//! The [purges](super::purges) that a shard has begun and not yet finished.

use std::collections::BTreeMap;

use liana_engine::{CopyPrefix, Read, Result, Space, decode, keys};
use liana_model::Version;
use liana_model::purge::Purge;

/// A shard's unfinished purges, each of which is also a row.
#[derive(Default)]
pub struct Purges {
    /// By their versions, and so oldest first.
    pub unfinished: BTreeMap<Version, Purge>,
    /// How many commands with steps this replica has applied since it was opened.
    pub commands_applied: u64,
}

impl Purges {
    pub fn read(engine: &dyn Read, prefix: CopyPrefix) -> Result<Purges> {
        let mut rows = Vec::new();
        engine.scan(Space::Graph, keys::borrow(&prefix.purges()), &mut |key, value| {
            rows.push(decode(value).map(|purge| (keys::version_of_purge(key), purge)));
            true
        })?;
        Ok(Purges { unfinished: rows.into_iter().collect::<Result<_>>()?, commands_applied: 0 })
    }
}
