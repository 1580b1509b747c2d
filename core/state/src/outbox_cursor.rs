//! A destination's record of what it has had from one source's [outbox](super::outbox).

use std::ops::Deref;

use liana_engine::Result;
use liana_engine::row_versions::{Fields, versioned};
use liana_model::Version;
use liana_model::command::{BareMove, Lineage};
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use serde::{Deserialize, Serialize};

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
    /// Only renumbered writes have come since the jump, and `received_before_jump` has followed their first numbers. The
    /// rest of them may be renumbered again, so the next jump keeps it. It follows `source` in the row.
    #[serde(skip)]
    pub follows_first_numbers: bool,
    /// The last move of the source's present history that came without its link. It follows that in the row.
    #[serde(skip)]
    pub bare_move: Option<BareMove>,
    /// The last delivery of the source's previous history, by which a repair tells [which copy is outdated](liana_model::survivor).
    /// It is stored from format 14 on, behind `bare_move`.
    #[serde(skip)]
    pub earlier_source: Option<ShardPosition>,
}

impl OutboxCursor {
    /// An absent row gives the cursor of a source that has delivered nothing.
    pub fn decode(row: Option<impl Deref<Target = [u8]>>) -> Result<OutboxCursor> {
        let Some(row) = row else { return Ok(OutboxCursor::default()) };
        let mut fields = Fields(&row);
        let version = fields.version()?;
        let (cursor, source, follows_first_numbers, bare_move) = match version {
            Some(_) => fields.take()?,
            None => (
                fields.take()?,
                fields.take_if_any()?,
                fields.take_if_any()? == Some(true),
                fields.take_if_any()?,
            ),
        };
        let earlier_source = if version >= Some(Format::BOUNDED) { fields.take()? } else { None };
        Ok(OutboxCursor { source, follows_first_numbers, bare_move, earlier_source, ..cursor })
    }

    pub(super) fn encode(&self, format: Format) -> Vec<u8> {
        let row = match (self.source, self.bare_move) {
            (source, bare_move) if format >= Format::BOUNDED && self.earlier_source.is_some() => {
                let fields = (self, source, self.follows_first_numbers, bare_move);
                postcard::to_stdvec(&versioned(Format::BOUNDED, (fields, self.earlier_source)))
            }
            (source, bare_move) if format >= Format::EXACT => postcard::to_stdvec(&versioned(
                Format::EXACT,
                (self, source, self.follows_first_numbers, bare_move),
            )),
            (Some(position), Some(bare_move)) => {
                postcard::to_stdvec(&(self, position, self.follows_first_numbers, bare_move))
            }
            (Some(position), None) if self.follows_first_numbers => {
                postcard::to_stdvec(&(self, position, true))
            }
            (Some(position), None) => postcard::to_stdvec(&(self, position)),
            (None, _) => postcard::to_stdvec(self),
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
            if lineage.position.history != earlier.history {
                (self.bare_move, self.earlier_source) = (None, Some(earlier));
                if confirmed < self.received {
                    // The numbers follow the versions, so the new history's versions may be lower too.
                    self.source_version = 0;
                    must_jump = true;
                }
            }
        }
        if must_jump {
            let received = std::mem::replace(&mut self.received, confirmed);
            // After a jump backwards, the numbers from before it say nothing of the history that has followed.
            let kept = if self.follows_first_numbers { self.received_before_jump } else { received };
            self.received_before_jump = kept.min(received);
            self.follows_first_numbers = true;
        }
        self.source = lineage.map(|lineage| lineage.furthest(self.source));
        Ok(())
    }

    /// Must be called for each write that is applied. A cursor of the older formats has no `source`, and does not change.
    pub(super) fn note_applied(&mut self, first_number: Option<u64>) {
        self.follows_first_numbers = first_number.is_some();
        if let (Some(number), Some(_)) = (first_number, self.source) {
            self.received_before_jump = number;
        }
    }
}
