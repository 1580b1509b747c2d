//! Reads a shard's change feed. [`crate::feed`] explains its rows.
//!
//! # Lost positions
//!
//! A position with a [stamp](FeedId::stamp) is good only if this history has handed out its version under that stamp.
//!
//! One without a stamp is from before format 13, or a consumer has made it up, for example from a time. Only its version can
//! show that it is lost, by the rules below. They also refuse most made-up positions, so they end once a shard that has never
//! been recovered or restored keeps only stamped changes.
//!
//! A new history starts above every version that a survivor has seen, so most earlier positions are below its feed's
//! start. But a fast clock may have given the lost changes higher versions than any survivor knows of. A consumer with
//! such a position would skip the new history's changes up to it. So a shard that has been recovered accepts only a
//! position that it can have given out: one with the version of a change, or one that is just before a change.
//! So does a shard that has been restored, since the old cluster's consumers may find it at the same address.
//! Any other shard asks this only of a position from before its history began, which must be another cluster's.
//! A lost position is never at a new change, because the two histories have different [lanes](liana_model::lanes).
//!
//! A shard whose disks have all gone back has no new history. Its lost positions lie in a [gap](liana_model::gaps),
//! unless a clock was fast. So it checks the later positions in the same way, once most of its voters have restarted together.
//! It also does once its voters have changed, since a position may then come from a [fork](liana_model::cluster::VoterChanges).
//! A new change may still get a lost one's version. Only a stamp [beside the id](liana_model::feed::StampedId) shows that.
//! The recent terms are in memory, and the stamp of an older position is read from the [ended terms](liana_lineage::TermTable).

use std::sync::Arc;

use liana_engine::{CopyPrefix, DiskError, Result, Space, keys};
use liana_lineage::ended_nonce_at;
use liana_model::feed::{FeedEntry, FeedId, FeedInfo, FeedPage, FeedQuery, PageStamps};
use liana_model::feed_row::{self, RowPage};
use liana_model::gaps::VersionGaps;
use liana_model::history::HistoryId;
use liana_model::{Id, Key, Version, Watermark};

use super::items::Reader;

/// No cluster has had a lower version, so a lower position, such as `1-0`, only means the start.
const EARLIEST_VERSION: u64 = 1_000_000_000_000_000;

/// A replica's feed as it was after one flush. It must be read through a [`Reader`] that was taken at the same moment.
#[derive(Clone)]
pub struct FeedView {
    pub prefix: CopyPrefix,
    pub info: FeedInfo,
    /// The key of the last row that has been trimmed.
    pub trimmed_rows: FeedId,
    pub last_id: Id,
    pub watermark: Watermark,
    pub follows_lost_history: bool,
    /// See [`StateMachine::is_feed_stamped`](crate::StateMachine::is_feed_stamped).
    pub is_stamped: bool,
    pub gaps: Arc<VersionGaps>,
    /// It is the time, in microseconds, at which the history began.
    pub history: HistoryId,
    pub is_current: bool,
}

impl FeedView {
    /// Answers a query if that needs no disk, as it normally does not for a consumer that has caught up.
    pub fn answer_from_memory(&self, query: FeedQuery) -> Option<(FeedPage, PageStamps)> {
        let page = self.empty_page(query).filter(|_| self.position_of_forgotten_term(query).is_none())?;
        let stamps = self.stamps(query, &page);
        Some((page, stamps))
    }

    /// Answers any query, and may block.
    pub fn answer(&self, reader: &Reader, query: FeedQuery) -> Result<(FeedPage, PageStamps)> {
        let page = self.page(reader, query)?;
        let mut stamps = self.stamps(query, &page);
        if let Some(version) = self.position_of_forgotten_term(query) {
            stamps.position = ended_nonce_at(&*reader.view, self.prefix, version)?;
        }
        Ok((page, stamps))
    }

    /// Answers [`FeedQuery::Rows`], and may block. The page ends with the row that brings it to `max_bytes`.
    pub fn rows(&self, reader: &Reader, after: FeedId, max_bytes: usize) -> Result<RowPage> {
        let (watermark, is_trimmed) = (self.watermark.version, after < self.trimmed_rows);
        let end = FeedId::end_of(watermark);
        let (mut rows, mut next, mut bytes) = (Vec::new(), end.max(after), 0);
        if after < end && !is_trimmed {
            reader.view.scan(
                Space::Feed,
                keys::borrow(&self.prefix.feed_rows(after, end)),
                &mut |key, row| {
                    rows.push((keys::version_of_feed_row(key), row.to_vec().into()));
                    bytes += key.len() + row.len();
                    if bytes >= max_bytes {
                        next = keys::id_of_feed_row(key);
                    }
                    bytes < max_bytes
                },
            )?;
        }
        let stamp_of = |id: FeedId| match id.version {
            version if version > watermark => Ok(None),
            version if self.gaps.remembers(version) => Ok(self.gaps.nonce_at(version)),
            version => ended_nonce_at(&*reader.view, self.prefix, version),
        };
        Ok(RowPage {
            rows,
            next,
            watermark,
            is_trimmed,
            history: self.history,
            stamps: [stamp_of(after)?, stamp_of(next)?],
            last_id: self.last_id,
            catalog: reader.view.get(Space::Graph, &self.prefix.item(Key::CATALOG))?.unwrap_or_default(),
        })
    }

    /// The version of the query's position, if this history has passed it in a term that is no longer in memory.
    fn position_of_forgotten_term(&self, query: FeedQuery) -> Option<Version> {
        fail::fail_point!("old-stamps-forgotten", |_| None);
        let FeedQuery::Range { after, .. } = query else { return None };
        let is_passed = (self.history.began_us()..=self.watermark.version).contains(&after.version);
        (is_passed && after >= self.info.trimmed_through && !self.gaps.remembers(after.version))
            .then_some(after.version)
    }

    /// The page for a query that no kept entry can match.
    fn empty_page(&self, query: FeedQuery) -> Option<FeedPage> {
        let is_empty = match query {
            FeedQuery::Range { after, through, count, .. } => {
                count == 0 || after.max(self.info.trimmed_through) >= through.min(self.info.last)
            }
            FeedQuery::Ends => self.info.length == 0,
            FeedQuery::Rows { .. } => false,
        };
        if !is_empty {
            return None;
        }
        let is_position_lost = self.is_in_gap(query)
            || self.position_to_check(query).is_some_and(|after| self.is_lost_past_end(after));
        Some(FeedPage { is_position_lost, ..self.page_of(Vec::new()) })
    }

    /// The page for any query, without its stamps. It may block.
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
            FeedQuery::Rows { .. } => Vec::new(),
        };
        let is_position_lost = match self.position_to_check(query) {
            Some(after) => !self.is_at_a_change(reader, after)?,
            None => self.is_in_gap(query),
        };
        Ok(FeedPage { is_position_lost, ..self.page_of(entries) })
    }

    /// The page's stamps, as far as their terms are in memory.
    fn stamps(&self, query: FeedQuery, page: &FeedPage) -> PageStamps {
        // A position above the watermark may be from a term that this replica has yet to hear of.
        let stamp_of =
            |id: FeedId| self.gaps.nonce_at(id.version).filter(|_| id.version <= self.watermark.version);
        let FeedQuery::Range { after, .. } = query else { return PageStamps::default() };
        PageStamps {
            position: stamp_of(after),
            entries: page.entries.iter().map(|entry| stamp_of(entry.id)).collect(),
        }
    }

    fn is_in_gap(&self, query: FeedQuery) -> bool {
        matches!(query, FeedQuery::Range { after, .. } if self.gaps.contains(after.version) && !self.is_made_up(after))
    }

    /// Whether no shard has given out the position, which therefore cannot be a lost one. The end of a version may have been given out.
    fn is_made_up(&self, position: FeedId) -> bool {
        self.is_stamped && !self.follows_lost_history && position.sequence == 0
    }

    /// The query's position, unless it is known without a read that this history has it or has trimmed it.
    fn position_to_check(&self, query: FeedQuery) -> Option<FeedId> {
        let FeedQuery::Range { after, .. } = query else { return None };
        let FeedInfo { trimmed_through, last, .. } = self.info;
        let is_known = after.version < trimmed_through.version
            || [trimmed_through, last].into_iter().any(|id| is_at_version_of(after, id))
            || after == FeedId::END;
        let precedes_history = (EARLIEST_VERSION..self.history.began_us()).contains(&after.version);
        let follows_restart = || self.gaps.has_restart_before(after.version) && !self.is_made_up(after);
        let may_be_lost = match after.stamp() {
            Some(stamp) if after.version <= self.watermark.version => {
                self.gaps.nonce_at(after.version) != Some(stamp)
            }
            _ => self.follows_lost_history || precedes_history || follows_restart(),
        };
        (may_be_lost && !is_known).then_some(after)
    }

    /// Whether a position is lost, if no kept change follows it. One that is above the watermark may have come from a
    /// replica that is ahead of this one, so the follower believes that report only after a barrier.
    fn is_lost_past_end(&self, position: FeedId) -> bool {
        let version = self.watermark.version;
        let was_passed = match position.stamp() {
            Some(_) => position.version <= version,
            None => self.info.last < position && position.version < version,
        };
        fail::fail_point!("feed-awaits-lost-position", |_| was_passed);
        was_passed || (position.version > version && self.is_current)
    }

    fn is_at_a_change(&self, reader: &Reader, position: FeedId) -> Result<bool> {
        let next = self.range(reader, FeedId { sequence: 0, ..position }.previous(), FeedId::END, 1, 0)?;
        let is_just_before = |id: FeedId| position.stamp().is_none() && id.version - position.version == 1;
        Ok(next.first().is_some_and(|entry| is_at_version_of(position, entry.id) || is_just_before(entry.id)))
    }

    fn page_of(&self, entries: Vec<FeedEntry>) -> FeedPage {
        FeedPage { entries, info: self.info, watermark: self.watermark.version, is_position_lost: false }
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
        reader.view.scan(Space::Feed, keys::borrow(&rows), &mut |key, row| match feed_row::decode(
            keys::version_of_feed_row(key),
            row,
        ) {
            Ok(row) => row.into_iter().filter(|entry| follows(entry.id, after)).all(&mut take),
            Err(error) => {
                decoded = Err(DiskError::Invalid(format!("a row of the feed: {error}")));
                false
            }
        })?;
        decoded.map(|()| entries)
    }
}

/// Whether the position has the id's version, and no other stamp.
fn is_at_version_of(position: FeedId, id: FeedId) -> bool {
    fail::fail_point!("stamp-in-id-ignored", |_| position.version == id.version);
    position.version == id.version && position.stamp().is_none_or(|stamp| id.stamp() == Some(stamp))
}

/// Whether a consumer at `position` has yet to see the entry. The position may lie among the changes of one version.
fn follows(entry: FeedId, position: FeedId) -> bool {
    fail::fail_point!("feed-skips-a-change", |_| entry.version > position.version);
    entry > position
}
