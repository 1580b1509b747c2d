//! The start of an object's row, which is all that any write but a merge needs of it.
//!
//! A block may name a gigabyte of objects. Their heads fit in the [prefetch's](crate::prefetch) memory, so the worker need not
//! read them again while its other shards wait.

use bytes::Bytes;
use liana_model::object::Object;
use liana_model::{Millis, Version, expiry};

/// An object without its data.
#[derive(Clone)]
pub struct ObjectHead {
    pub version: Version,
    pub kind: Bytes,
    pub deadline: Option<Millis>,
    /// The size of the whole row, by which a write is charged.
    pub row_bytes: usize,
}

impl ObjectHead {
    pub fn of(row: &[u8]) -> Option<ObjectHead> {
        let (deadline, state) = expiry::split(row);
        let Object { version, kind, .. } = Object::decode(state)?;
        // A slice of the row would keep all of it in memory.
        Some(ObjectHead { version, kind: Bytes::copy_from_slice(kind), deadline, row_bytes: row.len() })
    }
}
