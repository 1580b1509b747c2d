//! The controller, which repairs and balances a cluster, and carries out the changes that an operator has recorded.
//!
//! It runs beside the catalog's primary, in rounds. Each round takes the leaders' answers to the last survey, and may
//! propose one cluster config:
//!
//! ```text
//!  leaders --- answers ---> observations ---> absences   who is away, overdue or back
//!     ^                                  +--> forgetting for whom restarted voters need not wait
//!     |                                  +--> recoveries which shards an operator has recovered
//!     |                                  +--> slots      which followers have come or gone, and the next slots to hand over
//!     |                                  +--> slow nodes whose machines are slow, or have recovered
//!     |                                  +--> lending    the slots that slow, absent or cold followers leave to their substitutes
//!     |                                  +--> moves      the next step towards the placement that the config asks for
//!     |                                  +--> balance    the measured loads, if they have long been uneven
//!     +------------- gossip <--- catalog <--- compare-and-set
//! ```
//!
//! **Its only lasting state is the config**, which the catalog replaces only by one of the next epoch. So a controller may
//! die at any moment, and two may run at once. Its timers are only a hint, which it passes to those who may succeed it.
//!
//! **None of its guesses can cost data.** It forgets a node only with floors that stand in for it. It changes a shard's *target*, and the shard's own primary gets there
//! by joint consensus, with a majority. An old replica is deleted only once the shard has arrived. So a false suspicion
//! costs copying and no data. The controller has no means to recover a shard or to trust a disk, and it removes no node.
//!
//! `liana reconfigure` drives the same [`Reconciler`] through a follower, if the controller leaves a change unfinished.

mod absences;
mod balance;
mod broken_links;
mod controller;
mod forgetting;
mod lending;
mod moves;
mod observations;
mod reconciler;
mod recoveries;
mod report;
mod slots;
mod slow_nodes;
#[cfg(test)]
mod tests;

pub use controller::{Controller, Inputs, Orders};
pub use reconciler::{DEFAULT_AT_ONCE, Reconciler};
