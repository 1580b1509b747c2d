//! A shard that has lost writes uses its outbox numbers again, and only another shard's cursor can show that. The model
//! fails a story in which a link is acknowledged without its other side.

mod inquiries;

use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::format::Format;
use liana_model::purge::PurgeTarget;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::{Health, Message};
use liana_sim::clients::{FRIEND, NEW};
use liana_sim::world::{Latencies, Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND, add_node};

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
        Story::with_shards(format, 5)
    }

    fn with_shards(format: Format, shards: ShardId) -> Checked<Story> {
        let spec = ClusterSpec { format, shards, ..ClusterSpec::uniform(1, 2, 1, Survive::Nothing) };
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

    /// Empties the leader that has the catalog, and recovers its shards without the other leader.
    fn lose_catalog(&mut self) -> Checked {
        let Story { cluster, other_leader, .. } = self;
        wipe(cluster, &[*other_leader])?;
        cluster.run_for(5 * SECOND)?;
        for shard in cluster.lost_shards(&[*other_leader]) {
            if let Some(copy) = find_copy(cluster, *other_leader, shard, CopyState::Rebuilding) {
                cluster.recover(shard, (*other_leader, copy), &[*other_leader])?;
            }
        }
        cluster.run_for(5 * SECOND)
    }

    /// Returns the error's code.
    fn define(&mut self, name: &str) -> Checked<Option<String>> {
        let reply = self.cluster.write(FOLLOWER, Operation::Define { name: name.into(), inverse: None })?;
        Ok(reply.code().map(String::from))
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
    for format in FORMATS {
        let mut story = Story::new(format)?;
        story.save_links(story.destination, 2)?;
        story.roll_back(|story| story.save_links(story.destination, 10))?;
        story.assert_next_link_shows_the_loss()?;

        story.recover(CopyState::Live, &story.cluster.world.nodes())?;
        story.save_links(story.destination, 2)?;
    }
    Ok(())
}

/// The fork uses its numbers for another shard, and perhaps restarts, while it cannot reach the cursor.
fn pass_the_cursor(format: Format, restarts: bool) -> Checked<Story> {
    let mut story = Story::new(format)?;
    story.cluster.world.waive_outsiders();
    story.roll_back(|story| {
        story.save_links(story.destination, 3)?;
        story.cluster.world.block_packets(&[story.source_leader], &[story.other_leader]);
        Ok(())
    })?;
    story.save_links(story.neighbour, 10)?;
    if restarts {
        story.cluster.world.kill(story.source_leader);
        story.cluster.world.start(story.source_leader)?;
    }
    story.cluster.world.reconnect_all();
    Ok(story)
}

#[test]
fn a_cursor_shows_the_loss_even_if_the_forks_numbers_have_passed_it() -> Checked {
    in_each_format(|format| {
        // With slow reads, the delivery reaches the cursor before the source's inquiry has been answered.
        for (restarts, is_slow) in [(false, false), (true, false), (false, true)] {
            let mut story = pass_the_cursor(format, restarts)?;
            if is_slow {
                let latencies = Latencies { read: 3 * SECOND, ..story.cluster.world.setup().latencies };
                story.cluster.world.set_latencies(story.other_leader, latencies);
            }
            story.assert_next_link_shows_the_loss()?;
        }
        Ok(())
    })
}

#[test]
fn a_cursor_shows_the_loss_although_nothing_is_delivered_to_it() -> Checked {
    for (format, is_away) in FORMATS.map(|it| [(it, false), (it, true)]).concat() {
        let mut story = Story::new(format)?;
        story.roll_back(|story| {
            story.save_links(story.destination, 3)?;
            if is_away {
                story.cluster.world.kill(story.other_leader);
            }
            Ok(())
        })?;
        if is_away {
            story.cluster.world.start(story.other_leader)?;
        }
        let id = story.id();
        assert_refuses(&mut story.cluster, id)?;
    }
    Ok(())
}

/// The follower reaches both shards, so it sends the links, which the source could number but not deliver.
#[test]
fn a_fork_acknowledges_no_link_for_a_cursor_that_it_cannot_reach() -> Checked {
    in_each_format(|format| {
        for waives_outsiders in [false, true] {
            let mut story = Story::new(format)?;
            story.roll_back(|story| {
                story.save_links(story.destination, 2)?;
                story.cluster.world.block_packets(&[story.source_leader], &[story.other_leader]);
                if waives_outsiders {
                    story.cluster.world.waive_outsiders();
                }
                Ok(())
            })?;
            assert!(!waives_outsiders || story.cluster.world.primary_of(story.source).is_some());
            for _ in 0..3 {
                assert!(!story.link_to(story.destination)?);
            }
            story.cluster.world.reconnect_all();
            let id = story.id();
            assert_refuses(&mut story.cluster, id)?;
        }
        Ok(())
    })
}

#[test]
fn a_purge_does_not_wait_for_the_probe_of_a_shard_that_it_does_not_need() -> Checked {
    let mut story = Story::new(NEW_FORMAT)?;
    story.save_links(story.neighbour, 3)?;
    let id = story.id();
    let Story { mut cluster, source_leader, other_leader, .. } = story;
    cluster.world.block_packets(&[source_leader], &[other_leader]);
    cluster.world.waive_outsiders();
    cluster.world.kill(source_leader);
    cluster.world.start(source_leader)?;
    cluster.run_for(4 * SECOND)?;

    save(&mut cluster, FOLLOWER, Operation::Purge(PurgeTarget { id, kind: None }))?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.model.doomed_links(), 0);
    Ok(())
}

/// Two shards that have three voters each, of which they share none.
struct Groups {
    cluster: Cluster,
    follower: NodeId,
    source: ShardId,
    destination: ShardId,
}

impl Groups {
    fn new() -> Checked<Groups> {
        Groups::with(single_server())
    }

    fn with(setup: Setup) -> Checked<Groups> {
        let spec = ClusterSpec { shards: 12, ..ClusterSpec::uniform(1, 9, 1, Survive::Node) };
        // These stories are about voters that may have old disks.
        let cluster = Cluster::ready(Setup { spec, proofs: Proofs::None, ..setup })?;
        let topology = cluster.world.topology();
        let catalog = topology.catalog_shard();
        let are_apart = |one, other| topology.group(one).replicas().all(|it| !topology.group(other).has(it));
        let mut pairs = (0..catalog).flat_map(|source| (0..catalog).map(move |other| (source, other)));
        let (source, destination) =
            pairs.find(|&(source, other)| are_apart(source, other) && are_apart(source, catalog)).unwrap();
        Ok(Groups { follower: cluster.world.tier(Role::Follower)[0], cluster, source, destination })
    }

    fn link(&self, number: usize) -> Operation {
        let topology = self.cluster.world.topology();
        let id1 = self.cluster.ids_on(self.source).next().unwrap();
        let is_ordered_by_source = |&id2: &Id| topology.shards_for_link(id1, FRIEND, id2).0 == self.source;
        let id2 = self.cluster.ids_on(self.destination).filter(is_ordered_by_source).nth(number).unwrap();
        let edit = LinkEdit::Add { time: Some(id2), data: id2.to_string().into() };
        Operation::Link { id1, kind: FRIEND, id2, edit }
    }

    /// Sends a link, and lets `time` pass without waiting for the reply.
    fn send_link(&mut self, number: usize, time: Micros) -> Checked {
        let write = self.cluster.model.registry.register(self.link(number), false).unwrap();
        let client = self.cluster.connect(self.follower);
        self.cluster.send_write(client, write, None);
        self.cluster.run_for(time)
    }

    fn primary(&self) -> NodeId {
        self.cluster.world.primary_of(self.source).unwrap()
    }

    /// Restarts the source's other voters, and waits until its primary has noticed that.
    fn restart_peers(&mut self) -> Checked {
        let (primary, source) = (self.primary(), self.source);
        let restarts =
            |cluster: &Cluster| Some(cluster.world.store(primary)?.replica(source)?.restarts_of_voters());
        let before = restarts(&self.cluster);
        self.cluster.clients.allow_failures();
        for peer in self.voters(source).into_iter().filter(|&voter| voter != primary) {
            self.cluster.world.kill(peer);
            self.cluster.world.start(peer)?;
        }
        assert!(self.cluster.run_until(SECOND, |cluster| restarts(cluster) > before)?);
        Ok(())
    }

    fn voters(&self, shard: ShardId) -> Vec<NodeId> {
        self.cluster.world.topology().group(shard).voters.to_vec()
    }
}

/// The other voters go back to disks from the primary's own term, so it carries on without an election.
#[test]
fn a_primary_that_was_paused_while_its_peers_went_back_to_old_disks_asks_for_the_cursors() -> Checked {
    pause_primary_while_peers_go_back(Groups::new()?, &[])
}

/// The destination has answered before the pause, and its answer says nothing of what happened since.
#[test]
fn a_paused_primary_begins_its_inquiry_again_if_an_absent_leader_had_kept_it_unfinished() -> Checked {
    let mut groups = Groups::new()?;
    let (voters, far) = (groups.voters(groups.source), groups.voters(groups.destination));
    let world = &mut groups.cluster.world;
    let mut absent = world.tier(Role::Leader).to_vec();
    absent.retain(|node| !voters.contains(node) && !far.contains(node));
    world.waive_outsiders();
    absent.iter().chain(&voters).for_each(|&node| world.kill(node));
    voters.iter().try_for_each(|&node| world.start(node))?;
    groups.cluster.clients.allow_failures();
    groups.cluster.run_for(15 * SECOND)?;
    let store = groups.cluster.world.store(groups.primary()).unwrap();
    assert!(!store.replica(groups.source).unwrap().has_heard_cursors_of(absent[0]));
    pause_primary_while_peers_go_back(groups, &absent)
}

/// Returns the voter that has neither restarted nor is the primary.
fn restart_three_of_five_voters() -> Checked<(Cluster, NodeId)> {
    let spec = ClusterSpec { shards: 3, copies: 2, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let (mut cluster, _) = start_cluster(Setup { spec, ..three_regions() })?;
    let primary = cluster.world.primary_of(SHARD).unwrap();
    let mut peers = cluster.world.topology().group(SHARD).voters.clone();
    peers.retain(|&voter| voter != primary);
    let fifth = peers.remove(3);

    cluster.clients.allow_failures();
    peers.iter().for_each(|&peer| cluster.world.kill(peer));
    peers.iter().try_for_each(|&peer| cluster.world.start(peer))?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(primary));
    Ok((cluster, fifth))
}

/// The `absent` leaders start again at the end.
fn pause_primary_while_peers_go_back(mut groups: Groups, absent: &[NodeId]) -> Checked {
    let (primary, link) = (groups.primary(), groups.link(0));
    let peers: Vec<_> = groups.voters(groups.source).into_iter().filter(|&it| it != primary).collect();
    let Groups { cluster, follower, source, .. } = &mut groups;
    cluster.clients.allow_failures();
    let old_disks = back_up(cluster, &peers);
    cluster.world.pause(primary);
    cluster.world.isolate(&[primary]);
    cluster.run_for(5 * SECOND)?;
    save(cluster, *follower, link)?;

    cluster.world.kill(*follower);
    restore_old_disks(cluster, old_disks)?;
    cluster.world.break_all_connections(primary);
    cluster.world.reconnect_all();
    cluster.world.resume(primary);
    cluster.world.start(*follower)?;
    absent.iter().try_for_each(|&node| cluster.world.start(node))?;
    let id = cluster.ids_on(*source).next().unwrap();
    assert_refuses(cluster, id)
}

/// A former primary that still holds a reply delivers the new primary's rows too, and may have applied them first. Delays
/// are random, so each run makes the primary wait for its disk at another moment.
#[test]
fn a_cursor_that_is_ahead_of_a_primary_with_a_slow_disk_shows_no_loss() -> Checked {
    // A handover is asked for on a heartbeat tick, so it comes in time for only one of the three ticks on which the pause may begin.
    let mut staged = 0;
    for (ticks, delay) in (0..3).flat_map(|ticks| (0..200).step_by(20).map(move |delay| (ticks, delay))) {
        let mut groups = Groups::with(Setup { notices_lost_time: false, ..single_server() })?;
        groups.cluster.run_for(ticks * 100 * MS)?;
        let (preferred, far) = (groups.primary(), groups.voters(groups.destination));
        groups.cluster.clients.allow_failures();
        groups.cluster.world.pause(preferred);
        groups.cluster.run_for(4 * SECOND)?;
        let former = groups.primary();
        // This opens the connection on which that leader will go on sending.
        groups.send_link(3, 2 * SECOND)?;
        groups.cluster.world.resume(preferred);
        groups.cluster.world.block_packets(&far, &[former]);
        groups.send_link(0, 1350 * MS)?;
        if groups.primary() != preferred {
            continue;
        }
        staged += 1;

        groups.cluster.world.block_packets(&[preferred], &far);
        groups.send_link(1, (10 + delay) * MS)?;
        let latencies = groups.cluster.world.setup().latencies;
        groups.cluster.world.set_latencies(preferred, Latencies { read: 900 * MS, ..latencies });
        groups.send_link(2, 20 * MS)?;
        groups.cluster.world.reconnect(&far, &[former]);
        groups.cluster.run_for(400 * MS)?;
        groups.cluster.world.set_latencies(preferred, latencies);
        groups.cluster.world.reconnect_all();
        groups.cluster.run_for(5 * SECOND)?;
        assert!(groups.cluster.lost_shards(&groups.cluster.world.nodes()).is_empty());
    }
    assert!(staged >= 10, "the primary has returned in time in only {staged} runs");
    Ok(())
}

#[test]
fn a_cursor_from_many_elections_ago_shows_no_loss() -> Checked {
    in_each_format(|format| {
        let mut story = Story::new(format)?;
        story.save_links(story.destination, 1)?;
        for _ in 0..8 {
            story.cluster.world.kill(story.source_leader);
            story.cluster.world.start(story.source_leader)?;
            story.cluster.await_healthy()?;
        }
        story.save_links(story.destination, 1)?;
        story.cluster.audit()
    })
}

#[test]
fn links_still_reach_a_cursor_whose_term_the_source_has_forgotten() -> Checked {
    in_each_format(|format| {
        let mut story = Story::new(format)?;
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
    })
}

#[test]
fn a_recovery_that_could_not_reach_a_cursor_from_the_future_still_delivers_its_links() -> Checked {
    in_each_format(|format| {
        let mut story = Story::new(format)?;
        set_all_clocks(&mut story.cluster, 3600 * SECOND as i64)?;
        story.wipe_and_recover(&[story.source_leader, story.other_leader])?;
        story.save_links(story.destination, 3)?;

        set_all_clocks(&mut story.cluster, 0)?;
        story.wipe_and_recover(&[story.source_leader])?;
        story.save_links(story.destination, 3)
    })
}

/// Recovers the source with a fast clock, and again with a right one while the leader of its cursor is down.
fn replace_history_that_was_ahead(format: Format) -> Checked<Story> {
    let mut story = Story::new(format)?;
    set_all_clocks(&mut story.cluster, 200 * SECOND as i64)?;
    story.wipe_and_recover(&[story.source_leader, story.other_leader])?;
    story.save_links(story.destination, 3)?;
    set_all_clocks(&mut story.cluster, 0)?;

    story.cluster.world.kill(story.other_leader);
    story.wipe_and_recover(&[story.source_leader])?;
    Ok(story)
}

/// The cursor's leader returns either before the clock has passed the replaced history's id, or afterwards. Only in the
/// first case may the source restart meanwhile.
#[test]
fn a_replaced_history_does_not_stop_the_shard_once_the_clock_has_passed_its_id() -> Checked {
    in_each_format(|format| {
        for returns_early in [true, false] {
            let mut story = replace_history_that_was_ahead(format)?;
            if returns_early {
                story.cluster.world.kill(story.source_leader);
                story.cluster.world.start(story.source_leader)?;
            } else {
                story.cluster.run_for(200 * SECOND)?;
            }
            story.cluster.world.start(story.other_leader)?;
            story.cluster.run_for(200 * SECOND)?;
            story.save_links(story.destination, 3)?;
        }
        Ok(())
    })
}

#[test]
fn a_catalog_that_has_lost_its_link_types_gives_their_numbers_only_to_those_who_ask() -> Checked {
    in_each_format(|format| {
        let mut story = Story::new(format)?;
        story.save_links(story.neighbour, 2)?;
        let Story { cluster, other_leader, .. } = &mut story;
        wipe(cluster, &[*other_leader])?;
        cluster.run_for(5 * SECOND)?;
        recover_all(cluster, *other_leader, CopyState::Rebuilding)?;

        assert!(cluster.define_lost_types(FOLLOWER)?);
        story.save_links(story.neighbour, 1)?;
        story.cluster.audit()
    })
}

#[test]
fn a_catalog_that_is_lost_again_waits_for_the_shard_that_has_stored_a_later_type() -> Checked {
    in_each_format(|format| {
        let mut story = Story::new(format)?;
        story.lose_catalog()?;
        assert_eq!(story.define("new")?, None);
        let edit = LinkEdit::Add { time: None, data: "of the lost type".into() };
        let link = Operation::Link { id1: story.id(), kind: NEW, id2: 1, edit };
        assert_eq!(story.cluster.write(FOLLOWER, link)?.code(), None);

        story.cluster.world.kill(story.source_leader);
        story.lose_catalog()?;
        assert_eq!(story.define("too-early")?.as_deref(), Some("UNAVAILABLE"));
        story.cluster.world.start(story.source_leader)?;
        story.cluster.run_for(5 * SECOND)?;
        assert_eq!(story.define("newer")?, None);
        assert!(story.cluster.catalog().unwrap().find(b"newer").unwrap().id > NEW.id);
        Ok(())
    })
}

/// The source's leader is replaced while the other is cut off. Its old machine then returns beside that other one, which
/// applies a link of its fork. Returns the story after the heal, with the new leader as the source's.
fn deliver_link_of_fork(format: Format) -> Checked<Story> {
    let mut story = Story::new(format)?;
    std::mem::swap(&mut story.source_leader, &mut story.other_leader);
    (story.source, story.destination) = (1, story.source);
    let (former, other, destination) = (story.source_leader, story.other_leader, story.destination);
    story.save_links(destination, 1)?;
    let cluster = &mut story.cluster;
    let (old_disk, old_file) = (back_up(cluster, &[former]), cluster.world.topology().clone());
    cluster.clients.allow_failures();
    cluster.world.kill(other);
    reconfigure(cluster, &[add_node(&old_file, 0, Role::Leader), Edit::Remove(former)], 30 * SECOND)?;
    let present = cluster.world.topology().group(story.source).voters[0];
    assert!(old_file.group(story.source).voters == [former] && ![former, other].contains(&present));

    cluster.world.isolate(&[present]);
    cluster.world.kill(FOLLOWER);
    [FOLLOWER, other].into_iter().for_each(|node| cluster.world.restore_cluster_file(node, old_file.clone()));
    restore_old_disks(cluster, old_disk)?;
    [FOLLOWER, other].into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5 * SECOND)?;
    story.save_links(destination, 1)?;

    story.source_leader = present;
    story.cluster.world.heal()?;
    story.cluster.run_for(5 * SECOND)?;
    story.link_to(destination)?;
    story.cluster.run_for(5 * SECOND)?;
    Ok(story)
}

#[test]
fn a_shard_whose_fork_has_reached_another_shards_cursor_stays_recovered() -> Checked {
    in_each_format(|format| {
        let mut story = deliver_link_of_fork(format)?;
        let nodes = story.cluster.world.nodes();
        assert!(story.cluster.lost_shards(&nodes).contains(&story.source));
        story.recover(CopyState::Live, &nodes)?;
        assert!(!story.cluster.lost_shards(&nodes).contains(&story.source));
        story.save_links(story.destination, 2)
    })
}

/// Every primary of five voters probes, also while the voters change.
#[test]
fn five_voters_that_fail_over_and_move_finish_their_probes_and_show_no_loss() -> Checked {
    for format in FORMATS {
        let spec =
            ClusterSpec { format, shards: 3, copies: 2, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
        let cluster = Cluster::ready(Setup { spec, ..three_regions() })?;
        let follower = cluster.world.tier(Role::Follower)[0];
        let mut groups = Groups { cluster, follower, source: 0, destination: 1 };
        groups.cluster.clients.allow_failures();
        for (round, home) in [1, 2, 0, 2, 1, 0].into_iter().enumerate() {
            let primary = groups.primary();
            groups.send_link(2 * round, 30 * MS * round as u64)?;
            groups.cluster.world.cut_power(primary);
            reconfigure(
                &mut groups.cluster,
                &[Edit::Home(groups.source, home)],
                round as u64 * SECOND + 10 * SECOND,
            )?;
            groups.cluster.world.start(primary)?;
            groups.cluster.await_healthy()?;
            groups.cluster.run_for(10 * SECOND)?;
            let link = groups.link(2 * round + 1);
            save(&mut groups.cluster, follower, link)?;
            let replica =
                groups.cluster.world.store(groups.primary()).and_then(|it| it.replica(groups.source));
            assert!(!replica.unwrap().must_probe_cursors());
        }
        groups.cluster.audit()?;
    }
    Ok(())
}

/// The cursor returns only after the clock has passed its history's id, and the shard's voter has restarted meanwhile.
#[test]
#[ignore = "a known issue"]
fn a_replaced_history_does_not_stop_a_restarted_shard_once_the_clock_has_passed_its_id() -> Checked {
    let mut story = replace_history_that_was_ahead(NEW_FORMAT)?;
    story.cluster.run_for(200 * SECOND)?;
    story.cluster.world.kill(story.source_leader);
    story.cluster.world.start(story.source_leader)?;
    story.cluster.world.start(story.other_leader)?;
    story.cluster.run_for(20 * SECOND)?;
    let lost = story.cluster.lost_shards(&story.cluster.world.nodes());
    assert!(!lost.contains(&story.source), "the defect: the recovered shard refuses");
    Ok(())
}

#[test]
fn a_shard_on_an_old_disk_does_not_serve_while_its_probe_waits_for_its_turn() -> Checked {
    in_each_format(read_before_the_last_probe)
}

/// The source's leader has over a hundred shards, each of which must probe as many. The cursor's shard comes last.
fn read_before_the_last_probe(format: Format) -> Checked {
    let mut story = Story::with_shards(format, 255)?;
    let (id, topology) = (story.id(), story.cluster.world.topology().clone());
    let is_far = |&shard: &ShardId| topology.group(shard).voters == [story.other_leader];
    let last = topology.shards().filter(|&shard| shard != topology.catalog_shard()).rfind(is_far);
    save(&mut story.cluster, FOLLOWER, put(id, "old"))?;
    story.roll_back(|story| {
        save(&mut story.cluster, FOLLOWER, put(id, "new"))?;
        story.save_links(last.expect("the other leader has shards"), 3)
    })?;
    let early = data_or_error(story.cluster.read(FOLLOWER, get_fresh(id))?);
    story.cluster.run_for(30 * SECOND)?;
    assert_refuses(&mut story.cluster, id)?;
    assert_ne!(early, "old", "the defect: the shard serves, although the cursor can be reached");
    Ok(())
}
