//! A run in which a fault strikes while a throttled connection has a deep pipeline of writes. Most of them are then held
//! in their follower, which the small objects of the other runs never cause.

use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::command::{ObjectEdit, Operation};
use liana_model::{Id, NodeId};

use super::state::Scenario;
use super::{failover, random_faults, setup};
use crate::cluster::{Cluster, REPLY_TIMEOUT};
use crate::random::Random;
use crate::time::MS;
use crate::violation::Checked;
use crate::world::Setup;

/// A log entry refuses its third merge into an object of this size.
const LARGE_OBJECT: usize = 300_000;
/// The other traffic names only lower ids.
const FIRST_UNUSED_ID: Id = 10_000;

/// The large objects make a snapshot a hundred times the usual size, which the lowest rate cannot send in time.
pub fn setup(random: &mut Random) -> Setup {
    let mut setup = setup::draw(random, setup::spec);
    setup.leader.store.snapshot_bytes_per_second = 32 << 20;
    setup
}

pub fn run(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.load(&mut scenario.cluster);
    scenario.run_without_faults()?;

    let follower = scenario.random.pick(&scenario.cluster.world.tier(Role::Follower));
    let client = throttled_connection(follower, &mut scenario.cluster)?;
    scenario.traffic.send_deep_pipeline(follower, client, &mut scenario.cluster);
    let delay = scenario.random.in_range(..300 * MS);
    scenario.run_for(delay)?;
    match scenario.random.in_range(..3) {
        0 => failover::run(scenario),
        1 => random_faults::run(scenario),
        _ => {
            scenario.cluster.world.break_all_connections(follower);
            scenario.run_for(REPLY_TIMEOUT)
        }
    }?;

    scenario.heal_and_check()?;
    scenario.check_final_state()
}

/// Opens a connection, and has every shard refuse some of its writes as too costly.
fn throttled_connection(follower: NodeId, cluster: &mut Cluster) -> Checked<ClientId> {
    cluster.clients.allow_failures();
    // The model does not know what a costly entry does to the blocks in it.
    cluster.run_until(REPLY_TIMEOUT, |cluster| cluster.clients.is_idle())?;
    let client = cluster.connect(follower);
    for shard in 0..cluster.world.topology().catalog_shard() {
        let id = cluster.ids_on(shard).find(|&id| id >= FIRST_UNUSED_ID).expect("ids do not run out");
        let data = format!(r#"{{"pad":"{}"}}"#, "x".repeat(LARGE_OBJECT)).into();
        let put = ObjectEdit::Put { kind: "post".into(), data, keep_type: false };
        let merges = (0..4).map(|n| ObjectEdit::Merge(format!(r#"{{"{n}":1}}"#).into()));
        for edit in [put].into_iter().chain(merges) {
            let write =
                cluster.model.registry.register(Operation::Object { id, if_version: None, edit }, false);
            cluster.send_write(client, write.expect("the write is new"), None);
        }
    }
    cluster.run_until(REPLY_TIMEOUT, |cluster| cluster.clients.is_idle())?;
    Ok(client)
}
