//! The writes: objects that are made, overwritten and deleted, and short and long lists with inverses.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use redis::{Cmd, cmd, from_redis_value};

use crate::client::{Client, is_refusal};
use crate::cluster::{Cluster, SHARDS};
use crate::ledger::{Cell, Id, Item, Ledger, State, Value, Version};
use crate::trial::{FailureKind, Verdict};

const FORWARD: &str = "follows";
const INVERSE: &str = "fans";

/// A writer's ids are its first id plus a number below one of these.
const OBJECTS: Id = 1200;
const SHORT_LISTS: Id = 60;
const LONG_LISTS: Id = 3;
const LINK_TARGETS: Id = 700;
pub const IDS_OF_A_WRITER: Id = 2000;

pub struct Write {
    pub command: Cmd,
    /// One for an object, and two for a link.
    pub cells: Vec<Cell>,
    pub state: State,
}

/// Draws writes to its own ids.
pub struct Writer {
    pub rng: SmallRng,
    pub first_id: Id,
}

impl Writer {
    /// No two writes of a batch touch the same cell, so they may take effect in any order.
    pub fn batch(&mut self, count: usize) -> Vec<Write> {
        let mut touched = BTreeSet::new();
        (0..count).map(|_| self.any()).filter(|write| touched.insert(write.cells[0])).collect()
    }

    /// Overwrites one of a few objects with data that does not compress, to fill RocksDB's write buffers.
    pub fn large(&mut self, bytes: usize) -> Write {
        let id = self.id_below(8);
        self.put(id, bytes)
    }

    fn any(&mut self) -> Write {
        let (object, length) = (self.id_below(OBJECTS), self.rng.random_range(0..400));
        let (short, long) = (self.id_below(SHORT_LISTS), self.id_below(LONG_LISTS));
        let (near, far) = (self.id_below(12) + SHORT_LISTS, self.id_below(LINK_TARGETS) + SHORT_LISTS);
        match self.rng.random_range(0..100) {
            0..40 => self.put(object, length),
            40..42 => self.put(object, 30 * length),
            42..50 => self.write(cmd("OBJ.DEL").arg(object), vec![(Item::Object(object), 0)], None),
            50..60 => self.link(short, near, length / 8),
            60..63 => self.unlink(short, near),
            63..95 => self.link(long, far, length / 8),
            _ => self.unlink(long, far),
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
        let (time, data) = (self.rng.random_range(0..100_000), self.data(bytes));
        let mut command = cmd("LINK.ADD");
        command.arg((id1, FORWARD, id2, "TIME", time, "DATA", &data));
        self.write(&mut command, both_sides(id1, id2), Some(Value::new(time, &data)))
    }

    fn unlink(&mut self, id1: Id, id2: Id) -> Write {
        self.write(cmd("LINK.DEL").arg((id1, FORWARD, id2)), both_sides(id1, id2), None)
    }

    fn write(&mut self, command: &mut Cmd, cells: Vec<Cell>, state: State) -> Write {
        Write { command: command.arg(("ONCE", self.rng.next_u64())).take(), cells, state }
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

fn both_sides(id1: Id, id2: Id) -> Vec<Cell> {
    vec![(Item::List(id1, FORWARD), id2), (Item::List(id2, INVERSE), id1)]
}

/// The cell of a link's inverse.
pub fn other_side(cell: Cell) -> Option<Cell> {
    let (Item::List(id1, kind), id2) = cell else { return None };
    Some((Item::List(id2, if kind == FORWARD { INVERSE } else { FORWARD }), id1))
}

pub fn define_types(cluster: &Cluster) -> Verdict {
    insist(cluster, &[&cmd("LINK.DEFINE").arg((FORWARD, "INVERSE", INVERSE)).take()]).map(drop)
}

/// Sends the commands until each has been acknowledged or a shard is lost, and returns the replies.
fn insist(cluster: &Cluster, commands: &[&Cmd]) -> Verdict<Vec<redis::Value>> {
    let (mut client, mut replies, mut last_error) = (cluster.client(), BTreeMap::new(), String::new());
    let attempt = || {
        let open: Vec<_> = (0..commands.len()).filter(|place| !replies.contains_key(place)).collect();
        for (&place, reply) in open.iter().zip(client.pipeline(open.iter().map(|&place| commands[place]))) {
            match reply {
                Ok(value) => _ = replies.insert(place, value),
                Err(error) if error.contains("is lost") && !cluster.status()?.lost_shards().is_empty() => {
                    return Err(FailureKind::ShardLost.because(error));
                }
                Err(error) if is_refusal(&error) => last_error = error,
                Err(error) => return Err(FailureKind::WrongAnswer.because(format!("a write got {error}"))),
            }
        }
        Ok((replies.len() == commands.len()).then_some(()))
    };
    match cluster.trial.wait_for(attempt)? {
        Some(()) => Ok(replies.into_values().collect()),
        None => Err(FailureKind::NotHealed.because(format!("writes are refused: {last_error}"))),
    }
}

/// Makes one writer's writes to a cluster that should take them all, and records them.
pub struct Loader {
    pub writer: Writer,
    pub ledger: Ledger,
    /// The shard of each of the writer's ids.
    shards: Vec<u16>,
}

impl Loader {
    pub fn new(cluster: &Cluster, rng: SmallRng) -> Verdict<Loader> {
        define_types(cluster)?;
        let shards = locate(&mut cluster.client())?;
        Ok(Loader { writer: Writer { rng, first_id: 0 }, ledger: Ledger::default(), shards })
    }

    pub fn shard_of(&self, id: Id) -> u16 {
        self.shards[id as usize]
    }

    /// Lets each item of the shard lose its writes above the version that `kept` gives for it.
    pub fn allow_loss(&mut self, shard: u16, kept: impl Fn(Item) -> Version) {
        self.ledger.allow_loss(|item| (self.shards[item.id() as usize] == shard).then(|| kept(item)));
    }

    pub fn write_some(&mut self, cluster: &Cluster, count: usize) -> Verdict {
        let writes = self.writer.batch(count);
        self.save(cluster, writes)
    }

    pub fn write_megabytes(&mut self, cluster: &Cluster, count: usize) -> Verdict {
        (0..count).try_for_each(|_| {
            let write = self.writer.large(1 << 20);
            self.save(cluster, vec![write])
        })
    }

    /// A reply does not give the version of a link's inverse. So a marker is then written to each shard, and its
    /// version bounds those of all the writes before it.
    fn save(&mut self, cluster: &Cluster, writes: Vec<Write>) -> Verdict {
        let markers: Vec<_> = (0..SHARDS).map(|shard| self.writer.put(self.marker_of(shard), 8)).collect();
        for write in writes.iter().chain(&markers) {
            write.cells.iter().for_each(|&cell| self.ledger.record_unacknowledged(cell, write.state));
        }
        let mut versions = versions_of(cluster, &writes)?;
        let bounds = versions_of(cluster, &markers)?;
        versions.extend(&bounds);
        for (write, version) in writes.iter().chain(&markers).zip(versions) {
            self.ledger.record_acknowledged(write.cells[0], version, write.state);
            if let Some(&inverse) = write.cells.get(1) {
                let bound = bounds[usize::from(self.shard_of(inverse.0.id()))];
                self.ledger.record_acknowledged(inverse, bound, write.state);
            }
        }
        Ok(())
    }

    fn marker_of(&self, shard: u16) -> Id {
        (OBJECTS..IDS_OF_A_WRITER).find(|&id| self.shard_of(id) == shard).expect("every shard has many ids")
    }
}

/// Makes the writes, and returns the version that each gave to its object or list.
fn versions_of(cluster: &Cluster, writes: &[Write]) -> Verdict<Vec<Version>> {
    let replies = insist(cluster, &writes.iter().map(|write| &write.command).collect::<Vec<_>>())?;
    let replies: Vec<(u64, Version, String)> = from_redis_value(redis::Value::Array(replies))?;
    Ok(replies.into_iter().map(|(_, version, _)| version).collect())
}

fn locate(client: &mut Client) -> anyhow::Result<Vec<u16>> {
    let commands: Vec<_> = (0..IDS_OF_A_WRITER).map(|id| cmd("LOCATE").arg(id).take()).collect();
    let shard = |reply: crate::client::Reply| {
        let (shard, _, _): (u16, String, Option<String>) =
            from_redis_value(reply.map_err(anyhow::Error::msg)?)?;
        Ok(shard)
    };
    client.pipeline(&commands).into_iter().map(shard).collect()
}
