//! Failovers in clusters with so many leaders that a follower must not ask them all.

use std::collections::{BTreeMap, BTreeSet};

use liana_follower::StreamPolicy;
use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::{Id, NodeId};
use liana_protocol::peer::Message;
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;

const LEADERS_PER_REGION: usize = 32;
/// The region whose follower the stories watch.
const WATCHED: u8 = 2;

/// Three regions that are equally far apart. Every leader is the home of one shard, and the follower has cached an object of each.
struct Large {
    cluster: Cluster,
    ids: Vec<Id>,
    follower: NodeId,
    /// The leaders of the follower's region.
    local_leaders: Vec<NodeId>,
    /// A follower of another region.
    writer: NodeId,
}

impl Large {
    fn start(round_trip_ms: f64) -> Checked<Large> {
        let mut spec = ClusterSpec::uniform(3, LEADERS_PER_REGION, 1, Survive::Region);
        spec.shards = 3 * LEADERS_PER_REGION as u16;
        spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = round_trip_ms);
        let stream_policy = StreamPolicy::AllShardsLazyConnections;
        let cluster = Cluster::ready(Setup { spec, stream_policy, workers: 4, ..three_regions() })?;
        let first_id = |shard| cluster.ids_on(shard).next().expect("ids do not run out");
        let ids = (0..cluster.world.topology().catalog_shard()).map(first_id).collect();
        let mut local_leaders = cluster.world.region(WATCHED);
        let follower = local_leaders.pop().expect("the follower comes last");
        let writer = cluster.world.tier(Role::Follower)[1];
        let mut large = Large { cluster, ids, follower, local_leaders, writer };
        large.write_all(writer, "before")?;
        large.cluster.run_for(SECOND)?;
        assert_eq!(large.read_all()?, ["before".into()].into());
        // A real follower closes the connections that its start has made to other regions.
        large.cluster.world.break_all_connections(follower);
        large.cluster.run_for(8 * SECOND)?;
        Ok(large)
    }

    /// Writes to every shard at once, demands acknowledgments, and returns how long they took.
    fn write_all(&mut self, follower: NodeId, data: &str) -> Checked<Micros> {
        let Large { cluster, ids, .. } = self;
        let began = cluster.world.now();
        let send = |&id| {
            let write = cluster.model.registry.register(put(id, data), false).expect("the write is new");
            let client = cluster.connect(follower);
            let command_id = cluster.send_write(client, write, None);
            cluster.keep_reply(command_id)
        };
        for command_id in Vec::from_iter(ids.iter().map(send)) {
            assert_eq!(cluster.reply(command_id)?.code(), None);
        }
        Ok(cluster.world.now() - began)
    }

    /// Reads every shard at once, and returns the distinct answers.
    fn read_all(&mut self) -> Checked<BTreeSet<String>> {
        let Large { cluster, ids, follower, .. } = self;
        let send = |&id| {
            let client = cluster.connect(*follower);
            let command_id = cluster.send_read(client, get(id));
            cluster.keep_reply(command_id)
        };
        let sent = Vec::from_iter(ids.iter().map(send));
        sent.into_iter().map(|command_id| cluster.reply(command_id).map(data_or_error)).collect()
    }

    /// Lets time pass, and returns the most remote leaders that any follower has asked for a heartbeat meanwhile.
    fn remote_leaders_asked(&mut self, time: Micros) -> Checked<usize> {
        self.cluster.world.take_captured();
        self.cluster.run_for(time)?;
        let topology = self.cluster.world.topology().clone();
        let mut asked = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for (from, to, message) in self.cluster.world.take_captured() {
            if topology.distance(from, to) > 0 {
                assert!(
                    !matches!(message, Message::Followers(_)),
                    "{from} lists followers for another region"
                );
                if matches!(message, Message::HeartbeatRequest { .. }) {
                    asked.entry(from).or_default().insert(to);
                }
            }
        }
        Ok(asked.values().map(BTreeSet::len).max().unwrap_or(0))
    }

    /// Cuts these leaders off from the other regions. Their own region's follower still reaches every node.
    fn cut_from_the_wan(&mut self, leaders: &[NodeId]) {
        let abroad = self.cluster.world.others(&self.cluster.world.region(WATCHED));
        self.cluster.world.block_packets(leaders, &abroad);
        self.cluster.world.block_packets(&abroad, leaders);
    }

    /// Demands that writes to every shard, through the watched follower, are acknowledged within five seconds from now.
    fn expect_writes_to_resume(&mut self) -> Checked {
        self.cluster.run_for(3 * SECOND)?;
        let took = self.write_all(self.follower, "after")?;
        assert!(took <= 2 * SECOND, "writes resumed after {} ms", 3000 + took / MS);
        Ok(())
    }
}

#[test]
fn a_follower_asks_only_a_few_remote_leaders_when_a_region_is_lost() -> Checked {
    let mut large = Large::start(150.0)?;
    large.cluster.world.isolate(&large.cluster.world.region(0));
    let asked = large.remote_leaders_asked(4 * SECOND)?;
    assert!(asked <= 12, "a follower asked {asked} remote leaders");
    assert!(large.write_all(large.follower, "after")? <= SECOND);
    Ok(())
}

#[test]
fn a_follower_asks_only_a_few_remote_leaders_after_a_power_cut_of_every_node() -> Checked {
    let mut large = Large::start(150.0)?;
    large.cluster.world.nodes().into_iter().for_each(|node| large.cluster.world.cut_power(node));
    large.cluster.world.heal()?;
    let asked = large.remote_leaders_asked(5 * SECOND)?;
    assert!(asked <= 24, "a follower asked {asked} remote leaders");
    assert_eq!(large.read_all()?, ["before".into()].into());
    Ok(())
}

#[test]
fn writes_resume_in_a_large_cluster_when_the_followers_own_leaders_are_cut_off() -> Checked {
    for count in [1, 4] {
        let mut large = Large::start(150.0)?;
        large.cut_from_the_wan(&Vec::from_iter(large.local_leaders.iter().copied().step_by(5).take(count)));
        large.expect_writes_to_resume()?;
    }
    Ok(())
}

/// Cuts the watched region off while every shard is written. Then heals the network, but stalls that region's disks.
fn heal_with_lagging_replicas(round_trip_ms: f64) -> Checked<Large> {
    let mut large = Large::start(round_trip_ms)?;
    large.cluster.world.isolate(&large.cluster.world.region(WATCHED));
    large.cluster.run_for(7 * SECOND)?;
    large.write_all(large.writer, "during")?;
    let began = large.cluster.world.now();
    assert_eq!(large.read_all()?, ["before".into()].into());
    assert!(large.cluster.world.now() - began < 100 * MS, "a region that is cut off holds no reads");

    let stalled = Latencies { sync: 100 * SECOND, ..three_regions().latencies };
    large.local_leaders.iter().for_each(|&leader| large.cluster.world.set_latencies(leader, stalled));
    large.cluster.world.reconnect_all();
    Ok(large)
}

#[test]
fn a_follower_serves_nothing_stale_when_all_of_its_many_local_replicas_lag_after_a_heal() -> Checked {
    for (round_trip_ms, names_primaries) in [(150.0, true), (150.0, false), (500.0, false)] {
        let mut large = heal_with_lagging_replicas(round_trip_ms)?;
        if !names_primaries {
            large.cut_from_the_wan(&large.local_leaders.clone());
        }
        large.cluster.run_for(5 * SECOND)?;
        assert_eq!(large.read_all()?, ["during".into()].into());
    }
    Ok(())
}

/// The partition ends before the follower concludes that its region is cut off, and then no shard can elect a primary.
#[test]
fn a_follower_serves_nothing_stale_when_no_shard_has_a_primary_after_a_short_partition() -> Checked {
    for local_leaders_are_silent in [false, true] {
        let mut large = Large::start(150.0)?;
        let topology = large.cluster.world.topology().clone();
        let mut elsewhere = large.ids.clone();
        elsewhere.retain(|&id| topology.home(topology.shard_of(id)) != WATCHED);
        large.ids = elsewhere;
        large.cluster.world.isolate(&large.cluster.world.region(WATCHED));
        large.write_all(large.writer, "during")?;
        large.cluster.run_for(500 * MS)?;

        let world = &mut large.cluster.world;
        world.region(0).into_iter().for_each(|node| world.kill(node));
        for node in world.region(1).into_iter().filter(|&node| node != large.writer) {
            world.kill(node);
            world.start(node)?;
        }
        large.local_leaders.iter().for_each(|&leader| world.break_all_connections(leader));
        world.reconnect_all();
        if local_leaders_are_silent {
            large.cut_from_the_wan(&large.local_leaders.clone());
        }
        large.cluster.run_for(5 * SECOND)?;
        for _ in 0..4 {
            let answers = large.read_all()?;
            assert!(!answers.contains("before"), "{answers:?}");
        }
        large.cluster.run_for(30 * SECOND)?;
        assert_eq!(large.read_all()?, ["during".into()].into());
    }
    Ok(())
}

/// The local replicas catch up with the other region and say so, so no shard has to wait for its turn.
#[test]
fn a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary() -> Checked {
    read_promptly_beside_a_dead_region_after_restarts(World::kill).map(drop)
}

/// Leaders that have lost power cannot prove their disks, so no shard gets a majority again.
#[test]
fn a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_majority() -> Checked {
    let mut large = read_promptly_beside_a_dead_region_after_restarts(World::cut_power)?;
    large.cluster.clients.allow_failures();
    assert_eq!(
        large.cluster.write(large.follower, put(large.ids[0], "refused"))?.code(),
        Some("UNAVAILABLE")
    );
    Ok(())
}

fn read_promptly_beside_a_dead_region_after_restarts(stop: fn(&mut World, NodeId)) -> Checked<Large> {
    let mut large = Large::start(150.0)?;
    let world = &mut large.cluster.world;
    world.region(0).into_iter().for_each(|node| world.kill(node));
    for node in world.region(1).into_iter().filter(|&node| node != large.writer) {
        stop(world, node);
        world.start(node)?;
    }
    for _ in 0..10 {
        large.cluster.run_for(SECOND)?;
        let began = large.cluster.world.now();
        assert_eq!(large.read_all()?, ["before".into()].into());
        assert!(large.cluster.world.now() - began < 100 * MS, "the defect: a read was held");
    }
    Ok(large)
}

/// The follower first waits for a current replica. A hold after that wait would outlast the reads that came at its start.
#[test]
fn a_follower_that_has_just_started_does_not_hold_reads_after_its_first_stream_has_caught_up() -> Checked {
    let mut large = Large::start(150.0)?;
    let world = &mut large.cluster.world;
    world.region(0).into_iter().for_each(|node| world.kill(node));
    for node in world.region(1).into_iter().filter(|&node| node != large.writer) {
        world.cut_power(node);
        world.start(node)?;
    }
    large.cluster.run_for(3 * SECOND)?;
    large.cluster.world.kill(large.follower);
    large.cluster.world.start(large.follower)?;
    large.cluster.run_for(3 * SECOND)?;
    let began = large.cluster.world.now();
    assert_eq!(large.read_all()?, ["before".into()].into());
    let waited = large.cluster.world.now() - began;
    assert!(waited < 100 * MS, "the reads were held for {waited} µs");
    Ok(())
}

/// No shard can elect a primary, as one region is slow to start and the other has restarted. So the scouts make no find.
#[test]
fn a_follower_serves_nothing_stale_when_none_of_its_many_shards_has_a_primary_after_a_heal() -> Checked {
    for restarts_follower in [false, true] {
        let mut large = heal_with_lagging_replicas(150.0)?;
        let world = &mut large.cluster.world;
        world.region(0).into_iter().for_each(|node| world.kill(node));
        for node in world.region(1).into_iter().filter(|&node| restarts_follower || node != large.writer) {
            world.kill(node);
            world.start(node)?;
        }
        large.cluster.run_for(5 * SECOND)?;
        for _ in 0..4 {
            let answers = large.read_all()?;
            assert!(!answers.contains("before"), "{answers:?}");
        }
        large.cluster.run_for(15 * SECOND)?;
        let mut answers = large.read_all()?;
        // A replica that nobody has vouched for answers only the followers that happened to know it.
        answers.retain(|answer| answer != "during");
        assert_eq!(answers, restarts_follower.then(|| "OVERLOADED".into()).into_iter().collect());

        large.cluster.world.isolate(&large.cluster.world.region(WATCHED));
        large.cluster.run_for(5 * SECOND)?;
        assert_eq!(large.read_all()?, ["before".into()].into());
    }
    Ok(())
}
