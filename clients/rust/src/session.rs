//! Sessions, which let users see their own writes.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use crate::PRIORITIES;
use crate::error::Error;
use crate::pool::Unanswered;

const MAX_LENGTH: usize = 16 << 10;
/// A session that is kept in memory changes its priority this often, so that no user is refused throughout an overload.
const PRIORITY_LIFETIME: Duration = Duration::from_secs(8);
/// The amount by which the priority changes. It is coprime with [`PRIORITIES`], so a session visits every priority,
/// and a low priority is soon followed by a high one.
const PRIORITY_STEP: u64 = 37;

/// Makes reads see the writes that were made with this session, at any follower in any region. Its text fits in a
/// cookie: after a write it is at most 1,024 characters from `A-Z a-z 0-9 _ - .`.
///
/// A session also draws a random [priority](crate::Read::priority) when it is created or parsed, and its reads share
/// that priority. So an overloaded cluster refuses all the reads of some users, and serves the other users on time.
#[derive(Clone, Debug)]
pub struct Session {
    pub(crate) token: String,
    pub(crate) unanswered: Unanswered,
    first_priority: u8,
    created_at: Instant,
}

impl Session {
    /// Creates a session that covers no writes yet.
    pub fn new() -> Session {
        Session::with_token(String::new())
    }

    fn with_token(token: String) -> Session {
        Session {
            token,
            unanswered: Unanswered::default(),
            first_priority: rand::random_range(0..PRIORITIES),
            created_at: Instant::now(),
        }
    }

    /// The session's token, which [`str::parse`] turns back into a session.
    pub fn as_str(&self) -> &str {
        &self.token
    }

    pub(crate) fn priority(&self, now: Instant) -> u8 {
        let changes = now.duration_since(self.created_at).as_secs() / PRIORITY_LIFETIME.as_secs();
        ((u64::from(self.first_priority) + changes * PRIORITY_STEP) % u64::from(PRIORITIES)) as u8
    }

    /// Makes this session cover the other's writes too, for example after concurrent writes with clones of it. The
    /// token grows until the next write shortens it. The cluster refuses a token of more than 16 KiB.
    pub fn merge(&mut self, other: &Session) {
        for part in other.token.split('.').filter(|part| !part.is_empty()) {
            if !self.token.split('.').any(|held| held == part) {
                if !self.token.is_empty() {
                    self.token.push('.');
                }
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

/// Parsing checks only the syntax. A corrupt token, or another cluster's token, causes [`Error::Invalid`] when it is
/// used.
impl FromStr for Session {
    type Err = Error;

    fn from_str(text: &str) -> Result<Session, Error> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        if text.len() > MAX_LENGTH || !text.bytes().all(allowed) {
            return Err(Error::Invalid("that is not a session token".into()));
        }
        Ok(Session::with_token(text.into()))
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
