//! A leader fails with the result of another shard's row, for which a client is waiting.

use liana_model::cluster::{ClusterSpec, Role, Survive, Topology};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, NodeId};
use liana_sim::clients::{CommandId, FRIEND};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::fixtures::*;

fn befriend(id1: Id, id2: Id) -> Operation {
    Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Add { time: None, data: "".into() } }
}

fn send(cluster: &mut Cluster, follower: NodeId, operation: Operation) -> CommandId {
    let client = cluster.connect(follower);
    let write = cluster.model.registry.register(operation, false).unwrap();
    cluster.send_write(client, write, None)
}

/// Kills each leader of a region in turn, under a steady stream of writes between all the shards. It is the primary of some, and
/// forwards the rows of others.
fn answer_writes_in_flight(
    survive: Survive,
    client_region: usize,
    write: fn([Id; 4]) -> Operation,
) -> Checked {
    for victim in 0..3 {
        let spec = ClusterSpec { shards: 6, ..ClusterSpec::uniform(3, 3, 1, survive) };
        let mut cluster = Cluster::ready(Setup { spec, ..three_regions() })?;
        cluster.clients.allow_failures();
        let follower = cluster.world.tier(Role::Follower)[client_region];
        let mut ids = Vec::from_iter((0..6).map(|shard| cluster.ids_on(shard)));
        let mut send_round = |cluster: &mut Cluster, round: usize| {
            Vec::from_iter((0..6).map(|from| {
                let shards = [0, 1 + round % 5, 1 + round % 3, 2 + round % 4].map(|step| (from + step) % 6);
                send(cluster, follower, write(shards.map(|shard| ids[shard].next().unwrap())))
            }))
        };
        let mut in_flight = Vec::new();
        for round in 0..30 {
            in_flight.extend(send_round(&mut cluster, round).into_iter().map(|it| cluster.keep_reply(it)));
            cluster.run_for(7 * MS)?;
        }
        cluster.world.kill(victim);
        // The next voter is elected within two seconds.
        for round in 0..60 {
            send_round(&mut cluster, round);
            cluster.run_for(50 * MS)?;
        }
        let deadline = cluster.world.now();
        for command in in_flight {
            let reply = cluster.reply(command)?;
            assert_eq!(cluster.world.now(), deadline, "{reply:?} was late, after {victim} had died");
        }
        cluster.world.heal()?;
        cluster.await_healthy()?;
    }
    Ok(())
}

fn two_links([a, b, c, d]: [Id; 4]) -> Operation {
    block([befriend(a, b), befriend(c, d)])
}

#[test]
fn a_block_in_flight_at_a_failover_is_answered_once_its_shards_are_back() -> Checked {
    answer_writes_in_flight(Survive::Node, 1, two_links)
}

#[test]
fn a_link_in_flight_at_a_failover_is_answered_although_other_links_keep_its_outbox_busy() -> Checked {
    answer_writes_in_flight(Survive::Node, 1, |[a, b, ..]| befriend(a, b))
}

/// The replicas in the client's region usually answer first, but one of them is the one that has died.
#[test]
fn a_block_in_flight_is_answered_when_a_leader_of_its_client_s_region_dies() -> Checked {
    answer_writes_in_flight(Survive::Region, 0, two_links)
}

/// Sends a block whose part on shard 1 has an inverse on shard 2, which stalls for long enough to make the receipt overdue.
fn await_third_shard(meanwhile: fn(&mut Cluster)) -> Checked {
    let mut cluster = Cluster::ready(Setup::standard(3, Survive::Node))?;
    let [first, _, third] = ids_in_each_region(&cluster);
    let second = cluster.ids_on(1).find(|&id| Topology::ordering_id_first(id, third).0 == id).unwrap();
    let stalled = cluster.world.topology().group(2).voters.clone();
    stalled.iter().for_each(|&voter| cluster.world.pause(voter));
    let follower = cluster.world.tier(Role::Follower)[0];
    let command = send(&mut cluster, follower, block([put(first, "block"), befriend(second, third)]));
    cluster.keep_reply(command);
    cluster.run_for(500 * MS)?;
    meanwhile(&mut cluster);
    cluster.run_for(2 * SECOND)?;
    stalled.iter().for_each(|&voter| cluster.world.resume(voter));
    assert_eq!(cluster.reply(command)?.code(), None);
    Ok(())
}

#[test]
fn a_receipt_that_waits_for_a_third_shard_is_not_given_up() -> Checked {
    await_third_shard(|_| ())
}

#[test]
fn a_receipt_that_a_former_primary_owes_is_not_given_up() -> Checked {
    await_third_shard(|cluster| cluster.world.begin_shutdown(cluster.world.primary_of(1).unwrap()))
}
