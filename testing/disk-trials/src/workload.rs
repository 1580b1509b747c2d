//! The workload. It creates, overwrites and deletes objects, and writes short and long lists of links with
//! inverses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use redis::{Cmd, cmd, from_redis_value};

use crate::client::{Client, is_refusal};
use crate::cluster::Cluster;
use crate::ledger::{Id, Item, Ledger, Register, State, Value, Version};
use crate::trial::{FailureKind, TrialResult};

const FORWARD: &str = "follows";
const INVERSE: &str = "fans";

// Each writer has its own range of ids. These are the numbers of ids that it uses for each purpose.
const OBJECTS: Id = 1200;
const SHORT_LISTS: Id = 60;
const LONG_LISTS: Id = 3;
const SHORT_LIST_TARGETS: Id = 12;
const LONG_LIST_TARGETS: Id = 700;
pub const IDS_PER_WRITER: Id = 2000;
/// The objects that make a deep trial's store large enough for its write buffers to grow.
pub const BALLAST: Range<Id> = 1960..IDS_PER_WRITER;
const BALLAST_BYTES: usize = 256 << 10;

pub struct Write {
    pub command: Cmd,
    /// The registers that the write changes: one for an object, or a link followed by its inverse.
    pub registers: Vec<Register>,
    pub state: State,
}

/// Draws random writes within one range of ids.
pub struct Writer {
    pub rng: SmallRng,
    pub first_id: Id,
}

impl Writer {
    /// Draws up to `count` writes. No two of them change the same register, so they may take effect in any
    /// order.
    pub fn batch(&mut self, count: usize) -> Vec<Write> {
        let mut touched = BTreeSet::new();
        (0..count).map(|_| self.any()).filter(|write| touched.insert(write.registers[0])).collect()
    }

    /// Overwrites one of a few objects with data that does not compress, to fill RocksDB's write buffers.
    pub fn large(&mut self, bytes: usize) -> Write {
        let id = self.id_below(8);
        self.put(id, bytes)
    }

    fn any(&mut self) -> Write {
        let object = self.id_below(OBJECTS);
        let length = self.rng.random_range(0..400);
        let short = self.id_below(SHORT_LISTS);
        let long = self.id_below(LONG_LISTS);
        let short_target = self.id_below(SHORT_LIST_TARGETS) + SHORT_LISTS;
        let long_target = self.id_below(LONG_LIST_TARGETS) + SHORT_LISTS;
        match self.rng.random_range(0..100) {
            0..40 => self.put(object, length),
            40..42 => self.put(object, 30 * length),
            42..50 => self.write(cmd("OBJ.DEL").arg(object), vec![(Item::Object(object), 0)], None),
            50..60 => self.link(short, short_target, length / 8),
            60..63 => self.unlink(short, short_target),
            63..95 => self.link(long, long_target, length / 8),
            _ => self.unlink(long, long_target),
        }
    }

    fn put(&mut self, id: Id, bytes: usize) -> Write {
        let data = self.data(bytes);
        self.write(
            cmd("OBJ.PUT").arg((id, "thing", &data)),
            vec![(Item::Object(id), 0)],
            Some(Value::new(0, &data)),
        )
    }

    fn link(&mut self, id1: Id, id2: Id, bytes: usize) -> Write {
        let time = self.rng.random_range(0..100_000);
        let data = self.data(bytes);
        let mut command = cmd("LINK.ADD");
        command.arg((id1, FORWARD, id2, "TIME", time, "DATA", &data));
        self.write(&mut command, both_sides(id1, id2), Some(Value::new(time, &data)))
    }

    fn unlink(&mut self, id1: Id, id2: Id) -> Write {
        self.write(cmd("LINK.DEL").arg((id1, FORWARD, id2)), both_sides(id1, id2), None)
    }

    fn write(&mut self, command: &mut Cmd, registers: Vec<Register>, state: State) -> Write {
        Write { command: command.arg(("ONCE", self.rng.next_u64())).take(), registers, state }
    }

    fn id_below(&mut self, count: Id) -> Id {
        self.first_id + self.rng.random_range(0..count)
    }

    fn data(&mut self, bytes: usize) -> Vec<u8> {
        let mut data = vec![0; bytes];
        self.rng.fill_bytes(&mut data);
        data
    }
}

fn both_sides(id1: Id, id2: Id) -> Vec<Register> {
    vec![(Item::List(id1, FORWARD), id2), (Item::List(id2, INVERSE), id1)]
}

/// The register of a link's inverse. An object has none.
pub fn inverse_of(register: Register) -> Option<Register> {
    let (Item::List(id1, kind), id2) = register else { return None };
    Some((Item::List(id2, if kind == FORWARD { INVERSE } else { FORWARD }), id1))
}

pub fn define_types(cluster: &Cluster) -> TrialResult {
    retry_until_acknowledged(cluster, &[&cmd("LINK.DEFINE").arg((FORWARD, "INVERSE", INVERSE)).take()])
        .map(drop)
}

/// Retries the commands until each has been acknowledged or a shard is lost, and returns the replies.
fn retry_until_acknowledged(cluster: &Cluster, commands: &[&Cmd]) -> TrialResult<Vec<redis::Value>> {
    let mut client = cluster.client();
    let mut replies = BTreeMap::new();
    let mut last_error = String::new();
    let attempt = || {
        let open: Vec<_> = (0..commands.len()).filter(|index| !replies.contains_key(index)).collect();
        for (&index, reply) in open.iter().zip(client.pipeline(open.iter().map(|&index| commands[index]))) {
            match reply {
                Ok(value) => _ = replies.insert(index, value),
                Err(error) if error.contains("is lost") && !cluster.status()?.lost_shards().is_empty() => {
                    return Err(FailureKind::ShardLost.because(error));
                }
                Err(error) if is_refusal(&error) => last_error = error,
                Err(error) => return Err(FailureKind::WrongAnswer.because(format!("a write got {error}"))),
            }
        }
        Ok(replies.len() == commands.len())
    };
    if !cluster.trial.wait_until(attempt)? {
        return Err(FailureKind::NotHealed.because(format!("writes are refused: {last_error}")));
    }
    Ok(replies.into_values().collect())
}

/// Sends one writer's writes to a cluster that should accept all of them, and records them in a ledger.
pub struct Loader {
    pub writer: Writer,
    pub ledger: Ledger,
    /// The shard of each of the writer's ids.
    shards: Vec<u16>,
}

impl Loader {
    pub fn new(cluster: &Cluster, rng: SmallRng) -> TrialResult<Loader> {
        define_types(cluster)?;
        let shards = locate(&mut cluster.client())?;
        Ok(Loader { writer: Writer { rng, first_id: 0 }, ledger: Ledger::default(), shards })
    }

    pub fn shard_of(&self, id: Id) -> u16 {
        self.shards[id as usize]
    }

    /// Allows each item of the shard to lose its writes above the version that `kept` returns for the item.
    pub fn allow_loss(&mut self, shard: u16, kept: impl Fn(Item) -> Version) {
        self.ledger.allow_loss(|item| {
            if self.shards[item.id() as usize] == shard { Some(kept(item)) } else { None }
        });
    }

    pub fn write_some(&mut self, cluster: &Cluster, count: usize) -> TrialResult {
        let writes = self.writer.batch(count);
        self.save(cluster, writes)
    }

    pub fn write_megabytes(&mut self, cluster: &Cluster, count: usize) -> TrialResult {
        (0..count).try_for_each(|_| {
            let write = self.writer.large(1 << 20);
            self.save(cluster, vec![write])
        })
    }

    /// Does nothing unless the trial is deep.
    pub fn deepen(&mut self, cluster: &Cluster) -> TrialResult {
        if !cluster.trial.is_deep {
            return Ok(());
        }
        for ids in Vec::from_iter(BALLAST).chunks(4) {
            let writes = ids.iter().map(|&id| self.writer.put(id, BALLAST_BYTES)).collect();
            self.save(cluster, writes)?;
        }
        let has_grown = cluster.trial.wait_until(|| Ok(cluster.has_grown()?))?;
        has_grown.then_some(()).ok_or_else(|| FailureKind::Setup.because("the write buffers have not grown"))
    }

    /// Sends and records the writes. A reply does not give the version of a link's inverse. A marker object
    /// is therefore written to each shard afterwards, and its version is an upper bound for all earlier
    /// writes to that shard.
    fn save(&mut self, cluster: &Cluster, writes: Vec<Write>) -> TrialResult {
        let markers: Vec<_> =
            (0..cluster.deployment.shards()).map(|shard| self.writer.put(self.marker_of(shard), 8)).collect();
        for write in writes.iter().chain(&markers) {
            write
                .registers
                .iter()
                .for_each(|&register| self.ledger.record_unacknowledged(register, write.state));
        }
        let mut versions = versions_of(cluster, &writes)?;
        let bounds = versions_of(cluster, &markers)?;
        versions.extend(&bounds);
        for (write, version) in writes.iter().chain(&markers).zip(versions) {
            self.ledger.record_acknowledged(write.registers[0], version, write.state);
            if let Some(&inverse) = write.registers.get(1) {
                let bound = bounds[usize::from(self.shard_of(inverse.0.id()))];
                self.ledger.record_acknowledged(inverse, bound, write.state);
            }
        }
        Ok(())
    }

    fn marker_of(&self, shard: u16) -> Id {
        (OBJECTS..IDS_PER_WRITER).find(|&id| self.shard_of(id) == shard).expect("every shard has many ids")
    }
}

/// Sends the writes, and returns the version that each write gave to its object or list.
fn versions_of(cluster: &Cluster, writes: &[Write]) -> TrialResult<Vec<Version>> {
    let replies =
        retry_until_acknowledged(cluster, &writes.iter().map(|write| &write.command).collect::<Vec<_>>())?;
    let replies: Vec<(u64, Version, String)> = from_redis_value(redis::Value::Array(replies))?;
    Ok(replies.into_iter().map(|(_, version, _)| version).collect())
}

/// Asks the cluster for the shard of each of the first writer's ids.
fn locate(client: &mut Client) -> anyhow::Result<Vec<u16>> {
    let commands: Vec<_> = (0..IDS_PER_WRITER).map(|id| cmd("LOCATE").arg(id).take()).collect();
    let shard = |reply: crate::client::Reply| {
        let (shard, _, _): (u16, String, Option<String>) =
            from_redis_value(reply.map_err(anyhow::Error::msg)?)?;
        Ok(shard)
    };
    client.pipeline(&commands).into_iter().map(shard).collect()
}
