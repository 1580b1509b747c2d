//! The follower's subscription to one shard.
//!
//! ```text
//!            subscribe            the `Opened` event
//!  Absent --------------> Opening -------------------> Open
//!     ^                      |                          |
//!     +----------------------+--------------------------+  close, which also comes before each new subscription
//! ```

use liana_model::{NodeId, Version};
use liana_protocol::peer::Primary;

/// The replica to subscribe to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    /// The replica's leader.
    pub node: NodeId,
    /// The lowest watermark at which the stream may open. It is the follower's own watermark, except in a
    /// fallback. It is higher than that only for a replica that may not answer, which opens no other stream.
    pub at_least: Version,
}

#[derive(Default)]
pub struct Stream {
    state: State,
    /// The number of the last subscription, which its `Opened` event echoes.
    number: u64,
    /// The last bulk load that this subscription's replica has said it has, or 0.
    announced_load: u64,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    Opening(Choice),
    Open {
        from: NodeId,
        /// The shard's primary, as the stream has last named it.
        primary: Option<Primary>,
        /// The highest version for which the replica has been sent an `AwaitWatermark`.
        awaited: Version,
        /// The replica has said that it is stopping.
        is_ending: bool,
    },
}

impl Stream {
    /// Returns the subscription's number.
    pub fn subscribe(&mut self, choice: Choice) -> u64 {
        debug_assert!(self.subscribed_to().is_none(), "a shard has one subscription at a time");
        *self = Stream { state: State::Opening(choice), number: self.number + 1, announced_load: 0 };
        self.number
    }

    /// Opens the stream, if this is the one that was asked for, and it `reaches` the lowest watermark that was.
    pub fn open(&mut self, from: NodeId, number: u64, reaches: impl Fn(Version) -> bool) -> bool {
        let State::Opening(choice) = self.state else { return false };
        let is_awaited = (choice.node, self.number) == (from, number) && reaches(choice.at_least);
        if is_awaited {
            self.state = State::Open { from, primary: None, awaited: 0, is_ending: false };
        }
        is_awaited
    }

    /// Returns the replica that must be told.
    pub fn close(&mut self) -> Option<NodeId> {
        let node = self.subscribed_to();
        self.state = State::Absent;
        node
    }

    /// The replica whose stream is open, or is being opened.
    pub fn subscribed_to(&self) -> Option<NodeId> {
        match self.state {
            State::Absent => None,
            State::Opening(Choice { node, .. }) | State::Open { from: node, .. } => Some(node),
        }
    }

    #[inline]
    pub fn open_from(&self) -> Option<NodeId> {
        if let State::Open { from, .. } = self.state { Some(from) } else { None }
    }

    /// Whether the present subscription will do for this choice.
    pub fn satisfies(&self, choice: Choice) -> bool {
        match self.state {
            State::Absent => false,
            State::Opening(asked) => asked == choice,
            State::Open { from, .. } => from == choice.node,
        }
    }

    pub fn primary(&self) -> Option<Primary> {
        if let State::Open { primary, .. } = self.state { primary } else { None }
    }

    pub fn set_primary(&mut self, named: Option<Primary>) {
        if let State::Open { primary, .. } = &mut self.state {
            *primary = named;
        }
    }

    /// Returns the replica that must be asked for this version, unless it has been asked for a later one.
    pub fn await_version(&mut self, version: Version) -> Option<NodeId> {
        let State::Open { from, awaited, .. } = &mut self.state else { return None };
        (version > std::mem::replace(awaited, version.max(*awaited))).then_some(*from)
    }

    pub fn note_ending(&mut self) {
        if let State::Open { is_ending, .. } = &mut self.state {
            *is_ending = true;
        }
    }

    /// The replica of the open stream, if it is stopping.
    pub fn ending_from(&self) -> Option<NodeId> {
        if let State::Open { from, is_ending: true, .. } = self.state { Some(from) } else { None }
    }

    pub fn announced_load(&self) -> u64 {
        self.announced_load
    }

    pub fn note_loaded(&mut self, load: u64) {
        self.announced_load = load;
    }
}
