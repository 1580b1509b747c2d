//! Regions that are divided into cells, whose followers talk to the leaders of other cells only when they must.

use std::collections::BTreeSet;

use liana_follower::StreamPolicy;
use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::Message;
use liana_sim::world::{Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::damage_fixtures::{back_up, restore_old_disks};
use crate::fixtures::*;

/// The region that the stories watch. It is home to neither the story's shard nor the catalog.
const WATCHED: u8 = 2;
const SHARD_OF_LAST_CELL: ShardId = 15;

/// Three regions, each with three cells of two leaders and two followers.
struct Cells {
    cluster: Cluster,
    /// An id whose shard is in the last cell, and the watched region's leader that has it.
    id: Id,
    holder: NodeId,
    /// The watched region's followers, in that cell and in the others.
    own: Vec<NodeId>,
    strangers: Vec<NodeId>,
    /// A follower of the id's home region.
    writer: NodeId,
}

impl Cells {
    fn start() -> Checked<Cells> {
        let spec =
            ClusterSpec { shards: 18, cell_size: Some(2), ..ClusterSpec::uniform(3, 6, 6, Survive::Region) };
        let stream_policy = StreamPolicy::OnDemand { linger: 5000 };
        let mut cluster =
            Cluster::ready(Setup { spec, stream_policy, proofs: Proofs::None, ..three_regions() })?;
        let (topology, shard) = (cluster.world.topology().clone(), SHARD_OF_LAST_CELL);
        let id = cluster.ids_on(shard).next().expect("ids do not run out");
        let holder = topology.group(shard).replicas().find(|&node| topology.region_of(node) == WATCHED);
        let holder = holder.expect("every region has a replica");
        let followers = topology.present_in(WATCHED, Role::Follower);
        let (own, strangers) = followers.partition(|&it| topology.leaders_of_follower(it).contains(&holder));
        let writer = cluster.world.tier(Role::Follower)[0];
        save(&mut cluster, writer, put(id, "first"))?;
        cluster.run_for(SECOND)?;
        Ok(Cells { cluster, id, holder, own, strangers, writer })
    }

    fn read(&mut self, follower: NodeId) -> Checked<String> {
        self.cluster.read(follower, get(self.id)).map(data_or_error)
    }

    /// Lets a follower of another cell read the id, and waits until it has closed the stream again.
    fn make_witness(&mut self) -> Checked<NodeId> {
        let witness = self.strangers[0];
        assert_eq!(self.read(witness)?, "first");
        self.cluster.run_for(8 * SECOND)?;
        assert!(!self.leaders_asked_by(witness)?.contains(&self.holder), "the witness does not rest");
        Ok(witness)
    }

    /// The leaders that the follower asks about the graph's shards in the next two seconds.
    fn leaders_asked_by(&mut self, follower: NodeId) -> Checked<BTreeSet<NodeId>> {
        let catalog = self.cluster.world.topology().catalog_shard();
        self.cluster.world.take_captured();
        self.cluster.run_for(2 * SECOND)?;
        let asks = |message: &Message| matches!(message, Message::HeartbeatRequest { shards, .. } if *shards != [catalog]);
        let sent = self.cluster.world.take_captured().into_iter();
        Ok(sent
            .filter(|(from, _, message)| *from == follower && asks(message))
            .map(|(_, to, _)| to)
            .collect())
    }

    fn restart(&mut self, nodes: &[NodeId]) -> Checked {
        nodes.iter().for_each(|&node| self.cluster.world.cut_power(node));
        nodes.iter().try_for_each(|&node| self.cluster.world.start(node))
    }
}

#[test]
fn a_follower_that_has_used_every_shard_goes_back_to_asking_only_its_own_cell() -> Checked {
    let mut cells = Cells::start()?;
    let follower = cells.strangers[0];
    for shard in 0..18 {
        let id = cells.cluster.ids_on(shard).nth(1).expect("ids do not run out");
        save(&mut cells.cluster, follower, put(id, "saved"))?;
        assert_eq!(data_or_error(cells.cluster.read(follower, get(id))?), "saved");
    }
    cells.cluster.run_for(8 * SECOND)?;
    let cell = BTreeSet::from_iter(cells.cluster.world.topology().leaders_of_follower(follower).to_vec());
    assert_eq!((cells.leaders_asked_by(follower)?, cell.len()), (cell, 2));
    Ok(())
}

#[test]
fn every_follower_hears_of_the_death_and_the_return_of_a_follower_in_another_cell() -> Checked {
    let mut cells = Cells::start()?;
    let dead = cells.own[0];
    for is_back in [false, true] {
        cells.cluster.world.take_captured();
        if is_back {
            cells.cluster.world.start(dead)?
        } else {
            cells.cluster.world.kill(dead)
        }
        cells.cluster.run_for(SECOND)?;
        let tells = |message: &Message| matches!(message, Message::FollowersOf { followers: Some(list), .. } if list.contains(&cells.own[1]) && list.contains(&dead) == is_back);
        let captured = cells.cluster.world.take_captured();
        let told = BTreeSet::from_iter(captured.iter().filter(|it| tells(&it.2)).map(|it| it.1));
        assert_eq!(Vec::from_iter(told), cells.strangers);
    }
    Ok(())
}

#[test]
fn a_follower_of_another_cell_reminds_a_replica_whose_own_followers_have_restarted_too() -> Checked {
    let mut cells = Cells::start()?;
    cells.make_witness()?;
    cells.cluster.world.isolate(&cells.cluster.world.region(WATCHED));
    cells.restart(&[&[cells.holder], &cells.own[..]].concat())?;
    cells.cluster.run_for(5 * SECOND)?;
    assert_eq!(cells.read(cells.own[0])?, "first");
    Ok(())
}

#[test]
fn an_old_disk_does_not_pass_for_intact_by_what_a_follower_of_another_cell_knew_long_ago() -> Checked {
    let mut cells = Cells::start()?;
    let witness = cells.make_witness()?;
    let old_disk = cells.cluster.world.back_up(cells.holder);
    save(&mut cells.cluster, cells.writer, put(cells.id, "second"))?;
    cells.cluster.run_for(2 * SECOND)?;

    cells.cluster.world.isolate(&cells.cluster.world.region(WATCHED));
    cells.cluster.world.swap_disk(cells.holder, old_disk);
    // The witness has a head start over the followers that know better.
    cells.cluster.world.block_packets(&cells.own, &[cells.holder]);
    cells.cluster.world.start(cells.holder)?;
    cells.cluster.world.take_captured();
    let client = cells.cluster.connect(witness);
    let read = cells.cluster.send_read(client, get(cells.id));
    cells.cluster.keep_reply(read);
    cells.cluster.run_for(700 * MS)?;
    cells.cluster.world.reconnect(&cells.own, &[cells.holder]);
    assert_eq!(data_or_error(cells.cluster.reply(read)?), "UNAVAILABLE");
    let captured = cells.cluster.world.take_captured();
    let entries = captured.into_iter().flat_map(|(from, _, message)| match message {
        Message::Heartbeat { replicas, .. } if from == cells.holder => replicas,
        _ => Vec::new(),
    });
    let claims =
        BTreeSet::from_iter(entries.filter(|it| it.shard == SHARD_OF_LAST_CELL).map(|it| it.may_answer));
    assert_eq!(claims, [false].into(), "the replica has offered to answer from its old disk");
    Ok(())
}

#[test]
fn a_follower_of_another_cell_shows_a_loss_that_nothing_else_has_survived_to_show() -> Checked {
    let mut cells = Cells::start()?;
    let leaders = cells.cluster.world.tier(Role::Leader);
    let old_disks = back_up(&cells.cluster, &leaders);
    let other = cells.cluster.ids_on(SHARD_OF_LAST_CELL).nth(1).expect("ids do not run out");
    save(&mut cells.cluster, cells.writer, put(other, "lost"))?;
    cells.cluster.run_for(SECOND)?;
    let witness = cells.make_witness()?;

    let mut others = cells.cluster.world.tier(Role::Follower);
    others.retain(|&follower| follower != witness);
    others.iter().for_each(|&follower| cells.cluster.world.kill(follower));
    restore_old_disks(&mut cells.cluster, old_disks)?;
    cells.cluster.world.heal()?;
    cells.cluster.run_for(8 * SECOND)?;
    assert_eq!(cells.read(cells.own[0])?, "UNAVAILABLE");
    Ok(())
}

/// The most connections and messages a second that any follower of a region with this many cells has, once all is quiet.
fn costs_of_a_follower(cells: usize) -> Checked<(usize, usize)> {
    let spec = ClusterSpec::uniform(1, 4 * cells, 4 * cells, Survive::Node);
    let spec = ClusterSpec { shards: 8 * cells as u16, cell_size: Some(4), ..spec };
    let stream_policy = StreamPolicy::OnDemand { linger: 5000 };
    let mut cluster = Cluster::ready(Setup { spec, stream_policy, ..three_regions() })?;
    let followers = cluster.world.tier(Role::Follower);
    // Every follower becomes a witness in every cell.
    for (&follower, shard) in
        followers.iter().flat_map(|it| (0..8 * cells).step_by(3).map(move |shard| (it, shard)))
    {
        let id = cluster.ids_on(shard as ShardId).next().expect("ids do not run out");
        assert_eq!(data_or_error(cluster.read(follower, get(id))?), "nil");
    }
    cluster.run_for(14 * SECOND)?;
    cluster.world.take_captured();
    cluster.run_for(5 * SECOND)?;
    let captured = cluster.world.take_captured();
    let messages =
        |&node: &NodeId| captured.iter().filter(|(from, to, _)| *from == node || *to == node).count() / 5;
    let connections = followers.iter().map(|&follower| cluster.world.peers_of(follower).count()).max();
    Ok((connections.unwrap_or(0), followers.iter().map(messages).max().unwrap_or(0)))
}

#[test]
fn a_followers_connections_and_messages_do_not_grow_with_the_cluster() -> Checked {
    let (small, large) = (costs_of_a_follower(3)?, costs_of_a_follower(9)?);
    assert!(large.0 <= 4 + 3 && large.0 <= small.0 && 10 * large.1 <= 11 * small.1, "{small:?}, {large:?}");
    Ok(())
}
