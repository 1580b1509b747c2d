//! Each region commits, delivers and answers for itself, and the primary makes up for any replica that cannot.

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive, Topology};
use liana_model::command::{LinkEdit, Operation, Outcome};
use liana_model::{Id, NodeId, RegionId, ShardId};
use liana_protocol::peer::Message;
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, Operator, SECOND};

use crate::blocks::block;
use crate::fixtures::*;

const ONE_WAY: Micros = 50 * MS;
/// Shard `n` has its home in region `n`, so the client is far from all of these.
const CLIENT_REGION: RegionId = 4;

fn five_regions(leaders: usize, workers: u64) -> Checked<Cluster> {
    let mut spec = ClusterSpec { shards: 10, ..ClusterSpec::uniform(5, leaders, 1, Survive::Region) };
    spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = 100.0);
    let mut cluster = Cluster::ready(Setup { spec, workers, ..three_regions() })?;
    assert!((0..5).all(|shard| cluster.world.topology().primary_region(shard) == shard as RegionId));
    // Just after an election, reports go to every replica.
    cluster.run_for(6 * SECOND)?;
    Ok(cluster)
}

fn follower(cluster: &Cluster, region: RegionId) -> NodeId {
    cluster.world.tier(Role::Follower)[usize::from(region)]
}

fn replica_in(cluster: &Cluster, shard: ShardId, region: RegionId) -> NodeId {
    let topology = cluster.world.topology();
    topology
        .group(shard)
        .replicas()
        .find(|&node| topology.region_of(node) == region)
        .expect("every region has one")
}

/// Links that `source` orders, and whose inverses are on `destination`. They name either end first.
fn links(
    cluster: &Cluster,
    source: ShardId,
    destination: ShardId,
) -> impl Iterator<Item = Operation> + use<> {
    let pairs = cluster.ids_on(source).zip(cluster.ids_on(destination));
    let ordered = pairs.filter(|&(one, other)| Topology::ordering_id_first(one, other).0 == one);
    ordered.zip([false, true].into_iter().cycle()).map(|((one, other), is_reversed): ((Id, Id), _)| {
        let (id1, id2) = if is_reversed { (other, one) } else { (one, other) };
        let edit = LinkEdit::Add { time: None, data: format!("{id1}-{id2}").into() };
        Operation::Link { id1, kind: FRIEND, id2, edit }
    })
}

fn send(cluster: &mut Cluster, region: RegionId, operation: Operation) -> CommandId {
    let write = cluster.model.registry.register(operation, false).expect("the write is new");
    let client = cluster.connect(follower(cluster, region));
    let command_id = cluster.send_write(client, write, None);
    cluster.keep_reply(command_id)
}

/// Sends the writes 20 ms apart, from each region in turn, and demands that all succeed. `midway` comes after a third of them.
fn stream(
    cluster: &mut Cluster,
    regions: &[RegionId],
    writes: Vec<Operation>,
    midway: impl Fn(&mut Cluster),
) -> Checked {
    let (third, mut sent) = (writes.len() / 3, Vec::new());
    for (operation, &region) in writes.into_iter().zip(regions.iter().cycle()) {
        if sent.len() == third {
            midway(cluster);
        }
        sent.push(send(cluster, region, operation));
        cluster.run_for(20 * MS)?;
    }
    for command_id in sent {
        assert_eq!(cluster.reply(command_id)?.code(), None);
    }
    Ok(())
}

/// By way of the primaries alone, the three kinds would cross between regions 4, 8 and 12 times.
#[test]
fn a_write_crosses_once_to_its_primary_and_then_twice_for_each_commit() -> Checked {
    for (leaders, workers) in [(1, 1), (1, 3), (2, 2)] {
        let mut cluster = five_regions(leaders, workers)?;
        let (mut near, mut far) = (links(&cluster, 0, 1), links(&cluster, 2, 3));
        let object = put(cluster.ids_on(0).next().expect("ids do not run out"), "post");
        let links = near.by_ref().take(2).map(|link| (link, 5)).collect::<Vec<_>>();
        let both = block(near.next().into_iter().chain(far.next()));
        for (operation, crossings) in [(object, 3), (both, 7)].into_iter().chain(links) {
            let (began, follower) = (cluster.world.now(), follower(&cluster, CLIENT_REGION));
            save(&mut cluster, follower, operation)?;
            assert_eq!(
                (cluster.world.now() - began) / ONE_WAY,
                crossings,
                "{leaders} leaders, {workers} workers"
            );
        }
    }
    Ok(())
}

/// Each watch arrives while the deliveries of earlier rows are being applied.
#[test]
fn links_that_follow_each_other_closely_are_each_acknowledged_only_with_their_own_inverse() -> Checked {
    let mut cluster = five_regions(2, 2)?;
    let writes = links(&cluster, 0, 1).take(60).collect();
    stream(&mut cluster, &[CLIENT_REGION, 0, CLIENT_REGION, 1], writes, |_| ())?;
    cluster.await_healthy()
}

/// Returns a cluster, and two shards for which the courier is not the destination's primary.
fn courier_apart_from_destination() -> Checked<(Cluster, ShardId, NodeId)> {
    let cluster = five_regions(2, 1)?;
    let courier = replica_in(&cluster, 0, 1);
    let destination = [1, 6].into_iter().find(|&shard| replica_in(&cluster, shard, 1) != courier);
    Ok((cluster, destination.expect("the region's two shards are on different leaders"), courier))
}

#[test]
fn the_primary_delivers_if_its_courier_keeps_up_with_the_log_but_applies_nothing() -> Checked {
    let (mut cluster, destination, courier) = courier_apart_from_destination()?;
    cluster.world.set_latencies(courier, Latencies { read: 1000 * SECOND, ..three_regions().latencies });
    let writes = links(&cluster, 0, destination).take(90).collect();
    stream(&mut cluster, &[CLIENT_REGION, 0], writes, |_| ())
}

/// The outbox is empty between the links. Once the courier works again, the primary leaves the rows to it.
#[test]
fn only_the_first_link_waits_for_a_courier_that_applies_nothing() -> Checked {
    let (mut cluster, destination, courier) = courier_apart_from_destination()?;
    let mut links = links(&cluster, 0, destination);
    let mut waits = |cluster: &mut Cluster| -> Checked<bool> {
        cluster.run_for(2 * SECOND)?;
        let (began, follower) = (cluster.world.now(), follower(cluster, 0));
        save(cluster, follower, links.next().expect("ids do not run out"))?;
        Ok(cluster.world.now() - began > SECOND)
    };
    for _ in 0..2 {
        cluster.world.set_latencies(courier, Latencies { read: 20 * SECOND, ..three_regions().latencies });
        assert_eq!([waits(&mut cluster)?, waits(&mut cluster)?, waits(&mut cluster)?], [true, false, false]);
        cluster.world.set_latencies(courier, three_regions().latencies);
        cluster.run_for(30 * SECOND)?;
        assert!(!waits(&mut cluster)?);
        cluster.run_for(SECOND)?;
    }
    Ok(())
}

#[test]
fn a_receipt_is_passed_to_a_former_primary_only_once() -> Checked {
    let mut cluster = five_regions(1, 1)?;
    let home = replica_in(&cluster, 0, 0);
    cluster.world.kill(home);
    cluster.run_for(8 * SECOND)?;
    cluster.world.start(home)?;
    assert!(cluster.run_until(60 * SECOND, |it| it.world.primary_of(0) == Some(home))?);
    cluster.run_for(300 * MS)?;
    cluster.world.take_captured();
    let puts = [0, 1].map(|shard| put(cluster.ids_on(shard).next().expect("ids do not run out"), "post"));
    let follower = follower(&cluster, 0);
    save(&mut cluster, follower, block(puts))?;
    cluster.run_for(5 * SECOND)?;
    let receipts = cluster.world.take_captured().into_iter().filter(|(from, _, message)| {
        *from == home && matches!(message, Message::Outcome { outcome: Outcome::PartApplied { .. }, .. })
    });
    assert_eq!(receipts.count(), 1);
    Ok(())
}

/// A version that only the dead courier was told reaches the client's region from the destination's replica there.
#[test]
fn no_link_fails_when_its_courier_dies() -> Checked {
    let (mut cluster, destination, courier) = courier_apart_from_destination()?;
    let writes = links(&cluster, 0, destination).take(90).collect();
    stream(&mut cluster, &[CLIENT_REGION, 0], writes, |cluster| cluster.world.kill(courier))
}

/// The destination has no replica left in the client's region, so only the primary can answer, from the courier's reports.
#[test]
fn no_block_fails_when_its_courier_stops_and_nobody_can_be_watched() -> Checked {
    let (mut cluster, destination, courier) = courier_apart_from_destination()?;
    let watched = replica_in(&cluster, destination, CLIENT_REGION);
    assert_ne!(watched, replica_in(&cluster, 0, CLIENT_REGION));
    cluster.world.kill(watched);
    cluster.run_for(8 * SECOND)?;
    let pairs = links(&cluster, 0, destination).zip(links(&cluster, destination, 2));
    let writes = pairs.map(|(one, other)| block([one, other])).take(120).collect();
    stream(&mut cluster, &[CLIENT_REGION], writes, |cluster| cluster.world.begin_shutdown(courier))
}

/// The couriers' last outcomes come after the cluster has stopped using couriers, and only they have the links' versions.
#[test]
fn no_link_fails_when_the_cluster_stops_surviving_a_region() -> Checked {
    let mut cluster = five_regions(3, 1)?;
    let mut operator = Operator::new(0, &cluster);
    operator.edits = vec![Edit::Survive(Survive::Node)];
    let mut sent = Vec::new();
    for link in links(&cluster, 2, 3).take(100) {
        if sent.len() >= 20 {
            operator.act(&mut cluster)?;
        }
        sent.push(send(&mut cluster, CLIENT_REGION, link));
        cluster.run_for(20 * MS)?;
    }
    assert!(!cluster.world.topology().regions_commit_locally());
    sent.into_iter()
        .try_for_each(|command_id| cluster.reply(command_id).map(|reply| assert_eq!(reply.code(), None)))
}

/// The client's replica has the deposed primary's entries, announcements and notices. Other writes then take those places.
#[test]
fn a_replica_that_only_a_deposed_primary_has_reached_acknowledges_none_of_its_writes() -> Checked {
    let mut cluster = five_regions(1, 1)?;
    cluster.clients.allow_failures();
    let voters = cluster.world.topology().group(0).voters.clone();
    let region_of = |node| cluster.world.topology().region_of(node);
    let (misled, successor) = (region_of(voters[4]), region_of(voters[1]));
    cluster.world.block_packets(&voters[..1], &voters[1..4]);
    let mut ids = cluster.ids_on(0);
    let mut lost = Vec::new();
    for id in ids.by_ref().take(20) {
        lost.push(send(&mut cluster, misled, put(id, "lost")));
        cluster.run_for(10 * MS)?;
    }
    for id in ids.take(150) {
        send(&mut cluster, successor, put(id, "kept"));
        cluster.run_for(20 * MS)?;
    }
    assert_eq!(cluster.world.primary_of(0), Some(voters[1]));
    for command_id in lost {
        // The follower may send a write again once the deposed primary has refused it, and the model checks that reply.
        cluster.reply(command_id)?;
    }
    cluster.world.heal()?;
    cluster.await_healthy()
}

/// The far replica commits the term's first writes by itself. The last write comes after the term's first commit, but before
/// that replica's first acknowledgment, so the primary sends it in one append with those.
#[test]
fn a_write_just_after_a_handover_reaches_a_far_region_within_a_second() -> Checked {
    let mut setup = three_regions();
    setup.spec.rtt_ms = vec![vec![0.0, 20.0, 400.0], vec![20.0, 0.0, 400.0], vec![400.0, 400.0, 0.0]];
    let (mut cluster, id) = start_cluster(setup)?;
    cluster.clients.allow_failures();
    let began = cluster.world.now();
    let mut operator = Operator::new(began, &cluster);
    operator.edits = [Edit::Home(SHARD, 1)].into();
    let mut elected_at = began;
    while cluster.world.now() < elected_at + 100 * MS {
        let now = cluster.world.now();
        assert!(now < began + 60 * SECOND, "the move never ends");
        operator.act(&mut cluster)?;
        send(&mut cluster, 1, put(id, now));
        cluster.run_for(10 * MS)?;
        if cluster.world.primary_of(SHARD) != Some(NEAR.leader) {
            elected_at = cluster.world.now();
        }
    }
    save(&mut cluster, NEAR.follower, put(id, "last"))?;

    let saved_at = cluster.world.now();
    while data_or_error(cluster.read(FAR.follower, get(id))?) != "last" {
        assert!(cluster.world.now() < saved_at + 5 * SECOND, "promise 4 is broken");
        cluster.run_for(10 * MS)?;
    }
    let delay = cluster.world.now() - saved_at;
    assert!(delay < SECOND, "the defect: the write took {delay} µs");
    Ok(())
}
