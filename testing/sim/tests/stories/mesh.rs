//! What a leader's connections cost as its cluster grows, and the relays that keep them few.

use liana_follower::StreamPolicy;
use liana_model::cluster::{ClusterSpec, Role, Survive, Topology};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::{Message, Relayed};
use liana_sim::clients::{CommandId, LIKES, Reply};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;

/// Three regions with two copies in each. Every leader has one primary, and every region has as many cells as a cell has leaders.
struct Mesh {
    cluster: Cluster,
    /// An id of each shard.
    ids: Vec<Id>,
    links_added: u64,
}

/// What the leaders have had to do with each other.
#[derive(Debug)]
struct Census {
    /// The most that any leader has.
    connections: usize,
    /// The messages that a leader has sent and received in a second.
    mean_messages: u64,
    most_messages: u64,
}

impl Mesh {
    fn start(leaders_per_region: usize) -> Checked<Mesh> {
        let spec = ClusterSpec::uniform(3, leaders_per_region, 1, Survive::Region);
        let spec = ClusterSpec {
            shards: 3 * leaders_per_region as u16,
            copies: 2,
            cell_size: Some(leaders_per_region.isqrt()),
            ..spec
        };
        let stream_policy = StreamPolicy::OnDemand { linger: 5000 };
        let setup = Setup { spec, stream_policy, workers: 2, ..three_regions() };
        let mut cluster = Cluster::ready(setup)?;
        // The start has connected every leader to every other.
        cluster.run_for(7 * SECOND)?;
        let first_id = |shard| cluster.ids_on(shard).next().expect("ids do not run out");
        let ids = (0..cluster.world.topology().catalog_shard()).map(first_id).collect();
        Ok(Mesh { cluster, ids, links_added: 0 })
    }

    fn link(&mut self, id1: Id, id2: Id) -> Operation {
        self.links_added += 1;
        let edit = LinkEdit::Add { time: None, data: self.links_added.to_string().into() };
        Operation::Link { id1, kind: LIKES, id2, edit }
    }

    fn send(&mut self, follower: NodeId, operation: Operation) -> CommandId {
        let write = self.cluster.model.registry.register(operation, false).expect("the write is new");
        let client = self.cluster.connect(follower);
        let command_id = self.cluster.send_write(client, write, None);
        self.cluster.keep_reply(command_id)
    }

    /// Links every shard to the one that is `step` further on, through each region in turn.
    fn send_links(&mut self, step: usize) -> Vec<CommandId> {
        let (ids, followers) = (self.ids.clone(), self.cluster.world.tier(Role::Follower));
        let mut send = |index: usize| {
            let link = self.link(ids[index], ids[(index + step) % ids.len()]);
            self.send(followers[(index + step) % followers.len()], link)
        };
        (0..ids.len()).map(&mut send).collect()
    }

    fn expect_acknowledged(&mut self, commands: Vec<CommandId>) -> Checked {
        for command_id in commands {
            let reply = self.cluster.reply(command_id)?;
            assert_eq!(reply.code(), None, "{reply:?}");
        }
        Ok(())
    }

    fn census(&mut self, work: impl FnOnce(&mut Mesh) -> Checked) -> Checked<Census> {
        let began = self.cluster.world.now();
        self.cluster.world.take_captured();
        work(self)?;
        let world = &mut self.cluster.world;
        let (topology, leaders) = (world.topology().clone(), world.tier(Role::Leader));
        let is_leader = |node| topology.node(node).role == Role::Leader;
        let mut messages = vec![0; topology.nodes().len()];
        for (from, to, _) in world.take_captured().into_iter().filter(|it| is_leader(it.0) && is_leader(it.1))
        {
            [from, to].into_iter().for_each(|node| messages[usize::from(node)] += 1);
        }
        let connections = |&node| world.peers_of(node).filter(|&peer| is_leader(peer)).count();
        let rate = |count: u64| count * SECOND / (world.now() - began);
        Ok(Census {
            connections: leaders.iter().map(connections).max().unwrap_or(0),
            mean_messages: rate(messages.iter().sum::<u64>() / leaders.len() as u64),
            most_messages: rate(messages.into_iter().max().unwrap_or(0)),
        })
    }

    /// Two ids of which the first orders their link, and whose inverse takes a relay. Returns them and that relay.
    fn find_relayed_pair(&mut self) -> Checked<(Id, Id, NodeId)> {
        self.cluster.world.take_captured();
        let commands = self.send_links(self.ids.len() / 2 - 1);
        self.expect_acknowledged(commands)?;
        let relayed =
            self.cluster.world.take_captured().into_iter().find_map(|(_, to, message)| match message {
                Message::Relay(relay) => match relay.message {
                    Relayed::Propose(it) => Some((it.request as ShardId, it.shard, to)),
                    Relayed::Outcome { .. } | Relayed::DeliveryWatch(_) => None,
                },
                _ => None,
            });
        let (source, destination, relay) = relayed.expect("a grid relays some deliveries");
        let (id1, id2) = (self.ids[usize::from(source)], self.ids[usize::from(destination)]);
        assert_eq!(Topology::ordering_id_first(id1, id2).0, id1);
        Ok((id1, id2, relay))
    }

    /// Adds a link, demands an acknowledgment, and returns how long that took.
    fn time_link(&mut self, id1: Id, id2: Id) -> Checked<Micros> {
        let (began, link) = (self.cluster.world.now(), self.link(id1, id2));
        let follower = self.cluster.world.tier(Role::Follower)[0];
        save(&mut self.cluster, follower, link)?;
        Ok(self.cluster.world.now() - began)
    }
}

/// A leader has 8 neighbours at any size. Its grid adds a connection for each further row and column, and nothing else may grow.
#[test]
fn a_leaders_connections_and_messages_do_not_grow_with_the_cluster() -> Checked {
    let mut counts = Vec::new();
    for side in [3, 6] {
        let mut mesh = Mesh::start(side * side)?;
        // Every periodic message is sent within this time.
        let idle = mesh.census(|mesh| mesh.cluster.run_for(20 * SECOND))?;
        let loaded = mesh.census(|mesh| {
            let steps = (1..mesh.ids.len()).step_by(mesh.ids.len() / 9);
            let commands = steps.flat_map(|step| mesh.send_links(step)).collect();
            mesh.expect_acknowledged(commands)
        })?;
        assert!(idle.connections <= 8 + 2 * (side - 1), "{side}: {idle:?}");
        assert_eq!(loaded.connections, idle.connections, "{side}");
        // Workers do not share their heartbeats, so some leaders send more than others. None may be a hub.
        assert!(2 * idle.most_messages <= 3 * idle.mean_messages, "{side}: {idle:?}");
        counts.push(idle.mean_messages);
    }
    // Each of the six further connections carries five pings a second, and a few lists of followers and words on clocks.
    assert!(counts[1] <= counts[0] + 6 * 8, "{counts:?}");
    Ok(())
}

#[test]
fn the_leaders_connections_stay_few_through_the_loss_of_a_region() -> Checked {
    let mut mesh = Mesh::start(25)?;
    mesh.cluster.clients.allow_failures();
    mesh.cluster.world.isolate(&mesh.cluster.world.region(0));
    mesh.send_links(31);
    let census = mesh.census(|mesh| mesh.cluster.run_for(3 * SECOND))?;
    assert!(census.connections <= 36, "{census:?}");
    mesh.cluster.world.reconnect_all();
    mesh.cluster.await_healthy()?;
    let census = mesh.census(|mesh| mesh.cluster.run_for(14 * SECOND))?;
    assert!(census.connections <= 16, "{census:?}");
    mesh.cluster.audit()
}

#[test]
fn an_inverse_goes_round_a_relay_that_hangs_dies_or_stops() -> Checked {
    let mut mesh = Mesh::start(9)?;
    let (id1, id2, relay) = mesh.find_relayed_pair()?;
    let usual = mesh.time_link(id1, id2)?;

    mesh.cluster.world.pause(relay);
    assert!(mesh.time_link(id1, id2)? < 3 * SECOND);
    mesh.cluster.world.kill(relay);
    mesh.cluster.run_for(3 * SECOND)?;
    assert!(mesh.time_link(id1, id2)? < usual + 200 * MS);

    mesh.cluster.world.start(relay)?;
    mesh.cluster.await_healthy()?;
    mesh.cluster.world.begin_shutdown(relay);
    while !mesh.cluster.world.is_ready_to_stop(relay) {
        assert!(mesh.time_link(id1, id2)? < usual + 500 * MS);
    }
    mesh.cluster.audit()
}

#[test]
fn a_link_is_refused_when_the_disks_for_its_inverse_are_full_at_leaders_that_are_not_connected() -> Checked {
    let mut mesh = Mesh::start(16)?;
    mesh.cluster.clients.allow_failures();
    let topology = mesh.cluster.world.topology().clone();
    let (id1, id2, _) = mesh.find_relayed_pair()?;
    let primary = topology.group(topology.shard_of(id1)).voters[0];
    let full = &topology.group(topology.shard_of(id2)).voters[..3];
    assert!(mesh.cluster.world.peers_of(primary).all(|peer| !full.contains(&peer)));

    full.iter().for_each(|&voter| mesh.cluster.world.set_disk_is_nearly_full(voter, true));
    mesh.cluster.run_for(SECOND)?;
    let (link, follower) = (mesh.link(id1, id2), mesh.cluster.world.tier(Role::Follower)[0]);
    let refusal = mesh.cluster.write(follower, link)?;
    assert!(matches!(&refusal, Reply::Error(why) if why.contains("takes only deletes")), "{refusal:?}");

    full.iter().for_each(|&voter| mesh.cluster.world.set_disk_is_nearly_full(voter, false));
    mesh.cluster.run_for(3 * SECOND)?;
    mesh.time_link(id1, id2)?;
    mesh.cluster.audit()
}

/// Three regions with three cells each, and a follower of the last region whose cell has no replica of the catalog.
fn start_with_resting_catalog() -> Checked<(Cluster, NodeId)> {
    let spec =
        ClusterSpec { shards: 18, cell_size: Some(2), ..ClusterSpec::uniform(3, 6, 6, Survive::Region) };
    let stream_policy = StreamPolicy::OnDemand { linger: 5000 };
    let mut cluster = Cluster::ready(Setup { spec, stream_policy, ..three_regions() })?;
    cluster.run_for(14 * SECOND)?;
    let topology = cluster.world.topology().clone();
    let has_catalog = |leader: &NodeId| topology.group(topology.catalog_shard()).has(*leader);
    let mut followers = topology.present_in(2, Role::Follower);
    let follower = followers.find(|&it| !topology.leaders_of_follower(it).iter().any(has_catalog));
    Ok((cluster, follower.expect("the catalog is in one cell")))
}

fn has_only_its_cell(cluster: &Cluster, follower: NodeId) -> bool {
    cluster.world.peers_of(follower).eq(cluster
        .world
        .topology()
        .leaders_of_follower(follower)
        .iter()
        .copied())
}

#[test]
fn a_follower_is_not_connected_to_the_catalog_and_yet_hears_of_a_new_type_within_a_second() -> Checked {
    let (mut cluster, follower) = start_with_resting_catalog()?;
    assert!(has_only_its_cell(&cluster, follower) && cluster.world.is_ready(follower));
    let types = cluster.world.link_types(follower);

    let writer = cluster.world.tier(Role::Follower)[0];
    save(&mut cluster, writer, Operation::Define { name: "new".into(), inverse: None })?;
    assert!(cluster.run_until(SECOND, |it| it.world.link_types(follower) == types + 1)?);
    assert!(cluster.run_until(15 * SECOND, |it| has_only_its_cell(it, follower))?);
    Ok(())
}

/// Only the catalog's stream tells a follower that its region is cut off, so that a read need not wait for a current replica.
#[test]
fn a_follower_whose_catalog_was_at_rest_holds_no_read_once_its_region_is_cut_off() -> Checked {
    let (mut cluster, follower) = start_with_resting_catalog()?;
    cluster.world.isolate(&cluster.world.region(2));
    cluster.run_for(5 * SECOND)?;
    for shard in 0..18 {
        let (began, id) = (cluster.world.now(), cluster.ids_on(shard).next().expect("ids do not run out"));
        assert_eq!(data_or_error(cluster.read(follower, get(id))?), "nil");
        assert!(cluster.world.now() - began < 500 * MS, "shard {shard}");
    }
    Ok(())
}
