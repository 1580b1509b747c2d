//! The one true history.
//!
//! The first replica to apply a log entry decides what is committed there, and every other must agree,
//! for ever. A naive model runs those entries, and keeps every state that each item has had. It shares no
//! code with the store's state machine, but must number the writes as that does.

mod inverse_writes;
mod items;
mod ledger;
mod links;
mod losses;
mod model;
mod recovery;
mod witness;

pub use items::WriteId;
pub use items::{Items, Link, State, Value};
pub use ledger::{Effect, Ledger};
pub use losses::Losses;
pub use model::Model;
pub use witness::Witness;
