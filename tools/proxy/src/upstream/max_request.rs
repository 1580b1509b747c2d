//! Keeps a command that is over a follower's `--max-request` off the links, which that follower would close for all their users.

use super::Upstream;

/// The most that the proxy adds to a command: `ONCE` and `SESSION`, or `UPTO`.
const ADDED_BYTES: usize = 70;
/// A command of this size does not wait until every follower's limit is known.
const SMALL_BYTES: usize = 1 << 10;

pub enum Fit {
    Fits,
    /// A follower will soon have told its limit, or be suspected.
    NotKnownYet,
    /// The command is longer than this.
    Exceeds(usize),
}

/// The limit in a follower's reply to `INFO`.
pub(super) fn limit_in(info: &str) -> usize {
    info.lines().find_map(|line| line.strip_prefix("max_request:")?.parse().ok()).unwrap_or(usize::MAX)
}

impl Upstream {
    #[inline]
    pub fn fit_of(&mut self, words: &[&[u8]]) -> Fit {
        let header = |count: usize| "$0\r\n".len() + count.max(1).ilog10() as usize;
        let words_bytes: usize = words.iter().map(|word| header(word.len()) + word.len() + 2).sum();
        let bytes = header(words.len()) + words_bytes + ADDED_BYTES;
        let mut fit = Fit::Fits;
        for follower in 0..self.followers.health.len() {
            let health = &self.followers.health[follower];
            match health.max_request {
                Some(limit) if bytes > limit => return Fit::Exceeds(limit.saturating_sub(ADDED_BYTES)),
                None if bytes > SMALL_BYTES && !health.is_suspect => {
                    self.probe(follower);
                    fit = Fit::NotKnownYet;
                }
                _ => {}
            }
        }
        fit
    }

    /// How many bytes of items and options any follower will take in a `READ` that the proxy has composed itself.
    pub fn room_in_command(&mut self) -> usize {
        let mut room = usize::MAX;
        for follower in 0..self.followers.health.len() {
            let health = &self.followers.health[follower];
            match health.max_request {
                Some(limit) => room = room.min(limit),
                None if health.is_suspect => {}
                None => {
                    self.probe(follower);
                    room = room.min(SMALL_BYTES);
                }
            }
        }
        room.saturating_sub(ADDED_BYTES)
    }
}
