//! Scans of one type, for `OBJ.SCAN` and `LINK.SCAN`.
//!
//! Unlike a [scan of a shard](crate::scan), these keep nothing open. They visit items in the order of their ids, which no write
//! changes. So a page may come from any replica at any time, and no item appears twice. A list's own order would not do,
//! since a write can move a link in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Id, Key, ShardId, TypeId, Version};

/// The type whose items a scan visits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScannedType {
    /// The objects of the type with this name.
    Object(Bytes),
    /// The links of this type.
    Link(TypeId),
}

/// The first item of a shard that a scan has yet to visit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanPosition {
    /// An object's id, or a link's id1.
    pub id: Id,
    /// A link's id2.
    pub id2: Id,
}

/// A request for one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeScan {
    /// The shard to read.
    pub shard: ShardId,
    /// What to look for.
    pub kind: ScannedType,
    /// Where the page starts.
    pub from: ScanPosition,
    /// The most items that the page may hold. A replica may send fewer, or none, although more follow.
    pub limit: usize,
}

/// One page of a scan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypePage {
    /// In the order of their ids.
    pub items: Vec<ScannedItem>,
    /// Where the next page starts, or `None` if the shard has no more.
    pub next: Option<ScanPosition>,
}

/// An object or a link that a scan has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ScannedItem {
    Object { id: Id, version: Version, data: Bytes },
    Link { id1: Id, id2: Id, time: u64, data: Bytes },
}

impl ScannedType {
    /// The only key of this id under which the scan can find anything.
    pub fn key_of(&self, id: Id) -> Key {
        match *self {
            ScannedType::Object(_) => Key::object(id),
            ScannedType::Link(kind) => Key::list(id, kind),
        }
    }
}

impl ScannedItem {
    /// The object's or the link's data.
    pub fn data(&self) -> &Bytes {
        let (ScannedItem::Object { data, .. } | ScannedItem::Link { data, .. }) = self;
        data
    }
}
