//! Reads.

mod batch;
pub mod item;
mod request;

pub use batch::Batch;
pub use item::Item;
pub use request::{List, Read};
