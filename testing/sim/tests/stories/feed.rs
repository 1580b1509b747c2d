//! The change feed is the same everywhere, through failovers, snapshots and trimming, and a recovery invalidates it.
//! Every reply is compared with the model's feed, so the stories only need to count entries.

use liana_model::cluster::ClusterSpec;
use liana_model::command::{LinkEdit, Operation};
use liana_model::feed::FeedId;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::clients::{Expectations, FeedRead, Options, PIN, Read, Reply, TAG};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, EPOCH, MS, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn send(cluster: &mut Cluster, follower: NodeId, read: FeedRead) -> Checked<Reply> {
    cluster.call(follower, |cluster, client| cluster.send_feed_read(client, read))
}

/// How many entries follow the position, or an error's code.
fn read_after(cluster: &mut Cluster, follower: NodeId, position: FeedId) -> Checked<String> {
    let reply = send(cluster, follower, FeedRead::after(SHARD, position))?;
    Ok(reply.code().map_or_else(|| entries_in(&reply).to_string(), String::from))
}

fn entries_in(reply: &Reply) -> usize {
    reply.parts().iter().map(|stream| stream.parts()[1].parts().len()).sum()
}

fn id_of_entry(cluster: &Cluster, index: usize) -> FeedId {
    cluster.model.feed(SHARD).entries[index].entry.id
}

fn put_many(cluster: &mut Cluster, id: Id, rounds: std::ops::Range<usize>) -> Checked {
    rounds.into_iter().try_for_each(|round| save(cluster, HOME.follower, put(id, format!("{round:100}"))))
}

#[test]
fn a_consumer_that_stops_between_two_changes_of_one_version_gets_the_second_in_another_region() -> Checked {
    let (mut cluster, id1) = start_cluster(three_regions())?;
    let link = |edit| Operation::Link { id1, kind: TAG, id2: 9, edit };
    save(&mut cluster, HOME.follower, link(LinkEdit::Add { time: Some(1), data: "x".into() }))?;
    save(&mut cluster, HOME.follower, link(LinkEdit::Retype(PIN)))?;
    let unlink = id_of_entry(&cluster, 1);

    HOME.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, FAR.follower, put(id1, "after the failover"))?;
    assert_eq!(read_after(&mut cluster, FAR.follower, unlink)?, "2");
    Ok(())
}

#[test]
fn a_blocked_read_in_a_far_region_gets_a_change_at_once() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.expect(Expectations { converged: true, ..Expectations::default() });
    let client = cluster.connect(FAR.follower);
    let positions = (0..3).map(|shard| (shard, FeedId::START)).collect();
    let read = cluster.send_feed_read(client, FeedRead { positions, count: None, block_ms: Some(0) });
    cluster.keep_reply(read);
    cluster.run_for(2 * SECOND)?;

    save(&mut cluster, HOME.follower, put(id, "news"))?;
    let acknowledged_at = cluster.world.now();
    assert_eq!(entries_in(&cluster.reply(read)?), 1);
    assert!(cluster.world.now() - acknowledged_at < 200 * MS);
    Ok(())
}

#[test]
fn a_stream_that_cannot_be_reached_is_left_out_and_is_unavailable_alone() -> Checked {
    let mut setup = single_server();
    setup.spec = ClusterSpec { shards: 2, ..setup.spec };
    let (mut cluster, id) = start_cluster(setup)?;
    let other = cluster.ids_on(1).next().expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    save(&mut cluster, HOME.follower, put(other, "kept"))?;
    flip_bit_in_object(&mut cluster, HOME.leader, id);
    assert_refuses(&mut cluster, id)?;

    let positions = vec![(SHARD, FeedId::START), (1, FeedId::START)];
    let reply = send(&mut cluster, HOME.follower, FeedRead { positions, count: None, block_ms: None })?;
    assert_eq!(entries_in(&reply), 1);
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_replica_that_is_rebuilt_from_a_snapshot_has_the_same_feed_and_goes_on_trimming_it() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.log_entries = 8;
    setup.leader.store.feed.bytes = 8 << 10;
    let (mut cluster, id) = start_cluster(setup)?;
    put_many(&mut cluster, id, 0..100)?;
    wipe(&mut cluster, &[FAR.leader])?;
    cluster.await_healthy()?;
    put_many(&mut cluster, id, 100..120)?;
    cluster.run_for(SECOND)?;

    cluster.world.isolate(&FAR.nodes());
    for index in [0, 50, 80] {
        let position = id_of_entry(&cluster, index);
        let answer = read_after(&mut cluster, FAR.follower, position)?;
        assert_eq!(answer, read_after(&mut cluster, HOME.follower, position)?);
        assert_eq!(answer, if index < 80 { "TRIMMED" } else { "39" });
    }
    cluster.audit()
}

#[test]
fn a_full_feed_keeps_as_many_large_changes_as_its_retention_allows() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.feed.bytes = 64 << 10;
    let (mut cluster, id) = start_cluster(setup)?;
    for number in 0..100 {
        save(&mut cluster, HOME.follower, put(id, format!("{number:1000}")))?;
    }
    cluster.run_for(SECOND)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "TRIMMED");
    cluster.audit()
}

/// The feeds keep from 8 to 256 KiB, and each disk has room for the most.
fn start_with_growing_feeds(mut setup: Setup) -> Checked<(Cluster, Id)> {
    setup.leader.store.feed.bytes = 8 << 10;
    setup.leader.store.max_feed_bytes = 256 << 10;
    let (mut cluster, id) = start_cluster(setup)?;
    [HOME, NEAR, FAR].iter().for_each(|it| cluster.world.set_feed_allowance(it.leader, 1 << 30));
    Ok((cluster, id))
}

/// Writes this many objects of 1 KiB. Returns the least and the most KiB that the farthest replica's feed had meanwhile.
fn feed_sizes_during(cluster: &mut Cluster, id: Id, writes: usize) -> Checked<(u64, u64)> {
    cluster.run_for(SECOND)?;
    let (mut least, mut most) = (u64::MAX, 0);
    for _ in 0..writes {
        save(cluster, FAR.follower, put(id, format!("{:980}", cluster.world.now())))?;
        cluster.run_for(300 * MS)?;
        let size = cluster
            .world
            .store(FAR.leader)
            .and_then(|it| it.replica(SHARD))
            .expect("it is open")
            .feed_bytes()
            >> 10;
        (least, most) = (least.min(size), most.max(size));
    }
    Ok((least, most))
}

#[test]
fn a_feed_grows_as_far_as_the_smallest_disk_allows_even_while_that_is_away() -> Checked {
    let (mut cluster, id) = start_with_growing_feeds(three_regions())?;
    cluster.world.set_feed_allowance(NEAR.leader, 64 << 10);
    assert!(matches!(feed_sizes_during(&mut cluster, id, 100)?, (_, 60..=65)));

    cluster.world.kill(NEAR.leader);
    assert!(matches!(feed_sizes_during(&mut cluster, id, 30)?, (59.., ..=65)));

    cluster.world.start(NEAR.leader)?;
    cluster.await_healthy()?;
    cluster.world.set_feed_allowance(NEAR.leader, 1 << 30);
    assert!(matches!(feed_sizes_during(&mut cluster, id, 250)?, (_, 240..=257)));
    cluster.audit()
}

#[test]
fn a_long_feed_outlasts_a_restart_of_every_leader_which_then_learn_each_others_allowances() -> Checked {
    let (mut cluster, id) = start_with_growing_feeds(three_regions())?;
    feed_sizes_during(&mut cluster, id, 100)?;
    [HOME, NEAR, FAR].iter().for_each(|it| cluster.world.kill(it.leader));
    cluster.world.start(FAR.leader)?;
    cluster.world.set_feed_allowance(FAR.leader, 128 << 10);
    [HOME, NEAR].iter().try_for_each(|it| cluster.world.start(it.leader))?;
    cluster.await_healthy()?;
    assert!(matches!(feed_sizes_during(&mut cluster, id, 60)?, (98.., ..=137)));
    cluster.audit()
}

#[test]
fn a_disk_that_fills_up_shortens_the_feed_but_never_to_less_than_its_least_size() -> Checked {
    let (mut cluster, id) = start_with_growing_feeds(three_regions())?;
    // The last of these closes a segment that is larger than all that the feed may keep next.
    feed_sizes_during(&mut cluster, id, 34)?;
    cluster.world.set_feed_allowance(FAR.leader, 0);
    assert!(matches!(feed_sizes_during(&mut cluster, id, 40)?, (7.., ..=26)));
    assert!(matches!(feed_sizes_during(&mut cluster, id, 20)?, (7.., ..=9)));
    cluster.audit()
}

#[test]
fn an_idle_shard_drops_its_changes_when_they_expire_but_a_consumer_that_has_seen_them_all_goes_on() -> Checked
{
    let mut setup = three_regions();
    setup.leader.store.feed.age = 60_000;
    let (mut cluster, id) = start_cluster(setup)?;
    put_many(&mut cluster, id, 0..3)?;
    cluster.run_for(55 * SECOND)?;
    assert_eq!(read_after(&mut cluster, NEAR.follower, FeedId::START)?, "3");

    cluster.run_for(30 * SECOND)?;
    assert_eq!(read_after(&mut cluster, NEAR.follower, FeedId::START)?, "TRIMMED");
    put_many(&mut cluster, id, 3..4)?;
    let last_seen = id_of_entry(&cluster, 2);
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "1");
    Ok(())
}

#[test]
fn after_a_recovery_every_earlier_position_is_trimmed() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    put_many(&mut cluster, id, 0..3)?;
    let last_seen = id_of_entry(&cluster, 2);
    flip_bit_in_object(&mut cluster, HOME.leader, id);
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;

    put_many(&mut cluster, id, 3..4)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "TRIMMED");
    let start = cluster.model.feed(SHARD).start;
    assert_eq!(read_after(&mut cluster, HOME.follower, start)?, "1");
    cluster.audit()
}

/// Loses a change that got its version from a clock that is `skew` ahead, and returns that change's id. No survivor has
/// seen the version. The copy that survives has had a change under a clock that was `earlier_skew` ahead.
fn lose_change_of_fast_clock(earlier_skew: u64, skew: u64) -> Checked<(Cluster, Id, FeedId)> {
    let (mut cluster, id) = start_cluster(single_server())?;
    cluster.world.set_clock(HOME.leader, earlier_skew as i64);
    put_many(&mut cluster, id, 0..1)?;
    let old_disk = cluster.world.back_up(HOME.leader);
    cluster.world.set_clock(HOME.leader, skew as i64);
    put_many(&mut cluster, id, 1..20)?;
    let last_seen = id_of_entry(&cluster, 19);
    assert!(last_seen.version > EPOCH + skew.max(earlier_skew), "the fast clock was outvoted");

    cluster.world.set_clock(HOME.leader, 0);
    cluster.world.lose_writes(HOME.leader, old_disk);
    cluster.world.start(HOME.leader)?;
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;
    Ok((cluster, id, last_seen))
}

#[test]
fn a_lost_position_from_a_fast_clock_is_trimmed_before_and_after_the_versions_pass_it() -> Checked {
    let (mut cluster, id, last_seen) = lose_change_of_fast_clock(0, 120 * SECOND)?;
    put_many(&mut cluster, id, 20..21)?;
    assert!(id_of_entry(&cluster, 0) < last_seen);
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "TRIMMED");

    cluster.run_for(150 * SECOND)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "TRIMMED");
    put_many(&mut cluster, id, 21..23)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "TRIMMED");

    let change = id_of_entry(&cluster, 1);
    assert_eq!(read_after(&mut cluster, HOME.follower, change)?, "1");
    assert_eq!(
        read_after(&mut cluster, HOME.follower, FeedId { version: change.version - 1, sequence: 0 })?,
        "2"
    );
    Ok(())
}

/// While versions are ahead of the clock they rise by one, so a new history would hand out the lost ones again.
#[test]
fn a_lost_position_is_trimmed_even_if_both_histories_were_ahead_of_the_clock() -> Checked {
    let (mut cluster, id, last_seen) = lose_change_of_fast_clock(600 * SECOND, 0)?;
    put_many(&mut cluster, id, 20..120)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, last_seen)?, "TRIMMED");
    Ok(())
}

/// Versions follow the clock, so the first change after a long outage, or after the clocks jump, is far above the
/// watermark of a replica that lags by only a moment.
#[test]
fn a_recovered_shard_accepts_a_position_that_has_leapt_ahead_of_a_current_replica() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    put_many(&mut cluster, id, 0..1)?;
    flip_bit_in_object(&mut cluster, HOME.leader, id);
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, NEAR.leader, CopyState::Live)?;
    put_many(&mut cluster, id, 1..2)?;
    cluster.run_for(SECOND)?;

    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 60 * SECOND as i64));
    // The primary corrects its clock until it has heard that the others have jumped too.
    while cluster.world.clocks(HOME.leader).wall_us < EPOCH + cluster.world.now() + 30 * SECOND {
        cluster.run_for(MS)?;
    }
    cluster.world.block_packets(&[HOME.leader], &[NEAR.leader]);
    put_many(&mut cluster, id, 2..3)?;
    let position = id_of_entry(&cluster, 1);
    assert!(position.version > id_of_entry(&cluster, 0).version + 30 * SECOND);
    let client = cluster.connect(NEAR.follower);
    let read = cluster.send_feed_read(client, FeedRead::after(SHARD, position));
    cluster.keep_reply(read);
    cluster.run_for(100 * MS)?;

    cluster.world.heal()?;
    assert_eq!(cluster.reply(read)?, Reply::Nil);
    Ok(())
}

#[test]
fn dollar_is_the_time_of_the_command_although_the_first_replica_that_is_asked_has_stalled() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..1)?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.pause(FAR.leader);
    let client = cluster.connect(FAR.follower);
    let words = ["XREAD", "BLOCK", "4000", "STREAMS", "changes:0", "$"].map(str::as_bytes);
    let read = cluster.clients.admin_command(client, &words, &mut cluster.world);
    cluster.keep_reply(read);
    cluster.run_for(300 * MS)?;

    put_many(&mut cluster, id, 1..2)?;
    assert_eq!(entries_in(&cluster.reply(read)?), 1);
    Ok(())
}

#[test]
fn dollar_divides_the_changes_at_its_command_whichever_way_the_primarys_clock_is_off() -> Checked {
    for skew in [-400 * MS as i64, 400 * MS as i64] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        cluster.world.set_clock(HOME.leader, skew);
        cluster.run_for(2 * SECOND)?;
        put_many(&mut cluster, id, 0..1)?;
        cluster.run_for(200 * MS)?;
        cluster.world.block_packets(&[FAR.follower], &[FAR.leader]);
        let client = cluster.connect(FAR.follower);
        let words = ["XREAD", "BLOCK", "4000", "STREAMS", "changes:0", "$"].map(str::as_bytes);
        let read = cluster.clients.admin_command(client, &words, &mut cluster.world);
        cluster.keep_reply(read);
        cluster.run_for(MS)?;

        put_many(&mut cluster, id, 1..2)?;
        cluster.run_for(100 * MS)?;
        cluster.world.reconnect_all();
        let reply = cluster.reply(read)?;
        assert_eq!(entries_in(&reply), 1, "{skew}");
        let first_id = &reply.parts()[0].parts()[1].parts()[0].parts()[0];
        assert_eq!(*first_id, Reply::Bulk(id_of_entry(&cluster, 1).to_string().into()));
    }
    Ok(())
}

/// Until its next round of questions, a follower believes a clock that has jumped ahead.
#[test]
fn dollar_divides_the_changes_at_its_command_although_the_followers_clock_has_just_jumped_ahead() -> Checked {
    for format in FORMATS {
        let mut setup = three_regions();
        setup.spec.format = format;
        let (mut cluster, id) = start_cluster(setup)?;
        put_many(&mut cluster, id, 0..1)?;
        cluster.run_for(3 * SECOND)?;
        cluster.world.block_packets(&[FAR.follower], &[FAR.leader]);
        cluster.world.set_clock(FAR.follower, 60 * SECOND as i64);
        let client = cluster.connect(FAR.follower);
        let words = ["XREAD", "BLOCK", "4000", "STREAMS", "changes:0", "$"].map(str::as_bytes);
        let read = cluster.clients.admin_command(client, &words, &mut cluster.world);
        cluster.keep_reply(read);
        cluster.run_for(MS)?;

        put_many(&mut cluster, id, 1..2)?;
        cluster.run_for(100 * MS)?;
        cluster.world.reconnect_all();
        assert_eq!(entries_in(&cluster.reply(read)?), 1, "{format:?}");
    }
    Ok(())
}

#[test]
fn a_token_and_a_position_of_a_write_that_only_they_remember_are_refused_and_earlier_ones_are_not() -> Checked
{
    let (mut cluster, id) = start_cluster(single_server())?;
    let save_as = |cluster: &mut Cluster, user: usize| {
        let write = cluster.model.registry.register(put(id, user), false).expect("the write is new");
        cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, Some(user)))
    };
    save_as(&mut cluster, 0)?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    save_as(&mut cluster, 1)?;
    let [kept, lost] = [0, 1].map(|index| id_of_entry(&cluster, index));
    cluster.world.kill(HOME.follower);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;

    let read_as = |user| Read { options: Options { session: Some(user), ..Options::default() }, ..get(id) };
    for (user, expected) in [(1, "UNAVAILABLE"), (0, "0"), (1, "UNAVAILABLE")] {
        assert_eq!(data_or_error(cluster.read(HOME.follower, read_as(user))?), expected);
    }
    assert_eq!(read_after(&mut cluster, HOME.follower, lost)?, "TRIMMED");
    assert_eq!(read_after(&mut cluster, HOME.follower, kept)?, "0");
    Ok(())
}

#[test]
fn reads_of_the_feed_between_writes_hold_up_no_later_write() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let client = cluster.connect(FAR.follower);
    let mut commands = Vec::new();
    for round in 0..100 {
        let write = cluster.model.registry.register(put(id, round), false).expect("the write is new");
        let write = cluster.send_write(client, write, None);
        let read = cluster.send_feed_read(client, FeedRead::after(SHARD, FeedId::START));
        commands.push([write, read].map(|command| cluster.keep_reply(command)));
    }
    for (round, [write, read]) in commands.into_iter().enumerate() {
        assert_eq!(cluster.reply(write)?.code(), None);
        let entries = entries_in(&cluster.reply(read)?);
        // The pages of a deep pipeline are small.
        assert!(entries > round.min(50), "read {round} has only {entries} entries");
    }
    Ok(())
}

#[test]
fn reads_of_a_dozen_streams_between_writes_hold_up_no_later_write() -> Checked {
    let mut setup = three_regions();
    setup.spec = ClusterSpec { shards: 12, ..setup.spec };
    let (mut cluster, id) = start_cluster(setup)?;
    let client = cluster.connect(FAR.follower);
    let positions = (0..12).map(|shard| (shard, FeedId::START)).collect();
    let read = FeedRead { positions, count: Some(1), block_ms: None };
    let mut commands = Vec::new();
    for round in 0..100 {
        let write = cluster.model.registry.register(put(id, round), false).expect("the write is new");
        let sent = [cluster.send_write(client, write, None), cluster.send_feed_read(client, read.clone())];
        commands.extend(sent.map(|command| cluster.keep_reply(command)));
    }
    for command in commands {
        assert_eq!(cluster.reply(command)?.code(), None);
    }
    Ok(())
}

#[test]
fn reads_from_dollar_that_do_not_block_hold_up_no_later_write() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let client = cluster.connect(FAR.follower);
    let words = ["XREAD", "STREAMS", "changes:0", "$"].map(str::as_bytes);
    let mut pairs = Vec::new();
    for round in 0..100 {
        let write = cluster.model.registry.register(put(id, round), false).expect("the write is new");
        let write = cluster.send_write(client, write, None);
        let read = cluster.clients.admin_command(client, &words, &mut cluster.world);
        pairs.push([write, read].map(|command| cluster.keep_reply(command)));
    }
    for [write, read] in pairs {
        assert_eq!(cluster.reply(write)?.code(), None);
        assert_eq!(cluster.reply(read)?, Reply::Nil);
    }
    Ok(())
}

/// The follower asks again after two seconds, and the first page comes after that.
#[test]
fn a_page_that_takes_a_slow_disk_three_seconds_reaches_its_consumer() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..3)?;
    let latencies = Latencies { read: 3 * SECOND, ..cluster.world.setup().latencies };
    cluster.world.set_latencies(HOME.leader, latencies);
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "3");
    Ok(())
}

fn saturate_disk_with_feed_reads() -> Checked<Cluster> {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..3)?;
    let latencies = Latencies { read: 2 * SECOND, ..cluster.world.setup().latencies };
    cluster.world.set_latencies(HOME.leader, latencies);
    cluster.clients.allow_failures();
    for _ in 0..200 {
        let client = cluster.connect(HOME.follower);
        cluster.send_feed_read(client, FeedRead::after(SHARD, FeedId::START));
    }
    Ok(cluster)
}

#[test]
fn a_slow_disk_does_not_read_the_pages_of_commands_that_have_given_up() -> Checked {
    let mut cluster = saturate_disk_with_feed_reads()?;
    cluster.run_for(9 * SECOND)?;
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "3");
    Ok(())
}

#[test]
fn a_reader_of_the_feed_is_told_of_a_saturated_disk_as_a_load_and_of_a_partition_as_an_outage() -> Checked {
    let mut cluster = saturate_disk_with_feed_reads()?;
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "OVERLOADED");
    cluster.world.isolate(&[HOME.follower]);
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_reader_of_the_feed_is_told_of_a_leaders_full_queue_as_a_load() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..3)?;
    let latencies = Latencies { read: 60 * SECOND, ..cluster.world.setup().latencies };
    cluster.world.set_latencies(HOME.leader, latencies);
    cluster.clients.allow_failures();
    for _ in 0..4500 {
        let client = cluster.connect(HOME.follower);
        cluster.send_feed_read(client, FeedRead::after(SHARD, FeedId::START));
    }
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "OVERLOADED");
    Ok(())
}

#[test]
fn a_reader_of_the_feed_is_told_of_a_congested_connection_as_a_load() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..3)?;
    cluster.clients.allow_failures();
    cluster.world.report_congestion(HOME.leader, HOME.follower, true);
    assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "OVERLOADED");
    Ok(())
}

#[test]
fn a_page_is_sent_as_soon_as_its_connection_is_no_longer_congested() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    put_many(&mut cluster, id, 0..3)?;
    cluster.world.report_congestion(HOME.leader, HOME.follower, true);
    let client = cluster.connect(HOME.follower);
    let read = cluster.send_feed_read(client, FeedRead::after(SHARD, FeedId::START));
    cluster.keep_reply(read);
    cluster.run_for(300 * MS)?;

    cluster.world.report_congestion(HOME.leader, HOME.follower, false);
    let relieved_at = cluster.world.now();
    assert_eq!(entries_in(&cluster.reply(read)?), 3);
    assert!(cluster.world.now() - relieved_at < 200 * MS);
    Ok(())
}

/// A repeated request is answered twice, perhaps by a leader that has restarted, while its consumer has moved on.
#[test]
fn late_copies_of_a_slow_page_are_not_taken_for_later_pages() -> Checked {
    for (read_ms, restarts) in [1900, 2100, 2400, 3000].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        let (mut cluster, id) = start_cluster(three_regions())?;
        put_many(&mut cluster, id, 0..6)?;
        let usual = cluster.world.setup().latencies;
        cluster.world.set_latencies(HOME.leader, Latencies { read: read_ms * MS, ..usual });
        cluster.clients.allow_failures();
        for round in 0..24 {
            let client = cluster.connect(HOME.follower);
            for index in [round % 5, (round + 2) % 5] {
                let read = FeedRead::after(SHARD, id_of_entry(&cluster, index));
                cluster.send_feed_read(client, FeedRead { count: Some(2), ..read });
            }
            cluster.run_for(450 * MS)?;
            if restarts && round % 7 == 6 {
                let node = if round == 13 { HOME.leader } else { HOME.follower };
                cluster.world.kill(node);
                cluster.world.start(node)?;
            }
        }
        cluster.world.set_latencies(HOME.leader, usual);
        cluster.run_for(10 * SECOND)?;
        assert_eq!(read_after(&mut cluster, HOME.follower, FeedId::START)?, "6");
    }
    Ok(())
}
