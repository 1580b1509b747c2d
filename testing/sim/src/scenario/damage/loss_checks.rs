//! Checks a cluster in which a majority of some shard's voters have been damaged.
//!
//! The scenario does not predict which shards are lost, because a quick repair may still save one. It demands
//! that each shard either serves its whole true history, or refuses everywhere and is named by `liana status`.
//!
//! A shard has *forked* if voters with old disks have committed entries that diverge from its true history.

use liana_health::{ShardState, ShardStatus};
use liana_model::cluster::Role;
use liana_model::command::{LinkEdit, Operation};
use liana_model::history::{Relation, ShardPosition};
use liana_model::recovery::{CopyReport, Unreadable};
use liana_model::{Key, NodeId, ShardId};
use liana_protocol::resp::Value as Reply;
use liana_store::engine::{Space, keys_of_replica};

use super::repair::serving;
use crate::clients::{LIKED_BY, LIKES, Options, Read};
use crate::cluster::Cluster;
use crate::scenario::state::Scenario;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};

/// Enough time for connections to return, for an election, or for the evidence of a loss to spread.
const SETTLE: Micros = 5 * SECOND;
/// Enough time for a handover: two round trips between the farthest regions, with their syncs.
const HANDOVER: Micros = 700 * MS;

/// A copy that holds a part of a shard's true history, or a follower that has seen one.
#[derive(Debug)]
pub struct Survivor {
    shard: ShardId,
    node: NodeId,
    position: ShardPosition,
    /// Set if the survivor is a follower, which forgets what it has seen when this run of its process ends.
    follower_incarnation: Option<u32>,
}

/// Waits for any loss to be detected, and returns the shards that `liana status` names as lost. A follower
/// that streams on demand reports what it has seen only when a client reads the shard, so every item is read
/// at every follower.
pub fn await_lost_shards(away: &[NodeId], scenario: &mut Scenario) -> Checked<Vec<ShardId>> {
    for _ in 0..2 {
        scenario.run_for(SETTLE)?;
        scenario.read_everything()?;
    }
    scenario.run_for(SETTLE)?;
    Ok(scenario.cluster.lost_shards(&scenario.cluster.world.others(away)))
}

/// Demands that a shard which has forked is named as lost, if any survivor has seen what it lost. Returns
/// whether some fork has no such survivor, and so cannot be detected. The nodes in `away` count for nothing.
pub fn check_forks(
    lost: &[ShardId],
    survivors: &[Survivor],
    away: &[NodeId],
    scenario: &mut Scenario,
) -> Checked<bool> {
    let cluster = &scenario.cluster;
    let mut is_undetectable = false;
    for &shard in &cluster.model.data_loss.may_fork {
        let Some(&lost_index) = cluster.model.data_loss.forked.get(&shard) else {
            scenario.totals.count_outcome(if lost.contains(&shard) {
                "shards refused with old disks, before anyone was shown a fork"
            } else {
                "shards lost nothing to old disks"
            });
            continue;
        };
        if lost.contains(&shard) {
            scenario.totals.count_outcome("shards forked until the evidence arrived, and then refused");
            continue;
        }
        let evidence = survivors.iter().find(|it| {
            let remembers = it
                .follower_incarnation
                .is_none_or(|incarnation| incarnation == cluster.world.incarnation(it.node));
            it.shard == shard
                && it.position.entry.index >= lost_index
                && remembers
                && !away.contains(&it.node)
        });
        check!(
            evidence.is_none(),
            Promise::NoSilentLoss,
            "shard {shard} has lost entry {lost_index} and goes on serving, despite {evidence:?}"
        );
        let shown_at = cluster.model.data_loss.shown_by_cursor.get(&shard);
        check!(
            shown_at.is_none_or(|at| at + SETTLE > cluster.world.now()),
            Promise::NoSilentLoss,
            "shard {shard} has lost entry {lost_index} and goes on serving, despite another shard's cursor"
        );
        let can_answer = |&other: &ShardId| {
            !lost.contains(&other)
                && cluster.world.topology().placement(other).holders().all(|it| !away.contains(&it))
        };
        let cursor = cluster.model.cursors_showing_loss(shard).find(can_answer);
        check!(
            cursor.is_none(),
            Promise::NoSilentLoss,
            "shard {shard} has lost entry {lost_index} and goes on serving, despite the cursor of shard {cursor:?}"
        );
        scenario.totals.count_outcome("shards forked, and nothing that survived showed it");
        is_undetectable = true;
    }
    Ok(is_undetectable)
}

/// Demands that the lost shards refuse at every follower, and that all other shards serve. A follower that
/// is cut off has received no evidence, and the other shards may need a missing voter, so then only the refusals of
/// the other followers are demanded.
pub fn check_refusals(lost: &[ShardId], away: &[NodeId], scenario: &mut Scenario) -> Checked {
    if !away.is_empty() {
        return check_reachable_refusals(lost, away, scenario);
    }
    let cluster = &mut scenario.cluster;
    let intact: Vec<_> = cluster.world.topology().shards().filter(|shard| !lost.contains(shard)).collect();
    cluster.clients.disconnect_all(&mut cluster.world);
    cluster.model.data_loss.may_fork.retain(|shard| lost.contains(shard));
    cluster.model.data_loss.excused.extend(lost);
    cluster.model.data_loss.refusing.extend(lost);
    // A follower that has started since the catalog was lost cannot know the link types.
    if cluster.world.nodes().into_iter().all(|node| !cluster.world.lacks_catalog(node)) {
        cluster.clients.expect(serving(intact.clone()));
    }
    scenario.read_everything()?;
    for _ in 0..3 {
        scenario.run_for(SECOND)?;
        await_handovers(lost, scenario)?;
        let status = scenario.cluster.world.status(&scenario.cluster.world.nodes());
        let is_right = |it: &ShardStatus| {
            if lost.contains(&it.shard) {
                it.state == ShardState::Lost && !status.problems.is_empty()
            } else {
                it.state > ShardState::NoPrimary
            }
        };
        let wrong = status.shards.iter().find(|shard| !is_right(shard));
        check!(wrong.is_none(), Promise::NoSilentLoss, "{lost:?} are lost, but the status has {wrong:?}");
    }
    scenario.cluster.clients.allow_failures();
    Ok(())
}

fn check_reachable_refusals(lost: &[ShardId], away: &[NodeId], scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    let catalog = cluster.world.topology().catalog_shard();
    for follower in cluster.world.tier(Role::Follower).into_iter().filter(|node| !away.contains(node)) {
        for &shard in lost
            .iter()
            .filter(|&&shard| shard != catalog && cluster.world.is_running(follower))
            .collect::<Vec<_>>()
        {
            let id = cluster.ids_on(shard).next().expect("ids do not run out");
            let read = cluster.read(follower, Read::whole(Key::object(id)))?;
            let write = cluster.write(follower, scenario.traffic.commands.put(id))?;
            check!(
                read.code().is_some() && write.code().is_some(),
                Promise::NoSilentLoss,
                "shard {shard} is lost, but {follower} answers {read:?} and {write:?}"
            );
        }
    }
    Ok(())
}

/// The model cannot follow a fork that nothing has shown, but the fork must keep what it acknowledges from now on, and so
/// must the other side of a link.
pub fn check_writes_to_forks(lost: &[ShardId], scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    let topology = cluster.world.topology().clone();
    let followers = cluster.world.tier(Role::Follower);
    let forks = cluster.model.data_loss.forked.keys().copied();
    let forks: Vec<_> =
        forks.filter(|shard| !lost.contains(shard) && *shard != topology.catalog_shard()).collect();
    for (shard, other) in
        forks.into_iter().flat_map(|it| (0..topology.catalog_shard()).map(move |other| (it, other)))
    {
        // The traffic names only lower ids, so nothing else writes to these lists.
        let unused =
            |shard| (1_000_000..).find(|&id| topology.shard_of(id) == shard).expect("ids do not run out");
        let (id1, id2) = (unused(shard), unused(other));
        let data = format!("from fork {shard} to {other}");
        let edit = LinkEdit::Add { time: Some(1), data: data.clone().into() };
        let link = Operation::Link { id1, kind: LIKES, id2, edit };
        if cluster.write(scenario.random.pick(&followers), link)?.code().is_some() {
            continue;
        }
        for list in [Key::list(id1, LIKES.id), Key::list(id2, LIKED_BY.id)] {
            let read = Read { options: Options { fresh: true, ..Options::default() }, ..Read::whole(list) };
            let reply = cluster.read(scenario.random.pick(&followers), read)?;
            let has_link = |links: &Reply| {
                links.parts().iter().any(|it| it.parts().last() == Some(&Reply::Bulk(data.clone().into())))
            };
            check!(
                reply.code().is_some() || reply.parts().last().is_some_and(has_link),
                Promise::Saved,
                "a link {data} was acknowledged, but {list:?} is {reply:?}"
            );
        }
        scenario.totals.count_outcome("links were checked on forks that nothing showed");
    }
    Ok(())
}

/// A shard that an operator is moving changes its primary, and has none while the successor collects its votes.
/// This waits for such a handover, but for less time than an election after a failure takes.
fn await_handovers(lost: &[ShardId], scenario: &mut Scenario) -> Checked {
    let is_handing_over = |cluster: &Cluster| {
        let world = &cluster.world;
        let config = cluster.world.topology();
        world.status(&world.nodes()).shards.iter().any(|it| {
            let is_moving = !lost.contains(&it.shard) && config.placement(it.shard).is_moving();
            is_moving && it.state == ShardState::NoPrimary && it.current == it.replicas
        })
    };
    if is_handing_over(&scenario.cluster) {
        scenario.cluster.run_until(HANDOVER, |cluster| !is_handing_over(cluster))?;
    }
    Ok(())
}

/// The shards of which a leader has no row, with its incarnation. A replica that has moved away may have been deleted by a
/// batch that is not yet synced, and so comes back only if the leader restarts.
pub fn find_absent_replicas(cluster: &Cluster) -> Vec<(NodeId, u32, ShardId)> {
    let world = &cluster.world;
    let mut absent = Vec::new();
    for node in world.tier(Role::Leader).into_iter().filter(|&node| world.store(node).is_some()) {
        let keys = Space::ALL.map(|space| world.disk(node).keys(space)).concat();
        for shard in world.topology().shards() {
            let range = keys_of_replica(shard);
            if !keys.iter().any(|key| range.contains(key)) {
                absent.push((node, world.incarnation(node), shard));
            }
        }
    }
    absent
}

/// Lists the copies on the leaders' disks, and the followers, whose positions are on a true history. Replicas that were
/// `absent` before the damage are left out.
pub fn find_survivors(cluster: &Cluster, absent: &[(NodeId, u32, ShardId)]) -> Vec<Survivor> {
    let world = &cluster.world;
    let mut survivors = Vec::new();
    for node in world.tier(Role::Leader) {
        for CopyReport { shard, position, .. } in cluster.copies_on_disk(node) {
            if !absent.contains(&(node, world.incarnation(node), shard)) {
                survivors.push(Survivor { shard, node, position, follower_incarnation: None });
            }
        }
    }
    for node in world.tier(Role::Follower) {
        for shard in world.topology().shards() {
            if let Some(position) = world.seen(node, shard) {
                survivors.push(Survivor {
                    shard,
                    node,
                    position,
                    follower_incarnation: Some(world.incarnation(node)),
                });
            }
        }
    }
    survivors.retain(|it| cluster.replica_checker.is_on_true_history(it.shard, &it.position));
    survivors
}

/// Lists the positions on a true history that these leaders' outbox cursors have, as survivors of their sources.
pub fn find_cursors(leaders: &[NodeId], cluster: &Cluster) -> Vec<Survivor> {
    let world = &cluster.world;
    let mut cursors = Vec::new();
    for &node in leaders {
        for store in world.store(node).into_iter().flat_map(|stores| stores.iter()) {
            let reader = store.reader();
            for shard in world.topology().shards() {
                let positions =
                    store.replicas().filter_map(|it| it.outbox_cursor(&reader, shard).ok()?.source);
                cursors.extend(positions.map(|position| Survivor {
                    shard,
                    node,
                    position,
                    follower_incarnation: None,
                }));
            }
        }
    }
    cursors.retain(|it| cluster.replica_checker.is_on_true_history(it.shard, &it.position));
    cursors
}

/// Demands that no shard has forked even for a moment, if one of these cursors has seen what it lost.
pub fn check_cursors_came_first(cursors: &[Survivor], cluster: &Cluster) -> Checked {
    for (&shard, &lost_index) in &cluster.model.data_loss.forked {
        let evidence = cursors.iter().find(|it| {
            (it.shard, it.position.history) == (shard, cluster.replica_checker.history(shard))
                && it.position.entry.index >= lost_index
        });
        check!(
            evidence.is_none(),
            Promise::NoSilentLoss,
            "shard {shard} has shown a fork at entry {lost_index}, despite the cursor {evidence:?}"
        );
    }
    Ok(())
}

/// Demands that some copy of each lost shard still holds all that the best copy held just after the damage.
pub fn check_best_copies(lost: &[ShardId], survivors: &[Survivor], cluster: &Cluster) -> Checked {
    let leaders = cluster.world.tier(Role::Leader).into_iter();
    let copies: Vec<_> = leaders.flat_map(|node| cluster.copies_on_disk(node)).collect();
    for &shard in lost {
        let candidates = survivors.iter().filter(|it| it.shard == shard && it.follower_incarnation.is_none());
        let Some(best) = candidates.max_by_key(|it| it.position.version) else { continue };
        let holds_best = |copy: &CopyReport| {
            let relation = copy.failovers.relation(&copy.position, &best.position);
            // A copy can advance into a later term before its damage is found. If the damage covers its
            // failover log, only the true history can show that the copy passed through the best position.
            let has_passed_it = copy.unreadable.contains(&Unreadable::Bookkeeping)
                && copy.position.history == best.position.history
                && copy.position.version > best.position.version
                && cluster.replica_checker.is_on_true_history(shard, &copy.position);
            copy.shard == shard
                && (copy.position == best.position || relation == Relation::Reached || has_passed_it)
        };
        check!(copies.iter().any(holds_best), Promise::NoSilentLoss, "the best copy is gone: {best:?}");
    }
    Ok(())
}
