//! A user's claim to see their own writes.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use crate::PRIORITIES;
use crate::error::Error;

const MAX_LENGTH: usize = 16 << 10;
/// A session that is kept in memory changes its priority this often, so that no user is refused throughout an overload.
const PRIORITY_LASTS: Duration = Duration::from_secs(8);
/// It has no factor in common with [`PRIORITIES`], so a session visits every priority, and a high one soon after a low one.
const PRIORITY_STEP: u64 = 37;

/// Stands for the writes that were made with it, at any follower in any region. Its text fits in a cookie:
/// after a write it is at most 1,024 of `A-Z a-z 0-9 _ - .`.
///
/// A session also draws a random [priority](crate::Read::priority) when it is made or parsed, and its reads share that.
/// So an overloaded cluster refuses some users' pages whole, and serves the others on time.
#[derive(Clone, Debug)]
pub struct Session {
    pub(crate) token: String,
    first_priority: u8,
    created_at: Instant,
}

impl Session {
    pub fn new() -> Session {
        Session::with_token(String::new())
    }

    fn with_token(token: String) -> Session {
        Session { token, first_priority: rand::random_range(0..PRIORITIES), created_at: Instant::now() }
    }

    pub fn as_str(&self) -> &str {
        &self.token
    }

    pub(crate) fn priority(&self, now: Instant) -> u8 {
        let changes = now.duration_since(self.created_at).as_secs() / PRIORITY_LASTS.as_secs();
        ((u64::from(self.first_priority) + changes * PRIORITY_STEP) % u64::from(PRIORITIES)) as u8
    }

    /// Makes it stand for the other's writes too, as after concurrent writes with clones of it. It grows,
    /// until the next write shortens it; the cluster refuses one of over 16 KiB.
    pub fn merge(&mut self, other: &Session) {
        for part in other.token.split('.').filter(|part| !part.is_empty()) {
            if !self.token.split('.').any(|held| held == part) {
                self.token.extend((!self.token.is_empty()).then_some('.'));
                self.token.push_str(part);
            }
        }
    }
}

impl Default for Session {
    fn default() -> Session {
        Session::new()
    }
}

/// Two sessions are equal if their tokens are, whatever their priorities.
impl PartialEq for Session {
    fn eq(&self, other: &Session) -> bool {
        self.token == other.token
    }
}

impl Eq for Session {}

/// Checks only the form. A token that is garbled, or another cluster's, is [`Error::Invalid`] when used.
impl FromStr for Session {
    type Err = Error;

    fn from_str(text: &str) -> Result<Session, Error> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        match text.len() <= MAX_LENGTH && text.bytes().all(allowed) {
            true => Ok(Session::with_token(text.into())),
            false => Err(Error::Invalid("that is not a session token".into())),
        }
    }
}

impl fmt::Display for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.token)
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
    fn a_session_keeps_its_priority_for_a_page_but_not_for_a_whole_overload() {
        let session = Session::new();
        let after = |seconds| session.priority(session.created_at + Duration::from_secs(seconds));
        assert_eq!(after(0), after(7));
        assert!([0, 8, 16].map(after).iter().any(|&priority| priority >= PRIORITIES / 2));
    }

    #[test]
    fn a_cookie_that_was_tampered_with_is_refused() {
        assert!("a; admin=1".parse::<Session>().is_err());
    }
}
