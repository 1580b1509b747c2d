//! A catalog that was recovered in an older format has reserved no numbers.

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{Operation, Outcome};
use liana_model::format::Format;
use liana_model::recovery::{Recovery, Unreadable};
use liana_protocol::peer::ConnectionEvent;

use super::cluster::*;

fn define(cluster: &mut Cluster, name: &str) -> Option<Outcome> {
    cluster.propose(FOLLOWER, LEADER, Operation::Define { name: name.into(), inverse: None });
    cluster.wait(500);
    cluster.take_outcome(FOLLOWER)
}

#[test]
fn a_catalog_that_was_recovered_in_an_older_format_defines_no_new_type() {
    let spec =
        ClusterSpec { format: Format::COMPACT_FEED, ..ClusterSpec::uniform(1, 1, 2, Survive::Nothing) };
    let mut cluster = Cluster::start(spec);
    assert!(matches!(define(&mut cluster, "lost"), Some(Outcome::Done(_))));

    cluster.restart_empty(&[LEADER]);
    cluster.handle(LEADER, FOLLOWER, ConnectionEvent::Up);
    let order = Recovery {
        shard: cluster.topology.catalog_shard(),
        copy: 0,
        above_history: Default::default(),
        above_term: 0,
        above_version: 0,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&[]),
    };
    cluster.recover(LEADER, order);
    cluster.wait(3000);
    assert!(matches!(define(&mut cluster, "new"), Some(Outcome::Invalid(why)) if why.contains("finalize")));
}
