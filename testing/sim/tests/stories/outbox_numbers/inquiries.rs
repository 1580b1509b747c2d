//! Restarted voters ask every leader for its cursors, before they go on.

use super::*;

/// The model records a fork as soon as any replica has applied an entry of one and has not found that out.
fn assert_refuses_without_a_fork(cluster: &mut Cluster, shard: ShardId) -> Checked {
    let id = cluster.ids_on(shard).next().unwrap();
    assert_refuses(cluster, id)?;
    assert!(!cluster.model.data_loss.forked.contains_key(&shard), "the shard has shown a fork");
    Ok(())
}

fn set_read_latency(cluster: &mut Cluster, nodes: &[NodeId], read: Micros) {
    let latencies = Latencies { read, ..cluster.world.setup().latencies };
    nodes.iter().for_each(|&node| cluster.world.set_latencies(node, latencies));
}

fn has_heard(cluster: &Cluster, (node, shard): (NodeId, ShardId), leader: NodeId) -> bool {
    cluster
        .world
        .store(node)
        .and_then(|it| it.replica(shard))
        .is_some_and(|it| it.has_heard_cursors_of(leader))
}

impl Groups {
    /// Saves a link, and puts the source's voters back on their disks from before it.
    fn lose_link(&mut self, meanwhile: impl FnOnce(&mut Groups) -> Checked) -> Checked {
        let (old_disks, link) = (back_up(&self.cluster, &self.voters(self.source)), self.link(0));
        save(&mut self.cluster, self.follower, link)?;
        self.cluster.clients.allow_failures();
        self.cluster.world.kill(self.follower);
        meanwhile(self)?;
        restore_old_disks(&mut self.cluster, old_disks)?;
        self.cluster.world.start(self.follower)
    }
}

#[test]
fn voters_on_old_disks_wait_for_a_leader_that_is_slow_to_read_its_cursors() -> Checked {
    // The evidence must come between two heartbeats in some run.
    for read in [1500, 1600, 1700, 1800, 4000] {
        let mut groups = Groups::new()?;
        groups.lose_link(|groups| groups.cluster.run_for(SECOND))?;
        let far = groups.voters(groups.destination);
        set_read_latency(&mut groups.cluster, &far, read * MS);
        groups.cluster.run_for(30 * SECOND)?;
        assert_refuses_without_a_fork(&mut groups.cluster, groups.source)?;
    }
    Ok(())
}

#[test]
fn a_sole_voter_on_an_old_disk_commits_nothing_before_it_has_the_cursors() -> Checked {
    let mut story = Story::new(NEW_FORMAT)?;
    story.roll_back(|story| {
        story.save_links(story.destination, 3)?;
        set_read_latency(&mut story.cluster, &[story.other_leader], 3 * SECOND);
        Ok(())
    })?;
    assert_refuses_without_a_fork(&mut story.cluster, story.source)
}

/// A sole voter answers reads without an election, and the leader that is down keeps it from having one, at least until the
/// catalog has confirmed the config.
#[test]
fn a_sole_voter_that_cannot_be_elected_refuses_reads_once_it_has_heard_a_cursor() -> Checked {
    [false, true].into_iter().try_for_each(lose_link_beside_absent_leader)
}

fn lose_link_beside_absent_leader(catalog_reboots: bool) -> Checked {
    let spec = ClusterSpec { shards: 5, ..ClusterSpec::uniform(1, 3, 1, Survive::Nothing) };
    let cluster = Cluster::ready(Setup { spec, ..single_server() })?;
    let topology = cluster.world.topology();
    let voter_of = |shard| topology.group(shard).voters[0];
    let witness = voter_of(topology.catalog_shard());
    let shard_of = |leader| topology.shards().find(|&shard| voter_of(shard) == leader).unwrap();
    let (source, destination, absent) = (shard_of((witness + 1) % 3), shard_of(witness), (witness + 2) % 3);
    let mut groups = Groups { follower: cluster.world.tier(Role::Follower)[0], cluster, source, destination };
    groups.lose_link(|groups| {
        groups.cluster.world.kill(absent);
        if catalog_reboots {
            groups.cluster.world.cut_power(witness);
            groups.cluster.world.start(witness)?;
        }
        Ok(())
    })?;
    assert_refuses_without_a_fork(&mut groups.cluster, groups.source)
}

#[test]
fn a_primary_whose_peers_went_back_to_old_disks_commits_nothing_before_it_has_the_cursors() -> Checked {
    let mut groups = Groups::new()?;
    let (primary, link, far) = (groups.primary(), groups.link(0), groups.voters(groups.destination));
    let peers = Vec::from_iter(groups.voters(groups.source).into_iter().filter(|&it| it != primary));
    let Groups { cluster, follower, source, .. } = &mut groups;
    cluster.clients.allow_failures();
    let old_disks = back_up(cluster, &peers);
    cluster.world.pause(primary);
    cluster.world.isolate(&[primary]);
    cluster.run_for(5 * SECOND)?;
    save(cluster, *follower, link)?;

    cluster.world.kill(*follower);
    set_read_latency(cluster, &far, 500 * MS);
    restore_old_disks(cluster, old_disks)?;
    cluster.world.break_all_connections(primary);
    cluster.world.reconnect_all();
    cluster.world.resume(primary);
    cluster.world.start(*follower)?;
    cluster.run_for(5 * SECOND)?;
    assert_refuses_without_a_fork(cluster, *source)
}

/// Peers that lag get the new term's first entries together, so the primary commits them all before it reaches its verdict.
#[test]
fn peers_on_older_disks_have_the_cursor_before_they_apply_the_first_entry() -> Checked {
    // The evidence must come between two heartbeats in some run.
    for read in [500, 600, 1500, 1600, 1700, 1800] {
        let mut groups = Groups::new()?;
        let (primary, link, far) = (groups.primary(), groups.link(0), groups.voters(groups.destination));
        let peers = Vec::from_iter(groups.voters(groups.source).into_iter().filter(|&it| it != primary));
        let Groups { cluster, follower, source, .. } = &mut groups;
        let id = cluster.ids_on(*source).next().unwrap();
        let mut old_disks = back_up(cluster, &peers);
        save(cluster, *follower, put(id, "on one old disk"))?;
        old_disks.extend(back_up(cluster, &[primary]));
        save(cluster, *follower, link)?;

        cluster.clients.allow_failures();
        cluster.world.kill(*follower);
        set_read_latency(cluster, &far, read * MS);
        restore_old_disks(cluster, old_disks)?;
        cluster.world.start(*follower)?;
        cluster.run_for(10 * SECOND)?;
        assert_refuses_without_a_fork(cluster, *source)?;
    }
    Ok(())
}

/// The lost term had replaced those writes. They come before the entry that decides, and take several flushes to apply.
#[test]
fn a_former_primary_that_has_heard_a_cursor_shows_none_of_its_uncommitted_writes() -> Checked {
    [false, true].into_iter().try_for_each(lose_term_that_replaced_writes)
}

/// A primary that is paused keeps its term, and any other is elected again.
fn lose_term_that_replaced_writes(is_paused: bool) -> Checked {
    let mut groups = Groups::new()?;
    let (primary, link, far) = (groups.primary(), groups.link(0), groups.voters(groups.destination));
    let peers = Vec::from_iter(groups.voters(groups.source).into_iter().filter(|&it| it != primary));
    let Groups { cluster, follower, source, .. } = &mut groups;
    let ids = Vec::from_iter(cluster.ids_on(*source).take(40));
    cluster.clients.allow_failures();
    let old_disks = back_up(cluster, &peers);
    cluster.world.isolate(&[primary, *follower]);
    for &id in &ids {
        let write = cluster.model.registry.register(put(id, format!("{id:9000}")), false).unwrap();
        let client = cluster.connect(*follower);
        cluster.send_write(client, write, None);
        cluster.run_for(5 * MS)?;
    }
    if is_paused {
        cluster.world.pause(primary);
    }
    cluster.world.kill(*follower);
    cluster.world.reconnect_all();
    cluster.world.isolate(&[primary]);
    cluster.world.break_all_connections(primary);
    cluster.world.start(*follower)?;
    cluster.run_for(5 * SECOND)?;
    save(cluster, *follower, link)?;

    // The follower has time to open a stream from the former primary, before the cursor arrives.
    cluster.world.kill(*follower);
    set_read_latency(cluster, &far, 3 * SECOND);
    restore_old_disks(cluster, old_disks)?;
    cluster.world.start(*follower)?;
    cluster.world.reconnect_all();
    cluster.world.resume(primary);
    cluster.run_for(2 * SECOND)?;
    let (client, end) = (cluster.connect(*follower), cluster.world.now() + 8 * SECOND);
    let mut reads = Vec::new();
    while cluster.world.now() < end && !cluster.lost_shards(&[primary]).contains(source) {
        let read = cluster.send_read(client, get(ids[0]));
        reads.push(cluster.keep_reply(read));
        cluster.run_for(MS / 5)?;
    }
    for read in reads {
        let answer = data_or_error(cluster.reply(read)?);
        assert!(matches!(&*answer, "nil" | "UNAVAILABLE"), "a client has read {}", answer.trim());
    }
    assert_refuses_without_a_fork(cluster, *source)
}

/// The catalog makes no inquiry, so its primary must step down before its restarted peers have all acknowledged.
#[test]
fn a_paused_primary_of_the_catalog_that_has_heard_a_follower_acknowledges_no_replaced_definition() -> Checked
{
    [100, 200, 300, 400, 600, 900].into_iter().try_for_each(|ms| lose_term_of_catalog(ms * MS))
}

fn lose_term_of_catalog(delay: Micros) -> Checked {
    let spec = ClusterSpec::uniform(1, 3, 2, Survive::Node);
    let mut cluster = Cluster::ready(Setup { spec, proofs: Proofs::None, ..single_server() })?;
    let catalog = cluster.world.topology().catalog_shard();
    let (primary, followers) =
        (cluster.world.primary_of(catalog).unwrap(), cluster.world.tier(Role::Follower));
    let (writer, witness) = (followers[0], followers[1]);
    let peers = Vec::from_iter(cluster.world.tier(Role::Leader).into_iter().filter(|&it| it != primary));
    let define = |name: &str| Operation::Define { name: name.into(), inverse: None };
    cluster.clients.allow_failures();
    let old_disks = back_up(&cluster, &peers);
    cluster.world.isolate(&[primary, writer]);
    let write = cluster.model.registry.register(define("replaced"), false).unwrap();
    let client = cluster.connect(writer);
    let command = cluster.send_write(client, write, None);
    cluster.keep_reply(command);
    // These take more than one flush to apply.
    for number in 0..200 {
        let write = cluster.model.registry.register(define(&format!("type_{number:027}")), false).unwrap();
        let client = cluster.connect(writer);
        cluster.send_write(client, write, None);
        cluster.run_for(MS)?;
    }
    cluster.world.pause(primary);
    cluster.world.pause(writer);
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, witness, define("lost"))?;

    restore_old_disks(&mut cluster, old_disks)?;
    cluster.run_for(delay)?;
    cluster.world.reconnect_all();
    cluster.world.resume(primary);
    cluster.world.resume(writer);
    let reply = cluster.reply(command)?;
    cluster.run_for(10 * SECOND)?;
    assert!(reply.code().is_some(), "the definition was acknowledged");
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&catalog));
    assert!(!cluster.model.data_loss.forked.contains_key(&catalog), "the catalog has shown a fork");
    Ok(())
}

/// The destination stays without a majority, so it never applies the delivery again.
#[test]
fn a_delivery_that_a_power_cut_has_left_unapplied_shows_the_loss() -> Checked {
    let mut groups = Groups::new()?;
    let (source, destination) = (groups.source, groups.destination);
    let witness = groups.cluster.world.primary_of(destination).unwrap();
    groups.cluster.world.waive_outsiders();
    groups.lose_link(|groups| {
        groups.voters(destination).into_iter().for_each(|node| groups.cluster.world.cut_power(node));
        groups.cluster.world.start(witness)
    })?;
    let id = groups.cluster.ids_on(source).next().unwrap();
    assert_refuses(&mut groups.cluster, id)?;
    let store = groups.cluster.world.store(witness).unwrap().of(destination).unwrap();
    let cursor = store.replica(destination).unwrap().outbox_cursor(&store.reader(), source).unwrap();
    assert_eq!(cursor.source, None, "the delivery must be only in the log");
    Ok(())
}

#[test]
fn a_leader_that_was_out_of_reach_is_asked_when_it_returns() -> Checked {
    let mut story = pass_the_cursor(NEW_FORMAT, false)?;
    let id = story.id();
    assert_refuses(&mut story.cluster, id)
}

#[test]
fn a_cursor_in_a_quarantined_copy_shows_the_loss() -> Checked {
    let mut story = Story::new(NEW_FORMAT)?;
    let id = story.cluster.ids_on(story.destination).next().unwrap();
    save(&mut story.cluster, FOLLOWER, put(id, "damaged"))?;
    story.roll_back(|story| {
        story.save_links(story.destination, 3)?;
        flip_bit_in_object(&mut story.cluster, story.other_leader, id);
        story.cluster.run_for(SECOND)
    })?;
    assert_refuses_without_a_fork(&mut story.cluster, story.source)
}

/// Every disk goes back but that of the destination's learner, which has no copy of the source. If `is_disk_away`, its leader
/// has an empty one at first. The destination is then recovered from it. Returns whether the source is lost.
fn recover_destination_from_its_learner(is_disk_away: bool) -> Checked<bool> {
    let spec = ClusterSpec { shards: 8, ..ClusterSpec::uniform(2, 2, 1, Survive::Nothing) };
    let cluster = Cluster::ready(Setup { spec, ..voter_and_learner() })?;
    let topology = cluster.world.topology().clone();
    let (source, follower) = (0, cluster.world.tier(Role::Follower)[0]);
    let learner_of = |shard| topology.group(shard).learners[0];
    let destination = (1..8).find(|&shard| !topology.group(source).has(learner_of(shard))).unwrap();
    let learner = learner_of(destination);
    let mut groups = Groups { cluster, follower, source, destination };
    let link = groups.link(0);
    let cluster = &mut groups.cluster;
    let others = Vec::from_iter(cluster.world.tier(Role::Leader).into_iter().filter(|&it| it != learner));
    let old_disks = back_up(cluster, &others);
    save(cluster, follower, link)?;
    cluster.run_for(10 * SECOND)?;

    cluster.clients.allow_failures();
    let present_disk = back_up(cluster, &[learner]);
    restore_old_disks(cluster, old_disks)?;
    restart_followers(cluster)?;
    if is_disk_away {
        wipe(cluster, &[learner])?;
        cluster.run_for(20 * SECOND)?;
        assert!(cluster.world.primary_of(source).is_some());
        restart_with_disks(cluster, present_disk)?;
    }
    cluster.run_for(20 * SECOND)?;
    let nodes = cluster.world.nodes();
    assert!(cluster.lost_shards(&nodes).contains(&destination));
    let copy = find_copy(cluster, learner, destination, CopyState::Live).unwrap();
    cluster.recover(destination, (learner, copy), &nodes)?;
    cluster.run_for(20 * SECOND)?;
    Ok(cluster.lost_shards(&nodes).contains(&source))
}

#[test]
fn a_cursor_that_only_the_destinations_learner_has_kept_shows_the_loss() -> Checked {
    for is_disk_away in [false, true] {
        assert!(recover_destination_from_its_learner(is_disk_away)?);
    }
    Ok(())
}

/// The peers could have had a term of their own between their two restarts.
#[test]
fn an_answer_from_before_the_voters_restarted_again_does_not_count() -> Checked {
    let mut groups = Groups::new()?;
    let (primary, source, far) = (groups.primary(), groups.source, groups.voters(groups.destination));
    let is_heard = |cluster: &Cluster| has_heard(cluster, (primary, source), far[0]);
    // This inquiry opens the connections.
    groups.restart_peers()?;
    assert!(groups.cluster.run_until(8 * SECOND, is_heard)?);
    groups.cluster.run_for(SECOND)?;

    groups.restart_peers()?;
    groups.cluster.world.block_packets(&far, &[primary]);
    groups.cluster.run_for(300 * MS)?;
    groups.cluster.world.block_packets(&[primary], &far);
    groups.restart_peers()?;
    let cluster = &mut groups.cluster;
    cluster.run_for(200 * MS)?;
    cluster.world.reconnect(&far, &[primary]);
    assert!(!cluster.run_until(SECOND, is_heard)?);
    cluster.world.reconnect_all();
    assert!(cluster.run_until(15 * SECOND, is_heard)?);
    Ok(())
}

#[test]
fn a_learner_that_becomes_the_voter_asks_the_leader_that_was_away() -> Checked {
    let (mut cluster, _) = start_cluster(Setup::standard(3, Survive::Nothing))?;
    let is_heard = |cluster: &Cluster| has_heard(cluster, (NEAR.leader, SHARD), FAR.leader);
    cluster.clients.allow_failures();
    cluster.world.waive_outsiders();
    [HOME.leader, FAR.leader].into_iter().for_each(|node| cluster.world.kill(node));
    cluster.world.start(HOME.leader)?;
    cluster.run_for(5 * SECOND)?;

    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 30 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(NEAR.leader));
    assert!(!is_heard(&cluster));
    cluster.world.start(FAR.leader)?;
    assert!(cluster.run_until(10 * SECOND, is_heard)?);
    Ok(())
}

#[test]
fn a_fifth_voter_must_ask_once_three_others_have_restarted_without_an_election() -> Checked {
    let (cluster, fifth) = restart_three_of_five_voters()?;
    assert!(cluster.world.tier(Role::Leader).into_iter().all(|leader| !has_heard(
        &cluster,
        (fifth, SHARD),
        leader
    )));
    Ok(())
}

#[test]
fn one_restarted_voter_does_not_wait_for_a_leader_whose_reads_hang() -> Checked {
    let mut groups = Groups::new()?;
    let (primary, far) = (groups.primary(), groups.voters(groups.destination));
    let Groups { cluster, follower, source, .. } = &mut groups;
    cluster.clients.allow_failures();
    set_read_latency(cluster, &far[..1], 600 * SECOND);
    cluster.world.kill(primary);
    cluster.world.start(primary)?;
    cluster.run_for(4 * SECOND)?;
    assert_eq!(cluster.world.primary_of(*source), Some(primary));
    assert!(!has_heard(cluster, (primary, *source), far[0]));
    let id = cluster.ids_on(*source).next().unwrap();
    save(cluster, *follower, put(id, "new")).map(drop)
}

#[test]
fn a_cold_start_sends_no_probe_and_a_few_inquiries_for_each_pair_of_leaders() -> Checked {
    for shards in [16, 255] {
        let spec = ClusterSpec { shards, ..ClusterSpec::uniform(1, 8, 1, Survive::Node) };
        let cluster = Cluster::ready(Setup { spec, ..single_server() })?;
        let leaders = cluster.world.tier(Role::Leader);
        let mut groups =
            Groups { follower: cluster.world.tier(Role::Follower)[0], cluster, source: 0, destination: 1 };
        groups.send_link(0, SECOND)?;
        let cluster = &mut groups.cluster;
        leaders.iter().for_each(|&leader| cluster.world.cut_power(leader));
        leaders.iter().try_for_each(|&leader| cluster.world.start(leader))?;
        cluster.world.take_captured();
        cluster.run_for(5 * SECOND)?;

        let messages = Vec::from_iter(cluster.world.take_captured().into_iter().map(|(.., message)| message));
        assert!(
            !messages.iter().any(|it| matches!(it, Message::Propose(it) if it.origin != groups.follower))
        );
        let inquiries = messages.iter().filter(|it| matches!(it, Message::CursorInquiry(_))).count();
        assert!((56..=56 * 8).contains(&inquiries), "{inquiries} inquiries were sent");
        for shard in 0..shards {
            let primary = cluster.world.primary_of(shard).unwrap();
            assert!(leaders.iter().all(|&leader| has_heard(cluster, (primary, shard), leader)));
        }
        cluster.audit()?;
    }
    Ok(())
}
