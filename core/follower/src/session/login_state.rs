//! The state that [`login`](super::login) keeps in a session.

use liana_model::Millis;
use liana_protocol::resp::{Password, User};

/// What a session remembers of its client's attempts to log in.
#[derive(Default)]
pub(super) struct LoginState {
    /// The entry of the file of users that the client's password matched.
    pub user: Option<Box<User>>,
    /// Only an admin's password is kept, because leaders ask for it.
    pub admin_password: Option<Box<Password>>,
    pub failures: u32,
    /// When the wrong password that is waiting in the input will be refused.
    pub refuse_at: Option<Millis>,
    /// A login that arrived before this time cannot have its whole delay and still be answered in time. It is refused
    /// without a look at its password, so that pipelining gains a guesser nothing.
    pub checks_from: Millis,
}
