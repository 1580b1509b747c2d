//! What one command has asked for, and has received, of one shard's feed.

use liana_model::feed::{EarlierEnd, FeedEntry, FeedId, FeedInfo, FeedPage, FeedQuery, PageStamps};
use liana_model::{ClockBounds, Millis, NodeId, Now, ShardId, Version};
use liana_protocol::resp::{FeedCommand, FeedRequest, FeedStart};

use super::barrier::Barrier;
use super::type_names::TypeNames;
use crate::context::PartitionContext;
use crate::shared::RouteStatus;
use crate::timeouts::{FEED_RESEND_AFTER, READ_TIMEOUT};

/// Each of two clocks may be off by the tolerance before it is corrected, and their bounds are as wide as a round trip.
const MAX_SKEW: Millis = 4 * ClockBounds::TOLERANCE;

pub(super) struct Stream {
    pub shard: ShardId,
    /// Where the next page starts.
    pub start: FeedStart,
    /// The stamp of that position, if it is known.
    pub stamp: Option<u32>,
    /// The entries that will go into the reply, and their stamps.
    pub entries: Vec<FeedEntry>,
    pub entry_stamps: Vec<Option<u32>>,
    /// The feed's extent as of the latest page. It is `None` until the stream has been reached.
    pub info: Option<FeedInfo>,
    pub progress: Progress,
    pub barrier: Barrier,
    /// If the client asked for `$`, the shard's version when the command began, as far as this follower knew.
    pub version_at_start: Option<Version>,
    pub type_names: TypeNames,
}

#[derive(Clone, Copy)]
pub(super) enum Progress {
    /// A request must be sent as soon as the shard has a source.
    Due,
    /// A request awaits its page. It has been repeated if `at` is later than `first_at`.
    Sent { request: u64, to: NodeId, first_at: Millis, at: Millis },
    /// A page has come, from a replica whose watermark had this version.
    Answered { watermark: Version },
}

impl Stream {
    pub fn new(shard: ShardId, start: FeedStart, version: Version) -> Stream {
        Stream {
            shard,
            start,
            stamp: None,
            entries: Vec::new(),
            entry_stamps: Vec::new(),
            info: None,
            progress: Progress::Due,
            barrier: Barrier::default(),
            version_at_start: (start == FeedStart::Now).then_some(version),
            type_names: TypeNames::default(),
        }
    }

    /// Whether the shard's source should be asked now. A command that `is_waiting` for its first entry asks again
    /// whenever the shard has advanced.
    pub fn needs_request(&self, route: &RouteStatus, is_waiting: bool, now: Now) -> bool {
        match self.progress {
            Progress::Due => true,
            Progress::Sent { to, at, .. } => route.source != Some(to) || now.since(at) >= FEED_RESEND_AFTER,
            Progress::Answered { watermark } => is_waiting && route.version > watermark,
        }
    }

    /// For how long the request for the first page has waited, if the shard's source is alive and has not refused it.
    pub fn wait_at_live_source(&self, context: &PartitionContext) -> Option<Millis> {
        let (Progress::Sent { to, first_at, .. }, None) = (self.progress, self.info) else { return None };
        let (source, now) = (context.source(self.shard), context.now);
        (source.node() == Some(to) && source.hears_from_source(now)).then(|| now.since(first_at))
    }

    /// Whether that has been most of a command's time.
    pub fn waits_for_busy_source(&self, context: &PartitionContext) -> bool {
        self.wait_at_live_source(context).is_some_and(|wait| wait > READ_TIMEOUT / 2)
    }

    pub fn next_query(&self, request: &FeedRequest, max_bytes: usize) -> FeedQuery {
        let through = match request.command {
            FeedCommand::Info => return FeedQuery::Ends,
            FeedCommand::Range { through } => through,
            FeedCommand::Read { .. } | FeedCommand::Position => FeedId::END,
        };
        // A query that matches nothing still shows where the feed ends.
        let after = match self.start {
            FeedStart::After(position) => position,
            FeedStart::Now => FeedId::END,
        };
        let count = request.count.saturating_sub(self.entries.len() as u64);
        FeedQuery::Range { after, through, count, max_bytes: max_bytes as u32 }
    }

    /// Whether some of the entries that follow the stream's position were gone when the page was read.
    pub fn has_gap_before(&self, page: &FeedPage) -> bool {
        fail::fail_point!("feed-hides-trimming", |_| false);
        matches!(self.start, FeedStart::After(position) if position < page.info.trimmed_through)
    }

    /// Whether the replica has the stream's position from another primary than the consumer does, or has skipped its version.
    pub fn has_other_stamp_than(&self, stamps: &PageStamps, page: &FeedPage) -> bool {
        fail::fail_point!("feed-ignores-stamp", |_| false);
        let is_passed =
            |at: FeedId| page.info.trimmed_through.version < at.version && at.version <= page.watermark;
        let is_skipped = matches!(self.start, FeedStart::After(position) if is_passed(position));
        self.stamp.is_some_and(|given| stamps.position.map_or(is_skipped, |actual| given != actual))
    }

    /// Whether the page's replica may lack a write that this version covers. The shard may never reach the version itself.
    pub fn may_lack(&self, version: Version, page: &FeedPage) -> bool {
        version > page.watermark && !self.barrier.is_reached_by(page.watermark)
    }

    /// Whether the page's replica may simply be yet to reach the stream's position.
    pub fn may_be_ahead_of(&self, page: &FeedPage) -> bool {
        matches!(self.start, FeedStart::After(position) if self.may_lack(position.version, page))
    }

    /// Decides what `$` means, if the first page may end with changes that were made since the command began. Returns
    /// whether it does, and the stream must therefore be asked again.
    ///
    /// A change is older than the command if this follower had it then, or if the replica has had it for longer than the
    /// command has waited. Neither test compares two nodes' clocks. Any other change is delivered rather than skipped,
    /// unless its version is older than any skew can explain.
    pub fn start_before(
        &mut self,
        page: &FeedPage,
        earlier: &[EarlierEnd],
        began: Now,
        context: &PartitionContext,
    ) -> bool {
        let Some(known) = self.version_at_start.filter(|_| self.start == FeedStart::Now) else {
            return false;
        };
        let waited_us = *context.now.micros_since(began).end();
        // A follower believes for a while a clock that has jumped ahead, so the shard must have reached that time too.
        let shard_time = context.route_status(self.shard).wall_us.max(page.watermark);
        let long_before = context.now.wall_us.min(shard_time).saturating_sub(waited_us + MAX_SKEW * 1000);
        let position = FeedId::end_of(known.max(long_before)).max(EarlierEnd::before(earlier, waited_us));
        let has_missed = position < page.info.last;
        if has_missed {
            self.start = FeedStart::After(position);
        }
        has_missed
    }

    /// Replaces `$` with a position that the shard will accept from a client. Returns false if none is known.
    pub fn name_start(
        &mut self,
        page: &FeedPage,
        earlier: &[EarlierEnd],
        began: Now,
        context: &PartitionContext,
    ) -> bool {
        let has_missed = self.start_before(page, earlier, began, context);
        let position = match self.start {
            // After a recovery or a bulk load, the oldest position that works can be later than the last entry.
            FeedStart::Now => Some(page.info.last.max(page.info.trimmed_through)),
            FeedStart::After(bound) if has_missed => {
                earlier.iter().map(|it| it.end).filter(|&end| FeedId::START < end && end <= bound).max()
            }
            FeedStart::After(given) => Some(given),
        };
        position.map(|position| self.start = FeedStart::After(position)).is_some()
    }

    /// Appends the page's entries, and moves the position past them.
    pub fn append(&mut self, page: FeedPage, mut stamps: PageStamps) {
        stamps.entries.resize(page.entries.len(), None);
        self.stamp = stamps.entries.last().copied().unwrap_or(self.stamp.or(stamps.position));
        self.entry_stamps.extend(stamps.entries);
        if let Some(last) = page.entries.last() {
            self.start = FeedStart::After(last.id);
        } else if self.start == FeedStart::Now {
            self.start = FeedStart::After(page.info.last);
        }
        self.entries.extend(page.entries);
        self.info = Some(page.info);
        self.progress = Progress::Answered { watermark: page.watermark };
    }

    /// Whether the last page was cut short by its size, and not by the command's count or the end of the feed.
    pub fn has_more(&self, request: &FeedRequest) -> bool {
        let (Some(last), Some(info)) = (self.entries.last(), self.info) else { return false };
        last.id < info.last && (self.entries.len() as u64) < request.count
    }
}
