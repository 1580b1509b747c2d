//! The identifiers of items, shards, nodes, regions and link types.

use serde::{Deserialize, Serialize};

/// Identifies an object, and the lists of the links that start from it. The object need not exist.
pub type Id = u64;
/// A shard's number. The graph's shards count from 0, and the catalog comes last.
pub type ShardId = u16;
/// A node's index in the cluster file.
pub type NodeId = u16;
/// A region's index in the cluster file.
pub type RegionId = u8;
/// A link type's number in the catalog, from 1.
pub type TypeId = u16;

/// The largest id, time or version that a client may name.
pub const MAX_NUMBER: u64 = i64::MAX as u64;

/// Names an item: an object, or one of an id's lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The object's id, or the `id1` of the list's links.
    pub id: Id,
    /// The list's link type, or 0 for the object.
    pub kind: TypeId,
}

impl Key {
    /// The catalog is stored as an ordinary object, with an id that no client can name.
    pub const CATALOG: Key = Key::object(Id::MAX);

    /// The key of the object with this id.
    pub const fn object(id: Id) -> Key {
        Key { id, kind: 0 }
    }

    /// The key of the list of this id's links of one type.
    pub const fn list(id: Id, kind: TypeId) -> Key {
        Key { id, kind }
    }

    /// Whether the key names an object and not a list.
    pub const fn is_object(self) -> bool {
        self.kind == 0
    }
}
