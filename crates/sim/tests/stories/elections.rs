use liana_sim::{Checked, MS, SECOND};

use crate::cast::*;

#[test]
fn a_leader_that_can_speak_but_not_hear_is_soon_replaced_and_later_gets_its_shard_back() -> Checked {
    for phase in 0..10 {
        let (mut cluster, _) = begin(three_regions())?;
        cluster.run_for(phase * 100 * MS)?;
        let others = cluster.world.others(&HOME.nodes());
        cluster.world.cut(&others, &HOME.nodes());
        cluster.run_for(3 * SECOND)?;
        assert_eq!(cluster.world.leader_of(SHARD), Some(NEAR.leader), "in phase {phase}");

        cluster.world.heal()?;
        cluster.await_well()?;
        assert_eq!(cluster.world.leader_of(SHARD), Some(HOME.leader));
    }
    Ok(())
}

/// Home's timeout is the shortest, so if it starts late by just the difference, two stand at once.
#[test]
fn recovering_voters_do_not_split_the_vote_whenever_they_start() -> Checked {
    for lateness in (300..700).step_by(5) {
        let (mut cluster, _) = begin(three_regions())?;
        [HOME, NEAR, FAR].into_iter().for_each(|region| cluster.world.kill(region.leader));
        cluster.world.start(NEAR.leader)?;
        cluster.world.start(FAR.leader)?;
        cluster.run_for(lateness * MS)?;
        cluster.world.start(HOME.leader)?;
        cluster.run_for(1700 * MS)?;
        assert!(cluster.world.leader_of(SHARD).is_some(), "home started {lateness} ms late");
    }
    Ok(())
}

#[test]
fn writes_resume_within_five_seconds_though_every_round_trip_takes_600_ms() -> Checked {
    for phase in 0..6 {
        let mut plan = three_regions();
        plan.spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = 600.0);
        let (mut cluster, id) = begin(plan)?;
        cluster.run_for(SECOND + phase * 50 * MS)?;
        cluster.world.isolate(&HOME.nodes());
        let lost_at = cluster.world.now();
        cluster.run_for(3 * SECOND)?;
        save(&mut cluster, FAR.follower, put(id, "after"))?;
        assert!(cluster.world.now() - lost_at < 5 * SECOND, "in phase {phase}");
    }
    Ok(())
}
