//! Describes a shard, a copy's state, and the data that a copy lacks.

use std::time::{Duration, UNIX_EPOCH};

use liana_model::ShardId;
use liana_model::recovery::{CopyState, Unreadable};

use crate::recover::assessment::Assessment;
use crate::recover::copy::{ShardCopy, TimeSpan};

pub const UNSEEN_WRITES_WARNING: &str =
    "Writes that no surviving node has seen leave no trace. If there were any, they are lost too.";

pub fn title(shard: ShardId, assessment: &Assessment) -> String {
    let note = if shard == assessment.catalog_shard { " (the catalog)" } else { "" };
    format!("shard {shard}{note}")
}

pub fn state(state: CopyState) -> &'static str {
    match state {
        CopyState::Live => "intact",
        CopyState::Rebuilding => "out of date",
        CopyState::Damaged => "damaged",
        CopyState::Superseded => "superseded",
    }
}

pub fn losses(copy: &ShardCopy, max_parts: usize) -> String {
    let unreadable = &copy.report.unreadable;
    let mut parts: Vec<_> = copy.missing_writes.map(span).into_iter().collect();
    if parts.is_empty() && copy.report.state == CopyState::Rebuilding {
        parts.push(format!("any writes after {}", time(copy.report.wall_us)));
    }
    parts.extend(unreadable.iter().take(max_parts).map(part));
    if unreadable.len() > max_parts {
        parts.push(format!("{} more parts", unreadable.len() - max_parts));
    }
    if let entries @ 1.. = copy.report.set_aside {
        parts
            .push(format!("its newest writes to any id (log entries: {entries}), which are saved in a file"));
    }
    if parts.is_empty() { "nothing that any node has seen".into() } else { parts.join("; ") }
}

fn span(TimeSpan { from_us, to_us }: TimeSpan) -> String {
    let Some(from_us) = from_us else { return format!("writes from an unknown time until {}", time(to_us)) };
    let length = match Duration::from_micros(to_us - from_us) {
        short if short.as_secs() < 60 => format!("{:.1} s", short.as_secs_f64().max(0.1)),
        long => humantime::format_duration(Duration::from_secs(long.as_secs())).to_string(),
    };
    format!("up to {length} of writes, from {}", time(from_us))
}

fn part(part: &Unreadable) -> String {
    let ids = |first: u64, last: u64| match (first, last >= i64::MAX as u64) {
        (0, true) => "any id".to_owned(),
        (_, true) => format!("ids from {first} up"),
        _ => format!("ids {first} to {last}"),
    };
    match *part {
        Unreadable::Items { first, last } => {
            format!("unreadable objects and lists with {}", ids(first, last))
        }
        Unreadable::Links { first, last } => {
            format!("unreadable links of long lists with {}", ids(first, last))
        }
        Unreadable::Bookkeeping => {
            "unreadable ONCE keys, feed entries, or writes on their way to or from this shard".into()
        }
        Unreadable::Unverified => {
            "an unknown number of rows, perhaps none: the copy cannot be verified".into()
        }
        Unreadable::Log => "the newest writes, if they are in the unreadable part of its log".into(),
    }
}

pub fn time(unix_us: u64) -> String {
    /// The end of the year 9999, which is the last time that the format has.
    const LAST: u64 = 253_402_300_799_000_000;
    match unix_us {
        1..=LAST => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(unix_us)).to_string()
        }
        _ => "an unknown time".into(),
    }
}
