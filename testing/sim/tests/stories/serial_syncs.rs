//! Which syncs a write and an election wait for. A step of a sync that never ends shows exactly what depends on it.

use liana_model::cluster::{Role, Survive};
use liana_model::{Id, NodeId};
use liana_sim::clients::CommandId;
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// From now on every leader syncs its log, but never its synced position.
fn hang_second_steps(cluster: &mut Cluster) {
    let latencies = Latencies { confirm: 4000 * SECOND, ..cluster.world.setup().latencies };
    for leader in cluster.world.tier(Role::Leader) {
        cluster.world.set_latencies(leader, latencies);
    }
    cluster.clients.allow_failures();
}

fn send_put(cluster: &mut Cluster, follower: NodeId, id: Id) -> CommandId {
    let client = cluster.connect(follower);
    let write = cluster.model.registry.register(put(id, cluster.world.now()), false).unwrap();
    let command = cluster.send_write(client, write, None);
    cluster.keep_reply(command)
}

fn log_end(cluster: &Cluster, leader: NodeId) -> u64 {
    cluster.world.store(leader).unwrap().replica(SHARD).unwrap().log_span().end
}

/// Returns the new primary, whose first entry can never be committed.
fn elect_with_first_steps_alone(cluster: &mut Cluster) -> Checked<NodeId> {
    cluster.run_for(2 * SECOND)?;
    hang_second_steps(cluster);
    cluster.world.kill(HOME.leader);
    assert!(cluster.run_until(3 * SECOND, |cluster| cluster.world.primary_of(SHARD).is_some())?);
    Ok(cluster.world.primary_of(SHARD).unwrap())
}

#[test]
fn a_vote_waits_for_one_sync_and_an_acknowledgment_for_two() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    elect_with_first_steps_alone(&mut cluster)?;
    let write = send_put(&mut cluster, NEAR.follower, id);
    assert_eq!(cluster.reply(write)?.code(), Some("UNKNOWN"));
    Ok(())
}

#[test]
fn a_learner_gets_no_entry_of_a_term_that_damage_could_still_take_away_unnoticed() -> Checked {
    let (mut cluster, _) = start_cluster(Setup::standard(4, Survive::Region))?;
    let learner = cluster.world.topology().group(SHARD).learners[0];
    let primary = elect_with_first_steps_alone(&mut cluster)?;
    let before = log_end(&cluster, learner);
    cluster.run_for(2 * SECOND)?;
    assert!(log_end(&cluster, primary) > before);
    assert_eq!(log_end(&cluster, learner), before);
    Ok(())
}

/// Until the position covers a vote, damage to the end of the log leaves a disk that looks as it did before the election.
#[test]
fn a_term_that_a_power_cut_takes_from_its_voters_unnoticed_is_safe_to_use_again() -> Checked {
    for damaged in [&[NEAR.leader][..], &[FAR.leader], &[NEAR.leader, FAR.leader]] {
        let (mut cluster, id) = start_cluster(Setup::standard(4, Survive::Region))?;
        save(&mut cluster, HOME.follower, put(id, "before"))?;
        let usual = cluster.world.setup().latencies;
        let learner = cluster.world.topology().group(SHARD).learners[0];
        hang_second_steps(&mut cluster);
        cluster.world.set_latencies(learner, usual);
        cluster.run_for(500 * MS)?;
        let disks = back_up(&cluster, damaged);
        cluster.world.kill(HOME.leader);
        assert!(cluster.run_until(3 * SECOND, |cluster| cluster.world.primary_of(SHARD).is_some())?);
        cluster.run_for(300 * MS)?;
        send_put(&mut cluster, NEAR.follower, id);
        cluster.run_for(500 * MS)?;

        for voter in [HOME.leader, NEAR.leader, FAR.leader] {
            cluster.world.cut_power(voter);
            cluster.world.set_latencies(voter, usual);
        }
        restore_old_disks(&mut cluster, disks)?;
        cluster.world.heal()?;
        cluster.run_for(10 * SECOND)?;
        save(&mut cluster, FAR.follower, put(id, "after"))?;
        cluster.run_for(5 * SECOND)?;
        assert!(cluster.model.data_loss.forked.is_empty(), "{damaged:?}");
        cluster.model.data_loss.may_fork.clear();
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_new_primary_takes_and_sends_writes_while_its_first_entry_waits_for_the_disks() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    assert_eq!(elect_with_first_steps_alone(&mut cluster)?, NEAR.leader);
    cluster.run_for(2500 * MS)?;
    let write = send_put(&mut cluster, NEAR.follower, id);
    assert_eq!(cluster.reply(write)?.code(), Some("UNKNOWN"), "the write was not sent");
    assert_eq!(log_end(&cluster, FAR.leader), log_end(&cluster, NEAR.leader));
    Ok(())
}

#[test]
fn a_write_is_not_sent_to_a_new_primary_that_has_fallen_silent() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    assert_eq!(elect_with_first_steps_alone(&mut cluster)?, NEAR.leader);
    cluster.run_for(200 * MS)?;
    cluster.world.pause(NEAR.leader);
    cluster.world.pause(FAR.leader);
    cluster.run_for(1600 * MS)?;
    let write = send_put(&mut cluster, NEAR.follower, id);
    assert_eq!(cluster.reply(write)?.code(), Some("UNAVAILABLE"));
    Ok(())
}

#[test]
fn a_campaign_does_not_wait_for_the_last_entries_of_the_lost_primary() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    hang_second_steps(&mut cluster);
    send_put(&mut cluster, HOME.follower, id);
    cluster.run_for(200 * MS)?;
    cluster.world.kill(HOME.leader);
    let term_at = |cluster: &Cluster| cluster.world.store(FAR.leader).unwrap().replica(SHARD).unwrap().term();
    let before = term_at(&cluster);
    assert!(cluster.run_until(3 * SECOND, |cluster| term_at(cluster) > before)?);
    Ok(())
}

#[test]
fn a_write_is_awaited_for_longer_unless_a_read_needs_the_time() -> Checked {
    for (has_read, expected) in [(false, 4500..4600), (true, 4200..4300)] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        hang_second_steps(&mut cluster);
        let sent_at = cluster.world.now();
        let client = cluster.connect(HOME.follower);
        let write = cluster.model.registry.register(put(id, "late"), false).unwrap();
        let command = cluster.send_write(client, write, None);
        cluster.keep_reply(command);
        if has_read {
            cluster.send_read(client, get(id));
        }
        assert_eq!(cluster.reply(command)?.code(), Some("UNKNOWN"));
        let waited = (cluster.world.now() - sent_at) / MS;
        assert!(expected.contains(&waited), "{waited} ms");
    }
    Ok(())
}
