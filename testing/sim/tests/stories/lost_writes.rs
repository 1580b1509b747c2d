//! A server goes back to an old disk, or is recovered, and only a token or a position in the feed remembers a lost write.

use std::fmt::Display;

use liana_follower::StreamPolicy;
use liana_model::feed::FeedId;
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_model::{Id, Version};
use liana_sim::clients::Reply;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

const FAST: u64 = 600 * SECOND;

/// A write's version and its token.
type Receipt = (Version, String);
/// A write's id in the feed, and its token.
type Trace = (FeedId, String);

/// Sends a command that the simulator's clients do not judge.
fn send(cluster: &mut Cluster, command: &str) -> Checked<Reply> {
    let words = Vec::from_iter(command.split(' ').map(str::as_bytes));
    cluster.call(HOME.follower, |cluster, client| {
        cluster.clients.admin_command(client, &words, &mut cluster.world)
    })
}

fn text(reply: &Reply) -> String {
    let Reply::Bulk(text) = reply else { panic!("{reply:?} is no token") };
    String::from_utf8_lossy(text).into()
}

fn write(cluster: &mut Cluster, id: Id, data: impl ToString, token: &str) -> Checked<Receipt> {
    let data = data.to_string();
    cluster.model.registry.register_sent(put(id, &data));
    let reply = send(cluster, &format!("OBJ.PUT {id} post {data} SESSION {token}"))?;
    let [_, Reply::Integer(version), token] = reply.parts() else { panic!("a write got {reply:?}") };
    Ok((*version, text(token)))
}

fn is_refused(cluster: &mut Cluster, id: Id, token: &str) -> Checked<bool> {
    Ok(send(cluster, &format!("OBJ.GET {id} SESSION {token}"))?.code() == Some("UNAVAILABLE"))
}

/// The id of the change that has this version.
fn id_at(cluster: &mut Cluster, version: Version) -> Checked<FeedId> {
    let entries = send(cluster, &format!("XRANGE changes:{SHARD} {version} {version}"))?;
    let entry = entries.parts().first().expect("a change has the version");
    Ok(FeedId::parse(text(&entry.parts()[0]).as_bytes(), 0).expect("it is an id"))
}

fn is_trimmed(cluster: &mut Cluster, position: FeedId) -> Checked<bool> {
    Ok(send(cluster, &format!("XREAD COUNT 1 STREAMS changes:{SHARD} {position}"))?.code() == Some("TRIMMED"))
}

/// The server's clock is ahead by `skews[0]` during a write that is kept, and by `skews[1]` during one that is lost. It is
/// right once the server has restarted on its old disk.
fn lose_a_write(format: Format, skews: [u64; 2]) -> Checked<(Cluster, Id, [Trace; 2])> {
    let (mut cluster, id) = start_cluster(in_format(format, single_server()))?;
    cluster.world.set_clock(HOME.leader, skews[0] as i64);
    let kept = write(&mut cluster, id, "kept", "")?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    cluster.world.set_clock(HOME.leader, skews[1] as i64);
    (0..20).try_for_each(|round| write(&mut cluster, id, format!("lost-{round}"), "").map(drop))?;
    let lost = write(&mut cluster, id, "lost", "")?;
    let (kept, lost) = ((id_at(&mut cluster, kept.0)?, kept.1), (id_at(&mut cluster, lost.0)?, lost.1));
    cluster.world.kill(HOME.follower);
    cluster.world.set_clock(HOME.leader, 0);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    Ok((cluster, id, [kept, lost]))
}

#[test]
fn no_later_write_hides_the_token_of_a_lost_write() -> Checked {
    let (mut cluster, id, [(_, kept), (_, lost)]) = lose_a_write(NEW_FORMAT, [0, 0])?;
    cluster.run_for(100 * SECOND)?;
    let (_, later) = write(&mut cluster, id, "later", "")?;
    for (earlier, is_lost) in [(kept, false), (lost, true)] {
        let merged = text(&send(&mut cluster, &format!("SESSION.MERGE {earlier} {later}"))?);
        let (_, passed_on) = write(&mut cluster, id, is_lost, &earlier)?;
        for token in [format!("{earlier}.{later}"), merged, passed_on] {
            assert_eq!(is_refused(&mut cluster, id, &token)?, is_lost);
        }
    }
    Ok(())
}

#[test]
fn a_lost_write_that_was_ahead_of_the_clock_is_noticed_before_and_after_the_versions_pass_it() -> Checked {
    for (format, skews) in
        [[FAST, FAST], [FAST, 0], [0, FAST]].map(|it| FORMATS.map(|format| (format, it))).concat()
    {
        let (mut cluster, id, writes) = lose_a_write(format, skews)?;
        for (stage, wait) in [0, 0, 2 * FAST].into_iter().enumerate() {
            cluster.run_for(wait)?;
            for ((position, token), is_lost) in writes.iter().zip([false, true]) {
                assert_eq!(is_refused(&mut cluster, id, token)?, is_lost, "{skews:?} {stage}");
                assert_eq!(is_trimmed(&mut cluster, *position)?, is_lost, "{skews:?} {stage}");
            }
            (0..100)
                .try_for_each(|round| write(&mut cluster, id, format!("{stage}-{round}"), "").map(drop))?;
        }
    }
    Ok(())
}

#[test]
fn an_idle_shard_trims_a_lost_position_before_and_after_the_clock_passes_it() -> Checked {
    let times = [(12 * SECOND, 0), (12 * SECOND, 20 * SECOND), (FAST, 2 * FAST)];
    for (format, (skew, wait)) in times.map(|it| FORMATS.map(|format| (format, it))).concat() {
        let (mut cluster, id, [(kept, _), (lost, _)]) = lose_a_write(format, [0, skew])?;
        let (new, _) = write(&mut cluster, id, "new", "")?;
        let new = id_at(&mut cluster, new)?;
        assert!(new < lost);
        cluster.run_for(wait)?;
        assert!(is_trimmed(&mut cluster, lost)?, "{skew} {wait}");
        assert!(!is_trimmed(&mut cluster, kept)? && !is_trimmed(&mut cluster, new)?);
    }
    Ok(())
}

#[test]
fn the_token_of_a_lost_write_is_refused_after_hundreds_of_restarts() -> Checked {
    let (mut cluster, id, [(_, kept), (_, lost)]) = lose_a_write(NEW_FORMAT, [0, 0])?;
    for _ in 0..300 {
        cluster.world.kill(HOME.leader);
        cluster.world.start(HOME.leader)?;
        cluster.run_for(3 * SECOND)?;
    }
    restart_followers(&mut cluster)?;
    cluster.run_for(3 * SECOND)?;
    assert_eq!([is_refused(&mut cluster, id, &kept)?, is_refused(&mut cluster, id, &lost)?], [false, true]);
    Ok(())
}

#[test]
fn a_stamp_shows_that_a_position_is_lost_although_a_new_change_has_its_id() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    let read = |cluster: &mut Cluster, position: &str| {
        send(cluster, &format!("XREAD STAMPED COUNT 1 STREAMS changes:{SHARD} {position}"))
    };
    let (kept, _) = write(&mut cluster, id, "kept", "")?;
    let kept = text(&send(&mut cluster, &format!("XINFO POSITION changes:{SHARD} {kept}"))?);
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    cluster.world.set_clock(HOME.leader, FAST as i64);
    let (version, _) = write(&mut cluster, id, "lost", "")?;
    let lost = text(&send(&mut cluster, &format!("XINFO POSITION changes:{SHARD} {version}"))?);
    cluster.world.kill(HOME.follower);
    cluster.world.set_clock(HOME.leader, 0);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;

    write_through(&mut cluster, id, version)?;
    assert!(
        !is_trimmed(&mut cluster, FeedId { version, sequence: 0 })?,
        "the version has not been used again"
    );
    assert_eq!(read(&mut cluster, &lost)?.code(), Some("TRIMMED"));
    assert_eq!(read(&mut cluster, &kept)?.code(), None);
    Ok(())
}

#[test]
fn a_lost_id_is_trimmed_although_a_new_change_has_its_version() -> Checked {
    let (mut cluster, id, [(kept, _), (lost, _)]) = lose_a_write(NEW_FORMAT, [0, FAST])?;
    set_clock_to(&mut cluster, lost.version - 2 * MS);
    let (mut last, _) = write(&mut cluster, id, "before", "")?;
    cluster.world.set_clock(HOME.leader, 0);
    while last < lost.version {
        (last, _) = write(&mut cluster, id, last, "")?;
    }
    let new = id_at(&mut cluster, lost.version)?;
    // The new change is first the feed's last, then has successors, and then is of an earlier primary.
    for stage in 0..3 {
        let others = [0, u32::MAX].map(|stamp| FeedId::first_of(lost.version, Some(stamp)));
        for position in others.into_iter().chain([lost, lost.previous()]) {
            assert!(is_trimmed(&mut cluster, position)?, "{position} passes beside {new}, in stage {stage}");
        }
        for position in [kept, new, new.previous()] {
            assert!(!is_trimmed(&mut cluster, position)?, "{position} in stage {stage}");
        }
        if stage == 1 {
            cluster.world.kill(HOME.leader);
            cluster.world.start(HOME.leader)?;
            cluster.run_for(5 * SECOND)?;
        }
        write(&mut cluster, id, format!("stage-{stage}"), "")?;
    }
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_position_that_is_made_from_a_lost_writes_version_is_trimmed() -> Checked {
    let (mut cluster, id, [_, (FeedId { version, .. }, _)]) = lose_a_write(NEW_FORMAT, [0, FAST])?;
    write_through(&mut cluster, id, version)?;
    assert!(
        is_trimmed(&mut cluster, FeedId { version, sequence: 0 })?,
        "the defect: the position is accepted"
    );
    Ok(())
}

/// Returns the versions of two changes before a restart, and of two after it.
fn write_around_a_restart(cluster: &mut Cluster, id: Id) -> Checked<Vec<Version>> {
    let mut versions = Vec::new();
    for round in 0..4 {
        if round == 2 {
            cluster.world.kill(HOME.leader);
            cluster.world.start(HOME.leader)?;
        }
        cluster.run_for(if round == 2 { 5 * SECOND } else { 100 * MS })?;
        versions.push(write(cluster, id, format!("at-{}", cluster.world.now()), "")?.0);
    }
    Ok(versions)
}

/// The version of the first entry after the position, if that is accepted.
fn version_after(cluster: &mut Cluster, options: &str, position: impl Display) -> Checked<Option<Version>> {
    let reply = send(cluster, &format!("XREAD {options} STREAMS changes:{SHARD} {position}"))?;
    if reply.code() == Some("TRIMMED") {
        return Ok(None);
    }
    let id = text(&reply.parts()[0].parts()[1].parts()[0].parts()[0]);
    Ok(id.split('-').next().and_then(|version| version.parse().ok()))
}

#[test]
fn a_made_up_position_gets_the_changes_after_it_although_the_server_has_restarted() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    let versions = write_around_a_restart(&mut cluster, id)?;
    for pair in versions.windows(2) {
        assert_eq!(version_after(&mut cluster, "COUNT 1", pair[0].midpoint(pair[1]))?, Some(pair[1]));
    }
    // No primary has had that version, so with a stamp it is a lost one.
    let skipped = versions[1].midpoint(versions[2]);
    assert_eq!(version_after(&mut cluster, "STAMPED", format!("{skipped}-0-7"))?, None);
    assert_eq!(version_after(&mut cluster, "COUNT 1", FeedId::end_of(skipped))?, None);
    Ok(())
}

fn set_clock_to(cluster: &mut Cluster, version: Version) {
    let skew = version as i64 - (liana_sim::EPOCH + cluster.world.now()) as i64;
    cluster.world.set_clock(HOME.leader, skew);
}

/// Once its clock has gone back again, a history uses its versions one after another.
fn write_through(cluster: &mut Cluster, id: Id, version: Version) -> Checked {
    set_clock_to(cluster, version - 2 * MS);
    let (mut last, _) = write(cluster, id, format!("before-{version}"), "")?;
    cluster.world.set_clock(HOME.leader, 0);
    while last <= version {
        (last, _) = write(cluster, id, format!("after-{last}"), "")?;
    }
    Ok(())
}

/// The lost history's clock was fast, so the new one comes to the same versions, and to a restart's gap among them.
#[test]
fn a_recovery_trims_every_lost_position_and_locks_no_user_out_although_the_clock_was_fast() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    write(&mut cluster, id, "kept", "")?;
    let old_disk = cluster.world.back_up(HOME.leader);
    cluster.world.set_clock(HOME.leader, FAST as i64);
    let lost = Result::<Vec<_>, _>::from_iter((0..40).map(|round| write(&mut cluster, id, round, "")))?;
    let lost = Result::<Vec<_>, _>::from_iter(lost.iter().map(|(version, _)| id_at(&mut cluster, *version)))?;
    cluster.run_for(20 * SECOND)?;
    let (last_version, last_token) = write(&mut cluster, id, "last", "")?;

    cluster.world.set_clock(HOME.leader, 0);
    cluster.world.lose_writes(HOME.leader, old_disk);
    cluster.world.start(HOME.leader)?;
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;

    for &position in lost.iter().step_by(20) {
        write_through(&mut cluster, id, position.version)?;
        assert!(is_trimmed(&mut cluster, position)?);
        assert!(is_trimmed(&mut cluster, FeedId { sequence: 0, ..position })?);
    }

    cluster.world.kill(HOME.leader);
    set_clock_to(&mut cluster, last_version);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(5 * SECOND)?;
    assert!(!is_refused(&mut cluster, id, &last_token)?);
    Ok(())
}

/// A write to another shard, over a minute later, must not fold the token's entry into a floor.
#[test]
fn the_token_of_a_lost_write_is_refused_although_the_session_wrote_elsewhere_much_later() -> Checked {
    let mut setup = single_server();
    setup.spec.shards = 2;
    let (mut cluster, id) = start_cluster(setup)?;
    let other = cluster.ids_on(SHARD + 1).next().expect("ids do not run out");
    write(&mut cluster, id, "kept", "")?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    let (_, token) = write(&mut cluster, id, "lost", "")?;
    cluster.run_for(100 * SECOND)?;
    let (_, token) = write(&mut cluster, other, "later", &token)?;
    cluster.world.kill(HOME.follower);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    assert!(is_refused(&mut cluster, other, &token)?);
    assert!(is_refused(&mut cluster, id, &token)?, "the defect: the session gets the older value");
    Ok(())
}

/// The token has no room for so many exact entries, so it folds the oldest into a floor.
#[test]
fn the_token_of_a_lost_write_is_refused_although_the_session_has_written_to_many_shards() -> Checked {
    let mut setup = single_server();
    setup.spec.shards = 32;
    let (mut cluster, id) = start_cluster(setup)?;
    write(&mut cluster, id, "kept", "")?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    let (_, mut token) = write(&mut cluster, id, "lost", "")?;
    let mut last = id;
    for shard in 1..32 {
        last = cluster.ids_on(shard).next().expect("ids do not run out");
        (_, token) = write(&mut cluster, last, "later", &token)?;
    }
    cluster.world.kill(HOME.follower);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    assert!(is_refused(&mut cluster, last, &token)?);
    assert!(is_refused(&mut cluster, id, &token)?, "the defect: the session gets the older value");
    Ok(())
}

/// The follower has no stream of the lost write's shard, so it folds that entry as it would any other.
#[test]
#[ignore = "a known issue"]
fn the_token_of_a_lost_write_is_refused_although_its_24_newest_shards_have_lost_nothing() -> Checked {
    let mut setup = single_server();
    (setup.spec.shards, setup.stream_policy) = (32, StreamPolicy::OnDemand { linger: 10_000 });
    let (mut cluster, _) = start_cluster(setup)?;
    let ids = Vec::from_iter((1..32).map(|shard| cluster.ids_on(shard).next().expect("ids do not run out")));
    write(&mut cluster, ids[0], "kept", "")?;
    cluster.run_for(SECOND)?;
    let old_disks = back_up(&cluster, &[HOME.leader]);
    let (_, lost) = write(&mut cluster, ids[0], "lost", "")?;
    cluster.world.kill(HOME.follower);
    restore_old_disks(&mut cluster, old_disks)?;
    cluster.world.start(HOME.follower)?;
    cluster.run_for(5 * SECOND)?;
    let mut token = lost.clone();
    for &other in &ids[1..] {
        (_, token) = write(&mut cluster, other, "later", &token)?;
    }
    let is_still_refused = is_refused(&mut cluster, ids[0], &token)?;
    assert!(is_refused(&mut cluster, ids[0], &lost)?);
    assert!(is_still_refused, "the defect: the session gets the older value");
    Ok(())
}

/// The follower streams only the shards that it is asked for, so it knows nothing of the token's exact entries at first.
#[test]
fn a_floor_is_refused_only_after_a_loss_although_the_follower_has_no_stream_of_its_witnesses() -> Checked {
    for (is_lost, is_cached) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut setup = single_server();
        (setup.spec.shards, setup.stream_policy) = (32, StreamPolicy::OnDemand { linger: 10_000 });
        let (mut cluster, id) = start_cluster(setup)?;
        write(&mut cluster, id, "kept", "")?;
        cluster.run_for(SECOND)?;
        let mut disks = back_up(&cluster, &[HOME.leader]);
        let mut token = String::new();
        for shard in 0..32 {
            let written = cluster.ids_on(shard).next().expect("ids do not run out");
            (_, token) = write(&mut cluster, written, "later", &token)?;
        }
        cluster.run_for(SECOND)?;
        if !is_lost {
            disks = back_up(&cluster, &[HOME.leader]);
        }
        cluster.world.kill(HOME.follower);
        restore_old_disks(&mut cluster, disks)?;
        cluster.world.start(HOME.follower)?;
        cluster.run_for(5 * SECOND)?;
        assert!(!(is_cached && is_refused(&mut cluster, id, "")?));
        assert_eq!(is_refused(&mut cluster, id, &token)?, is_lost);

        // A new exact entry for the shard does not vouch for the floor.
        let other = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
        (_, token) = write(&mut cluster, other, "after", &token)?;
        assert_eq!(is_refused(&mut cluster, id, &token)?, is_lost);
    }
    Ok(())
}

/// The position joins a new change's id to a lost change's stamp, as if a fast clock had given both the same version.
#[test]
fn a_stamp_shows_that_a_position_is_lost_after_hundreds_of_failovers() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let change = |cluster: &mut Cluster, data: &str| -> Checked<String> {
        let (version, _) = write(cluster, id, data, "")?;
        Ok(text(&send(cluster, &format!("XINFO POSITION changes:{SHARD} {version}"))?))
    };
    let is_trimmed = |cluster: &mut Cluster, position: &str| -> Checked<bool> {
        let reply = send(cluster, &format!("XREAD STAMPED COUNT 1 STREAMS changes:{SHARD} {position}"))?;
        assert!(matches!(reply.code(), None | Some("TRIMMED")), "{reply:?}");
        Ok(reply.code().is_some())
    };
    let fail_over = |cluster: &mut Cluster, terms: u64| -> Checked {
        let first = term(cluster).expect("the shard has a primary");
        for _ in 0..terms {
            cluster.world.isolate(&[HOME.leader]);
            cluster.run_for(4 * SECOND)?;
            cluster.world.reconnect_all();
            cluster.run_for(6 * SECOND)?;
        }
        assert!(term(cluster) >= Some(first + terms));
        Ok(())
    };
    let old_disks = back_up(&cluster, &[HOME.leader, NEAR.leader, FAR.leader]);
    let lost = change(&mut cluster, "lost")?;
    [HOME, NEAR, FAR].iter().for_each(|region| cluster.world.kill(region.follower));
    restore_old_disks(&mut cluster, old_disks)?;
    restart_followers(&mut cluster)?;
    cluster.run_for(10 * SECOND)?;
    fail_over(&mut cluster, 1)?;
    let valid = change(&mut cluster, "new")?;
    let [(position, _), (_, stamp)] =
        [&valid, &lost].map(|text| text.rsplit_once('-').expect("it has a stamp"));
    let lost = format!("{position}-{stamp}");
    assert!(is_trimmed(&mut cluster, &lost)?);

    let new = FeedId::parse(position.as_bytes(), 0).expect("it is an id");
    let new = id_at(&mut cluster, new.version)?;

    fail_over(&mut cluster, 260)?;
    assert!(!self::is_trimmed(&mut cluster, new)?);
    assert!(self::is_trimmed(&mut cluster, FeedId::first_of(new.version, stamp.parse().ok()))?);
    assert!(!is_trimmed(&mut cluster, &valid)?);
    assert!(is_trimmed(&mut cluster, &lost)?, "the defect: the lost position passes");
    Ok(())
}

/// Old entries stay exact, so they are checked against every later term and history.
#[test]
fn an_old_entry_refuses_no_read_after_failovers_in_a_cut_off_region_or_after_a_recovery() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    let other = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
    let (_, mut token) = write(&mut cluster, id, "old", "")?;
    let first = token.clone();
    for round in 0..270 {
        let leader = [HOME.leader, NEAR.leader, FAR.leader][round % 3];
        cluster.world.kill(leader);
        cluster.run_for(4 * SECOND)?;
        cluster.world.start(leader)?;
        cluster.run_for(4 * SECOND)?;
        if round % 10 == 0 {
            let elsewhere = cluster.ids_on(SHARD + 1).next().expect("ids do not run out");
            (_, token) = write(&mut cluster, elsewhere, round, &token)?;
            assert!(!is_refused(&mut cluster, id, &token)? && token.len() <= 1024);
        }
    }
    (_, token) = write(&mut cluster, other, "new", &format!("{token}.{first}"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&[HOME.leader, HOME.follower]);
    cluster.run_for(10 * SECOND)?;
    assert!(!is_refused(&mut cluster, id, &token)?);

    let mut setup = single_server();
    setup.spec.shards = 2;
    let (mut cluster, id) = start_cluster(setup)?;
    let other = cluster.ids_on(SHARD + 1).next().expect("ids do not run out");
    write(&mut cluster, id, "kept", "")?;
    let old_disk = cluster.world.back_up(HOME.leader);
    let (_, token) = write(&mut cluster, id, "lost", "")?;
    cluster.run_for(100 * SECOND)?;
    let (_, token) = write(&mut cluster, other, "later", &token)?;
    cluster.world.lose_writes(HOME.leader, old_disk);
    cluster.world.start(HOME.leader)?;
    restart_followers(&mut cluster)?;
    assert_refuses(&mut cluster, id)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;
    assert!(!is_refused(&mut cluster, id, &token)?);
    let (_, token) = write(&mut cluster, other, "after", &token)?;
    assert!(!is_refused(&mut cluster, id, &token)? && !is_refused(&mut cluster, other, &token)?);
    Ok(())
}
