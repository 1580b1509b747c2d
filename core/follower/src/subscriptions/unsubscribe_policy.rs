//! The thresholds for subscribing and unsubscribing.

use liana_model::Millis;

/// How precisely a follower subscribes, and how soon it unsubscribes. Tests lower these, to reach them with
/// little data.
#[derive(Clone, Copy, Debug)]
pub struct UnsubscribePolicy {
    /// How many items of one slot are subscribed to individually, before the whole slot is. See
    /// [`liana_model::subscriptions`].
    pub items_per_slot: u8,
    /// A run of wasted changes must last this long to end a subscription. Changes may come in a burst that
    /// leaves no time for a read.
    pub grace: Millis,
    /// In a region with no more followers than this, few changes can be wasted, so no subscription is ever
    /// dropped.
    pub few_followers: usize,
}

impl Default for UnsubscribePolicy {
    fn default() -> UnsubscribePolicy {
        UnsubscribePolicy { items_per_slot: 8, grace: 1000, few_followers: 4 }
    }
}
