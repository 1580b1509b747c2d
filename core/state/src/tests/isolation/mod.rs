//! Isolated blocks, and the writes that meet their locks.

mod commit;
mod deadlines;
mod ledgers;
mod limits;
pub(super) mod network;
mod overflow;
mod pacing;
mod parking;
mod races;
mod recoveries;

use liana_model::command::{Expected, ObjectEdit, Refusal};
use liana_model::isolation::{MAX_WAIT, PATIENCE};
use liana_model::purge::PurgeTarget;

use self::network::{Network, SHARDS, Sent, block_of, isolated};
use super::*;

const TALLY: LinkType = LinkType { id: 5, inverse: None };
const LOCKED: Outcome = Outcome::Refused(Refusal::Locked);

fn object(id: Id, edit: ObjectEdit) -> Operation {
    Operation::Object { id, if_version: None, edit }
}

pub(super) fn put(id: Id, data: &str) -> Operation {
    object(id, ObjectEdit::Put { kind: "note".into(), data: data.to_owned().into(), keep_type: false })
}

pub(super) fn exists(id: Id) -> Operation {
    object(id, ObjectEdit::Check(Expected::Exists))
}

fn purge(id: Id) -> Operation {
    Operation::Purge(PurgeTarget { id, kind: None })
}

fn link(id1: Id, id2: Id, edit: LinkEdit) -> Operation {
    Operation::Link { id1, kind: FOLLOWS, id2, edit }
}

pub(super) fn follow(id1: Id, id2: Id) -> Operation {
    link(id1, id2, LinkEdit::Add { time: None, data: Bytes::new() })
}

pub(super) fn follow_up_to(limit: u64, id1: Id, id2: Id) -> Operation {
    link(id1, id2, LinkEdit::AddLimited { time: None, data: Bytes::new(), if_absent: false, limit })
}

pub(super) fn increment(id: Id) -> Operation {
    Operation::Link { id1: id, kind: TALLY, id2: 0, edit: LinkEdit::Increment(1) }
}

/// Every upgrade begins in format 13, which lacks only three rules for recoveries.
#[test]
fn the_other_tests_pass_in_format_13_too() {
    let skipped = [
        "in_format_13_too",
        "votes_again_after_its_recovery",
        "makes_none_of_its_share",
        "arrives_after_a_recovery",
    ];
    let run = std::process::Command::new(std::env::current_exe().unwrap())
        .arg("tests::isolation::")
        .args(skipped.into_iter().flat_map(|name| ["--skip", name]))
        .env(network::IN_FORMAT_13, "1")
        .output()
        .unwrap();
    let output = String::from_utf8_lossy(&run.stdout);
    assert!(run.status.success() && output.contains("::commit::"), "{output}");
}
