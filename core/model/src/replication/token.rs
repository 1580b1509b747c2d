//! Session tokens, which name the writes that a read must see.
//!
//! A write's reply carries a token, and the application passes it to later reads, perhaps in a cookie and perhaps in
//! another region. No server has to remember the session, because the token itself is a small vector clock.
//!
//! # Exact entries
//!
//! A token maps each shard that the session has written to the version of its last write there. A follower serves a
//! read with the token once its watermark for the item's shard has reached that version. A shard that is not in the
//! token needs no waiting, so one recent write slows no reads of other shards.
//!
//! # Floors
//!
//! A session may write to thousands of shards, and a token must stay within 1 KiB. So old entries are *folded*: they
//! are removed, and replaced by one *floor* for each region. The floor is the highest folded version, and it applies to
//! every shard whose *first home*, its home when the cluster was created, is that region. Here three shards have the
//! same home, and their versions are shown as times:
//!
//! ```text
//!  shard 3: 10:00:00     fold     floor:   10:00:20
//!  shard 6: 10:00:20   ------->   shard 9: 10:05:00
//!  shard 9: 10:05:00
//! ```
//!
//! A floor is at least as high as each entry that it replaces, so a read may wait longer, but never misses a write. It
//! is nearly free, because versions are close to the time, so healthy copies passed an old version long ago. But a
//! session that writes to many shards at once has a recent floor, which an idle shard has not reached. The floor may also
//! come from a shard whose clock ran ahead. The follower then commits a [barrier](crate::command::Command::Barrier),
//! which covers every acknowledged write whatever the clocks say.
//!
//! # The text
//!
//! A token's text is `base64url(signature, entries)`. Tokens live in cookies, where users can edit them, so they are
//! signed with the cluster's [secret key](crate::token_keys). A garbled, forged or foreign token is refused, and does
//! not make a read wait for a version that will never come. Clients merge tokens by joining them with dots.

use base64_simd::{AsOut, URL_SAFE_NO_PAD};
use smallvec::SmallVec;

use super::token_keys::{Signature, TokenKey, TokenKeys};
use crate::cluster::Topology;
use crate::{RegionId, ShardId, Version};

/// The longest text of one token, and of several that a client has joined.
const MAX_TEXT: usize = 1024;
const MAX_JOINED: usize = 16 << 10;
/// The most exact entries. With a floor for each of 32 regions as well, a token stays within [`MAX_TEXT`].
const MAX_EXACT: usize = 24;
/// An entry is folded if it is this much older than the token's newest entry of the same home. Entries of different
/// homes are not compared: another home's clock may be minutes ahead, and a fresh write that became a floor would send
/// its reads to another region.
const FOLD_AFTER_US: u64 = 60_000_000;
const SIGNATURE_BYTES: usize = size_of::<Signature>();
const ENTRY_BYTES: usize = 10;
/// Added to a region's number to make the key of its floor. Shards are numbered far below it.
const FLOOR: u16 = 0x8000;

/// Why a token was refused. The messages are shown to clients.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidToken {
    /// The text is malformed, or its signature is wrong.
    #[error("the session token is garbled, or is another cluster's")]
    Garbled,
    /// Too many tokens were joined.
    #[error("joined session tokens take at most 16 KiB; pass them to a write to get a short one")]
    TooLong,
    /// The follower has just started, or reaches no leader, so it cannot check any signature yet.
    #[error("this follower has not reached a leader yet, so it cannot check session tokens; try again")]
    NoKey,
}

/// A parsed token. The default token covers no write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    /// Sorted by key. A key is a shard's number, or [`FLOOR`] plus a region's number.
    entries: SmallVec<[(u16, Version); 4]>,
}

impl Token {
    /// Parses one token, or merges several that are joined with dots.
    pub fn parse(text: &[u8], keys: &TokenKeys) -> Result<Token, InvalidToken> {
        if text.len() > MAX_JOINED {
            return Err(InvalidToken::TooLong);
        }
        let mut token = Token::default();
        // Nearly every token is a single one, and searching it for dots would cost as much as decoding it.
        if text.is_empty() || token.merge_text(text, keys).is_some() {
            return Ok(token);
        }
        if keys.is_empty() {
            return Err(InvalidToken::NoKey);
        }
        for part in text.split(|&byte| byte == b'.').filter(|part| !part.is_empty()) {
            token.merge_text(part, keys).ok_or(InvalidToken::Garbled)?;
        }
        Ok(token)
    }

    /// Merges one token's text into this token. Returns `None` if the text is invalid.
    fn merge_text(&mut self, part: &[u8], keys: &TokenKeys) -> Option<()> {
        let mut buffer = [0; MAX_TEXT / 4 * 3];
        if part.len() > MAX_TEXT {
            return None;
        }
        let (signature, body) =
            URL_SAFE_NO_PAD.decode(part, buffer[..].as_out()).ok()?.split_first_chunk()?;
        let (entries, []) = body.as_chunks::<ENTRY_BYTES>() else { return None };
        // Signatures are compared as numbers, which takes the same time wherever they differ.
        if !keys.iter().any(|key| u64::from_le_bytes(key.sign(body)) == u64::from_le_bytes(*signature)) {
            return None;
        }
        self.entries.reserve(entries.len());
        for [low, high, version @ ..] in entries {
            self.raise(u16::from_le_bytes([*low, *high]), Version::from_le_bytes(*version));
        }
        Some(())
    }

    /// Makes the token cover the shard's writes up to this version.
    pub fn cover(&mut self, shard: ShardId, version: Version) {
        self.raise(shard, version);
    }

    /// Makes the token cover every write that the other token covers.
    pub fn merge(&mut self, other: &Token) {
        for &(key, version) in &other.entries {
            self.raise(key, version);
        }
    }

    /// The token's exact version for the shard, or 0. The shard has committed it, so every watermark will reach it.
    pub fn exact(&self, shard: ShardId) -> Version {
        self.version_at(shard)
    }

    /// The floor for the shards whose first home is this region, or 0. A watermark need not reach it soon.
    pub fn floor(&self, home: RegionId) -> Version {
        self.version_at(FLOOR + u16::from(home))
    }

    /// The highest of the token's floors, or 0.
    pub fn highest_floor(&self) -> Version {
        self.entries.iter().filter(|entry| entry.0 >= FLOOR).map(|entry| entry.1).max().unwrap_or(0)
    }

    /// Folds the old entries, and returns the token's text, signed with the key.
    pub fn encode(&mut self, topology: &Topology, key: &TokenKey) -> String {
        self.fold(topology);
        let mut bytes = vec![0; SIGNATURE_BYTES];
        for (key, version) in &self.entries {
            bytes.extend_from_slice(&key.to_le_bytes());
            bytes.extend_from_slice(&version.to_le_bytes());
        }
        let signature = key.sign(&bytes[SIGNATURE_BYTES..]);
        bytes[..SIGNATURE_BYTES].copy_from_slice(&signature);
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    /// Keeps the newest exact entries, and turns the others into floors.
    fn fold(&mut self, topology: &Topology) {
        let mut exact: Vec<_> = self.entries.iter().copied().filter(|entry| entry.0 < FLOOR).collect();
        exact.sort_unstable_by_key(|&(_, version)| std::cmp::Reverse(version));
        let floors = FLOOR..FLOOR + topology.planned_regions() as u16;
        self.entries.retain(|entry| floors.contains(&entry.0));
        for (rank, &(shard, version)) in exact.iter().enumerate() {
            let home = topology.first_home(shard);
            let newest_of_home = exact.iter().find(|&&(other, _)| topology.first_home(other) == home);
            let is_old = newest_of_home.is_some_and(|&(_, newest)| newest - version > FOLD_AFTER_US);
            if is_old || rank >= MAX_EXACT {
                self.raise(FLOOR + u16::from(home), version);
            } else {
                self.raise(shard, version);
            }
        }
    }

    fn version_at(&self, key: u16) -> Version {
        self.entries.binary_search_by_key(&key, |entry| entry.0).map_or(0, |at| self.entries[at].1)
    }

    /// Raises the key's version to at least `version`.
    fn raise(&mut self, key: u16, version: Version) {
        // The entries in a token's text are sorted, so parsing a single token only ever appends.
        if self.entries.last().is_none_or(|last| last.0 < key) {
            self.entries.push((key, version));
            return;
        }
        match self.entries.binary_search_by_key(&key, |entry| entry.0) {
            Ok(at) => self.entries[at].1 = self.entries[at].1.max(version),
            Err(at) => self.entries.insert(at, (key, version)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::cluster::{ClusterSpec, Survive};

    fn cluster(id: &str) -> Topology {
        let spec = ClusterSpec::uniform(32, 1, 1, Survive::Region);
        Topology::new(ClusterSpec { id: id.into(), shards: 4096, ..spec }).unwrap()
    }

    const KEY: &TokenKey = &TokenKey::FOR_TESTS;

    fn parse(text: &str) -> Result<Token, InvalidToken> {
        Token::parse(text.as_bytes(), &TokenKeys::from_iter([*KEY]))
    }

    fn signed_by(key: &TokenKey) -> String {
        let mut token = Token::default();
        token.cover(3, 70);
        token.encode(&cluster("ours"), key)
    }

    #[test]
    fn a_token_is_refused_unless_one_of_the_clusters_keys_has_signed_it() {
        let other = TokenKey { created_us: 1, secret: [8; 16] };
        assert_eq!(parse(&signed_by(KEY)).unwrap().exact(3), 70);
        assert_eq!(parse(&signed_by(&other)), Err(InvalidToken::Garbled));

        let both = TokenKeys::from_iter([other, *KEY, other]);
        let joined = format!("{}.{}", signed_by(KEY), signed_by(&other));
        assert_eq!(Token::parse(joined.as_bytes(), &both).unwrap().exact(3), 70);
        assert_eq!((both.iter().count(), both.newest()), (2, Some(&other)));
    }

    #[test]
    fn a_follower_without_a_key_can_judge_only_the_empty_token() {
        let none = TokenKeys::default();
        assert_eq!(Token::parse(signed_by(KEY).as_bytes(), &none), Err(InvalidToken::NoKey));
        assert_eq!(Token::parse(b"", &none), Ok(Token::default()));
    }

    #[test]
    fn one_regions_fast_clock_does_not_make_anothers_writes_look_old() {
        let topology = &cluster("ours");
        let mut token = Token::default();
        let homed = |home| (0..4096).filter(move |&shard| topology.first_home(shard) == home);
        homed(0).take(3).for_each(|shard| token.cover(shard, 5 * FOLD_AFTER_US));
        homed(1).take(3).for_each(|shard| token.cover(shard, 7));
        assert_eq!(parse(&token.encode(topology, KEY)).unwrap().floor(1), 0);
    }

    proptest! {
            #![proptest_config(ProptestConfig::with_cases(16))]
            #[test]
            fn a_token_stays_short_and_forgets_no_write(
                writes in prop::collection::vec((0..4096u16, 1..200_000_000u64), 1..400),
            ) {
    let topology = cluster("ours");
    let mut text = String::new();
                for &(shard, version) in &writes {
                    let mut token = parse(&text).unwrap();
                    token.cover(shard, version);
                    text = token.encode(&topology, KEY);
                    prop_assert!(text.len() <= 1024);
                }
                let token = parse(&text).unwrap();
                for (shard, version) in writes {
                    prop_assert!(token.exact(shard).max(token.floor(topology.first_home(shard))) >= version);
                }
            }
        }
}
