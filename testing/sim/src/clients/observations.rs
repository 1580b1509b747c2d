//! What clients have been told, and so what later reads owe them.

use liana_model::{Key, Map, Version};

use crate::time::Micros;

/// Somebody who carries a session token from follower to follower.
pub type User = usize;
pub const USERS: usize = 3;

/// The least version of each item that a reader may be shown. A deleted object's is that of the delete.
#[derive(Default)]
pub struct MinVersions(Map<Key, Version>);

impl MinVersions {
    pub fn of(&self, key: Key) -> Version {
        self.0.get(&key).copied().unwrap_or(0)
    }

    pub fn raise(&mut self, items: &[(Key, Version)]) {
        for &(key, version) in items {
            self.0.insert(key, self.of(key).max(version));
        }
    }
}

#[derive(Default)]
pub struct Session {
    /// The tokens that no later one is known to cover, each with its number.
    tokens: Vec<(u64, String)>,
    received: u64,
    pub min_versions: MinVersions,
}

impl Session {
    /// The joined token, and the number of the last one in it.
    pub fn token(&self) -> (String, u64) {
        (self.tokens.iter().map(|(_, token)| token.as_str()).collect::<Vec<_>>().join("."), self.received)
    }

    /// `covers` is the number of the last token that went with the write.
    pub fn receive(&mut self, token: String, covers: u64) {
        self.received += 1;
        self.tokens.retain(|&(number, _)| number > covers);
        self.tokens.push((self.received, token));
    }
}

#[derive(Default)]
pub struct Observations {
    pub sessions: [Session; USERS],
    /// What has been acknowledged to anyone, or shown by a `FRESH` read.
    pub fresh: MinVersions,
    /// When each version of an item was acknowledged.
    acknowledged: Map<Key, Vec<(Micros, Version)>>,
    /// The items of the last write acknowledged.
    pub latest: Vec<(Key, Version)>,
}

impl Observations {
    pub fn acknowledge(&mut self, items: &[(Key, Version)], now: Micros) {
        self.fresh.raise(items);
        items
            .iter()
            .for_each(|&(key, version)| self.acknowledged.entry(key).or_default().push((now, version)));
        self.latest = items.to_vec();
    }

    /// These items were lost, so reads owe them nothing. The sessions keep their tokens, which must still work.
    pub fn forget(&mut self, is_lost: impl Fn(Key) -> bool) {
        for min_versions in
            self.sessions.iter_mut().map(|session| &mut session.min_versions).chain([&mut self.fresh])
        {
            min_versions.0.retain(|&key, _| !is_lost(key));
        }
        self.acknowledged.retain(|&key, _| !is_lost(key));
    }

    pub fn acknowledged_before(&self, key: Key, time: Micros) -> Version {
        let earlier = self.acknowledged.get(&key).into_iter().flatten().take_while(|(at, _)| *at < time);
        earlier.map(|&(_, version)| version).max().unwrap_or(0)
    }
}
