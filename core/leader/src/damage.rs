//! What a read does when it meets damaged rows.

use liana_store::engine::{DiskError, Result};

/// Turns a read that met damage into `None`, and the caller then sheds the request. Any other error stops the node.
///
/// The engine has already recorded the damage, and the store quarantines the copy on its next tick. The follower
/// then asks another replica. If its item merely shared a batch with the damaged one, it asks here again.
pub fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
