//! What the table of versions has had to forget, summed up by slot, so that no item can go back.
//!
//! A slot's items lie on one shard, whose versions rise in one order. So a read that demands the slot's highest forgotten
//! version, with `UPTO`, is safe on any connection. So is any read on a connection that has shown all of those items
//! itself, and such reads can share a command with those of other slots.

use crate::routing::SLOTS;

/// The floor of each slot. An item's slot is its number modulo the number of slots.
pub struct Floors {
    slots: Vec<Floor>,
    /// The same for all slots together.
    all: Floor,
}

#[derive(Clone, Copy, Default)]
struct Floor {
    version: u64,
    /// The one connection that has shown the slot's items, until there is a second.
    only: Option<u64>,
}

impl Floor {
    fn demand(self) -> u64 {
        if self.only.is_some() { 0 } else { self.version }
    }
}

impl Default for Floors {
    fn default() -> Floors {
        Floors { slots: vec![Floor::default(); SLOTS as usize], all: Floor::default() }
    }
}

impl Floors {
    pub fn note(&mut self, item: u64, version: u64, connection: u64) {
        for floor in [&mut self.slots[(item % SLOTS) as usize], &mut self.all] {
            floor.only = Some(connection).filter(|_| floor.version == 0 || floor.only == Some(connection));
            floor.version = floor.version.max(version);
        }
    }

    /// The version that a read of the item must give as `UPTO`, or 0.
    pub fn demand(&self, item: u64) -> u64 {
        self.slots[(item % SLOTS) as usize].demand()
    }

    /// The same for a read that may touch any slot.
    pub fn demand_of_all(&self) -> u64 {
        self.all.demand()
    }

    /// `reached` is the answer's version, or its `UPTO` if that is higher. A refusal raises the demand.
    pub fn admit(&mut self, item: u64, reached: u64, connection: u64) -> bool {
        let floor = &mut self.slots[(item % SLOTS) as usize];
        let is_safe = reached >= floor.version || floor.only == Some(connection);
        if !is_safe {
            (floor.only, self.all.only) = (None, None);
        }
        is_safe
    }
}
