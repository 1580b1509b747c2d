//! The trials with damage that the cluster must repair without an operator.

use liana_model::cluster::{LogPosition, Role};
use liana_model::command::Command;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::{CopyReport, CopyState, Unreadable};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Health;
use liana_store::EntryPayload;
use liana_store::engine::{RawKey, Read, Space};

use super::disk_damage::{DiskDamage, draw_block_in, is_damaged};
use super::minority_damage::MinorityDamage;
use crate::clients::Expectations;
use crate::cluster::Cluster;
use crate::scenario::operator::Operator;
use crate::scenario::state::Scenario;
use crate::scenario::{random_faults, reconfiguration};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

const POLL_INTERVAL: Micros = 100 * MS;
/// How long the other shards are watched after one replica is damaged.
const WATCHED_FOR: Micros = 5 * SECOND;

/// Gives one replica a bad block, with no other fault. The other shards must be unaffected, even on the same
/// node.
pub fn one_replica(scenario: &mut Scenario) -> Checked {
    let topology = scenario.cluster.world.topology().clone();
    let shard = scenario.random.pick(&topology.shards().collect::<Vec<_>>());
    let group = topology.group(shard);
    let node = scenario.random.pick(&group.replicas().collect::<Vec<_>>());
    let Some(block) = draw_block_in(shard, node, &scenario.cluster.world, &mut scenario.random) else {
        return Ok(());
    };
    // A sole voter is a majority.
    if group.voters == [node] {
        return Ok(());
    }

    let others: Vec<_> = topology.shards().filter(|&other| other != shard).collect();
    scenario.cluster.clients.allow_failures();
    scenario.cluster.model.data_loss.excused.insert(shard);
    scenario.cluster.clients.expect(serving(others.clone()));
    scenario.cluster.world.damage(node, block);
    scenario.totals.count(DiskDamage::BadBlock);
    let scrub_at = scenario.random.in_range(..SECOND / POLL_INTERVAL);
    for poll in 0..WATCHED_FOR / POLL_INTERVAL {
        if poll == scrub_at {
            scenario.cluster.world.scrub(node);
        }
        scenario.run_for(POLL_INTERVAL)?;
        for &other in &others {
            let health = scenario.cluster.health(node, other);
            check!(
                health.is_none_or(|health| health == Health::Current),
                Promise::NoSilentLoss,
                "damage to shard {shard} has left shard {other} {health:?} on {node}"
            );
        }
    }
    scenario.cluster.model.data_loss.excused.clear();
    scenario.check_convergence()?;
    discard_left_behind(&mut scenario.cluster)?;
    check_repaired(&scenario.cluster)
}

/// Injects damage of every kind among other random faults, and sometimes while the cluster config changes.
pub fn among_faults(scenario: &mut Scenario) -> Checked {
    let reconfigures = scenario.random.one_in(4);
    scenario.cluster.clients.allow_failures();
    scenario.minority_damage = Some(MinorityDamage::new(scenario.random.fork(), reconfigures));
    if reconfigures {
        let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
        operator.random_edits = scenario.random.in_range(1..=4);
        scenario.operator = Some(operator);
    }
    let head_start = scenario.random.skewed(10 * SECOND);
    scenario.run_for(head_start)?;
    random_faults::run_with(random_faults::NON_DESTRUCTIVE_FAULTS, scenario)?;

    scenario.minority_damage = None;
    scrub_all(&mut scenario.cluster);
    if reconfigures {
        scenario.cluster.world.heal()?;
        reconfiguration::finish(scenario)?;
    }
    scenario.heal_and_check()?;
    discard_left_behind(&mut scenario.cluster)?;
    if reconfigures {
        reconfiguration::check_members(scenario)?;
    }
    check_repaired(&scenario.cluster)
}

/// Discards the damaged copies that a node must keep because it cannot tell whether they are the last ones.
/// These are copies of a shard that has moved away, copies of an unknown history if the shard has had
/// several, and copies that [may have a write of their own](may_have_own_write).
pub fn discard_left_behind(cluster: &mut Cluster) -> Checked {
    let topology = cluster.world.topology().clone();
    for shard in topology.shards() {
        let was_recovered = cluster.model.former.keys().any(|(of, _)| *of == shard);
        for (node, copy) in cluster.list_copies(shard, &cluster.world.tier(Role::Leader))? {
            let is_unidentified = was_recovered && copy.position.history == HistoryId::UNKNOWN;
            if copy.state == CopyState::Damaged
                && (is_unidentified
                    || !topology.group(shard).has(node)
                    || is_kept_for_its_log(cluster, node, &copy))
            {
                cluster.discard(node, &copy)?;
            }
        }
    }
    Ok(())
}

/// A node reads a copy's log once, and more of that log may have been damaged since.
fn is_kept_for_its_log(cluster: &Cluster, node: NodeId, copy: &CopyReport) -> bool {
    let may_have_one = || may_have_own_write(cluster, node, copy);
    may_have_one() || cluster.world.disk(node).ignoring_damage(may_have_one)
}

/// Whether the last write in the copy's log was never committed, or nothing that can be read says how far the copy has
/// come.
fn may_have_own_write(cluster: &Cluster, node: NodeId, copy: &CopyReport) -> bool {
    let disk = cluster.world.disk(node);
    let prefix = [&copy.shard.to_be_bytes()[..], &[copy.number]].concat();
    let key = |rest: &[u8]| RawKey::from_slice(&[&prefix[..], rest].concat());
    let read = |key: &RawKey| disk.get(Space::Log, key).ok().flatten();
    let second_position = read(&key(&[0])).and_then(|row| postcard::from_bytes(&row).ok());
    let position: Option<ShardPosition> = Some(copy.position).filter(|it| it.version > 0).or(second_position);

    let entry = |key: RawKey| {
        let index = u64::from_be_bytes(key.strip_prefix(&prefix[..])?.try_into().ok()?);
        let row = read(&key)?;
        let (term, data) = row.split_first_chunk()?;
        Some((LogPosition { term: u64::from_le_bytes(*term), index }, EntryPayload::decode(data).ok()??))
    };
    let mut log: Vec<_> = disk.keys(Space::Log).into_iter().filter_map(entry).collect();
    log.retain(|(entry, _)| position.is_none_or(|position| entry.index > position.entry.index));
    let is_log_whole = !copy.unreadable.contains(&Unreadable::Unverified)
        && !disk.is_damaged(Space::Log, &(key(&[])..key(&[0xff])));
    if position.is_none() && (log.is_empty() || !is_log_whole) {
        return true;
    }
    let last_write = log.iter().rfind(|(_, entry)| entry.commands.iter().any(Command::may_change_data));
    last_write.or(log.first().filter(|_| position.is_none())).is_some_and(|(entry, payload)| {
        cluster.replica_checker.committed_term(copy.shard, entry.index) != Some((entry.term, payload.nonce))
    })
}

/// Expects the `writable` shards to take writes, and every shard that is not excused to answer with recent
/// data.
pub fn serving(writable: Vec<ShardId>) -> Expectations {
    Expectations { reads: Some(Promise::Answers), converged: true, writable, ..Expectations::default() }
}

pub fn scrub_all(cluster: &mut Cluster) {
    cluster.world.tier(Role::Leader).into_iter().for_each(|node| cluster.world.scrub(node));
}

/// Demands that no live copy has any damage left, and that no copy is still quarantined.
pub fn check_repaired(cluster: &Cluster) -> Checked {
    let world = &cluster.world;
    let replicas = |node: NodeId| world.store(node).into_iter().flat_map(|store| store.replicas());
    for node in world.tier(Role::Leader) {
        for replica in replicas(node) {
            check!(
                replica.quarantined_copies() == 0 && !is_damaged(replica.shard(), node, world),
                Promise::Convergence,
                "{node} is left with damage to shard {}, and {:?}",
                replica.shard(),
                world.copies(node, replica.shard())?
            );
        }
    }
    Ok(())
}
