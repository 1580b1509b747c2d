//! What a committed write did to one item, in the form that caches are patched with.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::list::{Capacity, Link, LinkPosition, List};
use crate::{Key, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: Key,
    pub version: Version,
    pub effect: Effect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The item's new state: an object's, or a list's after many changes that were merged.
    State(Bytes),
    /// Replacing a link both removes and adds.
    List { follows: Version, removed: Option<LinkPosition>, added: Option<(LinkPosition, Bytes)> },
}

impl Change {
    /// The state after this change, or `None` if `state` is not the one that the change follows.
    pub fn patch(&self, state: &[u8], capacity: Capacity) -> Option<Bytes> {
        match &self.effect {
            Effect::State(state) => Some(state.clone()),
            Effect::List { follows, removed, added } => {
                let list = List::decode(state);
                let added = added.as_ref().map(|(position, data)| Link { position: *position, data });
                (list.version == *follows)
                    .then(|| list.patched(self.version, *removed, added, capacity).into())
            }
        }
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
