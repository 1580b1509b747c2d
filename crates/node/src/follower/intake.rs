//! Brings a client's bytes from its socket to its session.
//!
//! A backlog that stayed in the socket, or in the client, would have no age. So when a client sends more than
//! a turn takes, the rest is read at once and kept here, where it can be seen to wait.

use std::collections::VecDeque;

use liana_follower::{Desk, NodeView, Session};
use liana_graph::{Millis, Now};

use crate::net::Socket;

/// About as much as one client may put into one turn.
const SHARE: usize = 32 << 10;
const CHUNK: usize = SHARE / 4;
const MAX_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Intake {
    /// Each with the time when it was read.
    backlog: VecDeque<(Millis, Vec<u8>)>,
    bytes: usize,
    /// The socket has no more to give.
    ended: bool,
    /// When the session last wanted no input. That wait is the client's doing, and is not counted.
    held_at: Millis,
}

impl Intake {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reads what has come. Returns it, if it is so little that it need not wait.
    pub fn read<'a>(
        &mut self,
        socket: &mut Socket,
        scratch: &'a mut [u8],
        session: &Session,
        now: Now,
    ) -> &'a [u8] {
        let room = if session.is_stranger() { SHARE } else { MAX_BYTES };
        while !self.ended && self.bytes < room {
            match socket.read(scratch).map(<[u8]>::len) {
                Ok(0) => break,
                Ok(length @ ..=SHARE) if self.backlog.is_empty() => {
                    return &scratch[..length];
                }
                Ok(length) => {
                    self.bytes += length;
                    self.backlog
                        .extend(scratch[..length].chunks(CHUNK).map(|chunk| (now.steady, chunk.to_vec())));
                }
                Err(_) => self.ended = true,
            }
        }
        &[]
    }

    /// The session wants no input for now.
    pub fn hold(&mut self, now: Now) {
        self.held_at = now.steady;
    }

    /// Gives the session a turn's share. Returns how long the first of it had waited.
    pub fn feed(&mut self, session: &mut Session, view: &mut NodeView, desk: &mut Desk) -> Millis {
        let waited =
            self.backlog.front().map_or(0, |(read_at, _)| desk.now.since(self.held_at.max(*read_at)));
        let mut fed = 0;
        while fed < SHARE
            && session.wants_input()
            && let Some((_, bytes)) = self.backlog.pop_front()
        {
            fed += bytes.len();
            session.receive(&bytes, view, desk);
        }
        self.bytes -= fed;
        if self.ended && self.backlog.is_empty() {
            session.end_input();
        }
        waited
    }
}
