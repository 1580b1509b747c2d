//! Reads.

mod batch;
pub mod item;
mod request;
mod splitting;

pub use batch::Batch;
pub use item::Item;
pub use request::{List, Read};
