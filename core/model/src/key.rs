//! What things are called.

use serde::{Deserialize, Serialize};

pub type Id = u64;
pub type ShardId = u16;
/// A node's place in the cluster file.
pub type NodeId = u16;
/// A region's place in the cluster file.
pub type RegionId = u8;
/// A link type's number in the catalog, from 1.
pub type TypeId = u16;

/// The largest id, time or version that a client may name.
pub const MAX_NUMBER: u64 = i64::MAX as u64;

/// Names an item: an object, or one of an id's lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub id: Id,
    /// The list's link type, or 0 for the object.
    pub kind: TypeId,
}

impl Key {
    /// The catalog is an object like any other, with an id that no client can name.
    pub const CATALOG: Key = Key::object(Id::MAX);

    pub const fn object(id: Id) -> Key {
        Key { id, kind: 0 }
    }

    pub const fn list(id: Id, kind: TypeId) -> Key {
        Key { id, kind }
    }

    pub const fn is_object(self) -> bool {
        self.kind == 0
    }
}
