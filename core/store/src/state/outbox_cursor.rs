//! A destination's record of what it has had from one source's [outbox](super::outbox).

use bytes::Bytes;
use liana_model::Version;
use liana_model::command::Lineage;
use liana_model::history::ShardPosition;
use serde::{Deserialize, Serialize};

use crate::engine::{Result, decode};

/// How far a destination has applied the inverse writes of one source.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OutboxCursor {
    /// Every inverse write up to this number has been applied.
    pub received: u64,
    /// What `received` was before the last gap in the source's sequence numbers. A source that has started a new
    /// history renumbers its outbox, and this tells which of those inverse writes had already arrived under their first
    /// numbers.
    pub received_before_jump: u64,
    /// Every inverse write that had this version or a lower one on the source has been applied.
    pub source_version: Version,
    /// The source's position in the last delivery, if that had a lineage. In the row, it follows the other fields.
    #[serde(skip)]
    pub source: Option<ShardPosition>,
}

impl OutboxCursor {
    /// An absent row gives the cursor of a source that has delivered nothing.
    pub(crate) fn decode(row: Option<Bytes>) -> Result<OutboxCursor> {
        let Some(row) = row else { return Ok(OutboxCursor::default()) };
        match postcard::from_bytes(&row) {
            Ok((cursor, position)) => Ok(OutboxCursor { source: Some(position), ..cursor }),
            Err(_) => decode(&row),
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let row = match self.source {
            Some(position) => postcard::to_stdvec(&(self, position)),
            None => postcard::to_stdvec(self),
        };
        row.expect("a cursor always encodes")
    }

    /// Moves the cursor to where a delivery's numbers begin. If the delivery must not be applied, returns the position
    /// that its lineage lacks.
    pub(super) fn begin_delivery(
        &mut self,
        confirmed: u64,
        lineage: Option<&Lineage>,
    ) -> std::result::Result<(), ShardPosition> {
        let mut must_jump = confirmed > self.received;
        if let (Some(lineage), Some(earlier)) = (lineage, self.source) {
            if !lineage.follows(&earlier) {
                return Err(earlier);
            }
            if lineage.position.history != earlier.history && confirmed < self.received {
                // The numbers follow the versions, so the new history's versions may be lower too.
                self.source_version = 0;
                must_jump = true;
            }
        }
        if must_jump {
            self.received_before_jump = std::mem::replace(&mut self.received, confirmed);
        }
        self.source = lineage.map(|lineage| lineage.furthest(self.source));
        Ok(())
    }
}
