//! Continually compares a sample of the cache's entries with the leaders' data.
//!
//! The auditor requests an ordinary fill of an item that is already cached. The fill and the cache both give
//! the item's state at the point of the stream where the fill arrives, so they must agree however fast the
//! item is changing. No race can explain a difference: each one is a bug or bad memory. The fill then
//! replaces the entry, as any fill does, which repairs it.

use liana_model::list::List;
use liana_model::object::Object;
use liana_model::{Key, Millis, Now, ShardId, expiry};
use liana_protocol::peer::Message;

use crate::context::PartitionContext;
use crate::random;
use crate::shared::PartitionView;
use crate::timeouts::AUDIT_EVERY;

/// Audits one entry of its partition at a time.
pub struct Auditor {
    random: u64,
    asked_at: Millis,
    /// The item whose fill has been requested.
    awaited: Option<Key>,
    /// The item that changed last. Applying a change is the likeliest way to corrupt an entry, so every other
    /// audit picks this item.
    changed: Option<Key>,
    audits: u64,
    pub mismatches: u64,
}

impl Auditor {
    pub fn new(seed: u64, now: Now) -> Auditor {
        Auditor { random: seed, asked_at: now.steady, awaited: None, changed: None, audits: 0, mismatches: 0 }
    }

    pub fn saw_change(&mut self, key: Key) {
        self.changed = Some(key);
    }

    /// Starts an audit if one is due. An earlier audit that has had no answer is forgotten.
    pub fn tick(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        if now.since(self.asked_at) < AUDIT_EVERY {
            return;
        }
        self.asked_at = now.steady;
        self.random = random::next(self.random);
        self.audits += 1;
        let cached = |key: Key| Some((key, view.cache.peek(view.topology.shard_of(key.id), key)?));
        let changed = self.changed.take_if(|_| self.audits.is_multiple_of(2)).and_then(cached);
        let Some((key, state)) = changed.or_else(|| view.cache.any_key(self.random).and_then(cached)) else {
            return;
        };
        // The fill will replace the entry, so it must hold as many links.
        let depth = if key.is_object() { 0 } else { List::decode(state).held };
        context.send(view.topology.shard_of(key.id), &Message::Fetch { key, depth });
        self.awaited = Some(key);
    }

    /// Compares a fill with the cached entry, if the fill is for an audit, and returns whether it is. Call
    /// this with every fill, before the fill is cached.
    #[inline]
    pub fn check(
        &mut self,
        shard: ShardId,
        key: Key,
        fill: &[u8],
        view: &PartitionView,
        context: &mut PartitionContext,
    ) -> bool {
        let awaited = self.awaited.take_if(|awaited| *awaited == key);
        let Some(cached) = awaited.and_then(|key| view.cache.peek(shard, key)) else { return false };
        context.activity.audits += 1;
        // A state from format 11 lacks its deadline, and must be gone once that hides the object. Finalising changes the config.
        let may_lack_deadline =
            view.topology.epoch() > 0 && !expiry::is_hidden(key, fill, view.watermark(shard).age);
        if !agree(key, cached, fill, may_lack_deadline) {
            self.mismatches += 1;
            context.activity.mismatches += 1;
            // Every state starts with its version.
            let version = |state: &[u8]| state.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
            tracing::error!(
                shard,
                id = key.id,
                list = context.shared.schema().catalog.name(key.kind),
                cached_version = version(cached),
                leaders_version = version(fill),
                "a cached entry differed from the leader's, and was replaced"
            );
        }
        true
    }
}

/// Two states of a list may hold different numbers of links, so only the links that both hold are compared.
fn agree(key: Key, cached: &[u8], fill: &[u8], may_lack_deadline: bool) -> bool {
    if key.is_object() {
        return cached == fill
            || Object::decode(fill).is_some_and(|object| may_lack_deadline && object.encode() == cached);
    }
    let cached = List::decode(cached);
    let fill = List::decode(fill);
    (cached.version, cached.count) == (fill.version, fill.count)
        && cached.links.zip(fill.links).all(|(ours, theirs)| ours == theirs)
}

#[cfg(test)]
mod tests;
