//! A write to a shard that has no stream is dated by wall clocks, and a wrong one must not keep it from being made.

use liana_follower::StreamPolicy;
use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::{NodeId, ShardId};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::fixtures::*;

const MINUTES: i64 = 300 * SECOND as i64;
const DAY: i64 = 86_400 * SECOND as i64;

/// Writes to the next shard that the follower has not used. Only a write that meets a step of its clock may need a retry.
fn write_to_new_shard(cluster: &mut Cluster, follower: NodeId, last: &mut ShardId, tries: usize) -> Checked {
    *last += 1;
    let id = cluster.ids_on(*last).next().expect("ids do not run out");
    for _ in 0..tries {
        let operation = put(id, cluster.world.now());
        let write = cluster.model.registry.register(operation, false).expect("the write is new");
        let reply = cluster.call(follower, |cluster, client| cluster.send_write(client, write, None))?;
        if reply.code().is_none() {
            return Ok(());
        }
    }
    panic!("the write to shard {last} was refused {tries} times");
}

#[test]
fn a_wrong_clock_refuses_no_retry_of_a_write_to_a_shard_without_a_stream() -> Checked {
    // A leader's clock outvotes one follower's, and not two.
    for followers in [1, 2] {
        let cases: [&[NodeId]; 3] = [&[0], &[1], &Vec::from_iter(0..=followers as NodeId)];
        for (wrong, skew) in
            cases.into_iter().flat_map(|it| [MINUTES, -MINUTES, DAY, -DAY].map(|skew| (it, skew)))
        {
            println!("{followers} followers, and the clocks of {wrong:?} are {skew} us ahead");
            let mut setup = Setup::standard(1, Survive::Nothing);
            setup.spec =
                ClusterSpec { shards: 16, ..ClusterSpec::uniform(1, 1, followers, Survive::Nothing) };
            setup.stream_policy = StreamPolicy::OnDemand { linger: 10_000 };
            let (mut cluster, _) = start_cluster(setup)?;
            cluster.clients.allow_failures();
            let (follower, mut last) = (1, 0);
            for skew in [skew, 0] {
                wrong.iter().for_each(|&node| cluster.world.set_clock(node, skew));
                for is_restarted in [false, true] {
                    if is_restarted {
                        cluster.world.kill(follower);
                        cluster.world.start(follower)?;
                    }
                    write_to_new_shard(&mut cluster, follower, &mut last, 2)?;
                    cluster.run_for(30 * SECOND)?;
                    write_to_new_shard(&mut cluster, follower, &mut last, 1)?;
                }
                // These shards have been written under this clock, and have no stream again.
                cluster.run_for(30 * SECOND)?;
                write_to_new_shard(&mut cluster, follower, &mut 0, 1)?;
            }
        }
    }
    Ok(())
}
