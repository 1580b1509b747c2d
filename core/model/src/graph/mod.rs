//! The data model: ids, objects, lists, queries and changes. The [crate's documentation](crate) explains it.

pub mod bloom;
pub mod catalog;
pub mod change;
pub mod clock;
pub mod hash;
pub mod json;
pub mod key;
pub mod list;
pub mod name;
pub mod new_ids;
pub mod object;
pub mod query;
pub mod slot;

pub(crate) mod varint;
