//! Keeps a voter with an old or empty disk from doing harm. Raft assumes that a node never forgets what it has synced.
//!
//! - [`quorum`]: when the votes and acknowledgments of recovering voters count. [`acknowledgments`] applies that on a
//!   primary, and [`outsiders`] keeps voters that have been replaced from being unanimous.
//! - [`own_proposals`]: why a former primary compares the end of its log with its peers.
//! - [`inquiry`]: why restarted voters hear every leader's cursors before they go on. [`roll_call`] adds the followers.
//! - [`borrowed`]: how a voter takes a learner's entries without hiding such a loss.
//! - [`restart`]: when a member stops recovering. [`continuity`] notices that others have restarted.
//! - [`resume`]: when a restarted member need not recover.
//! - [`excused`]: how the group goes on without a leader that an operator has given up.
//! - [`muted`]: why a leader that is being forgotten hears no more of the shard.
//! - [`intact`]: when too few voters are intact for the group to go on.

pub mod acknowledgments;
pub mod borrowed;
pub mod continuity;
pub mod doubt;
pub mod excused;
pub mod inquiry;
pub mod intact;
pub mod muted;
pub mod outsiders;
pub mod own_proposals;
pub mod own_start;
pub mod peer_losses;
pub mod quorum;
pub mod restart;
pub mod resume;
pub mod roll_call;
pub mod unheard;
pub mod voter_starts;
