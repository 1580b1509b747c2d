//! Which versions each primary of a shard has handed out, and which were skipped between two primaries.
//!
//! Versions follow the clock. If every voter goes back to an old disk, the next primary continues from the present time,
//! and the versions of the lost writes lie between the last entry on that disk and its own first entry. No version in
//! such a *gap* was ever handed out by this history. So a session token or a feed position that names one is evidence
//! of a loss, even if no node remembers the write. An ordinary failover leaves a gap too, which nothing names.
//!
//! A wrong clock can put the lost versions after the gap, where the next primary may use them again. So a token also
//! has a [`Stamp`] for each version, which names the primary that handed it out.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Version;
use crate::history::{HistoryId, ShardPosition};

/// How many ordinary terms are remembered.
const KEPT: usize = 256;
/// How many terms are remembered in all. Only a restart of most voters can lose a write, so those terms are kept longer.
const KEPT_AFTER_RESTARTS: usize = 1 << 16;

/// The versions of one primary, with the gap before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TermVersions {
    /// The last version before the gap, and the first one after it.
    before: Version,
    first: Version,
    /// It is the highest possible version until the term has ended.
    last: Version,
    nonce: u32,
    /// Most voters had restarted, perhaps on old disks. The first change of voters counts too, since the former ones may.
    follows_restart: bool,
}

/// The terms that a history remembers, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionGaps(Vec<TermVersions>);

impl VersionGaps {
    /// The nonce of the present term, if it has been recorded.
    pub fn last_nonce(&self) -> Option<u32> {
        self.0.last().map(|term| term.nonce)
    }

    /// Records that the primary with this nonce went straight from the version `before` to `first`.
    pub fn begin_term(&mut self, nonce: u32, before: Version, first: Version) {
        if let Some(ended) = self.0.last_mut() {
            ended.last = before;
        }
        self.0.push(TermVersions { before, first, last: Version::MAX, nonce, follows_restart: false });
        self.forget_old_terms();
    }

    /// Whether the present term has been recorded, and is not yet known to follow a restart of most voters. The first
    /// term of a history has lost nothing, however it began.
    pub fn lacks_restart(&self) -> bool {
        self.0.last().is_some_and(|term| !term.follows_restart && term.before > 0)
    }

    /// Records that the present term follows a restart of most voters.
    pub fn note_restart(&mut self) {
        if let Some(term) = self.0.last_mut() {
            term.follows_restart = true;
        }
    }

    /// Whether most voters had restarted before the history came to this version, so that a lost write may have had it.
    pub fn has_restart_before(&self, version: Version) -> bool {
        self.0.iter().find(|term| term.follows_restart).is_some_and(|term| term.before < version)
    }

    /// Whether a restart of most voters may have lost a write at or below `floor`, after another write had got `later`.
    pub fn has_restart_between(&self, floor: Version, later: Version) -> bool {
        let terms = self.0[self.ending_before(later)..].iter();
        terms.take_while(|term| term.before < floor).any(|term| term.follows_restart && later < term.first)
    }

    /// Whether the version is in a remembered term, or in the gap before one.
    pub fn remembers(&self, version: Version) -> bool {
        self.term_of(version).is_some()
    }

    /// Whether the history has skipped the version.
    #[inline]
    pub fn contains(&self, version: Version) -> bool {
        self.term_of(version).is_some_and(|term| term.skips(version))
    }

    /// The nonce of the primary that handed out the version, if that is remembered. The history must have come that far.
    pub fn nonce_at(&self, version: Version) -> Option<u32> {
        self.term_of(version).filter(|term| term.first <= version).map(|term| term.nonce)
    }

    /// What a copy that knows the terms up to this version lacks, if anything: the new terms, and the end of its last.
    pub fn news_after(&self, version: Version) -> Option<VersionGaps> {
        let has_news = self.0.last().is_some_and(|term| term.first > version);
        has_news.then(|| VersionGaps(self.0[self.ending_before(version)..].to_vec()))
    }

    /// Takes the result of [`VersionGaps::news_after`].
    pub fn replace_after(&mut self, version: Version, news: VersionGaps) {
        // A replica that lags knows no more of a term than that it began, and nothing of the later ones.
        let is_known = |last: &TermVersions| {
            let known = self.0.get(self.ending_before(last.first));
            known.is_some_and(|known| {
                (known.first, known.nonce) == (last.first, last.nonce) && known.last < last.last
            })
        };
        if news.0.last().is_some_and(is_known) {
            return;
        }
        self.0.truncate(self.ending_before(version));
        self.0.extend(news.0);
        self.forget_old_terms();
    }

    fn forget_old_terms(&mut self) {
        let ordinary = self.0.iter().filter(|term| !term.follows_restart).count();
        let mut excess = ordinary.saturating_sub(KEPT);
        self.0.retain(|term| {
            let is_forgotten = excess > 0 && !term.follows_restart;
            excess -= usize::from(is_forgotten);
            !is_forgotten
        });
        self.0.drain(..self.0.len().saturating_sub(KEPT_AFTER_RESTARTS));
    }

    /// The term that has the version, or has it in its gap.
    #[inline]
    fn term_of(&self, version: Version) -> Option<&TermVersions> {
        // Nearly every token is newer than the last failover.
        let present = self.0.last().filter(|term| term.before < version);
        present.or_else(|| self.0.get(self.ending_before(version)).filter(|term| term.before < version))
    }

    fn ending_before(&self, version: Version) -> usize {
        self.0.partition_point(|term| term.last < version)
    }
}

impl TermVersions {
    /// The versions before a history's first term are no gap, since a recovery keeps the tokens of the writes that it has
    /// lost valid.
    fn skips(&self, version: Version) -> bool {
        self.before > 0 && version < self.first
    }
}

/// Names the primary that handed out a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// The low bits of the history's id, which are as good as random.
    pub history: u32,
    /// The nonce of the primary's term.
    pub nonce: u32,
}

/// What has become of the write that a token names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The history has the write, or an operator has given it up, or it is too old to be checked.
    Settled,
    /// The history has passed the write's version without having the write.
    Lost,
    /// The follower has not followed the shard that far.
    Unknown,
}

/// What a follower knows of a shard's versions.
#[derive(Clone, Debug, Default)]
pub struct KnownVersions {
    /// The history that the follower has followed.
    pub history: HistoryId,
    /// `gaps` is complete up to this version.
    pub through: Version,
    /// The history's terms.
    pub gaps: Arc<VersionGaps>,
}

impl KnownVersions {
    /// Notes that the follower's stream has brought it to this position. The terms are forgotten if they disagree with
    /// it, as when they came from another history whose stream was never opened, since they would refuse valid tokens.
    pub fn advance_to(&mut self, position: &ShardPosition) {
        self.history = position.history;
        self.through = position.version;
        if self.gaps.term_of(position.version).is_some_and(|term| term.nonce != position.nonce) {
            self.gaps = Arc::default();
        }
    }

    /// The stamp of the version, if the history is known to have it.
    pub fn stamp_of(&self, version: Version) -> Option<Stamp> {
        let nonce = self.gaps.nonce_at(version).filter(|_| version <= self.through)?;
        Some(Stamp { history: self.history.0 as u32, nonce })
    }

    /// Whether the stamp is of the history that the follower has followed.
    #[inline]
    pub fn is_of_history(&self, stamp: Stamp) -> bool {
        stamp.history == self.history.0 as u32
    }

    /// What has become of the write with this version, and with this stamp if its token has one.
    #[inline]
    pub fn fate_of(&self, version: Version, stamp: Option<Stamp>) -> Fate {
        if version > self.through {
            return Fate::Unknown;
        }
        let is_lost_in = |term: &TermVersions| match stamp {
            Some(stamp) => self.is_of_history(stamp) && (stamp.nonce != term.nonce || version < term.first),
            None => term.skips(version),
        };
        if self.gaps.term_of(version).is_some_and(is_lost_in) { Fate::Lost } else { Fate::Settled }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each term is given by the versions around its gap, and its nonce is its number from 0.
    fn terms(gaps: impl IntoIterator<Item = (Version, Version)>) -> VersionGaps {
        let mut terms = VersionGaps::default();
        (0..).zip(gaps).for_each(|(nonce, (before, first))| terms.begin_term(nonce, before, first));
        terms
    }

    #[test]
    fn a_gap_has_neither_of_its_ends_and_a_copy_can_be_brought_up_to_date() {
        let gaps = terms([(2, 5), (5, 7), (9, 11)]);
        assert_eq!(Vec::from_iter((0..13).filter(|&version| gaps.contains(version))), [3, 4, 6, 10]);

        let mut copy = terms([(2, 5), (5, 8)]);
        copy.replace_after(5, gaps.news_after(5).unwrap());
        assert_eq!(copy, gaps);
        assert_eq!(gaps.news_after(11), None);
    }

    #[test]
    fn terms_from_a_stream_that_was_never_opened_refuse_no_valid_token() {
        let (lagging, other_history) = (terms([(0, 1), (2, 5)]), terms([(0, 900)]));
        for (news, skipped) in [(lagging, Fate::Lost), (other_history, Fate::Settled)] {
            let mut gaps = terms([(0, 1), (2, 5), (6, 9)]);
            gaps.replace_after(0, news);
            let mut known = KnownVersions { gaps: gaps.into(), ..KnownVersions::default() };
            known.advance_to(&ShardPosition { nonce: 2, version: 10, ..ShardPosition::default() });
            assert_eq!(known.fate_of(10, Some(Stamp { history: 0, nonce: 2 })), Fate::Settled);
            assert_eq!(known.fate_of(7, None), skipped);
        }
    }

    #[test]
    fn the_gap_of_a_restart_outlasts_any_number_of_failovers_and_no_valid_stamp_is_refused() {
        let mut gaps = terms([(0, 1), (2, 9)]);
        gaps.note_restart();
        let mut copy = gaps.clone();
        (2..2000).for_each(|nonce| gaps.begin_term(nonce, u64::from(nonce) * 10, u64::from(nonce) * 10 + 2));
        copy.replace_after(9, gaps.news_after(9).unwrap());
        assert_eq!((&copy, copy.0.len()), (&gaps, KEPT + 1));

        let known = KnownVersions { history: HistoryId(7), through: 30_000, gaps: copy.into() };
        let fate = |version, nonce| known.fate_of(version, Some(Stamp { history: 7, nonce }));
        assert_eq!([fate(5, 0), fate(15, 0), fate(15, 1)], [Fate::Lost, Fate::Lost, Fate::Settled]);
        assert!((2..2000).all(|nonce| fate(u64::from(nonce) * 10 + 5, nonce) == Fate::Settled));
        assert_eq!(known.fate_of(5, Some(Stamp { history: 6, nonce: 0 })), Fate::Settled);
    }
}
