//! How closely a follower keeps to the changes that it needs. Tests tighten this, to reach it with little data.

use liana_model::Millis;

#[derive(Clone, Copy, Debug)]
pub struct UnsubscribePolicy {
    /// See [`liana_model::subscriptions`].
    pub items_per_slot: u8,
    /// A run of wasted changes must last this long. They may come in bursts, with no time for a read between.
    pub grace: Millis,
    /// In a region with no more followers than this, little can be wasted, and nothing is given up.
    pub few_followers: usize,
}

impl Default for UnsubscribePolicy {
    fn default() -> UnsubscribePolicy {
        UnsubscribePolicy { items_per_slot: 8, grace: 1000, few_followers: 4 }
    }
}
