//! What nodes report about their keys.

use serde::{Deserialize, Serialize};

const SECONDS_PER_DAY: u64 = 24 * 3600;

/// The keys that a node uses now. An operator compares these to see that a change has reached every node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysReport {
    /// The names of the authorities that the node trusts.
    pub trusts: Vec<String>,
    /// The name of the authority that signed the node's certificate.
    pub signed_by: String,
    /// When the node's certificate expires, in Unix seconds.
    pub certificate_expires: u64,
    /// When the certificate of that authority expires, in Unix seconds.
    pub authority_expires: u64,
    /// How many certificates the node knows to be revoked.
    pub revoked: usize,
    /// A short digest of the users and their passwords' digests.
    pub users_digest: String,
    /// Why the last reload failed, if it did. The node then still uses its earlier keys.
    pub reload_error: Option<String>,
    /// The node's clock when it made the report, in Unix seconds.
    pub now: u64,
}

impl KeysReport {
    /// The whole days until the node's certificate, or its authority's, expires. It is `None` once that has happened.
    pub fn days_left(&self) -> Option<u64> {
        Some(self.certificate_expires.min(self.authority_expires).checked_sub(self.now)? / SECONDS_PER_DAY)
    }
}
