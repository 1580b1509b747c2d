//! Checks that a purge deletes every link that its lists had, with the inverses, and nothing else.

use super::Verdict;
use crate::history::{History, PurgeTrial};

pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict::new("purges finish, and spare newer links");
    for trial in &history.purges {
        verdict.case(anomaly(trial).map(|anomaly| format!("the purge of {} {anomaly}", trial.person)));
    }
    let links: u64 = history.purges.iter().map(|trial| trial.old_links).sum();
    verdict.measurements.push(format!("their lists had {links} links with an inverse"));
    verdict
}

fn anomaly(trial: &PurgeTrial) -> Option<String> {
    let expected_result = if trial.is_whole_person { 1 } else { trial.old_links };
    if trial.result != expected_result {
        return Some(format!("answered {}, and not {expected_result}", trial.result));
    }
    let Some(found) = &trial.remains else { return Some("could not be read back".into()) };
    let expected = trial.expected_remains();
    for (side, ids) in [("link to", &found.links), ("inverse link from", &found.inverses)] {
        if let Some(id) = ids.difference(&trial.new_links).next() {
            return Some(format!("left the {side} {id}"));
        }
        if let Some(id) = trial.new_links.difference(ids).next() {
            return Some(format!("deleted the {side} {id}, which was added after it"));
        }
    }
    if found.one_way_links != expected.one_way_links {
        return Some(format!(
            "left {} links with no inverse, and not {}",
            found.one_way_links, expected.one_way_links
        ));
    }
    if found.has_object != expected.has_object {
        return Some(if found.has_object { "left the object" } else { "deleted the object" }.into());
    }
    None
}
