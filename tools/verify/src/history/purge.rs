//! What the workload records of each `LINK.CLEAR` and `OBJ.PURGE`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// One purge of a person whom no other client touches. Every write of the trial was acknowledged before the next kind
/// of write was sent: first the old links, then the purge, and then the new links.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PurgeTrial {
    /// The id that was purged. It had an object, a list with an inverse, and a list without one.
    pub person: u64,
    /// `OBJ.PURGE` if true, and otherwise `LINK.CLEAR` of the list with an inverse.
    pub is_whole_person: bool,
    /// Each of the two lists linked to the ids from 1 to this one.
    pub old_links: u64,
    /// The `result` of the purge's reply.
    pub result: u64,
    /// The ids that were linked to again, or for the first time, in the list with an inverse.
    pub new_links: BTreeSet<u64>,
    /// What `FRESH` reads found after the last fault, or `None` if they were never answered.
    pub remains: Option<Remains>,
}

/// What is left of a person.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    /// Whether the object exists.
    pub has_object: bool,
    /// The ids in the list with an inverse.
    pub links: BTreeSet<u64>,
    /// The ids whose inverse lists link to the person.
    pub inverses: BTreeSet<u64>,
    /// The length of the list without an inverse.
    pub one_way_links: u64,
}

impl PurgeTrial {
    /// What must be left once the purge has finished.
    pub fn expected_remains(&self) -> Remains {
        Remains {
            has_object: !self.is_whole_person,
            links: self.new_links.clone(),
            inverses: self.new_links.clone(),
            one_way_links: if self.is_whole_person { 0 } else { self.old_links },
        }
    }
}
