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
//! A session may write to thousands of shards, and a token must stay within 1 KiB. So the oldest are *folded*: they
//! are removed, and replaced by one *floor* for each region. The floor is the highest folded version, and it applies to
//! every shard whose *first home*, its home when the cluster was created, is that region. Here three shards have the
//! same home, there is room for one, and their versions are shown as times:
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
//! # Lost writes
//!
//! An exact entry is also [evidence](crate::gaps) if its write has been lost, and a later entry must not hide that. So an
//! entry replaces an earlier one of its shard only if the same primary handed out both, or once the follower that signs
//! the token has seen that the shard has both. An entry that is known to be lost is never folded. A floor is no evidence
//! by itself, so it counts as lost if any of the token's exact entries is.
//!
//! # The text
//!
//! A token's text is `base64url(signature, entries)`. Tokens live in cookies, where users can edit them, so they are
//! signed with the cluster's [secret key](crate::token_keys). A garbled, forged or foreign token is refused, and does
//! not make a read wait for a version that will never come. Clients merge tokens by joining them with dots.

use base64_simd::{AsOut, URL_SAFE_NO_PAD};
use smallvec::SmallVec;

use super::gaps::{Fate, KnownVersions, Stamp};
use super::token_keys::{Signature, TokenKey, TokenKeys};
use crate::cluster::Topology;
use crate::{RegionId, ShardId, Version};

/// The longest text of one token, and of several that a client has joined.
const MAX_TEXT: usize = 1024;
const MAX_JOINED: usize = 16 << 10;
/// The most exact entries. With a floor for each of 32 regions as well, a token stays within `MAX_TEXT`.
pub const MAX_EXACT: usize = 24;
const SIGNATURE_BYTES: usize = size_of::<Signature>();
/// Added to a region's number to make the key of its floor. Shards are numbered far below it.
const FLOOR: u16 = 0x8000;
/// Added to a shard's number in the text, if a stamp follows the version.
const STAMPED: u16 = 0x9000;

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
    /// Sorted. No two have the same key and the same stamp.
    entries: SmallVec<[Entry; 2]>,
}

/// An exact entry or a floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// A shard's number, or [`FLOOR`] plus a region's number.
    key: u16,
    /// A floor has none, and neither has a version from before format 10.
    pub stamp: Option<Stamp>,
    /// The version that a read must see.
    pub version: Version,
}

impl Token {
    /// Parses one token, or merges several that are joined with dots.
    pub fn parse(text: &[u8], keys: &TokenKeys) -> Result<Token, InvalidToken> {
        if text.len() > MAX_JOINED {
            return Err(InvalidToken::TooLong);
        }
        let mut token = Token::default();
        // Nearly every token is a single one, and searching it for dots would cost as much as decoding it.
        if text.is_empty() || token.merge_text(text, Some(keys)).is_some() {
            return Ok(token);
        }
        if keys.is_empty() {
            return Err(InvalidToken::NoKey);
        }
        for part in text.split(|&byte| byte == b'.').filter(|part| !part.is_empty()) {
            token.merge_text(part, Some(keys)).ok_or(InvalidToken::Garbled)?;
        }
        Ok(token)
    }

    /// Parses a token that a follower has just returned, without checking its signature.
    pub fn parse_trusted(text: &[u8]) -> Option<Token> {
        let mut token = Token::default();
        token.merge_text(text, None).map(|()| token)
    }

    /// Merges one token's text into this token. Returns `None` if the text is invalid.
    fn merge_text(&mut self, part: &[u8], keys: Option<&TokenKeys>) -> Option<()> {
        let mut buffer = [0; MAX_TEXT / 4 * 3];
        if part.len() > MAX_TEXT {
            return None;
        }
        let (signature, body) =
            URL_SAFE_NO_PAD.decode(part, buffer[..].as_out()).ok()?.split_first_chunk()?;
        // Signatures are compared as numbers, which takes the same time wherever they differ.
        let is_signer = |key: &TokenKey| u64::from_le_bytes(key.sign(body)) == u64::from_le_bytes(*signature);
        if keys.is_some_and(|keys| !keys.iter().any(is_signer)) {
            return None;
        }
        let mut rest: &[u8] = body;
        while !rest.is_empty() {
            self.raise(Entry::read(&mut rest)?);
        }
        Some(())
    }

    /// Makes the token cover the shard's writes up to this version.
    pub fn cover(&mut self, shard: ShardId, version: Version) {
        self.raise(Entry { key: shard, stamp: None, version });
    }

    /// Makes the token cover every write that the other token covers.
    pub fn merge(&mut self, other: &Token) {
        other.entries.iter().for_each(|&entry| self.raise(entry));
    }

    /// The token's highest exact version for the shard, or 0. The shard has committed it, so every watermark will reach it.
    pub fn exact(&self, shard: ShardId) -> Version {
        self.version_at(shard)
    }

    /// The token's exact entries for the shard, of which there is normally one at most.
    #[inline]
    pub fn entries_of(&self, shard: ShardId) -> &[Entry] {
        let from_first = &self.entries[self.entries.partition_point(|entry| entry.key < shard)..];
        &from_first[..from_first.iter().take_while(|entry| entry.key == shard).count()]
    }

    /// A filter of the shards for which the token has an entry or a floor: their bit `shard % 64` is set.
    #[inline]
    pub fn shard_filter(&self) -> u64 {
        let bits = |entry: &Entry| entry.shard().map_or(u64::MAX, |shard| 1 << (shard % 64));
        self.entries.iter().fold(0, |filter, entry| filter | bits(entry))
    }

    /// The floor for the shards whose first home is this region, or 0. A watermark need not reach it soon.
    pub fn floor(&self, home: RegionId) -> Version {
        self.version_at(FLOOR + u16::from(home))
    }

    /// The same floor as an entry, if there is one.
    pub fn floor_entry(&self, home: RegionId) -> Option<Entry> {
        self.entries_of(FLOOR + u16::from(home)).first().copied()
    }

    /// The entries by which the token's floors are judged: all the exact ones, or none if it has no floor.
    #[inline]
    pub fn witnesses(&self) -> &[Entry] {
        match self.entries.last() {
            Some(last) if last.key >= FLOOR => {
                &self.entries[..self.entries.partition_point(|it| it.key < FLOOR)]
            }
            _ => &[],
        }
    }

    /// The highest of the token's floors, or 0.
    pub fn highest_floor(&self) -> Version {
        self.entries.iter().filter(|entry| entry.key >= FLOOR).map(|entry| entry.version).max().unwrap_or(0)
    }

    /// Stamps the new entries, folds the old ones, and returns the token's text, signed with the key. `known` says what the
    /// follower knows of each shard.
    pub fn encode(
        &mut self,
        topology: &Topology,
        known: impl Fn(ShardId) -> KnownVersions,
        key: &TokenKey,
    ) -> String {
        let exact = self.take_exact_entries(known);
        self.fold(exact, topology);
        let mut bytes = vec![0; SIGNATURE_BYTES];
        self.entries.iter().for_each(|entry| entry.write(&mut bytes));
        let signature = key.sign(&bytes[SIGNATURE_BYTES..]);
        bytes[..SIGNATURE_BYTES].copy_from_slice(&signature);
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    /// Leaves only the floors. Of a shard's settled entries it returns the highest, and likewise of its lost ones.
    fn take_exact_entries(&mut self, known: impl Fn(ShardId) -> KnownVersions) -> Vec<(Entry, Fate)> {
        let count = self.entries.partition_point(|entry| entry.key < FLOOR);
        let mut exact = Vec::with_capacity(count);
        for entries in self.entries[..count].chunk_by(|a, b| a.key == b.key) {
            let known = known(entries[0].key);
            let judged = entries.iter().map(|&entry| {
                let stamp = entry.stamp.or_else(|| known.stamp_of(entry.version));
                (Entry { stamp, ..entry }, known.fate_of(entry.version, stamp))
            });
            let with_fate = |wanted| judged.clone().filter(move |&(_, fate)| fate == wanted);
            exact.extend(with_fate(Fate::Unknown));
            for fate in [Fate::Settled, Fate::Lost] {
                exact.extend(with_fate(fate).max_by_key(|(entry, _)| entry.version));
            }
        }
        self.entries.drain(..count);
        exact
    }

    /// Keeps the lost entries and the newest ones, and turns the others into floors.
    fn fold(&mut self, mut exact: Vec<(Entry, Fate)>, topology: &Topology) {
        exact.sort_unstable_by_key(|&(entry, fate)| std::cmp::Reverse((fate == Fate::Lost, entry.version)));
        let floors = FLOOR..FLOOR + topology.planned_regions() as u16;
        self.entries.retain(|entry| floors.contains(&entry.key));
        for (rank, &(entry, _)) in exact.iter().enumerate() {
            let home = topology.first_home(entry.key);
            if rank < MAX_EXACT {
                self.raise(entry);
            } else if self.exact(entry.key) < entry.version {
                self.raise(Entry { key: FLOOR + u16::from(home), stamp: None, ..entry });
            }
        }
    }

    #[inline]
    fn version_at(&self, key: u16) -> Version {
        self.entries_of(key).iter().map(|entry| entry.version).max().unwrap_or(0)
    }

    /// Adds the entry, or raises the one with its key and its stamp.
    #[inline]
    fn raise(&mut self, entry: Entry) {
        // The entries in a token's text are sorted, so parsing a single token only ever appends.
        if self.entries.last().is_none_or(|last| last.key < entry.key) {
            self.entries.push(entry)
        } else {
            self.raise_in_place(entry)
        }
    }

    fn raise_in_place(&mut self, entry: Entry) {
        let place = |entry: &Entry| (entry.key, entry.stamp);
        match self.entries.binary_search_by_key(&place(&entry), place) {
            Ok(at) => self.entries[at] = self.entries[at].max(entry),
            Err(at) => self.entries.insert(at, entry),
        }
    }
}

impl Entry {
    /// The shard of an exact entry. A floor has none.
    #[inline]
    pub fn shard(&self) -> Option<ShardId> {
        (self.key < FLOOR).then_some(self.key)
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        let key = if self.stamp.is_some() { STAMPED + self.key } else { self.key };
        bytes.extend_from_slice(&key.to_le_bytes());
        bytes.extend_from_slice(&self.version.to_le_bytes());
        if let Some(Stamp { history, nonce }) = self.stamp {
            bytes.extend_from_slice([history, nonce].map(u32::to_le_bytes).as_flattened());
        }
    }

    fn read(bytes: &mut &[u8]) -> Option<Entry> {
        let key = u16::from_le_bytes(take(bytes)?);
        let version = Version::from_le_bytes(take(bytes)?);
        let Some(key) = key.checked_sub(STAMPED) else { return Some(Entry { key, stamp: None, version }) };
        let stamp =
            Stamp { history: u32::from_le_bytes(take(bytes)?), nonce: u32::from_le_bytes(take(bytes)?) };
        Some(Entry { key, stamp: Some(stamp), version })
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::cluster::{ClusterSpec, Survive};
    use crate::gaps::VersionGaps;

    fn cluster(id: &str) -> Topology {
        let spec = ClusterSpec::uniform(32, 1, 1, Survive::Region);
        Topology::new(ClusterSpec { id: id.into(), shards: 4096, ..spec }).unwrap()
    }

    const KEY: &TokenKey = &TokenKey::FOR_TESTS;

    fn parse(text: &str) -> Result<Token, InvalidToken> {
        Token::parse(text.as_bytes(), &TokenKeys::from_iter([*KEY]))
    }

    /// Every shard has skipped the versions from 4 to 6.
    fn two_terms(_: ShardId) -> KnownVersions {
        let mut gaps = VersionGaps::default();
        gaps.begin_term(1, 0, 1);
        gaps.begin_term(2, 3, 7);
        KnownVersions { through: Version::MAX, gaps: gaps.into(), ..KnownVersions::default() }
    }

    #[test]
    fn a_lost_entry_outlasts_later_ones_however_old_it_is_and_a_settled_one_does_not() {
        let topology = &cluster("ours");
        for (first, kept) in [(5, 2), (3, 1)] {
            let mut token = Token::default();
            token.raise(Entry { key: 3, stamp: Some(Stamp { history: 0, nonce: 1 }), version: first });
            token.cover(3, 300_000_000);
            let token = parse(&token.encode(topology, two_terms, KEY)).unwrap();
            assert_eq!((token.entries_of(3).len(), token.exact(3)), (kept, 300_000_000));
            assert_eq!(token.highest_floor(), 0);
        }
    }

    fn signed_by(key: &TokenKey) -> String {
        let mut token = Token::default();
        token.cover(3, 70);
        token.encode(&cluster("ours"), two_terms, key)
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
        homed(0).take(3).for_each(|shard| token.cover(shard, 300_000_000));
        homed(1).take(3).for_each(|shard| token.cover(shard, 7));
        assert_eq!(parse(&token.encode(topology, two_terms, KEY)).unwrap().floor(1), 0);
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
                    text = token.encode(&topology, two_terms, KEY);
                    prop_assert!(text.len() <= 1024);
                }
                let token = parse(&text).unwrap();
                for (shard, version) in writes {
                    prop_assert!(token.exact(shard).max(token.floor(topology.first_home(shard))) >= version);
                }
            }
        }
}
