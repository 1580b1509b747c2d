//! The cluster that most stories share, which has three regions with one leader and one follower each, and
//! helpers to read and write objects.

use liana_model::cluster::{Edit, Survive};
use liana_model::command::{ObjectEdit, Operation};
use liana_model::format::{Format, Formats};
use liana_model::{Id, Key, NodeId, ShardId};
use liana_sim::clients::{Options, Read, Reply};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, EPOCH, MS, Micros, Operator, SECOND};

#[derive(Clone, Copy)]
pub struct Region {
    pub leader: NodeId,
    pub follower: NodeId,
}

/// The shard that the stories are about. Its home is [`HOME`], and [`NEAR`] and then [`FAR`] take over from
/// that.
pub const SHARD: ShardId = 0;
pub const HOME: Region = Region { leader: 0, follower: 1 };
pub const NEAR: Region = Region { leader: 2, follower: 3 };
pub const FAR: Region = Region { leader: 4, follower: 5 };

impl Region {
    pub fn nodes(self) -> [NodeId; 2] {
        [self.leader, self.follower]
    }
}

pub fn three_regions() -> Setup {
    Setup::standard(3, Survive::Region)
}

/// [`three_regions`], in which only its peers' memory can show that a leader has been resumed from a snapshot.
pub fn blind_to_lost_time() -> Setup {
    Setup { notices_lost_time: false, ..three_regions() }
}

/// Returns a healthy cluster, and an id on [`SHARD`].
pub fn start_cluster(setup: Setup) -> Checked<(Cluster, Id)> {
    let cluster = Cluster::ready(setup)?;
    let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
    Ok((cluster, id))
}

pub fn put(id: Id, data: impl ToString) -> Operation {
    let edit = ObjectEdit::Put { kind: "post".into(), data: data.to_string().into(), keep_type: false };
    Operation::Object { id, if_version: None, edit }
}

pub fn get(id: Id) -> Read {
    Read::whole(Key::object(id))
}

pub fn get_fresh(id: Id) -> Read {
    Read { options: Options { fresh: true, ..Options::default() }, ..get(id) }
}

/// An object's data, an error's code, or "nil".
pub fn data_or_error(reply: Reply) -> String {
    match reply.parts() {
        [_, _, Reply::Bulk(data)] => String::from_utf8_lossy(data).into(),
        _ => reply.code().unwrap_or("nil").into(),
    }
}

/// Writes, and demands an acknowledgment.
pub fn save(cluster: &mut Cluster, follower: NodeId, operation: Operation) -> Checked {
    let reply = cluster.write(follower, operation)?;
    assert_eq!(reply.code(), None, "{reply:?}");
    Ok(())
}

/// Lets an operator work on the edits for this long. The operator then stops, whether or not the work is
/// done.
pub fn reconfigure(cluster: &mut Cluster, edits: &[Edit], time: Micros) -> Checked {
    let mut operator = Operator::new(0, cluster);
    operator.edits = edits.to_vec();
    for _ in 0..time / (10 * MS) {
        operator.act(cluster)?;
        cluster.run_for(10 * MS)?;
    }
    Ok(())
}

/// Puts every clock this many microseconds ahead, and waits until no node corrects its clock any more.
pub fn set_all_clocks(cluster: &mut Cluster, skew: i64) -> Checked {
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, skew));
    cluster.run_for(11 * SECOND)?;
    let expected = (EPOCH + cluster.world.now()).saturating_add_signed(skew);
    assert!(cluster.world.nodes().into_iter().all(|node| cluster.world.clocks(node).wall_us == expected));
    Ok(())
}

/// The term of [`SHARD`]'s primary.
pub fn term(cluster: &Cluster) -> Option<u64> {
    let primary = cluster.world.store(cluster.world.primary_of(SHARD)?)?.replica(SHARD)?;
    Some(primary.primary()?.term)
}

pub const NEW_FORMAT: Format = Formats::KNOWN.newest;
/// The formats in which a cluster can serve.
pub const FORMATS: [Format; 2] = [Formats::KNOWN.oldest, NEW_FORMAT];

pub fn in_each_format(story: impl FnMut(Format) -> Checked) -> Checked {
    FORMATS.into_iter().try_for_each(story)
}

pub fn in_format(format: Format, mut setup: Setup) -> Setup {
    setup.spec.format = format;
    setup
}
