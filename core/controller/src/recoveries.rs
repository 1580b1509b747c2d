//! Records in the config which shards [have been recovered](liana_model::cluster::RecoveredShards).

use std::collections::BTreeMap;

use liana_model::cluster::Topology;

use crate::controller::Change;
use crate::observations::{Observations, leaders};

pub fn next(config: &Topology, seen: &Observations) -> Option<Change> {
    let mut histories = BTreeMap::new();
    for answer in seen.answers() {
        let positions = answer.details.iter().flat_map(|details| &details.positions);
        let news = positions.filter(|&&(shard, position)| {
            config.lacks_recovery(shard, position.history)
                && answer.primaries.iter().any(|it| it.shard == shard)
        });
        histories.extend(news.map(|&(shard, position)| (shard, position.history)));
    }
    if histories.is_empty() {
        return None;
    }
    let unheard = leaders(config).filter(|&leader| seen.answer(leader).is_none()).collect();
    config.with_recoveries(&histories, unheard).map(Change::step)
}
