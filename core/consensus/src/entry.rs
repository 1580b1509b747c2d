//! The part of a log entry that consensus reads and writes. The state machine's commands follow it.

use liana_engine::Result;
use liana_model::Millis;
use liana_model::cluster::Members;
use liana_model::format::Format;
use serde::Deserialize;

/// The first fields of the state machine's `EntryPayload`, which explains each.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub struct EntryHeader {
    pub format: Format,
    pub members: Option<Members>,
    pub nonce: u32,
    pub previous_nonce: u32,
    pub wall_us: u64,
    pub elapsed: Millis,
    pub recovery_nonces: Vec<u64>,
}

impl EntryHeader {
    /// Ignores the rest of the entry's data.
    pub fn decode(data: &[u8]) -> Result<EntryHeader> {
        liana_engine::decode(data)
    }
}
