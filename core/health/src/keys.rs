//! What nodes report about their keys, and what an operator is told about them.

use serde::{Deserialize, Serialize};

use crate::problems;
use crate::status::NodeStatus;

const SECONDS_PER_DAY: u64 = 24 * 3600;
/// The alert `LianaCertificateExpiring` uses the same number.
const WARN_DAYS: u64 = 30;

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

    fn expiry_warning(&self) -> Option<String> {
        let days = self.days_left().filter(|&days| days < WARN_DAYS)? + 1;
        let time = if days == 1 { "a day".into() } else { format!("{days} days") };
        Some(if self.authority_expires < self.certificate_expires {
            format!("the certificate authority expires within {time}; begin with `liana keys ca add`")
        } else {
            format!("the certificate expires within {time}; run `liana keys renew`")
        })
    }

    fn reload_warning(&self) -> Option<String> {
        self.reload_error.as_ref().map(|error| format!("still uses its earlier keys: {error}"))
    }
}

/// Returns what needs an operator soon, although the cluster works.
pub fn warnings(nodes: &[NodeStatus]) -> Vec<String> {
    let reports: Vec<_> =
        nodes.iter().filter_map(|node| Some((&*node.member.name, node.keys.as_ref()?))).collect();
    let of_nodes: Vec<_> = reports
        .iter()
        .flat_map(|(name, keys)| {
            [keys.expiry_warning(), keys.reload_warning()].into_iter().flatten().map(|text| (*name, text))
        })
        .collect();
    let mut lines = problems::of_nodes(of_nodes.iter().map(|(name, text)| (*name, text.as_str())));
    let differ = |differ: fn(&KeysReport, &KeysReport) -> bool| {
        reports.windows(2).any(|pair| differ(pair[0].1, pair[1].1))
    };
    for (file, is_different) in [
        ("ca.pem", differ(|a, b| a.trusts != b.trusts)),
        ("ca.crl", differ(|a, b| a.revoked != b.revoked)),
        ("users.toml", differ(|a, b| a.users_digest != b.users_digest)),
    ] {
        if is_different {
            lines.push(format!(
                "the nodes have loaded different versions of {file}; see `liana status --keys`"
            ));
        }
    }
    lines
}
