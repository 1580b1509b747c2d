//! A client that writes blocks, retries them, and reads all of their writes with one of their tokens.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::client::Client;
use super::connection::{Request, Token};
use super::writer::{MAX_ATTEMPTS, RETRY_PAUSE, affected_by};
use crate::history::{Change, Edge, Freshness, Item, LinkType, Operation, Read, Write};

/// Every block adds items that must be read back, so a block writer pauses this many times between its blocks.
const PAUSES_PER_BLOCK: usize = 5;

/// Writes blocks until the load ends.
pub async fn run(mut client: Client) {
    loop {
        for _ in 0..PAUSES_PER_BLOCK {
            if !client.pause_and_continue().await {
                return;
            }
        }
        let writes = draw_block(&mut client);
        write_with_retries(&mut client, &writes).await;
    }
}

/// A block has three witnesses, which nothing else writes, and a few writes to the items that all clients contend for.
fn draw_block(client: &mut Client) -> Vec<Write> {
    let Client { keys, rng, recorder, recent_writes, .. } = client;
    let unused_id = || keys.unused_id(recorder.unique());
    let link = |kind| Change::Link { edge: Edge { id1: unused_id(), kind, id2: unused_id() }, time: 1 };
    let mut changes = vec![Change::Put(unused_id()), link(LinkType::Likes), link(LinkType::Follows)];
    let mut target = keys.target(rng);
    for _ in 0..rng.random_range(0..4) {
        if rng.random() {
            target = keys.target(rng);
        }
        // Merges are conditional, and must lie on one shard. So a block has at most one.
        let change = keys.change(target, rng);
        if !matches!(change, Change::Merge(_))
            || !changes.iter().any(|other| matches!(other, Change::Merge(_)))
        {
            recent_writes.in_flight.push(target.0);
            changes.push(change);
        }
    }
    changes.shuffle(rng);

    // A block without a key cannot be retried, so it is the kind whose outcome stays unknown.
    let once = rng.random();
    let block = Some(recorder.unique());
    let mut writes: Vec<_> =
        changes.into_iter().map(|change| Write { block, ..recorder.new_write(change, once) }).collect();
    if rng.random_ratio(1, 4) && !writes.iter().any(|write| matches!(write.change, Change::Merge(_))) {
        let id = keys.hot(rng);
        if writes.iter().all(|write| write.change.target().is_none_or(|(item, _)| item != Item::Object(id))) {
            // A hot object usually exists, so this condition usually stops the block.
            writes.push(Write { block, if_version: Some(0), ..recorder.new_write(Change::Put(id), once) });
        }
    }
    writes
}

/// A block with a key is retried while its outcome is unknown, and is sometimes repeated after its acknowledgment.
async fn write_with_retries(client: &mut Client, writes: &[Write]) {
    let mut follower = client.home_follower;
    let mut is_outcome_unknown = false;
    let session = if client.rng.random() { Some(Token::default()) } else { None };
    for _ in 0..MAX_ATTEMPTS {
        let operations = client.connections[follower].block(writes, session.as_ref()).await;
        if operations.first().is_some_and(|first| first.ack().is_some()) {
            read_block(client, writes, &operations, follower).await;
            if writes[0].once && client.rng.random_ratio(1, 4) {
                let neighbour = client.neighbour();
                client.connections[neighbour].block(writes, session.as_ref()).await;
            }
            return;
        }
        is_outcome_unknown |= operations.first().is_some_and(|first| !first.was_refused());
        if !(writes[0].once && is_outcome_unknown && client.recorder.is_loading()) {
            return;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
        follower = client.neighbour();
    }
}

/// Reads everything that the block wrote. A block without `SESSION` is first read on its own connection.
async fn read_block(client: &mut Client, writes: &[Write], operations: &[Operation], follower: usize) {
    let queries: Vec<_> = writes.iter().flat_map(|write| affected_by(&write.change)).collect();
    if operations[0].session.is_none() {
        client.connections[follower].execute(Request::plain(queries.clone())).await;
    }
    let Some(token) = operations.choose(&mut client.rng).and_then(Token::of) else { return };
    // The token of any one write must cover them all.
    let token = Token { writes: operations.iter().map(|operation| operation.id).collect(), ..token };
    let anywhere = client.any_follower();
    client.connections[anywhere]
        .execute(Request::Read(Read { queries, freshness: Freshness::Any }, Some(token)))
        .await;
}
