//! All that holds a lock on a shard or waits for one, and who must wait for whom.
//!
//! One rule decides that: **a claimant waits for each rival that ranks before it.** Holders come first, then the parked writes in the
//! order of their arrival, and then the waiting pieces, the oldest first. So a stream of shared locks starves nobody.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::isolation::{Attempt, Ticket};
use liana_model::{Id, Map, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::locks::{Lock, Mode, Resource};

/// Each release looks at all the pieces that wait for the resource. More than this would not get their turn in time anyway.
const MAX_WAITING_PIECES: usize = 1024;
/// A search for the holders behind parked writes follows this many of their locks. It chooses a queue, so it is frozen with the formats.
const MAX_LOCKS_FOLLOWED: usize = 64;
/// The index of resources keeps room for this many. A node has hundreds of shards, so each must give back what a burst has taken.
const KEPT_RESOURCES: usize = 32;

/// The order of the variants is their rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claimant {
    Holding(PieceId),
    Parked(Ticket),
    Waiting(PieceId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId {
    pub attempt: Attempt,
    /// The shard that orders the piece's writes.
    pub ordered_by: ShardId,
}

#[derive(Default)]
pub struct LockTable {
    claims: BTreeMap<Claimant, Vec<Lock>>,
    resources: Map<Resource, Claims>,
    /// The shard's version when each holder got its locks.
    granted_at: BTreeMap<PieceId, Version>,
    /// The waiters that may be free to go.
    candidates: BTreeSet<Claimant>,
    /// The locks that have been given up since the candidates were chosen.
    freed: BTreeSet<Lock>,
    /// Some claim has been made since the last search for wounds.
    has_new_claims: bool,
}

/// The claims on one resource. A block has up to five resources for each write, and nearly all of those have no other claimant.
enum Claims {
    Sole(Arc<Claimant>, Mode),
    Several(Box<Queue>),
}

#[derive(Default)]
struct Queue {
    exclusive: BTreeSet<Claimant>,
    shared: BTreeSet<Claimant>,
    waiting_pieces: usize,
}

impl Claimant {
    /// Stands for a write that has just arrived.
    pub const NEWCOMER: Claimant = Claimant::Parked(Ticket::MAX);
    const FIRST_WAITER: Claimant = Claimant::Parked(0);
    const FIRST_HOLDER: Claimant = Claimant::Holding(PieceId {
        attempt: Attempt { opened_us: 0, opener: 0, ticket: 0, number: 0 },
        ordered_by: 0,
    });

    pub fn ticket(self) -> Option<Ticket> {
        if let Claimant::Parked(ticket) = self { Some(ticket) } else { None }
    }

    fn is_waiter(self) -> bool {
        self >= Claimant::FIRST_WAITER
    }
}

impl PieceId {
    pub fn all_of(attempt: Attempt) -> std::ops::RangeInclusive<PieceId> {
        PieceId { attempt, ordered_by: 0 }..=PieceId { attempt, ordered_by: ShardId::MAX }
    }
}

impl Queue {
    fn of(&mut self, mode: Mode) -> &mut BTreeSet<Claimant> {
        if mode == Mode::Exclusive { &mut self.exclusive } else { &mut self.shared }
    }

    fn add(&mut self, claimant: Claimant, mode: Mode) {
        self.of(mode).insert(claimant);
        self.waiting_pieces += usize::from(claimant > Claimant::NEWCOMER);
    }
}

impl Claims {
    fn add(&mut self, claimant: Claimant, mode: Mode) {
        match self {
            Claims::Several(queue) => queue.add(claimant, mode),
            Claims::Sole(first, its_mode) => {
                let mut queue = Queue::default();
                queue.add(**first, *its_mode);
                queue.add(claimant, mode);
                *self = Claims::Several(Box::new(queue));
            }
        }
    }

    /// Returns whether it was the last.
    fn remove(&mut self, claimant: Claimant, mode: Mode) -> bool {
        let Claims::Several(queue) = self else { return true };
        queue.of(mode).remove(&claimant);
        queue.waiting_pieces -= usize::from(claimant > Claimant::NEWCOMER);
        queue.exclusive.is_empty() && queue.shared.is_empty()
    }

    fn queue(&self) -> Option<&Queue> {
        if let Claims::Several(queue) = self { Some(queue) } else { None }
    }

    /// The only claimant, if it is a rival of one who wants this mode.
    fn sole_rival(&self, wanted: Mode) -> Option<&Claimant> {
        let Claims::Sole(claimant, mode) = self else { return None };
        [wanted, *mode].contains(&Mode::Exclusive).then_some(claimant)
    }
}

impl LockTable {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn is_claimed(&self, resource: Resource) -> bool {
        self.resources.contains_key(&resource)
    }

    pub fn has_room_for_piece(&self, locks: &[Lock]) -> bool {
        locks
            .iter()
            .filter_map(|(resource, _)| self.resources.get(resource)?.queue())
            .all(|queue| queue.waiting_pieces < MAX_WAITING_PIECES)
    }

    /// `locks` must have each resource once. A waiter becomes a candidate.
    pub fn claim(&mut self, claimant: Claimant, locks: Vec<Lock>) {
        let shared = Arc::new(claimant);
        for &(resource, mode) in &locks {
            match self.resources.entry(resource) {
                Entry::Occupied(claims) => claims.into_mut().add(claimant, mode),
                Entry::Vacant(place) => _ = place.insert(Claims::Sole(shared.clone(), mode)),
            }
        }
        self.claims.insert(claimant, locks);
        self.candidates.extend(claimant.is_waiter().then_some(claimant));
        self.has_new_claims = true;
    }

    pub fn release(&mut self, claimant: Claimant) {
        let locks = self.withdraw(claimant);
        self.freed.extend(locks);
        if self.resources.capacity() > 8 * self.resources.len().max(KEPT_RESOURCES) {
            self.resources.shrink_to(KEPT_RESOURCES.max(2 * self.resources.len()));
        }
        piece_of(claimant).inspect(|piece| _ = self.granted_at.remove(piece));
    }

    pub fn grant(&mut self, piece: PieceId, version: Version) {
        self.granted_at.insert(piece, version);
        let locks = self.withdraw(Claimant::Waiting(piece));
        self.claim(Claimant::Holding(piece), locks);
    }

    fn withdraw(&mut self, claimant: Claimant) -> Vec<Lock> {
        let locks = self.claims.remove(&claimant).unwrap_or_default();
        for &(resource, mode) in &locks {
            let claims = self.resources.get_mut(&resource).expect("each claim is indexed");
            if claims.remove(claimant, mode) {
                self.resources.remove(&resource);
            }
        }
        self.candidates.remove(&claimant);
        locks
    }

    /// Takes the next waiter that may be free. Those of a freed lock are looked up only when the others have had their turn, so a
    /// line of writes to one item is walked once, and not once for each.
    pub fn next_candidate(&mut self) -> Option<Claimant> {
        if self.candidates.is_empty() {
            let freed = std::mem::take(&mut self.freed);
            let waiters = freed.into_iter().flat_map(|lock| {
                // While others share the lock, only a piece of one of their attempts can be free.
                let is_held =
                    lock.1 == Mode::Shared && self.holders((lock.0, Mode::Exclusive)).next().is_some();
                self.rivals(lock, if is_held { Claimant::NEWCOMER } else { Claimant::FIRST_WAITER }..)
            });
            self.candidates = waiters.collect();
        }
        self.candidates.pop_first()
    }

    /// Must follow the claims that are read from rows. The order in which waiters are served must not depend on a restart.
    pub fn forget_changes(&mut self) {
        self.candidates.clear();
        self.has_new_claims = false;
    }

    pub fn drop_candidates(&mut self) {
        self.candidates.clear();
        self.freed.clear();
    }

    pub fn reconsider_all(&mut self) {
        self.candidates.extend(self.claims.range(Claimant::FIRST_WAITER..).map(|(&waiter, _)| waiter));
    }

    pub fn locks_of(&self, claimant: Claimant) -> &[Lock] {
        &self.claims[&claimant]
    }

    /// Whether a waiter must go on waiting.
    pub fn keeps_waiting(&self, waiter: Claimant) -> bool {
        self.is_in_way(waiter, self.locks_of(waiter))
    }

    /// Whether anything keeps a claimant of that rank from these locks.
    pub fn is_in_way(&self, claimant: Claimant, locks: &[Lock]) -> bool {
        let mut rivals = locks.iter().flat_map(|&lock| self.rivals(lock, ..claimant));
        let Claimant::Waiting(PieceId { attempt, .. }) = claimant else { return rivals.next().is_some() };
        let first_passed = self.first_passed(attempt);
        rivals.any(|rival| match rival {
            Claimant::Holding(other) => other.attempt != attempt,
            Claimant::Parked(_) => rival < first_passed,
            // A late piece of an earlier attempt may be waiting for this one.
            Claimant::Waiting(other) => !other.attempt.is_of_same_block(attempt),
        })
    }

    /// The pieces that hold a rival of the lock.
    pub fn holders(&self, lock: Lock) -> impl Iterator<Item = PieceId> {
        self.rivals(lock, Claimant::FIRST_HOLDER..Claimant::FIRST_WAITER).filter_map(piece_of)
    }

    /// The pieces for which a new write with these locks would wait, directly or behind parked writes. A block may have a thousand
    /// such writes, so this finds only the nearest.
    pub fn holders_before_newcomer(&self, locks: &[Lock]) -> BTreeSet<PieceId> {
        let (mut holders, mut wanted, mut next) = (BTreeSet::new(), locks.to_vec(), 0);
        let (mut passed, most) = (BTreeSet::new(), locks.len() + MAX_LOCKS_FOLLOWED);
        while let Some(&lock) = wanted.get(next) {
            next += 1;
            if lock.0 == Resource::ParkedParts {
                continue;
            }
            holders.extend(self.holders(lock).take(MAX_LOCKS_FOLLOWED));
            let parked = self.rivals(lock, Claimant::FIRST_WAITER..Claimant::NEWCOMER);
            let theirs = parked.filter(|&it| passed.insert(it)).flat_map(|it| &self.claims[&it]);
            wanted.extend(theirs.take(most - wanted.len()));
        }
        holders
    }

    /// The ids whose expiry would have to wait.
    pub fn held_ids(&self) -> BTreeSet<Id> {
        let held = self.claims.range(..Claimant::FIRST_WAITER).flat_map(|(_, locks)| locks);
        let id_of = |&(resource, _): &Lock| match resource {
            Resource::Item(key) => Some(key.id),
            Resource::Lists(_)
            | Resource::Link(..)
            | Resource::Pair(..)
            | Resource::Run(_)
            | Resource::ParkedParts => None,
        };
        held.filter_map(id_of).collect()
    }

    /// The attempts for whose locks an older block waits, directly or behind parked writes. It may name them again.
    pub fn take_wounded(&mut self) -> BTreeSet<Attempt> {
        let mut wounded = BTreeSet::new();
        let youngest =
            self.claims.range(..Claimant::FIRST_WAITER).next_back().and_then(|(&it, _)| piece_of(it));
        let Some(youngest) = youngest.filter(|_| std::mem::take(&mut self.has_new_claims)) else {
            return wounded;
        };
        // The oldest waiter comes first, and wounds all that a younger one would at the same lock.
        let mut seen = BTreeSet::new();
        for (&waiter, locks) in self.claims.range(Claimant::NEWCOMER..Claimant::Waiting(youngest)) {
            let Some(PieceId { attempt, .. }) = piece_of(waiter) else { continue };
            let first_passed = self.first_passed(attempt);
            let mut wanted = locks.clone();
            while let Some(lock) = wanted.pop() {
                if !seen.insert((lock, first_passed)) {
                    continue;
                }
                let holders = self.holders(lock).map(|piece| piece.attempt);
                wounded
                    .extend(holders.filter(|&holder| holder > attempt && !holder.is_of_same_block(attempt)));
                let parked = self.rivals(lock, Claimant::FIRST_WAITER..first_passed);
                wanted.extend(parked.flat_map(|parked| &self.claims[&parked]));
            }
        }
        wounded
    }

    /// An attempt passes the writes that were parked after it got a lock here, since they may be waiting for it. If it passed the earlier
    /// ones too, the retries of two wounded blocks could take turns to keep one waiting, and with it the block that wounds them.
    pub fn first_passed(&self, attempt: Attempt) -> Claimant {
        fail::fail_point!("isolation-holder-waits-for-parked-write", |_| Claimant::NEWCOMER);
        let first_grant = self.granted_at.range(PieceId::all_of(attempt)).map(|(_, &version)| version).min();
        first_grant.map_or(Claimant::NEWCOMER, |version| Claimant::Parked(version.saturating_add(1)))
    }

    /// Those of these ranks who claim a rival of the lock.
    pub fn rivals(
        &self,
        (resource, mode): Lock,
        ranks: impl std::ops::RangeBounds<Claimant> + Clone,
    ) -> impl Iterator<Item = Claimant> {
        let claims = self.resources.get(&resource);
        let sole = claims.and_then(|claims| claims.sole_rival(mode)).filter(|sole| ranks.contains(sole));
        let queue = claims.and_then(Claims::queue);
        let shared = queue.filter(|_| mode == Mode::Exclusive).map(|queue| queue.shared.range(ranks.clone()));
        queue
            .map(|queue| queue.exclusive.range(ranks))
            .into_iter()
            .chain(shared)
            .flatten()
            .chain(sole)
            .copied()
    }
}

fn piece_of(claimant: Claimant) -> Option<PieceId> {
    match claimant {
        Claimant::Holding(piece) | Claimant::Waiting(piece) => Some(piece),
        Claimant::Parked(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_for_holders_follows_a_short_chain_of_parked_writes_and_not_a_long_one() {
        let attempt = Attempt { opened_us: 0, opener: 0, ticket: 0, number: 0 };
        let piece = PieceId { attempt, ordered_by: 0 };
        let lock = |id| (Resource::Lists(id), Mode::Exclusive);
        let holders_behind = |writes| {
            let mut table = LockTable::default();
            table.claim(Claimant::Holding(piece), vec![lock(0)]);
            (1..=writes).for_each(|id| table.claim(Claimant::Parked(id), vec![lock(id - 1), lock(id)]));
            table.holders_before_newcomer(&[lock(writes)])
        };
        // Each write has two locks. Replicas must agree on this boundary.
        assert_eq!([32, 33].map(holders_behind), [[piece].into(), [].into()]);
    }
}
