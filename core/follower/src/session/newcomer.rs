//! Holds the commands that a follower cannot judge until a leader has introduced it to the cluster.
//!
//! A follower starts with no keys for tokens, and with a cluster config from a file. Since that was written, shards may have
//! changed their homes, regions may have been added, and an upgrade may have been finalised. Reads without options depend on
//! none of that, so they never wait here.

use liana_model::Millis;
use liana_model::token::InvalidToken;
use liana_protocol::resp::{Code, Control, Error, ParseError, Request};

use super::state::{FEW_COMMANDS, Session};
use super::thread_state::ThreadState;
use crate::timeouts::READ_TIMEOUT;

/// Whether a later cluster config could change the reply.
pub(super) fn depends_on_config(request: &Result<Request, ParseError>) -> bool {
    match request {
        Ok(Request::Write(write)) => write.operation.new_ids() > 0,
        Ok(Request::Control(Control::Locate(_))) | Err(ParseError::NotInConfig(_)) => true,
        _ => false,
    }
}

impl Session {
    /// Returns false while the command should wait for the keys, and otherwise refuses it.
    #[cold]
    pub(super) fn no_token_key(&mut self, thread: &ThreadState) -> bool {
        self.give_up_on_leaders(
            READ_TIMEOUT,
            Code::Unavailable.because(InvalidToken::NoKey.to_string()),
            thread,
        )
    }

    /// The same for the config. `timeout` is the command's option.
    #[cold]
    pub(super) fn no_config(&mut self, timeout: Option<Millis>, thread: &ThreadState) -> bool {
        self.give_up_on_leaders(timeout.unwrap_or(READ_TIMEOUT).min(READ_TIMEOUT), no_config_yet(), thread)
    }

    fn give_up_on_leaders(&mut self, patience: Millis, error: Error, thread: &ThreadState) -> bool {
        if thread.now.since(self.sent_at) < patience {
            // Input that is left in the socket could not be dated exactly, so the session keeps taking it.
            self.read_ahead_limit = thread.pipeline_limits.read_ahead_limit.max(FEW_COMMANDS);
            return false;
        }
        self.reply().error(&error);
        true
    }
}

pub(super) fn no_config_yet() -> Error {
    Code::Unavailable.because(
        "this follower has just started, and no leader has sent it the cluster config yet; try again",
    )
}
