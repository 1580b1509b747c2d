//! How a leader says which process it is, and which processes it takes the other leaders to be.

use liana_model::incarnation::{Incarnation, Sighting, Trail};
use liana_model::{Millis, NodeId};
use serde::{Deserialize, Serialize};

/// Comes before any Raft message on a connection between leaders, and is repeated twice a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Introduction {
    /// The sender's process.
    pub incarnation: Incarnation,
    /// The process that last used the sender's data folder, if any did.
    pub predecessor: Option<Incarnation>,
    /// In the first introduction on a connection, the marks that the sender has sent to the receiver's node. It lacks one
    /// only if the sender's memory has gone back in time.
    pub trail: Option<Trail>,
    /// The sender's own sighting of the receiver, which acknowledges a mark.
    pub heard: Option<Sighting>,
    /// The highest incarnations that the sender knows of other leaders, and of the receiver. A repetition has none.
    pub known: Vec<(NodeId, Incarnation)>,
    /// A process of the receiver's node that the sender will never listen to, and why.
    pub objection: Option<(Incarnation, Objection)>,
    /// The sender's neighbours that it has not heard lately.
    pub unheard: Vec<NodeId>,
    /// The leaders that the receiver has not heard lately and the sender has, each with how long ago.
    pub sightings: Vec<(NodeId, Sighting, Millis)>,
    /// A third leader's sighting of the receiver, which the receiver must confirm before the sender listens to it.
    pub to_confirm: Option<Sighting>,
    /// The receiver's last `to_confirm`, if the sender has come that far.
    pub confirmed: Option<Sighting>,
}

/// Why a leader refuses a process for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Objection {
    /// Another process of the same name has been heard since this one started, and is the one that counts.
    NameInUse,
    /// The process has forgotten some of what it has said.
    Reverted,
}
