//! Pipelines in which nearly every write follows a block, which the seeds' traffic seldom has. The model checks each reply.

use liana_follower::StreamPolicy;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, mix64};
use liana_sim::clients::{FRIEND, LIKES};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, far_apart};
use crate::fixtures::*;
use crate::pipelines::{link, merge};

/// Draws the writes of [`run_crowded_pipelines`], which all name the same few objects and links.
struct Crowd {
    ids: Vec<Id>,
    draws: u64,
}

impl Crowd {
    fn draw(&mut self, choices: usize) -> usize {
        self.draws += 1;
        (mix64(self.draws) % choices as u64) as usize
    }

    fn id(&mut self) -> Id {
        let index = self.draw(self.ids.len());
        self.ids[index]
    }

    fn plain_write(&mut self) -> Operation {
        let (id1, id2, unique) = (self.id(), self.id(), self.draws);
        match self.draw(8) {
            0..4 => put(id1, format!(r#"{{"put":{unique}}}"#)),
            4 | 5 => link(id1, id2, format!("{unique:300}")),
            6 => Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Retype(LIKES) },
            _ => Operation::Link { id1, kind: FRIEND, id2, edit: LinkEdit::Delete },
        }
    }

    fn write(&mut self) -> Operation {
        let (id, unique) = (self.id(), self.draws);
        match self.draw(40) {
            0 => merge(id, unique),
            1 => block([put(self.id(), format!(r#"{{"first":{unique}}}"#)), merge(id, unique)]),
            2 => Operation::Purge(PurgeTarget { id, kind: Some(FRIEND.id) }),
            3 => Operation::Object { id, if_version: Some(unique), edit: ObjectEdit::Delete },
            4..20 => {
                block([put(id, format!(r#"{{"block":{unique}}}"#)), self.plain_write(), self.plain_write()])
            }
            _ => self.plain_write(),
        }
    }
}

/// Each pipeline has new writes and retries, and meets a fault at some stage of its journey.
fn run_crowded_pipelines(seed: u64) -> Checked {
    let mut crowd = Crowd { ids: Vec::new(), draws: seed << 32 };
    let mut setup = if crowd.draw(2) == 0 { far_apart() } else { three_regions() };
    (setup.workers, setup.spec.shards) = (3, 6);
    if crowd.draw(2) == 0 {
        setup.stream_policy = StreamPolicy::OnDemand { linger: 10_000 };
    }
    let mut cluster = Cluster::ready(setup)?;
    crowd.ids = (0..6).map(|shard| cluster.ids_on(shard).next().unwrap()).collect();
    cluster.clients.allow_failures();
    let mut keyed: Vec<usize> = Vec::new();
    for _ in 0..8 {
        let mut writes = Vec::new();
        for _ in 0..30 {
            if crowd.draw(3) == 0 && !keyed.is_empty() {
                writes.push(keyed[keyed.len() - 1 - crowd.draw(keyed.len().min(30))]);
                continue;
            }
            let once = crowd.draw(3) > 0;
            let write = cluster.model.registry.register(crowd.write(), once);
            writes.extend(write);
            keyed.extend(write.filter(|_| once));
        }
        let client = cluster.connect(FAR.follower);
        let fault_before = crowd.draw(writes.len());
        let leader = [HOME, NEAR, FAR][crowd.draw(3)].leader;
        for (index, write) in writes.into_iter().enumerate() {
            if index == fault_before {
                match crowd.draw(7) {
                    0 => cluster.world.cut_power(leader),
                    1 => cluster.world.begin_shutdown(leader),
                    2 => cluster.world.break_all_connections(leader),
                    3 => cluster.world.break_some_connections(FAR.follower),
                    4 => cluster.world.block_packets(&[leader], &[HOME.leader, NEAR.leader]),
                    5 => cluster.world.pause(leader),
                    _ => {}
                }
            }
            cluster.send_write(client, write, None);
            cluster.run_for([0, 0, 0, 5, 30, 200][crowd.draw(6)] * MS)?;
        }
        cluster.run_for(6 * SECOND)?;
        cluster.world.heal()?;
        cluster.run_for(6 * SECOND)?;
    }
    cluster.await_purges()?;
    cluster.run_for(5 * SECOND)?;
    cluster.audit()
}

#[test]
fn crowded_pipelines_keep_their_order_through_faults_and_retries() {
    for seed in 0..12 {
        run_crowded_pipelines(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
    }
}
