//! What a session records about its client and its commands. [`accounting`](super::accounting) keeps it up to date.

use std::sync::Arc;

use liana_model::Millis;
use liana_protocol::resp::CommandId;

use super::unanswered::UnansweredCommands;
use crate::monitoring::{ClientIdentity, ClientListing};

/// What a session knows of its client and its commands, for the operator's sake.
#[derive(Default)]
pub(super) struct Account {
    pub identity: Arc<ClientIdentity>,
    /// `None` until the session has been [listed](super::Session::enter_client_list).
    pub listing: Option<ClientListing>,
    pub opened_at: Millis,
    /// The session may have changed since its listing was last updated.
    pub has_changed: bool,
    pub last_command: Option<CommandId>,
    pub commands: u64,
    pub slow_commands: u64,
    pub unanswered: UnansweredCommands,
    /// When a hit last entered the slow log.
    pub logged_hit_at: Option<Millis>,
}

impl Account {
    /// Notes that the session has taken this many commands, the last of which is given.
    #[inline]
    pub fn note_taken(&mut self, count: usize, last: CommandId) {
        self.commands += count as u64;
        self.last_command = Some(last);
    }
}
