//! Holds the versions that a connection's replies show, until those replies are sent.
//!
//! Promise 8 binds only the reads that a client sends after it has been answered, and promise 7 demands that all others are
//! answered even after a fallback. A reply can wait for seconds behind a miss, so a version becomes a [seen
//! version](super::seen_versions) only when its reply can leave.

use liana_model::Key;

use super::seen_versions::{CONNECTION_ITEMS, SeenVersion, SeenVersions};

/// Beyond this many, a version counts as seen at once. That can only make the follower refuse a read.
const MAX_UNSENT_VERSIONS: usize = 1024;

/// The versions that one connection has seen, and those that it is about to.
pub struct ConnectionVersions {
    pub seen: SeenVersions,
    unsent: Vec<UnsentVersion>,
}

struct UnsentVersion {
    /// The reply cannot be sent until every pending reply with a lower id than this has been filled.
    waits_until: u64,
    key: Key,
    seen: SeenVersion,
}

impl Default for ConnectionVersions {
    fn default() -> ConnectionVersions {
        ConnectionVersions { seen: SeenVersions::new(CONNECTION_ITEMS), unsent: Vec::new() }
    }
}

impl ConnectionVersions {
    /// Notes a version in a reply. If the reply cannot leave yet, it waits for every pending reply before `waits_until`.
    #[inline]
    pub fn note_shown(&mut self, key: Key, seen: SeenVersion, waits_until: Option<u64>) {
        match waits_until.filter(|_| self.unsent.len() < MAX_UNSENT_VERSIONS) {
            Some(waits_until) => self.unsent.push(UnsentVersion { waits_until, key, seen }),
            None => self.seen.note(key, seen),
        }
    }

    /// Must be called whenever some output has been sent, before any further input is taken.
    #[inline]
    pub fn note_sent(&mut self, first_unfilled: u64) {
        if self.unsent.is_empty() {
            return;
        }
        for sent in self.unsent.extract_if(.., |version| version.waits_until <= first_unfilled) {
            self.seen.note(sent.key, sent.seen);
        }
        self.unsent.shrink_to(2 * self.unsent.len());
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.seen.bytes() + self.unsent.capacity() * size_of::<UnsentVersion>()
    }
}
