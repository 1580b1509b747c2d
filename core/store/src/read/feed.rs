//! Reads a shard's change feed. [`crate::state::feed`] explains its rows.

use liana_model::Version;
use liana_model::feed::{FeedEntry, FeedId, FeedInfo, FeedPage, FeedQuery};

use crate::engine::{CopyPrefix, Result, Space, keys};
use crate::read::Reader;
use crate::state::feed_row;

/// A replica's feed as it was after one flush. It must be read through a [`Reader`] that was taken at the same moment.
#[derive(Clone, Copy)]
pub struct FeedView {
    pub(crate) prefix: CopyPrefix,
    pub(crate) info: FeedInfo,
    pub(crate) watermark: Version,
}

impl FeedView {
    /// Answers a query that no kept entry can match, without the disk. A consumer that has caught up asks only those.
    pub fn empty_page(&self, query: FeedQuery) -> Option<FeedPage> {
        let is_empty = match query {
            FeedQuery::Range { after, through, count, .. } => {
                count == 0 || after.max(self.info.trimmed_through) >= through.min(self.info.last)
            }
            FeedQuery::Ends => self.info.length == 0,
        };
        if is_empty { Some(self.page_of(Vec::new())) } else { None }
    }

    /// Answers any query, and may block.
    pub fn page(&self, reader: &Reader, query: FeedQuery) -> Result<FeedPage> {
        if let Some(page) = self.empty_page(query) {
            return Ok(page);
        }
        let entries = match query {
            FeedQuery::Range { after, through, count, max_bytes } => {
                self.range(reader, after, through, count, max_bytes as usize)?
            }
            FeedQuery::Ends => {
                let mut ends = self.range(reader, FeedId::START, FeedId::END, 1, 0)?;
                ends.extend(self.range(reader, self.info.last.previous(), FeedId::END, 1, 0)?);
                ends
            }
        };
        Ok(self.page_of(entries))
    }

    fn page_of(&self, entries: Vec<FeedEntry>) -> FeedPage {
        FeedPage { entries, info: self.info, watermark: self.watermark }
    }

    fn range(
        &self,
        reader: &Reader,
        after: FeedId,
        through: FeedId,
        count: u64,
        max_bytes: usize,
    ) -> Result<Vec<FeedEntry>> {
        // Starting after the trimmed rows saves the engine from stepping over those that it has not yet compacted away.
        let rows = self.prefix.feed_rows(after.max(self.info.trimmed_through), self.info.last);
        let mut entries = Vec::new();
        let mut bytes = 0;
        let mut take = |entry: FeedEntry| {
            if entry.id > through {
                return false;
            }
            bytes += entry.size();
            entries.push(entry);
            bytes < max_bytes && (entries.len() as u64) < count
        };
        let mut decoded = Ok(());
        reader.view.scan(
            Space::Feed,
            keys::borrow(&rows),
            &mut |key, row| match feed_row::decode(key, row) {
                Ok(row) => row.into_iter().filter(|entry| follows(entry.id, after)).all(&mut take),
                Err(error) => {
                    decoded = Err(error);
                    false
                }
            },
        )?;
        decoded.map(|()| entries)
    }
}

/// Whether a consumer at `position` has yet to see the entry. The position may lie among the changes of one version.
fn follows(entry: FeedId, position: FeedId) -> bool {
    fail::fail_point!("feed-skips-a-change", |_| entry.version > position.version);
    entry > position
}
