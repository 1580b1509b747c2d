//! A client that writes in every way that the protocol allows, and then reads its writes at other followers.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::client::Client;
use super::connection::{Request, Token};
use crate::history::{
    Change, Edge, Exchange, Freshness, Item, LinkType, Operation, Placement, Query, Read, Selection, Write,
};

pub const MAX_ATTEMPTS: usize = 12;
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Writer {
    client: Client,
    /// The token of the writer's current session.
    token: Token,
    /// The items whose writes the token covers.
    written: Vec<Item>,
}

impl Writer {
    pub fn new(client: Client) -> Self {
        Self { client, token: Token::default(), written: Vec::new() }
    }

    /// Takes random steps until the load ends.
    pub async fn run(mut self) {
        while self.client.pause_and_continue().await {
            match self.client.rng.random_range(0..20) {
                0..9 => self.write_and_read().await,
                9..13 => self.pipeline().await,
                13..16 => self.compare_and_set().await,
                16 => self.add_object().await,
                17 => self.retype_link().await.unwrap_or_default(),
                18 => self.race_two_attempts().await,
                _ => self.change_session(),
            }
        }
    }

    async fn write_and_read(&mut self) {
        let Client { keys, rng, .. } = &mut self.client;
        let change = keys.change(keys.target(rng), rng);
        let write = self.new_write(change);
        self.write_with_retries(write).await;
    }

    /// Pipelines several writes to one target with reads in between. No token is passed, so the connection is
    /// the session.
    async fn pipeline(&mut self) {
        let target = self.client.keys.target(&mut self.client.rng);
        let mut requests = Vec::new();
        for _ in 0..self.client.rng.random_range(1..5) {
            let change = self.client.keys.change(target, &mut self.client.rng);
            let reads_back = self.client.rng.random::<bool>();
            let queries = affected_by(&change);
            requests.push(Request::Write(self.new_write(change), None));
            if reads_back {
                requests.push(Request::plain(queries));
            }
        }
        requests.push(Request::plain(self.client.queries(&[target.0])));
        for operation in self.client.connections[self.client.home_follower].pipeline(requests).await {
            if let Exchange::Write(write, Err(_)) = &operation.exchange
                && !operation.was_refused()
                && write.once
            {
                self.write_with_retries(write.clone()).await;
            }
        }
    }

    /// Reads a hot object, and then writes it with `IFVERSION`.
    async fn compare_and_set(&mut self) {
        let Client { keys, rng, connections, home_follower, .. } = &mut self.client;
        let item = Item::Object(keys.hot(rng));
        let freshness = if rng.random() { Freshness::Fresh } else { Freshness::Any };
        let read = Request::Read(Read { queries: vec![Query::whole(item)], freshness }, None);
        let Some(Exchange::Read(_, answers)) =
            connections[*home_follower].execute(read).await.map(|operation| operation.exchange)
        else {
            return;
        };
        let [Ok(result)] = &answers[..] else { return };
        let change = keys.change((item, 0), rng);
        let if_version = Some(result.as_ref().map_or(0, |result| result.version));
        let write = Write { if_version, ..self.new_write(change) };
        self.write_with_retries(write).await;
    }

    async fn add_object(&mut self) {
        let Client { keys, rng, recorder, .. } = &mut self.client;
        let placement = match (rng.random_range(0..3), recorder.followers.choose(rng)) {
            (0, Some(follower)) => Placement::Home(follower.region.clone()),
            (1, _) => Placement::Near(keys.hot(rng)),
            _ => Placement::Here,
        };
        let write = self.new_write(Change::Add(placement));
        self.write_with_retries(write).await;
    }

    /// Adds a link that no other client uses, retypes it, and deletes it. Stops at the first write that
    /// fails.
    async fn retype_link(&mut self) -> Option<()> {
        let Client { keys, rng, recorder, .. } = &mut self.client;
        let moves = [(LinkType::Saved, LinkType::Likes), (LinkType::Follows, LinkType::Friend)];
        let &(kind, to) = moves.choose(rng)?;
        let edge = Edge { id1: keys.hot(rng), kind, id2: keys.unused_id(recorder.unique()) };
        let time = rng.random_range(1..10);
        let add = self.new_write(Change::Link { edge, time });
        let retype = self.new_write(Change::Retype { edge, to, time, write_id: add.write_id });
        let unlink = self.new_write(Change::Unlink(Edge { kind: to, ..edge }));
        for write in [add, retype, unlink] {
            self.write_with_retries(write).await?;
        }
        Some(())
    }

    /// Sends the same `ONCE` write through two followers of the region at the same moment.
    async fn race_two_attempts(&mut self) {
        let home_follower = self.client.home_follower;
        let neighbour = self.client.neighbour();
        let Client { keys, rng, recorder, connections, .. } = &mut self.client;
        let request = Request::Write(recorder.new_write(keys.change(keys.target(rng), rng), true), None);
        match connections.get_disjoint_mut([home_follower, neighbour]) {
            Ok([here, there]) => {
                tokio::join!(here.execute(request.clone()), there.execute(request));
            }
            // Both indices name the same follower, so send both attempts in one pipeline.
            Err(_) => {
                connections[home_follower].pipeline(vec![request.clone(), request]).await;
            }
        }
    }

    /// Joins another client's token to the session, or starts a new session. Short sessions are cheap to
    /// check.
    fn change_session(&mut self) {
        match self.client.recent_writes.tokens.pick(&mut self.client.rng) {
            Some((item, token)) if self.token.writes.len() < 4 && self.client.rng.random_ratio(1, 3) => {
                self.token = self.token.join(&token);
                self.written.push(item);
            }
            _ => {
                self.token = Token::default();
                self.written.clear();
            }
        }
    }

    /// Makes a write, usually with `ONCE`, and tells the readers about its item.
    fn new_write(&mut self, change: Change) -> Write {
        if let Some((item, _)) = change.target() {
            self.client.recent_writes.in_flight.push(item);
            self.client.recent_writes.written.push(item);
        }
        self.client.recorder.new_write(change, self.client.rng.random_ratio(4, 5))
    }

    /// Sends a write with the session's token, and reads it back if it is acknowledged. Returns `None`
    /// otherwise.
    ///
    /// A `ONCE` write is retried while its outcome is unknown. It is also sometimes sent again after its
    /// acknowledgment, to test that the repeat gets the same answer.
    async fn write_with_retries(&mut self, write: Write) -> Option<()> {
        let mut follower = self.client.home_follower;
        let mut is_outcome_unknown = false;
        let request = Request::Write(write.clone(), Some(self.token.clone()));
        for _ in 0..MAX_ATTEMPTS {
            let operation = self.client.connections[follower].execute(request.clone()).await;
            if let Some(operation) = &operation
                && operation.ack().is_some()
            {
                self.read_own_write(&write, operation).await;
                if write.once && self.client.rng.random_ratio(1, 8) {
                    let neighbour = self.client.neighbour();
                    self.client.connections[neighbour].execute(request).await;
                }
                return Some(());
            }
            is_outcome_unknown |= operation.is_some_and(|operation| !operation.was_refused());
            if !(write.once && is_outcome_unknown && self.client.recorder.is_loading()) {
                break;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            follower = self.client.neighbour();
        }
        None
    }

    /// Reads an acknowledged write and an older item of the session at a random follower, passing the new
    /// token.
    async fn read_own_write(&mut self, write: &Write, operation: &Operation) {
        let (Some(ack), Some(token)) = (operation.ack(), Token::of(operation)) else { return };
        let mut queries = affected_by(&write.change);
        if queries.is_empty() {
            queries.push(Query::whole(Item::Object(ack.result)));
        }
        let older = self.written.choose(&mut self.client.rng).copied();
        for query in &queries {
            self.written.push(query.item);
            self.client.recent_writes.tokens.push((query.item, token.clone()));
        }
        queries.extend(older.map(|item| self.client.keys.query(item, false, &mut self.client.rng)));
        self.token = token.clone();
        let follower = self.client.any_follower();
        self.client.connections[follower]
            .execute(Request::Read(Read { queries, freshness: Freshness::Any }, Some(token)))
            .await;
    }
}

/// One query for each object or link that the change affects, including inverse links.
pub fn affected_by(change: &Change) -> Vec<Query> {
    let edges = match *change {
        Change::Link { edge, .. } | Change::Unlink(edge) => vec![edge],
        Change::Retype { edge, to, .. } => vec![edge, Edge { kind: to, ..edge }],
        _ => return change.target().map(|(item, _)| Query::whole(item)).into_iter().collect(),
    };
    let sides = edges.into_iter().flat_map(|edge| [edge].into_iter().chain(edge.inverse()));
    sides.map(|side| Query { item: side.list(), selection: Selection::Get(vec![side.id2]) }).collect()
}
