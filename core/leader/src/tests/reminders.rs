//! A follower's reminder counts only for a replica that has restarted, and only with that replica's seal.

use liana_model::NodeId;
use liana_model::history::ShardPosition;
use liana_model::seal::{SealKey, SealedPosition};
use liana_model::subscriptions::Subscriptions;
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};
use liana_protocol::peer::{Message, StreamEvent};

use super::cluster::*;

const SECONDARY: NodeId = 3;
const ITS_FOLLOWER: NodeId = 4;

/// The seal that comes with a heartbeat, if any does.
fn ask_for_seal(cluster: &mut Cluster) -> Option<SealedPosition> {
    cluster.send(ITS_FOLLOWER, SECONDARY, Message::HeartbeatRequest { stamp: 0, shards: vec![0] });
    match &cluster.take_messages(ITS_FOLLOWER)[0] {
        Message::Seals(seals) => Some(seals[0].1),
        _ => None,
    }
}

fn remind(cluster: &mut Cluster, reported: SealedPosition) {
    cluster.send(ITS_FOLLOWER, SECONDARY, Message::SealedReminder { shard: 0, reported });
}

/// Sends the position in every form that a thief can give it.
fn forge_reminders(cluster: &mut Cluster, forged: SealedPosition) {
    cluster.send(ITS_FOLLOWER, SECONDARY, Message::LastReported { shard: 0, reported: forged.position });
    remind(cluster, forged);
    remind(cluster, SealKey::default().seal(0, forged.position, forged.wall_us));
}

fn append_without_committing(cluster: &mut Cluster) {
    cluster.loses = |message| matches!(message, Message::Group { message: GroupMessage::Raft(raft), .. } if raft.kind == RaftMessageKind::AppendResponse);
    cluster.propose(FOLLOWER, LEADER, put(cluster.an_id(), "uncommitted"));
}

#[test]
fn a_follower_cannot_make_a_running_secondary_commit_an_entry() {
    let mut cluster = Cluster::three_regions();
    append_without_committing(&mut cluster);
    let before = ask_for_seal(&mut cluster).unwrap();
    let mut forged = before;
    forged.position.entry.index += 1;
    forge_reminders(&mut cluster, forged);
    assert_eq!(cluster.replica(SECONDARY, 0).position(), before.position);
}

#[test]
fn a_follower_cannot_make_a_restarted_secondary_commit_an_entry() {
    let mut cluster = Cluster::three_regions();
    append_without_committing(&mut cluster);
    let before = ask_for_seal(&mut cluster).unwrap();
    cluster.loses = |_| true;
    cluster.restart(SECONDARY, cluster.copy_disk(SECONDARY));

    let mut forged = before;
    forged.position.entry.index += 1;
    forge_reminders(&mut cluster, forged);
    assert_eq!(cluster.replica(SECONDARY, 0).position(), before.position);
    assert!(!cluster.may_answer(SECONDARY, 0));
    remind(&mut cluster, before);
    assert!(cluster.may_answer(SECONDARY, 0));
}

#[test]
fn an_old_disk_answers_on_no_invented_position_and_on_no_old_seal_that_a_later_one_contradicts() {
    let mut cluster = Cluster::three_regions();
    let (old_seal, old_disk) = (ask_for_seal(&mut cluster).unwrap(), cluster.copy_disk(SECONDARY));
    cluster.write(put(cluster.an_id(), "newer"));
    cluster.wait(500);
    let last_seal = ask_for_seal(&mut cluster).unwrap();
    cluster.loses = |_| true;
    cluster.restart(SECONDARY, old_disk);

    assert_eq!(ask_for_seal(&mut cluster), None);
    forge_reminders(&mut cluster, SealedPosition { position: old_seal.position, ..last_seal });
    assert!(!cluster.may_answer(SECONDARY, 0));
    for reported in [old_seal, last_seal, old_seal] {
        remind(&mut cluster, reported);
    }
    assert!(!cluster.may_answer(SECONDARY, 0));

    cluster.loses = |_| false;
    cluster.wait(5000);
    assert!(cluster.may_answer(SECONDARY, 0));
}

/// A follower may ask a restarted replica for a stream on its own word. Its seals would turn that word into a proof.
#[test]
fn a_stream_that_a_follower_vouches_for_brings_no_seal_of_an_old_disk() {
    let mut cluster = Cluster::three_regions();
    let old_disk = cluster.copy_disk(SECONDARY);
    cluster.write(put(cluster.an_id(), "newer"));
    cluster.loses = |_| true;
    cluster.restart(SECONDARY, old_disk);
    cluster.take_messages(ITS_FOLLOWER);

    let (from, subscriptions) = (ShardPosition::default(), Subscriptions::new(8));
    let subscribe = Message::Subscribe { shard: 0, stream: 1, from, at_least: 1, subscriptions };
    cluster.send(ITS_FOLLOWER, SECONDARY, subscribe);
    cluster.wait(500);
    for message in cluster.take_messages(ITS_FOLLOWER) {
        if let Message::Stream { event: StreamEvent::Sealed(sealed), .. } = message {
            remind(&mut cluster, sealed);
        }
    }
    assert!(!cluster.may_answer(SECONDARY, 0));
}
