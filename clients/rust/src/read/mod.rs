//! Reads.

mod batch;
pub mod item;
mod plan;
mod request;
mod splitting;
mod step;

pub use batch::{Batch, Independent};
pub use item::Item;
pub use plan::Plan;
pub use request::{List, Read};
pub use step::{ById, Dependent, Ids, Source, Step, each};
