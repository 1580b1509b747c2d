//! Clients that only read. They keep the read load up while the writers are waiting for a failover.

use rand::Rng;

use super::client::Client;
use super::connection::{Request, Token};
use super::plan::Plan;
use crate::history::{Freshness, Item, Read};

/// Sends reads without options, some of them pipelined. It occasionally reconnects, which starts a new
/// session.
pub async fn plain(mut client: Client) {
    while client.pause_and_continue().await {
        let depth = if client.rng.random_ratio(1, 8) { 4 } else { 1 };
        let mut requests = Vec::new();
        for _ in 0..depth {
            let count = if client.rng.random_ratio(1, 5) { 3 } else { 1 };
            let items: Vec<Item> = (0..count).map(|_| choose_item(&mut client)).collect();
            requests.push(Request::plain(client.queries(&items)));
        }
        client.connections[client.home_follower].pipeline(requests).await;
        let item = choose_item(&mut client);
        sometimes_plan(&mut client, item, Freshness::Any, None).await;
        if client.rng.random_ratio(1, 300) {
            client.connections[client.home_follower].close();
        }
    }
}

/// Reads with `FRESH`, with `MAXAGE`, and with other clients' tokens, alone or joined.
pub async fn with_options(mut client: Client) {
    while client.pause_and_continue().await {
        let (freshness, tokens) = match client.rng.random_range(0..8) {
            0 | 1 => (Freshness::Fresh, 0),
            2 | 3 => (Freshness::MaxAgeMs([0, 50, 300, 1000, 3000][client.rng.random_range(0..5)]), 0),
            4 => (Freshness::MaxAgeMs(2000), 1),
            5 => (Freshness::Any, 1),
            _ => (Freshness::Any, client.rng.random_range(2..5)),
        };
        let values = (0..tokens).filter_map(|_| client.recent_writes.tokens.pick(&mut client.rng));
        let (mut items, tokens): (Vec<Item>, Vec<Token>) = values.unzip();
        if items.is_empty() {
            items.push(choose_item(&mut client));
        }
        let token = tokens.into_iter().reduce(|joined, token| joined.join(&token));
        sometimes_plan(&mut client, items[0], freshness, token.as_ref()).await;
        let read = Read { queries: client.queries(&items), freshness };
        client.connections[client.home_follower].execute(Request::Read(read, token)).await;
    }
}

async fn sometimes_plan(client: &mut Client, item: Item, freshness: Freshness, token: Option<&Token>) {
    if client.rng.random_ratio(1, 8) {
        let plan = Plan::draw(item, freshness, client.keys, &mut client.rng);
        client.connections[client.home_follower].plan(&plan, token).await;
    }
}

/// Draws an item to read. Half of the time it is an item that was written recently.
pub fn choose_item(client: &mut Client) -> Item {
    let recent = match client.rng.random_range(0..4) {
        0 => client.recent_writes.in_flight.pick(&mut client.rng),
        1 => client.recent_writes.written.pick(&mut client.rng),
        _ => None,
    };
    recent.unwrap_or_else(|| client.keys.item(&mut client.rng))
}
