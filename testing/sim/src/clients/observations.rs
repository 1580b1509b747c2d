//! What the clients as a whole have been told, and therefore what their later reads must show.

use liana_model::{Key, Map, Version};

use crate::time::Micros;
use crate::world::{ClockExcuse, World};

/// A user, who carries one session token from follower to follower. Users are numbered from 0.
pub type User = usize;
/// How many users there are.
pub const USERS: usize = 3;

/// The lowest version of each item that a reader may be shown. For a deleted object, that is the version of
/// the delete.
#[derive(Clone, Default)]
pub struct MinVersions(Map<Key, Version>);

impl MinVersions {
    pub fn of(&self, key: Key) -> Version {
        self.0.get(&key).copied().unwrap_or(0)
    }

    pub fn raise_to(&mut self, other: &MinVersions) {
        other.0.iter().for_each(|(&key, &version)| self.raise(&[(key, version)]));
    }

    pub fn raise(&mut self, items: &[(Key, Version)]) {
        for &(key, version) in items {
            self.0.insert(key, self.of(key).max(version));
        }
    }
}

/// One user's tokens, and the versions of that user's acknowledged writes.
#[derive(Default)]
pub struct Session {
    /// The tokens that no later token is known to cover, each with its serial number.
    tokens: Vec<(u64, String)>,
    /// How many tokens the session has received.
    received: u64,
    pub min_versions: MinVersions,
}

impl Session {
    /// The tokens joined into one, and the serial number of the newest.
    pub fn token(&self) -> (String, u64) {
        (self.tokens.iter().map(|(_, token)| token.as_str()).collect::<Vec<_>>().join("."), self.received)
    }

    /// Adds the token from an acknowledgment. That token replaces the tokens that went with the write, whose
    /// serial numbers go up to `covers`.
    pub fn receive(&mut self, token: String, covers: u64) {
        self.received += 1;
        self.tokens.retain(|&(number, _)| number > covers);
        self.tokens.push((self.received, token));
    }
}

/// What has been acknowledged or shown to any client.
#[derive(Default)]
pub struct Observations {
    pub sessions: [Session; USERS],
    /// The versions that have been acknowledged to any client, or shown by any `FRESH` read.
    pub fresh: MinVersions,
    /// When each version of each item was acknowledged, and the latest date by then, for checking `MAXAGE`.
    acknowledged: Map<Key, Vec<(Micros, Micros, Version)>>,
    /// The items of the most recently acknowledged write.
    pub latest: Vec<(Key, Version)>,
}

impl Observations {
    /// A copy of the versions that a read must show if it is sent now.
    pub fn min_versions(&self) -> Observations {
        let copy =
            |session: &Session| Session { min_versions: session.min_versions.clone(), ..Session::default() };
        Observations {
            sessions: self.sessions.each_ref().map(copy),
            fresh: self.fresh.clone(),
            ..Self::default()
        }
    }

    pub fn acknowledge(&mut self, items: &[(Key, Version)], world: &World) {
        self.fresh.raise(items);
        for &(key, version) in items {
            self.acknowledged.entry(key).or_default().push((world.now(), world.latest_date(), version));
        }
        self.latest = items.to_vec();
    }

    /// Forgets the items that a recovery may have lost. The sessions keep their tokens, which must still
    /// work.
    pub fn forget(&mut self, is_lost: impl Fn(Key) -> bool) {
        for min_versions in
            self.sessions.iter_mut().map(|session| &mut session.min_versions).chain([&mut self.fresh])
        {
            min_versions.0.retain(|&key, _| !is_lost(key));
        }
        self.acknowledged.retain(|&key, _| !is_lost(key));
    }

    /// The item's highest version that a read must see, if it was sent at `sent_at` with a `MAXAGE` of `age`.
    pub fn older_than(&self, key: Key, sent_at: Micros, age: Micros, excuse: ClockExcuse) -> Version {
        let all = self.acknowledged.get(&key).into_iter().flatten();
        let old = all.take_while(|(at, ..)| at + age < sent_at);
        let owed =
            old.filter(|(at, date, _)| at + age + excuse.skew < sent_at || date + age < excuse.arrival);
        owed.map(|&(.., version)| version).max().unwrap_or(0)
    }
}
