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

/// Describes the row at which a stream has failed, if every stream would. The cause may be in a column that no copy reads.
pub fn impassable_row(error: &anyhow::Error) -> Option<&'static str> {
    let Some(ReplicationError::Protocol(why)) = error.downcast_ref() else { return None };
    // The first is the library's limit, and the others are PostgreSQL's.
    if ["exceeds maximum allowed", "invalid memory alloc request size", "[54000]"]
        .iter()
        .any(|it| why.contains(it))
    {
        Some("a row or a message of over 128 MiB")
    } else {
        ["[22021]", "[22P05]"]
            .iter()
            .any(|it| why.contains(it))
            .then_some("a value that has no form in UTF-8")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_postgresql_cannot_print_is_impassable_and_its_other_internal_errors_are_not() {
        let is_impassable =
            |why: &str| impassable_row(&ReplicationError::Protocol(why.into()).into()).is_some();
        assert!(is_impassable("[XX000] invalid memory alloc request size 1075838979"));
        assert!(!is_impassable("[XX000] cache lookup failed for relation 16384"));
    }
}
