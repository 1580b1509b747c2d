//! Clients for the stories about isolated blocks. The reference model has no locks, so they send plain text, and each story checks its
//! own replies.

use liana_follower::ClientId;
use liana_model::cluster::Survive;
use liana_model::{Id, NodeId, ShardId};
use liana_sim::clients::{CommandId, LIKES, Reply};
use liana_sim::world::{Setup, World};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

/// Each region has the only voter of one shard, so pausing its leader stops that shard for as long as a story likes.
pub fn sole_voters() -> Setup {
    Setup::standard(3, Survive::Nothing)
}

/// Returns a healthy cluster, and an id on each of the first three shards. The ids rise, so the first that a block names opens it.
pub fn start(setup: Setup) -> Checked<(Cluster, [Id; 3])> {
    let mut cluster = Cluster::new(World::new(setup, 0));
    cluster.stop_modelling();
    cluster.boot()?;
    for definition in ["LINK.DEFINE follows INVERSE followed_by", "LINK.DEFINE tally"] {
        call(&mut cluster, definition)?;
    }
    cluster.run_for(SECOND)?;
    let mut last = 0;
    let ids = [0, 1, 2].map(|shard| {
        last = next_id(&cluster, shard, last);
        last
    });
    Ok((cluster, ids))
}

pub fn next_id(cluster: &Cluster, shard: ShardId, above: Id) -> Id {
    cluster.ids_on(shard).find(|&id| id > above).expect("ids do not run out")
}

/// The ids from 1,000 on that lie on `shard`, and whose links with `id` the shard `ordering` orders.
pub fn partners(
    cluster: &Cluster,
    id: Id,
    shard: ShardId,
    ordering: ShardId,
) -> impl Iterator<Item = Id> + use<> {
    let topology = cluster.world.topology().clone();
    cluster
        .ids_on(shard)
        .filter(move |&other| other >= 1000 && topology.shards_for_link(id, LIKES, other).0 == ordering)
}

/// Sends a command, or else a block whose commands are joined by semicolons.
pub fn send_on(cluster: &mut Cluster, client: ClientId, text: &str) -> CommandId {
    let text = if text.contains(';') { format!("MULTI; {text}; EXEC") } else { text.into() };
    let commands =
        text.split(';').map(|command| Vec::from_iter(command.split_whitespace())).filter(|it| !it.is_empty());
    commands.fold(None, |_, words| Some(cluster.send_words(client, &words))).expect("there is a command")
}

/// Sends it on a connection of its own, and gives it time to reach a shard in that region.
pub fn send_from(cluster: &mut Cluster, follower: NodeId, text: &str) -> Checked<CommandId> {
    let client = cluster.connect(follower);
    let command = send_on(cluster, client, text);
    cluster.run_for(10 * MS)?;
    Ok(command)
}

pub fn send(cluster: &mut Cluster, text: &str) -> Checked<CommandId> {
    send_from(cluster, HOME.follower, text)
}

pub fn call(cluster: &mut Cluster, text: &str) -> Checked<Reply> {
    let command = send(cluster, text)?;
    cluster.reply(command)
}

pub fn is_answered(cluster: &Cluster, command: CommandId) -> bool {
    cluster.clients.kept_replies[&command].is_some()
}

/// Demands that each command succeeds.
pub fn succeed(cluster: &mut Cluster, commands: impl IntoIterator<Item = CommandId>) -> Checked {
    for command in commands {
        let reply = cluster.reply(command)?;
        assert_eq!(reply.code(), None, "{reply:?}");
    }
    Ok(())
}

pub fn data(cluster: &mut Cluster, id: Id) -> Checked<String> {
    call(cluster, &format!("OBJ.GET {id} FRESH")).map(data_or_error)
}

pub fn number(reply: &Reply) -> u64 {
    if let Reply::Integer(number) = reply { *number } else { panic!("{reply:?} is no number") }
}

pub fn count(cluster: &mut Cluster, id: Id, kind: &str) -> Checked<u64> {
    Ok(number(&call(cluster, &format!("LINK.COUNT {id} {kind} FRESH"))?.parts()[1]))
}

/// The time of the link from the id to 0.
pub fn tally(cluster: &mut Cluster, id: Id) -> Checked<u64> {
    let reply = call(cluster, &format!("LINK.GET {id} tally 0 FRESH"))?;
    Ok(reply.parts()[2].parts().first().map_or(0, |link| number(&link.parts()[1])))
}

pub fn assert_nothing_is_held(cluster: &mut Cluster) -> Checked {
    let is_idle = |cluster: &Cluster| {
        let stores = cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node));
        stores.flat_map(|stores| stores.replicas()).all(|replica| replica.held_blocks() == 0)
    };
    assert!(cluster.run_until(15 * SECOND, is_idle)?, "a lock has outlived its block");
    Ok(())
}
