//! A shard that has lost writes uses its outbox numbers again, and only another shard's cursor can show that. The model
//! fails a story in which a link is acknowledged without its other side.

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::Health;
use liana_sim::clients::FRIEND;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

const FOLLOWER: NodeId = 2;

/// Two leaders, each with the only copies of its shards. The source's leader does not have the catalog.
struct Story {
    cluster: Cluster,
    source_leader: NodeId,
    other_leader: NodeId,
    source: ShardId,
    /// A second shard of the source's leader.
    neighbour: ShardId,
    destination: ShardId,
    links_sent: usize,
}

impl Story {
    fn new(format: Format) -> Checked<Story> {
        let spec = ClusterSpec { format, shards: 5, ..ClusterSpec::uniform(1, 2, 1, Survive::Nothing) };
        let cluster = Cluster::ready(Setup { spec, ..single_server() })?;
        let topology = cluster.world.topology().clone();
        let other_leader = topology.group(topology.catalog_shard()).voters[0];
        let (far, near): (Vec<_>, Vec<_>) =
            topology.shards().partition(|&shard| topology.group(shard).voters == [other_leader]);
        let (source, neighbour, destination) = (near[0], near[1], far[0]);
        Ok(Story {
            cluster,
            source_leader: 1 - other_leader,
            other_leader,
            source,
            neighbour,
            destination,
            links_sent: 0,
        })
    }

    fn id(&self) -> Id {
        self.cluster.ids_on(self.source).next().expect("ids do not run out")
    }

    /// Adds a new link that the source orders, and returns whether it was acknowledged.
    fn link_to(&mut self, shard: ShardId) -> Checked<bool> {
        let id1 = self.id();
        let topology = self.cluster.world.topology();
        let is_ordered_by_source = |&id2: &Id| topology.shards_for_link(id1, FRIEND, id2).0 == self.source;
        let id2 = self.cluster.ids_on(shard).filter(is_ordered_by_source).nth(self.links_sent).unwrap();
        self.links_sent += 1;
        let edit = LinkEdit::Add { time: Some(id2), data: id2.to_string().into() };
        Ok(self.cluster.write(FOLLOWER, Operation::Link { id1, kind: FRIEND, id2, edit })?.code().is_none())
    }

    fn save_links(&mut self, shard: ShardId, count: usize) -> Checked {
        for _ in 0..count {
            assert!(self.link_to(shard)?);
        }
        self.cluster.run_for(SECOND)
    }

    /// Loses the source's writes that `meanwhile` makes, and leaves no witness but the cursors.
    fn roll_back(&mut self, meanwhile: impl FnOnce(&mut Story) -> Checked) -> Checked {
        let old_disk = back_up(&self.cluster, &[self.source_leader]);
        meanwhile(self)?;
        self.cluster.world.kill(FOLLOWER);
        restore_old_disks(&mut self.cluster, old_disk)?;
        self.cluster.world.start(FOLLOWER)?;
        self.cluster.run_for(5 * SECOND)
    }

    /// Empties the source's leader, and recovers its shards with the knowledge of these nodes alone.
    fn wipe_and_recover(&mut self, reachable: &[NodeId]) -> Checked {
        self.cluster.world.kill(FOLLOWER);
        wipe(&mut self.cluster, &[self.source_leader])?;
        self.cluster.run_for(5 * SECOND)?;
        self.recover(CopyState::Rebuilding, reachable)?;
        self.cluster.world.start(FOLLOWER)?;
        self.cluster.run_for(5 * SECOND)
    }

    fn recover(&mut self, state: CopyState, reachable: &[NodeId]) -> Checked {
        for shard in self.cluster.lost_shards(reachable) {
            if let Some(copy) = find_copy(&self.cluster, self.source_leader, shard, state) {
                self.cluster.recover(shard, (self.source_leader, copy), reachable)?;
            }
        }
        self.cluster.run_for(5 * SECOND)
    }

    fn assert_next_link_shows_the_loss(&mut self) -> Checked {
        assert!(!self.link_to(self.destination)?);
        let id = self.id();
        assert_refuses(&mut self.cluster, id)
    }
}

#[test]
fn a_cursor_shows_that_its_source_has_gone_back_to_an_old_disk_and_links_work_after_the_recovery() -> Checked
{
    for format in [Format::COMPACT_FEED, Format::SAFEGUARDS] {
        let mut story = Story::new(format)?;
        story.save_links(story.destination, 2)?;
        story.roll_back(|story| story.save_links(story.destination, 10))?;
        story.assert_next_link_shows_the_loss()?;

        story.recover(CopyState::Live, &story.cluster.world.nodes())?;
        story.save_links(story.destination, 2)?;
    }
    Ok(())
}

#[test]
fn a_cursor_shows_the_loss_even_if_the_forks_numbers_have_passed_it() -> Checked {
    let mut story = Story::new(Format::SAFEGUARDS)?;
    story.roll_back(|story| story.save_links(story.destination, 3))?;
    story.save_links(story.neighbour, 10)?;
    story.assert_next_link_shows_the_loss()
}

#[test]
fn a_cursor_from_many_elections_ago_shows_no_loss() -> Checked {
    let mut story = Story::new(Format::SAFEGUARDS)?;
    story.save_links(story.destination, 1)?;
    for _ in 0..8 {
        story.cluster.world.kill(story.source_leader);
        story.cluster.world.start(story.source_leader)?;
        story.cluster.await_healthy()?;
    }
    story.save_links(story.destination, 1)?;
    story.cluster.audit()
}

#[test]
fn links_still_reach_a_cursor_whose_term_the_source_has_forgotten() -> Checked {
    let mut story = Story::new(Format::SAFEGUARDS)?;
    story.save_links(story.destination, 1)?;
    let Story { cluster, source_leader, source, .. } = &mut story;
    for _ in 0..1100 {
        cluster.world.kill(*source_leader);
        cluster.world.start(*source_leader)?;
        let has_committed =
            |cluster: &Cluster| cluster.health(*source_leader, *source) == Some(Health::Current);
        assert!(cluster.run_until(5 * SECOND, has_committed)?);
    }
    cluster.await_healthy()?;
    story.save_links(story.destination, 1)?;
    story.cluster.audit()
}

#[test]
fn a_recovery_that_could_not_reach_a_cursor_from_the_future_still_delivers_its_links() -> Checked {
    let mut story = Story::new(Format::SAFEGUARDS)?;
    set_all_clocks(&mut story.cluster, 3600 * SECOND as i64)?;
    story.wipe_and_recover(&[story.source_leader, story.other_leader])?;
    story.save_links(story.destination, 3)?;

    set_all_clocks(&mut story.cluster, 0)?;
    story.wipe_and_recover(&[story.source_leader])?;
    story.save_links(story.destination, 3)
}

#[test]
fn a_catalog_that_has_lost_its_link_types_gives_their_numbers_only_to_those_who_ask() -> Checked {
    let mut story = Story::new(Format::SAFEGUARDS)?;
    story.save_links(story.neighbour, 2)?;
    let Story { cluster, other_leader, .. } = &mut story;
    wipe(cluster, &[*other_leader])?;
    cluster.run_for(5 * SECOND)?;
    recover_all(cluster, *other_leader, CopyState::Rebuilding)?;

    assert!(cluster.define_lost_types(FOLLOWER)?);
    story.save_links(story.neighbour, 1)?;
    story.cluster.audit()
}
