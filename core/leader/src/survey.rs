//! One worker's part of the answer to the controller's survey.

use std::collections::BTreeMap;

use liana_model::cluster::Arrival;
use liana_model::{Now, ShardId};
use liana_protocol::peer::{Health, PrimaryState, ReplicaLoad, SurveyAnswer, SurveyDetails};
use liana_store::{Replica, Store};

/// What only the driver can know of a leader's disk.
#[derive(Debug, Default)]
pub struct DiskUsage {
    /// An estimate of each replica's bytes.
    pub sizes: BTreeMap<ShardId, u64>,
}

/// `misses` counts those of each shard, and is given if the loads are wanted.
pub fn part_of(store: &Store, disk: &DiskUsage, misses: Option<&[u64]>, now: Now) -> SurveyAnswer {
    let state = |replica: &Replica| {
        let (shard, members) = (replica.shard(), replica.members());
        let arrival = Arrival { entry: replica.applied(), version: replica.watermark().version };
        let has_arrived = members.arrived && store.topology().placement(shard).is_moving();
        PrimaryState { shard, arrival: has_arrived.then_some((members.epoch, arrival)) }
    };
    let load = |shard: ShardId| {
        let bytes = disk.sizes.get(&shard).copied().unwrap_or(0);
        Some(ReplicaLoad { shard, bytes, misses: misses?[usize::from(shard)] })
    };
    let is_full = store.replicas().any(Replica::lacks_room_for_snapshot);
    SurveyAnswer {
        is_read_only: !store.is_writable() || store.disk_hangs(),
        room: if is_full { Some(0) } else { store.room() },
        primaries: store.replicas().filter(|replica| has_majority(replica, now)).map(state).collect(),
        loads: store.replicas().map(Replica::shard).map_while(load).collect(),
        details: Some(details(store, now)),
        ..SurveyAnswer::default()
    }
}

fn details(store: &Store, now: Now) -> SurveyDetails {
    let config = store.topology();
    let mut details = SurveyDetails { epoch: config.epoch(), ..SurveyDetails::default() };
    if config.absentees_in_transit().next().is_some() {
        let sound = store.replicas().filter(|it| it.applied().index > 0 && it.loss(now).is_none());
        details.positions.extend(sound.map(|replica| (replica.shard(), replica.position())));
        let voters = store.replicas().filter(|it| it.is_primary()).flat_map(|it| it.members().all_voters());
        details.muted_voters.extend(voters.filter(|&voter| config.is_muted(voter)));
    } else {
        let is_news =
            |it: &&Replica| config.lacks_recovery(it.shard(), it.history()) && has_majority(it, now);
        details.positions.extend(store.replicas().filter(is_news).map(|it| (it.shard(), it.position())));
    }
    details
}

/// Whether the replica is a primary that can commit.
pub fn has_majority(replica: &Replica, now: Now) -> bool {
    replica.is_primary() && replica.health(now) == Health::Current
}
