//! A read's priority, and what it means for a read that an overloaded follower refuses.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The caller prefers a late answer to a refusal.
    None,
    /// The caller gave a session, so a user is probably waiting for a web page.
    OfSession(u8),
    /// The caller has said that it prefers a refusal to a late answer.
    Chosen(u8),
}

impl Priority {
    pub fn number(self) -> Option<u8> {
        match self {
            Priority::None => None,
            Priority::OfSession(number) | Priority::Chosen(number) => Some(number),
        }
    }

    /// Whether to retry after `OVERLOADED`. A retry is a cache miss at another follower, so it makes a general
    /// overload worse. But if only one follower refuses reads, for example while it catches up, the user should not
    /// lose a page.
    pub fn allows_retry(self, others_have_room: impl FnOnce() -> bool) -> bool {
        match self {
            Priority::None => true,
            Priority::OfSession(_) => others_have_room(),
            Priority::Chosen(_) => false,
        }
    }
}
