//! A user's claim to see their own writes.

use std::fmt;
use std::str::FromStr;

use crate::error::Error;

const MAX_LENGTH: usize = 16 << 10;

/// Stands for the writes that were made with it, at any follower in any region. Its text fits in a cookie:
/// after a write it is at most 1,024 of `A-Z a-z 0-9 _ - .`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Session(pub(crate) String);

impl Session {
    pub fn new() -> Session {
        Session::default()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Makes it stand for the other's writes too, as after concurrent writes with clones of it. It grows,
    /// until the next write shortens it; the cluster refuses one of over 16 KiB.
    pub fn merge(&mut self, other: &Session) {
        for part in other.0.split('.').filter(|part| !part.is_empty()) {
            if !self.0.split('.').any(|held| held == part) {
                self.0.extend((!self.0.is_empty()).then_some('.'));
                self.0.push_str(part);
            }
        }
    }
}

/// Checks only the form. A token that is garbled, or another cluster's, is [`Error::Invalid`] when used.
impl FromStr for Session {
    type Err = Error;

    fn from_str(text: &str) -> Result<Session, Error> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        match text.len() <= MAX_LENGTH && text.bytes().all(allowed) {
            true => Ok(Session(text.into())),
            false => Err(Error::Invalid("that is not a session token".into())),
        }
    }
}

impl fmt::Display for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_sessions_hold_each_token_once() {
        let mut session = Session::new();
        ["a", "", "b.a", "b"].iter().for_each(|text| session.merge(&text.parse().unwrap()));
        assert_eq!(session.to_string(), "a.b");
    }

    #[test]
    fn a_cookie_that_was_tampered_with_is_refused() {
        assert!("a; admin=1".parse::<Session>().is_err());
    }
}
