//! Converts the keys and values of SQL tables. `liana import` and `liana follow` share these conversions, so both
//! give a row the same id and the same types.

mod id_space;
mod time;
mod value;

pub use id_space::{FIRST_HASHED_ID, HashedKey, IdRange, IdSpace};
pub use time::parse_link_time;
pub use value::ColumnType;
