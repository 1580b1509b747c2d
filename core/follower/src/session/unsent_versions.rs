//! Holds the versions that a connection's replies show, until those replies are sent.
//!
//! Promise 8 binds only the reads that a client sends after it has been answered, and promise 7 demands that all others are
//! answered even after a fallback. A reply can wait for seconds behind a miss, so a version becomes a [seen
//! version](crate::source::seen_versions) only when its reply can leave.

use liana_model::Key;

use super::state::{Session, UnsentVersion};
use crate::job::ReplyId;
use crate::source::seen_versions::SeenVersion;

/// Beyond this many, a version counts as seen at once. That can only make the follower refuse a read.
const MAX_UNSENT_VERSIONS: usize = 1024;

impl Session {
    /// Notes a version in a reply that waits for every pending reply before `waits_until`.
    #[inline]
    pub(super) fn note_shown(&mut self, key: Key, seen: SeenVersion, waits_until: ReplyId) {
        let waits = !self.output.gives_tickets && waits_until > self.output.first_unfilled();
        if waits && self.unsent_versions.len() < MAX_UNSENT_VERSIONS {
            self.unsent_versions.push(UnsentVersion { waits_until, key, seen });
        } else {
            self.seen_versions.note(key, seen);
        }
    }

    /// Must be called whenever some output has been sent, before any further input is taken.
    #[inline]
    pub(super) fn record_sent_versions(&mut self) {
        if self.unsent_versions.is_empty() {
            return;
        }
        let unfilled = self.output.first_unfilled();
        for sent in self.unsent_versions.extract_if(.., |version| version.waits_until <= unfilled) {
            self.seen_versions.note(sent.key, sent.seen);
        }
        self.unsent_versions.shrink_to(2 * self.unsent_versions.len());
    }
}
