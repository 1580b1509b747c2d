//! Golden tests, which freeze what nodes store and send. Each compares a text with its file in `core/state/golden`.
//!
//! A failure here means that a change would break a rolling upgrade. `CONTRIBUTING.md` says how to make such a change
//! under a new format, and when the files may be rewritten.

mod format_11;
mod format_12;
mod format_13;
mod format_14;
mod rows;
mod transcript;
mod types;

use std::path::Path;

use liana_model::cluster::{ClusterSpec, Edit, NodeSpec, Role, Survive, Topology};
use liana_model::format::Format;
use liana_protocol::peer::{self, Hello, Message};

#[track_caller]
fn assert_frozen(name: &str, text: &str) {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(name);
    if std::env::var_os("LIANA_REWRITE_GOLDEN").is_some() {
        std::fs::write(&file, text).unwrap();
    }
    let frozen = std::fs::read_to_string(&file).unwrap();
    for (number, (frozen, now)) in (1..).zip(frozen.lines().zip(text.lines())) {
        assert_eq!(
            frozen, now,
            "line {number} of {name} has changed; see \"Changing a format\" in CONTRIBUTING.md"
        );
    }
    assert_eq!(frozen.lines().count(), text.lines().count(), "{name} has another length");
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn text_of(config: &Topology) -> String {
    String::from_utf8(config.encode()).unwrap().replace("},", "},\n") + "\n"
}

/// Nodes compute a new cluster's placement for themselves, so the rule that places shards is part of the format too.
#[test]
fn the_greeting_the_framing_and_the_cluster_config_are_frozen() {
    let mut lines = Vec::new();
    for survive in [Survive::Region, Survive::Node] {
        let spec = ClusterSpec { format: Format::FIRST, shards: 7, ..ClusterSpec::uniform(4, 3, 1, survive) };
        let first = Topology::new(spec).unwrap();
        lines.push(Hello::new(&first, 0).line(&first, 1));
        let node = NodeSpec::new("added".into(), Role::Leader, "r1", "added:1".into(), "added:2".into());
        let node = NodeSpec { zone: Some("z".into()), host: Some("h".into()), ..node };
        let edited = first.edited(&[Edit::Add(node), Edit::Remove(3), Edit::Drain(2)]).unwrap().unwrap();
        let mut spec = edited.finalized(Format::COMPACT_FEED).unwrap().spec().clone();
        // The releases of those formats recorded neither of these, but the followers that had come or gone.
        let changes = spec.changes.as_mut().unwrap();
        (changes.upkeep, changes.slots) = Default::default();
        changes.follower_changes = vec![3];
        let finalized = Topology::new(spec).unwrap();
        lines.push(text_of(&finalized));
    }
    let mut frame = Vec::new();
    peer::encode(&Message::Epoch(300), &mut frame);
    assert_frozen("peers.txt", &(lines.concat() + &hex(&frame) + "\n"));
}

/// Every node places a new cluster's shards by itself, so the rule for unequal copies is frozen with their field.
#[test]
fn a_config_with_copies_for_each_region_is_frozen() {
    let text_with = |copies: [usize; 3]| {
        let spec = ClusterSpec { format: Format::EXACT, ..ClusterSpec::uniform(3, 3, 0, Survive::Region) };
        let region_copies = spec.regions.iter().cloned().zip(copies).filter(|&(_, it)| it > 1).collect();
        let config = Topology::new(ClusterSpec { region_copies, ..spec }).unwrap();
        let groups = Vec::from_iter(config.shards().map(|shard| config.group(shard)));
        format!("{}{groups:?}\n", text_of(&config))
    };
    assert_frozen("copies-13.txt", &[[3, 1, 1], [3, 2, 1]].map(text_with).concat());
}
