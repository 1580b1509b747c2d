//! The memory of `ONCE` keys.
//!
//! Keys are filed by *era* of the shard's age, which no jump of a clock can hasten. A key lasts to the
//! end of the era after its own, and then a whole era is dropped at once.

use liana_model::command::Digest;
use liana_model::{Millis, Version};

use super::writer::Writer;
use crate::engine::Result;

/// The five minutes in which a retry may be sent, the minute that it may take to expire, and slack.
const ERA: Millis = 7 * 60_000;

/// The newest comes first.
pub fn eras_remembered(age: Millis) -> impl Iterator<Item = u64> {
    ((age / ERA).saturating_sub(1)..=age / ERA).rev()
}

impl Writer<'_> {
    /// The first attempt's result and version, if there was one.
    pub fn recall(&self, once: Option<Digest>) -> Result<Option<(Digest, (u64, Version))>> {
        let Some(digest) = once else { return Ok(None) };
        for era in eras_remembered(self.progress.watermark.age) {
            if let Some(first) = self.rows.load(self.area.once(era, &digest))? {
                return Ok(Some((digest, first)));
            }
        }
        Ok(None)
    }

    pub fn remember(&mut self, once: Option<Digest>, result: u64, version: Version) {
        if let Some(digest) = once {
            self.rows.save(self.area.once(self.era(), &digest), &(result, version));
        }
    }

    pub fn forget_old_keys(&mut self, age_before: Millis) {
        if self.era() > (age_before / ERA).max(1) {
            self.rows.clear(self.area.once_before(self.era() - 1));
        }
    }

    fn era(&self) -> u64 {
        self.progress.watermark.age / ERA
    }
}
