//! The client's errors, with one variant for each of the protocol's error codes.

/// The result of any of the client's operations.
pub type Result<T> = std::result::Result<T, Error>;

/// An error that retries did not overcome. After any error except [`Error::Unknown`] and [`Error::Protocol`], a write
/// has not taken effect and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// `ERR` or `EXECABORT`: bad input.
    #[error("{0}")]
    Invalid(String),
    /// `CONFLICT`: the object is not at the version, or of the type, that the write asked for.
    #[error("{0}")]
    Conflict(String),
    /// `UNAVAILABLE`, or no follower can be reached.
    #[error("{0}")]
    Unavailable(String),
    /// The [deadline](crate::Client::with_deadline) has passed. A write that ends so was never sent, or was refused.
    #[error("{0}")]
    TimedOut(String),
    /// `OVERLOADED`: there is more load than the cluster can carry.
    #[error("{0}")]
    Overloaded(String),
    /// `UNKNOWN`: the write may take effect or not. For five minutes from the first attempt, it is safe to
    /// send it again with this key as its [`once`](crate::Write::once).
    #[error("the outcome is unknown: {reason}")]
    Unknown {
        /// Why no outcome arrived.
        reason: String,
        /// The write's `ONCE` key.
        once: String,
    },
    /// `TRIMMED`: the change feed no longer reaches back to the position.
    #[error("{0}")]
    Trimmed(String),
    /// `NOAUTH`: the cluster wants a password.
    #[error("{0}")]
    NoAuth(String),
    /// `WRONGPASS`: the user or the password is wrong.
    #[error("{0}")]
    WrongPassword(String),
    /// `NOPERM`: the user's role does not allow the command.
    #[error("{0}")]
    NoPermission(String),
    /// The reply violates the protocol. A write may or may not have taken effect.
    #[error("the server does not answer as Liana does: {0}")]
    Protocol(String),
}

impl Error {
    pub(crate) fn from_code(code: &str, message: &str) -> Error {
        let message = message.to_owned();
        match code {
            "ERR" | "EXECABORT" => Error::Invalid(message),
            "CONFLICT" => Error::Conflict(message),
            "UNAVAILABLE" if message.starts_with("the command's timeout passed") => Error::TimedOut(message),
            "UNAVAILABLE" => Error::Unavailable(message),
            "OVERLOADED" => Error::Overloaded(message),
            "UNKNOWN" => Error::Unknown { reason: message, once: String::new() },
            "TRIMMED" => Error::Trimmed(message),
            "NOAUTH" => Error::NoAuth(message),
            "WRONGPASS" => Error::WrongPassword(message),
            "NOPERM" => Error::NoPermission(message),
            _ => Error::Protocol(format!("{code} {message}")),
        }
    }

    /// The bulk load that a follower has, if it has refused a read that demanded another.
    pub(crate) fn named_load(&self) -> Option<u64> {
        let Error::Unavailable(message) = self else { return None };
        message.rsplit_once("last load here is ")?.1.parse().ok()
    }

    /// Whether the same command may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Error::Unavailable(_) | Error::TimedOut(_) | Error::Overloaded(_) | Error::Unknown { .. }
        )
    }
}
