//! Warns of keys that need an operator soon, although the cluster still works.

use crate::keys::KeysReport;
use crate::problems;

/// The alert `LianaCertificateExpiring` uses the same number.
const WARN_DAYS: u64 = 30;

/// Returns a line for each warning, given each node's name and report.
pub fn of_nodes(reports: &[(&str, &KeysReport)]) -> Vec<String> {
    let warnings: Vec<_> = reports
        .iter()
        .flat_map(|(name, keys)| {
            [expiry_warning(keys), reload_warning(keys)].into_iter().flatten().map(|text| (*name, text))
        })
        .collect();
    let mut lines = problems::of_nodes(warnings.iter().map(|(name, text)| (*name, text.as_str())));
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

fn expiry_warning(keys: &KeysReport) -> Option<String> {
    let days = keys.days_left().filter(|&days| days < WARN_DAYS)? + 1;
    let time = if days == 1 { "a day".into() } else { format!("{days} days") };
    Some(if keys.authority_expires < keys.certificate_expires {
        format!("the certificate authority expires within {time}; begin with `liana keys ca add`")
    } else {
        format!("the certificate expires within {time}; run `liana keys renew`")
    })
}

fn reload_warning(keys: &KeysReport) -> Option<String> {
    keys.reload_error.as_ref().map(|error| format!("still uses its earlier keys: {error}"))
}
