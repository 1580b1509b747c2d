//! The hashed keys whose ids belong to other keys. Their rows are left out, so that no user who can choose a key can stop the rest.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use liana_client::{Id, key_id};
use liana_data::Collisions;
use liana_data::sql::HashedKey;
use serde::{Deserialize, Serialize};

const IDS_NAMED: usize = 10;

/// It is part of the checkpoint, since a stream may resume between a key's claim and its row. A key may be personal data, so it
/// is known by its id and a second hash.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeftOut(BTreeSet<(Id, Id)>);

/// The stream has met a row of which it lacks a part.
#[derive(Debug, thiserror::Error)]
#[error("the new key of a row that was left out, since it lacks its unchanged values")]
pub struct LacksValues;

impl LeftOut {
    /// Adds the keys, and tells the operator.
    pub fn add(&mut self, collisions: Collisions) {
        for (key, reason) in collisions {
            if self.0.insert(entry(&key)) {
                eprintln!("Leaving out the rows of the second key: {reason}");
            }
        }
    }

    pub fn has_any(&self, keys: &[HashedKey]) -> bool {
        !self.0.is_empty() && keys.iter().any(|key| self.0.contains(&entry(key)))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Fails unless Liana has every row.
    pub fn ensure_none(&self) -> Result<()> {
        let ids = Vec::from_iter(self.0.iter().take(IDS_NAMED).map(|(id, _)| id.to_string()));
        ensure!(
            self.0.is_empty(),
            "Liana lacks the rows of keys whose ids belong to other keys ({} in all, with ids such as {}). Change or delete those \
             keys, which the log names, or rename their id_space, and run again with --copy-again",
            self.count(),
            ids.join(", ")
        );
        Ok(())
    }
}

fn entry(key: &HashedKey) -> (Id, Id) {
    (key.id, key_id("left out", &key.text))
}
