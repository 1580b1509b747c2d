//! Planned moves and restarts do not slow reads, because no miss waits for another region. They pause writes only briefly.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::{Id, NodeId};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Micros, Operator, SECOND, add_node};

use crate::fixtures::*;

/// A miss that is answered within this time stayed in its region, since the nearest regions are 40 ms apart.
const LOCAL: Micros = 20 * MS;

fn five_regions(copies: usize) -> Checked<Cluster> {
    let spec = ClusterSpec { copies, ..ClusterSpec::uniform(5, copies, 1, Survive::Region) };
    Cluster::ready(Setup { spec, ..three_regions() })
}

/// Makes every follower miss on every shard again and again, while writes keep every shard's version rising.
struct Readers {
    ids: Vec<Box<dyn Iterator<Item = Id>>>,
}

impl Readers {
    fn new(cluster: &Cluster) -> Readers {
        let shards = 0..cluster.world.topology().catalog_shard();
        Readers { ids: shards.map(|shard| Box::new(cluster.ids_on(shard)) as _).collect() }
    }

    fn miss_once(&mut self, cluster: &mut Cluster) -> Checked {
        let followers = cluster.world.tier(Role::Follower);
        let mut command_ids = Vec::new();
        for (shard, id) in self.ids.iter_mut().flat_map(Iterator::next).enumerate() {
            for &follower in &followers {
                let client = cluster.connect(follower);
                let command_id = cluster.send_read(client, get(id));
                command_ids.push((cluster.keep_reply(command_id), client, follower, shard));
            }
            let write = cluster.model.registry.register(put(id, id), false).expect("the id is new");
            let client = cluster.connect(followers[shard]);
            cluster.send_write(client, write, None);
        }
        cluster.run_for(LOCAL)?;
        for (command_id, client, follower, shard) in command_ids {
            let reply = cluster.clients.kept_replies.remove(&command_id).flatten();
            let now = cluster.world.now();
            let answered = reply.is_some_and(|reply| reply.code().is_none());
            assert!(answered, "at {now} us, a miss of node {follower} on shard {shard} is late");
            cluster.clients.disconnect(client, &mut cluster.world);
        }
        Ok(())
    }

    fn miss_for(&mut self, time: Micros, cluster: &mut Cluster) -> Checked {
        (0..time / LOCAL).try_for_each(|_| self.miss_once(cluster))
    }

    fn miss_during(&mut self, edit: Edit, cluster: &mut Cluster) -> Checked {
        let mut operator = Operator::new(cluster.world.now(), cluster);
        let began = cluster.world.now();
        operator.edits = vec![edit];
        while !operator.is_done(cluster.world.topology()) {
            assert!(cluster.world.now() < began + 60 * SECOND, "the change never ends");
            operator.act(cluster)?;
            self.miss_once(cluster)?;
        }
        self.miss_for(SECOND, cluster)
    }
}

#[test]
fn no_miss_leaves_its_region_or_waits_while_replicas_and_homes_move() -> Checked {
    for region in 0..5 {
        let mut cluster = five_regions(1)?;
        let mut readers = Readers::new(&cluster);
        let old = 2 * NodeId::from(region);
        let add = add_node(cluster.world.topology(), region, Role::Leader);
        for edit in [add, Edit::Remove(old), Edit::Drain(region), Edit::Undrain(region)] {
            readers.miss_during(edit, &mut cluster)?;
        }
    }
    Ok(())
}

#[test]
fn with_two_copies_no_miss_waits_while_each_leader_restarts() -> Checked {
    let mut cluster = five_regions(2)?;
    let mut readers = Readers::new(&cluster);
    for leader in cluster.world.tier(Role::Leader) {
        cluster.world.begin_shutdown(leader);
        while !cluster.world.is_ready_to_stop(leader) {
            readers.miss_once(&mut cluster)?;
        }
        cluster.world.kill(leader);
        readers.miss_for(300 * MS, &mut cluster)?;
        cluster.world.start(leader)?;
        readers.miss_for(5 * SECOND, &mut cluster)?;
    }
    Ok(())
}

#[test]
fn the_only_leader_of_a_region_answers_misses_for_as_long_as_it_hands_over() -> Checked {
    for leader in (0..10).step_by(2) {
        let mut cluster = five_regions(1)?;
        let mut readers = Readers::new(&cluster);
        readers.miss_for(SECOND, &mut cluster)?;
        cluster.world.begin_shutdown(leader);
        let is_primary =
            |cluster: &Cluster| cluster.world.store(leader).is_some_and(|it| it.has_primary_to_hand_over());
        while is_primary(&cluster) {
            readers.miss_once(&mut cluster)?;
        }
        assert!(cluster.run_until(1200 * MS, |cluster| cluster.world.is_ready_to_stop(leader))?);
    }
    Ok(())
}

/// Each handover pauses writes, so two in a row could use up a write's time.
#[test]
fn a_move_lets_writes_through_between_its_handovers() -> Checked {
    let mut cluster = five_regions(1)?;
    let mut operator = Operator::new(cluster.world.now(), &cluster);
    operator.edits = vec![add_node(cluster.world.topology(), 0, Role::Leader), Edit::Remove(HOME.leader)];
    let began = cluster.world.now();
    let mut elections: Vec<(u64, Micros)> = Vec::new();
    while !operator.is_done(cluster.world.topology()) {
        assert!(cluster.world.now() < began + 60 * SECOND, "the change never ends");
        operator.act(&mut cluster)?;
        cluster.run_for(LOCAL)?;
        if let Some(term) = term(&cluster)
            && elections.last().is_none_or(|&(last, _)| last != term)
        {
            elections.push((term, cluster.world.now()));
        }
    }
    assert!(elections.len() >= 3, "the move takes a handover and a new era: {elections:?}");
    for pair in elections[1..].windows(2) {
        assert!(pair[1].1 - pair[0].1 >= 1500 * MS, "{elections:?}");
    }
    Ok(())
}
