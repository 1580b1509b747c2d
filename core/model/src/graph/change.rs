//! What a committed write did to one item, in the form in which caches apply it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limit::Limit;
use crate::list::{Capacity, Link, LinkPosition, List};
use crate::{Key, Version};

/// A change with no more data than this is always sent, since an invalidation would save little and cost a miss.
const SMALL_CHANGE_BYTES: Limit = Limit::new("a change that is always sent", 256, 4);

/// One item's step from one version to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The item that changed.
    pub key: Key,
    /// The item's version after the change.
    pub version: Version,
    /// How to get the new state from the old one.
    pub effect: Effect,
}

/// An object's change carries the whole object, while a list's change usually carries only one link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The item's new state: that of an object, or that of a list whose changes were merged.
    State(Bytes),
    /// One link was removed, added or replaced. Replacing a link both removes and adds.
    List {
        /// The list's previous version. The change applies only to a state of exactly that version.
        follows: Version,
        /// The position of the link that is gone.
        removed: Option<LinkPosition>,
        /// The position and data of the new link.
        added: Option<(LinkPosition, Bytes)>,
    },
}

impl Change {
    /// Returns the state after this change, or `None` if `state` is not the version that the change follows.
    pub fn patch(&self, state: &[u8], capacity: Capacity) -> Option<Bytes> {
        match &self.effect {
            Effect::State(state) => Some(state.clone()),
            Effect::List { follows, removed, added } => {
                let list = List::decode(state);
                if list.version != *follows {
                    return None;
                }
                let added = added.as_ref().map(|(position, data)| Link { position: *position, data });
                Some(list.patched(self.version, *removed, added, capacity).into())
            }
        }
    }

    /// Makes the change follow no version, so that it needs no data, and a cache drops the item instead. That holds for
    /// an object too, whose state begins with its version as a list's does.
    pub fn make_invalidation(&mut self) {
        debug_assert!(self.key != Key::CATALOG, "a follower must be sent every change of the catalog");
        self.effect = Effect::List { follows: Version::MAX, removed: None, added: None };
    }

    /// Whether [`Change::make_invalidation`] is allowed, and would save much room.
    pub fn is_worth_invalidating(&self) -> bool {
        SMALL_CHANGE_BYTES.is_passed_by(self.data_len()) && self.key != Key::CATALOG
    }

    /// Whether [`Change::make_invalidation`] has been called.
    pub fn is_invalidation(&self) -> bool {
        matches!(self.effect, Effect::List { follows: Version::MAX, .. })
    }

    /// About how much memory the change takes.
    pub fn size(&self) -> usize {
        size_of::<Change>() + self.data_len()
    }

    /// The length of the state or the link data that the change carries.
    pub fn data_len(&self) -> usize {
        match &self.effect {
            Effect::State(data) | Effect::List { added: Some((_, data)), .. } => data.len(),
            Effect::List { .. } => 0,
        }
    }
}
