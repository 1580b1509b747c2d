//! A client that writes, and then looks for its writes wherever it may.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::client::Client;
use super::connection::{Request, Token};
use crate::history::{
    Ask, Call, Change, Edge, Exchange, Freshness, Item, LinkType, Part, Placement, Read, Write,
};

const MOST_ATTEMPTS: usize = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Writer {
    client: Client,
    token: Token,
    /// What the token covers writes to.
    written: Vec<Item>,
}

impl Writer {
    pub fn new(client: Client) -> Self {
        Self { client, token: Token::default(), written: Vec::new() }
    }

    pub async fn run(mut self) {
        while self.client.rests().await {
            match self.client.rng.random_range(0..20) {
                0..9 => self.write_and_look().await,
                9..13 => self.pipeline().await,
                13..16 => self.compare_and_set().await,
                16 => self.add_object().await,
                17 => self.move_link().await.unwrap_or_default(),
                18 => self.race_a_repeat().await,
                _ => self.change_session(),
            }
        }
    }

    async fn write_and_look(&mut self) {
        let Client { keys, rng, .. } = &mut self.client;
        let change = keys.change(keys.target(rng), rng);
        let write = self.new_write(change);
        self.settle(write).await;
    }

    /// Writes to one target with reads in between, all sent at once as the connection's own session.
    async fn pipeline(&mut self) {
        let target = self.client.keys.target(&mut self.client.rng);
        let mut requests = Vec::new();
        for _ in 0..self.client.rng.random_range(1..5) {
            let change = self.client.keys.change(target, &mut self.client.rng);
            let look = self.client.rng.random::<bool>().then(|| Request::plain(sides(&change)));
            requests.push(Request::Write(self.new_write(change), None));
            requests.extend(look);
        }
        requests.push(Request::plain(self.client.asks(&[target.0])));
        for call in self.client.lines[self.client.home].pipeline(requests).await {
            if let (Exchange::Write(write, Err(_)), false) = (&call.exchange, call.was_refused())
                && write.once
            {
                self.settle(write.clone()).await;
            }
        }
    }

    async fn compare_and_set(&mut self) {
        let Client { keys, rng, lines, home, .. } = &mut self.client;
        let item = Item::Object(keys.hot(rng));
        let freshness = if rng.random() { Freshness::Fresh } else { Freshness::Any };
        let read = Request::Read(Read { asks: vec![Ask::whole(item)], freshness }, None);
        let Some(Exchange::Read(_, answers)) = lines[*home].call(read).await.map(|call| call.exchange) else {
            return;
        };
        let [Ok(view)] = &answers[..] else { return };
        let change = keys.change((item, 0), rng);
        let if_version = Some(view.as_ref().map_or(0, |view| view.version));
        let write = Write { if_version, ..self.new_write(change) };
        self.settle(write).await;
    }

    async fn add_object(&mut self) {
        let Client { keys, rng, recorder, .. } = &mut self.client;
        let placement = match (rng.random_range(0..3), recorder.followers.choose(rng)) {
            (0, Some(follower)) => Placement::Home(follower.region.clone()),
            (1, _) => Placement::Near(keys.hot(rng)),
            _ => Placement::Here,
        };
        let write = self.new_write(Change::Add(placement));
        self.settle(write).await;
    }

    /// Adds a link that nobody else touches, moves it to another type, and deletes it.
    async fn move_link(&mut self) -> Option<()> {
        let Client { keys, rng, recorder, .. } = &mut self.client;
        let moves = [(LinkType::Saved, LinkType::Likes), (LinkType::Follows, LinkType::Friend)];
        let &(kind, to) = moves.choose(rng)?;
        let edge = Edge { id1: keys.hot(rng), kind, id2: keys.fresh(recorder.unique()) };
        let time = rng.random_range(1..10);
        let add = self.new_write(Change::Link { edge, time });
        let retype = self.new_write(Change::Retype { edge, to, time, mark: add.mark });
        let unlink = self.new_write(Change::Unlink(Edge { kind: to, ..edge }));
        for write in [add, retype, unlink] {
            self.settle(write).await?;
        }
        Some(())
    }

    /// Sends one `ONCE` write through two followers of the region at the same moment.
    async fn race_a_repeat(&mut self) {
        let (home, neighbour) = (self.client.home, self.neighbour());
        let Client { keys, rng, recorder, lines, .. } = &mut self.client;
        let request = Request::Write(recorder.new_write(keys.change(keys.target(rng), rng), true), None);
        match lines.get_disjoint_mut([home, neighbour]) {
            Ok([here, there]) => drop(tokio::join!(here.call(request.clone()), there.call(request))),
            Err(_) => drop(lines[home].pipeline(vec![request.clone(), request]).await),
        }
    }

    /// Takes on another client's token, or starts afresh so that sessions stay cheap to check.
    fn change_session(&mut self) {
        match self.client.board.tokens.pick(&mut self.client.rng) {
            Some((item, token)) if self.token.writes.len() < 4 && self.client.rng.random_ratio(1, 3) => {
                self.token = self.token.join(&token);
                self.written.push(item);
            }
            _ => (self.token, self.written) = Default::default(),
        }
    }

    fn new_write(&mut self, change: Change) -> Write {
        if let Some((item, _)) = change.target() {
            self.client.board.busy.post(item);
            self.client.board.written.post(item);
        }
        self.client.recorder.new_write(change, self.client.rng.random_ratio(4, 5))
    }

    /// Sends a write in the session, again while `ONCE` allows and its fate is unknown, and now and
    /// then once more after that. Returns nothing unless it was acknowledged.
    async fn settle(&mut self, write: Write) -> Option<()> {
        let (mut follower, mut is_in_doubt) = (self.client.home, false);
        let request = Request::Write(write.clone(), Some(self.token.clone()));
        for _ in 0..MOST_ATTEMPTS {
            let call = self.client.lines[follower].call(request.clone()).await;
            if let Some(call) = call.as_ref().filter(|call| call.ack().is_some()) {
                self.look_for(&write, call).await;
                if write.once && self.client.rng.random_ratio(1, 8) {
                    let neighbour = self.neighbour();
                    self.client.lines[neighbour].call(request).await;
                }
                return Some(());
            }
            is_in_doubt |= call.is_some_and(|call| !call.was_refused());
            if !(write.once && is_in_doubt && self.client.recorder.is_loading()) {
                break;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            follower = self.neighbour();
        }
        None
    }

    /// Reads a write, and an older one of the session, at any follower.
    async fn look_for(&mut self, write: &Write, call: &Call) {
        let (Some(ack), Some(token)) = (call.ack(), Token::of(call)) else { return };
        let mut asks = sides(&write.change);
        if asks.is_empty() {
            asks.push(Ask::whole(Item::Object(ack.result)));
        }
        let older = self.written.choose(&mut self.client.rng).copied();
        for ask in &asks {
            self.written.push(ask.item);
            self.client.board.tokens.post((ask.item, token.clone()));
        }
        asks.extend(older.map(|item| self.client.keys.ask(item, false, &mut self.client.rng)));
        self.token = token.clone();
        let follower = self.client.any_follower();
        self.client.lines[follower]
            .call(Request::Read(Read { asks, freshness: Freshness::Any }, Some(token)))
            .await;
    }

    /// Any follower of its own region, which is as far as `ONCE` reaches.
    fn neighbour(&mut self) -> usize {
        let Client { recorder, rng, home, .. } = &mut self.client;
        let region = &recorder.followers[*home].region;
        let all = 0..recorder.followers.len();
        let near: Vec<usize> = all.filter(|&index| recorder.followers[index].region == *region).collect();
        *near.choose(rng).unwrap_or(home)
    }
}

/// Asks for each place that a change shows in.
fn sides(change: &Change) -> Vec<Ask> {
    let edges = match *change {
        Change::Link { edge, .. } | Change::Unlink(edge) => vec![edge],
        Change::Retype { edge, to, .. } => vec![edge, Edge { kind: to, ..edge }],
        _ => return change.target().map(|(item, _)| Ask::whole(item)).into_iter().collect(),
    };
    let sides = edges.into_iter().flat_map(|edge| [edge].into_iter().chain(edge.mirror()));
    sides.map(|side| Ask { item: side.list(), part: Part::Get(vec![side.id2]) }).collect()
}
