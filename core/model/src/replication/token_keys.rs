//! The secret keys with which followers sign [tokens](crate::token).
//!
//! A cluster normally has one key for all its life. The catalog's primary creates a key if it knows of none, and each
//! leader saves the keys and sends them to every node that connects to it. No client command shows them.
//!
//! A leader that is unaware of the first key, say because it was recovered from nothing while it was cut off, creates a
//! second. So the keys form a set that only grows. A signature by any of them is accepted, and the newest one signs.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// Keys beyond this many are ignored.
const MAX_KEYS: usize = 16;

/// A token's message authentication code. A forger must ask a follower about each guess, so 64 bits are plenty.
pub(super) type Signature = [u8; 8];

/// One key. Of two keys, the greater is the newer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenKey {
    /// The Unix time at which the key was created, in microseconds.
    pub created_us: u64,
    /// Random bytes.
    pub secret: [u8; 16],
}

impl TokenKey {
    /// A key that is no secret, for simulations and tests.
    pub const FOR_TESTS: TokenKey = TokenKey { created_us: 0, secret: [7; 16] };

    /// SipHash-2-4 was designed as a MAC for short messages. `journal/signed-tokens.md` has its cost.
    #[inline]
    pub(super) fn sign(&self, body: &[u8]) -> Signature {
        SipHasher24::new_with_key(&self.secret).hash(body).to_le_bytes()
    }
}

/// Keeps the secret out of logs.
impl fmt::Debug for TokenKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("TokenKey").field("created_us", &self.created_us).finish_non_exhaustive()
    }
}

/// The keys that a node knows. All of its threads share them, and reading them takes no lock.
#[derive(Debug, Default)]
pub struct TokenKeys([OnceLock<TokenKey>; MAX_KEYS]);

impl TokenKeys {
    /// Adds the key, unless it is known already.
    pub fn insert(&self, key: TokenKey) {
        self.0.iter().find(|slot| *slot.get_or_init(|| key) == key);
    }

    /// The keys, in the order in which the node learned them.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &TokenKey> {
        self.0.iter().map_while(OnceLock::get)
    }

    /// Whether the node has yet to learn any key.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// The key that signs new tokens.
    pub fn newest(&self) -> Option<&TokenKey> {
        self.iter().max()
    }
}

impl FromIterator<TokenKey> for TokenKeys {
    fn from_iter<Keys: IntoIterator<Item = TokenKey>>(keys: Keys) -> TokenKeys {
        let set = TokenKeys::default();
        keys.into_iter().for_each(|key| set.insert(key));
        set
    }
}
