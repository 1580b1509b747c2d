//! Refuses a `MULTI` block whole, since Liana cannot make several writes atomically.
//!
//! Clients send a whole block before they read any reply, so an error for `MULTI` alone would let the
//! commands behind it take effect one by one. The block is therefore opened as in Redis, its commands are
//! dropped, and `EXEC` fails with `EXECABORT`, which every client takes to mean that nothing was done.

use liana_protocol::resp::{Code, Control, Error};

/// Whether a connection is between `MULTI` and `EXEC` or `DISCARD`.
#[derive(Default)]
pub(super) struct MultiBlock {
    is_open: bool,
}

impl MultiBlock {
    /// Whether the command must be dropped without being parsed.
    #[inline]
    pub(super) fn drops(&self, command: &[u8]) -> bool {
        let is = |name: &&str| command.eq_ignore_ascii_case(name.as_bytes());
        self.is_open && !["MULTI", "EXEC", "DISCARD", "WATCH", "QUIT"].iter().any(is)
    }

    /// Opens or closes the block, if the command does either.
    pub(super) fn apply(&mut self, control: &Control) -> Result<(), Error> {
        let was_open = self.is_open;
        match control {
            Control::Multi => self.is_open = true,
            Control::Exec | Control::Discard => self.is_open = false,
            _ => {}
        }
        match (control, was_open) {
            (Control::Multi, true) => Err(Code::Err.because("MULTI calls can not be nested")),
            (Control::Exec, false) => Err(Code::Err.because("EXEC without MULTI")),
            (Control::Discard, false) => Err(Code::Err.because("DISCARD without MULTI")),
            (Control::Exec, true) => Err(Code::ExecAbort.because(
                "Liana does not run MULTI blocks, so none of this block's commands took effect; \
                 send them as a plain pipeline, such as pipeline(transaction=False) in redis-py",
            )),
            _ => Ok(()),
        }
    }
}
