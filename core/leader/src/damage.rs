//! What a read does when it meets damaged rows.

use liana_store::engine::{DiskError, Result};

/// A read that meets damage is shed. The engine has noted the damage, and the store sets the replica aside on its
/// next tick. The follower then asks another replica, or asks again if its item was only read alongside.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
