//! One wrong clock is outvoted by the others.

use liana_model::Key;
use liana_sim::clients::{Options, Read};
use liana_sim::{Checked, Cluster, EPOCH, SECOND, YEAR};

use crate::fixtures::*;

fn get_within(id: u64, max_age: u64) -> Read {
    Read { options: Options { max_age: Some(max_age), ..Options::default() }, ..get(id) }
}

/// Writes through the home region, and returns how far the write's version is from the true time.
fn error_of_a_new_version(cluster: &mut Cluster, id: u64, data: &str) -> Checked<u64> {
    save(cluster, HOME.follower, put(id, data))?;
    Ok(cluster.model.items.latest(Key::object(id)).version.abs_diff(EPOCH + cluster.world.now()))
}

#[test]
fn a_primary_whose_clock_jumps_gives_the_very_next_write_the_true_time() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    for (skew, data) in [(YEAR as i64, "ahead"), (-(YEAR as i64), "behind"), (0, "right")] {
        cluster.run_for(2 * SECOND)?;
        cluster.world.set_clock(HOME.leader, skew);
        assert!(error_of_a_new_version(&mut cluster, id, data)? < SECOND);
    }
    Ok(())
}

#[test]
fn a_voter_that_starts_with_a_wrong_clock_has_corrected_it_before_it_is_the_primary() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.kill(HOME.leader);
    cluster.world.set_clock(HOME.leader, YEAR as i64);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(SECOND)?;
    cluster.await_healthy()?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
    assert!(error_of_a_new_version(&mut cluster, id, "new")? < SECOND);
    Ok(())
}

/// By its own clock, the follower would find any copy fresh enough if that clock is behind, and none if it is ahead.
#[test]
fn a_follower_with_a_wrong_clock_judges_maxage_by_the_true_time() -> Checked {
    for skew in [YEAR as i64, -(YEAR as i64)] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        let within = |max_age| get_within(id, max_age);
        save(&mut cluster, FAR.follower, put(id, "old"))?;
        cluster.world.set_clock(FAR.follower, skew);
        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        cluster.run_for(10 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, within(60_000))?), "old");
        assert_eq!(data_or_error(cluster.read(FAR.follower, within(2000))?), "UNAVAILABLE");
    }
    Ok(())
}

/// Caches an object at [`FAR`], cuts that follower off, and then changes the object.
fn miss_a_write(cluster: &mut Cluster, id: u64) -> Checked {
    save(cluster, FAR.follower, put(id, "old"))?;
    cluster.read(FAR.follower, get(id))?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[FAR.follower]);
    save(cluster, HOME.follower, put(id, "new"))
}

#[test]
fn a_follower_whose_slow_clock_was_outvoted_keeps_the_true_time_however_long_it_is_cut_off() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.world.set_clock(FAR.follower, -3600 * SECOND as i64);
    miss_a_write(&mut cluster, id)?;
    cluster.run_for(200 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_within(id, 199_000))?), "UNAVAILABLE");
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_within(id, 210_000))?), "old");
    Ok(())
}

#[test]
fn a_follower_whose_steady_clock_was_stopped_judges_maxage_by_its_wall_clock() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    miss_a_write(&mut cluster, id)?;
    cluster.world.pause(FAR.follower);
    cluster.run_for(60 * SECOND)?;
    cluster.world.stop_steady_clock(FAR.follower, 60 * SECOND);
    cluster.world.resume(FAR.follower);
    for _ in 0..3 {
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_within(id, 50_000))?), "UNAVAILABLE");
    }
    Ok(())
}
