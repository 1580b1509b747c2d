//! Measures how long a follower takes to recover from each kind of fault. It uses virtual time, so a busy
//! machine cannot disturb the figures.
//!
//! Three regions are 100 ms apart. From the moment of the fault, or of its end, a client in the last region
//! sends a read and a write every 50 ms, each on a new connection.

use liana_follower::StreamPolicy;
use liana_model::cluster::Survive;
use liana_model::command::{ObjectEdit, Operation};
use liana_model::{Id, Key, NodeId};
use liana_sim::clients::{Read, Reply};
use liana_sim::world::{Setup, World};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

const RUNS: u64 = 30;
const PRIMARY: NodeId = 0;
const MIDDLE_LEADER: NodeId = 2;
const MIDDLE_FOLLOWER: NodeId = 3;
const LEADER: NodeId = 4;
const FOLLOWER: NodeId = 5;

type Fault = fn(&mut Cluster) -> Checked;

const FAULTS: [(&str, Fault); 8] = [
    ("its leader is killed", |cluster| inject(cluster, |world| world.kill(LEADER))),
    ("its leader is paused", |cluster| inject(cluster, |world| world.pause(LEADER))),
    ("no leader reaches its leader", |cluster| {
        inject(cluster, |world| world.block_packets(&[PRIMARY, MIDDLE_LEADER], &[LEADER]))
    }),
    ("the primary is killed", |cluster| inject(cluster, |world| world.kill(PRIMARY))),
    ("the primary is paused", |cluster| inject(cluster, |world| world.pause(PRIMARY))),
    ("a partition of 20 s heals", |cluster| heal_after(cluster, |world| world.isolate(&[LEADER, FOLLOWER]))),
    ("the same, but not for its leader", |cluster| {
        heal_after(cluster, |world| world.isolate(&[LEADER, FOLLOWER]))?;
        inject(cluster, |world| world.block_packets(&[PRIMARY, MIDDLE_LEADER], &[LEADER]))
    }),
    ("its region restarts after 20 s", |cluster| {
        heal_after(cluster, |world| [LEADER, FOLLOWER].into_iter().for_each(|node| world.kill(node)))
    }),
];

fn main() {
    println!("{:34}{:26}{:24}a write is acknowledged", "ms, median and worst", "", "a read is fresh");
    for (name, fault) in FAULTS {
        for stream_policy in [StreamPolicy::AllShards, StreamPolicy::AllShardsLazyConnections] {
            let runs =
                (0..RUNS).map(|seed| measure(fault, stream_policy, seed).expect("no promise is broken"));
            let (reads, writes): (Vec<_>, Vec<_>) = runs.unzip();
            println!("{name:34}{:26}{:24}{}", format!("{stream_policy:?}"), summary(reads), summary(writes));
        }
    }
}

fn inject(cluster: &mut Cluster, fault: impl Fn(&mut World)) -> Checked {
    fault(&mut cluster.world);
    Ok(())
}

fn heal_after(cluster: &mut Cluster, fault: impl Fn(&mut World)) -> Checked {
    fault(&mut cluster.world);
    cluster.run_for(20 * SECOND)?;
    cluster.world.heal()
}

/// How long until a read shows something that another region wrote after the fault, and until a write is acknowledged.
fn measure(fault: Fault, stream_policy: StreamPolicy, seed: u64) -> Checked<(Micros, Micros)> {
    let mut setup = Setup { stream_policy, ..Setup::standard(3, Survive::Region) };
    setup.spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = 100.0);
    let mut cluster = Cluster::new(World::new(setup, seed));
    cluster.boot()?;
    // The follower is restarted to drop the connections to other regions that it made while the cluster was
    // starting. A real follower with `StreamPolicy::AllShardsLazyConnections` closes those itself, but the simulated transport
    // does not.
    cluster.world.kill(FOLLOWER);
    cluster.world.start(FOLLOWER)?;
    cluster.run_for(6 * SECOND + seed * 37 * MS)?;
    let [theirs, ours] = [0, 1].map(|place| cluster.ids_on(0).nth(place).expect("ids do not run out"));
    fault(&mut cluster)?;

    let began = cluster.world.now();
    let mut command_ids = [Vec::new(), Vec::new()];
    let mut times = [None; 2];
    for step in 0..1000 {
        if step % 5 == 0 {
            put(&mut cluster, MIDDLE_FOLLOWER, theirs, step);
            let reader = cluster.connect(FOLLOWER);
            let read = cluster.send_read(reader, Read::whole(Key::object(theirs)));
            command_ids[0].push(cluster.keep_reply(read));
            command_ids[1].push(put(&mut cluster, FOLLOWER, ours, step));
        }
        cluster.run_for(10 * MS)?;
        for (time, command_ids) in times.iter_mut().zip(&command_ids) {
            if command_ids
                .iter()
                .any(|command_id| matches!(cluster.clients.kept_replies[command_id], Some(Reply::Array(_))))
            {
                time.get_or_insert(cluster.world.now() - began);
            }
        }
        if let [Some(read), Some(write)] = times {
            return Ok((read, write));
        }
    }
    panic!("the follower did not recover in ten seconds")
}

fn put(cluster: &mut Cluster, follower: NodeId, id: Id, step: u64) -> u64 {
    let edit = ObjectEdit::Put { kind: "post".into(), data: format!("{id} {step}").into(), keep_type: false };
    let write = cluster.model.registry.register(Operation::Object { id, if_version: None, edit }, false);
    let client = cluster.connect(follower);
    let command_id = cluster.send_write(client, write.expect("the write is new"), None);
    cluster.keep_reply(command_id)
}

fn summary(mut times: Vec<Micros>) -> String {
    times.sort_unstable();
    format!("{:5} {:5}", times[times.len() / 2] / MS, times[times.len() - 1] / MS)
}
