//! Clients that only read. They keep going while writers wait for a failover.

use rand::Rng;

use super::client::Client;
use super::connection::{Request, Token};
use crate::history::{Freshness, Item, Read};

/// Reads without options, some pipelined, on a connection that it now and then replaces.
pub async fn plain(mut client: Client) {
    while client.rests().await {
        let depth = if client.rng.random_ratio(1, 8) { 4 } else { 1 };
        let mut requests = Vec::new();
        for _ in 0..depth {
            let count = if client.rng.random_ratio(1, 5) { 3 } else { 1 };
            let items: Vec<Item> = (0..count).map(|_| interesting(&mut client)).collect();
            requests.push(Request::plain(client.asks(&items)));
        }
        client.lines[client.home].pipeline(requests).await;
        if client.rng.random_ratio(1, 300) {
            client.lines[client.home].close();
        }
    }
}

/// Reads with `FRESH`, with `MAXAGE`, and with other clients' tokens, alone or joined.
pub async fn demanding(mut client: Client) {
    while client.rests().await {
        let (freshness, tokens) = match client.rng.random_range(0..8) {
            0 | 1 => (Freshness::Fresh, 0),
            2 | 3 => (Freshness::MaxAgeMs([0, 50, 300, 1000, 3000][client.rng.random_range(0..5)]), 0),
            4 => (Freshness::MaxAgeMs(2000), 1),
            5 => (Freshness::Any, 1),
            _ => (Freshness::Any, client.rng.random_range(2..5)),
        };
        let notes = (0..tokens).filter_map(|_| client.board.tokens.pick(&mut client.rng));
        let (mut items, tokens): (Vec<Item>, Vec<Token>) = notes.unzip();
        if items.is_empty() {
            items.push(interesting(&mut client));
        }
        let token = tokens.into_iter().reduce(|joined, token| joined.join(&token));
        let read = Read { asks: client.asks(&items), freshness };
        client.lines[client.home].call(Request::Read(read, token)).await;
    }
}

pub fn interesting(client: &mut Client) -> Item {
    let posted = match client.rng.random_range(0..4) {
        0 => client.board.busy.pick(&mut client.rng),
        1 => client.board.written.pick(&mut client.rng),
        _ => None,
    };
    posted.unwrap_or_else(|| client.keys.item(&mut client.rng))
}
