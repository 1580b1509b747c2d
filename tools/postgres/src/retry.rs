//! Tells the failures that may pass by themselves from those that need an operator.

use pg_walstream::ReplicationError;

/// A failure that this crate detects, and that may pass by itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Temporary(pub String);

pub fn is_temporary(error: &anyhow::Error) -> bool {
    if let Some(error) = error.downcast_ref::<liana_client::Error>() {
        return error.is_transient();
    }
    if let Some(error) = error.downcast_ref::<ReplicationError>() {
        return error.is_transient();
    }
    error.is::<Temporary>()
}

pub fn is_lock_timeout(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ReplicationError::Protocol(why)) if why.starts_with("[55P03]"))
}

/// Whether the library has refused a message for its size.
pub fn is_oversized(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ReplicationError::Protocol(why)) if why.contains("exceeds maximum allowed"))
}
