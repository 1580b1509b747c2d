//! The arguments of `LINK.REPLACE`.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::list::{Link, LinkPosition};
use crate::purge::PurgeTarget;
use crate::{Id, MAX_NUMBER, TypeId, block};

/// All the links that a list is to have. Its type has no inverse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The list's id.
    pub id1: Id,
    /// The list's type.
    pub kind: TypeId,
    /// Each link with its data, in list order.
    pub links: Vec<(LinkPosition, Bytes)>,
}

impl Replacement {
    /// The most links that one write may give a list.
    pub const MAX_LINKS: usize = 1000;
    /// A longer list would take too long to delete in one log entry.
    pub const MAX_OLD_LINKS: u64 = 10_000;

    /// The list. The write keeps its order among others as a clear of that list does.
    pub fn target(&self) -> PurgeTarget {
        PurgeTarget { id: self.id1, kind: Some(self.kind) }
    }

    /// The length of all the links' data.
    pub fn data_len(&self) -> usize {
        self.links.iter().map(|(_, data)| data.len()).sum()
    }

    /// Says what is wrong with the write, if a shard must not be given it.
    pub fn check(&self) -> Result<(), String> {
        let ids: BTreeSet<_> = self.links.iter().map(|(position, _)| position.id2).collect();
        let fits = |(position, data): &(LinkPosition, Bytes)| {
            position.time.max(position.id2) <= MAX_NUMBER && data.len() <= Link::MAX_DATA
        };
        if self.links.len() > Self::MAX_LINKS || self.data_len() > block::MAX_BYTES {
            Err(format!(
                "a list is replaced by at most {} links, with {} MiB of data",
                Self::MAX_LINKS,
                block::MAX_BYTES >> 20
            ))
        } else if ids.len() < self.links.len() {
            Err("two of the links have the same id2".into())
        } else if self.id1 > MAX_NUMBER
            || self.kind == 0
            || !self.links.iter().all(fits)
            || !self.links.is_sorted_by_key(|link| link.0)
        {
            Err("the replacement is malformed".into())
        } else {
            Ok(())
        }
    }
}
