//! Brings a client's bytes from its socket to its session.
//!
//! A backlog that stayed in the socket, or in the client, would have no age. So when a client sends more than
//! a turn takes, the rest is read at once and kept here, where it can be seen to wait.

use std::collections::VecDeque;

use liana_follower::{NodeView, Session, ThreadState};
use liana_model::{Millis, Now};

use super::quota::{LITTLE, Quota, Work};
use crate::clock;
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
    /// Since when bytes have been left in the socket for want of room here, or of quota. What is read next is taken to be that old.
    full_since: Option<Millis>,
    /// The last input cost little, so the next may pass the [`Quota`].
    is_light: bool,
}

impl Intake {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reads what has come, until half of the `allowance` waits here. Returns it instead, if it is no more than a turn's share.
    pub fn read<'a>(
        &mut self,
        socket: &mut Socket,
        scratch: &'a mut [u8],
        (session, allowance, quota): (&Session, usize, &mut Quota),
        now: Now,
    ) -> &'a [u8] {
        let room = if session.is_unauthenticated() { SHARE } else { MAX_BYTES.min(allowance / 2) };
        let read_at = self.full_since.take().unwrap_or(now.steady);
        while !self.ended && self.bytes < room && (quota.may_read_ahead() || self.backlog.is_empty()) {
            let limit = if quota.may_read_ahead() { scratch.len() } else { 2 * LITTLE };
            match socket.read_at_most(limit, scratch).map(<[u8]>::len) {
                Ok(0) => break,
                Ok(length @ ..=SHARE) if self.backlog.is_empty() => return &scratch[..length],
                Ok(length) => {
                    self.keep(&scratch[..length], read_at);
                    quota.note_read_ahead(length);
                }
                Err(_) => self.ended = true,
            }
        }
        if (self.bytes >= room || !quota.may_read_ahead()) && socket.is_readable() {
            self.full_since = Some(read_at);
        }
        &[]
    }

    /// The session wants no input for now.
    pub fn hold(&mut self, now: Now) {
        self.held_at = now.steady;
    }

    /// Gives the session a turn's share, as far as the quota allows. `new` is what [`Intake::read`] returned. Returns how long
    /// the oldest input had waited.
    #[inline]
    pub fn feed(
        &mut self,
        new: &[u8],
        (session, quota): (&mut Session, &mut Quota),
        view: &mut NodeView,
        thread_state: &mut ThreadState,
    ) -> Millis {
        let (before, mut fed) = (Work::of(session, thread_state), 0);
        if quota.admits(new.len(), self.is_light) && !new.is_empty() {
            if !self.is_light || new.len() > LITTLE {
                thread_state.time_slice.start(clock::micros);
            }
            session.receive(new, view, thread_state);
            fed = new.len();
        } else {
            self.keep(new, thread_state.now.steady);
        }
        let waited =
            self.backlog.front().map_or(0, |(read_at, _)| thread_state.now.since(self.held_at.max(*read_at)));
        if fed == 0 && !quota.is_spent() {
            fed = self.feed_backlog(session, view, thread_state);
        }
        let took = thread_state.time_slice.stop();
        let work = Work::of(session, thread_state).since(before);
        if fed + work > 0 {
            self.is_light = quota.spend(fed, work, took);
        }
        if self.ended && self.backlog.is_empty() {
            session.end_input();
        }
        waited
    }

    /// Lets a paused session go on at the end of a turn. Returns false if it must wait for its share of the next.
    pub fn resume(
        &mut self,
        (session, quota): (&mut Session, &mut Quota),
        view: &mut NodeView,
        thread_state: &mut ThreadState,
    ) -> bool {
        let (before, may_go_on) = (Work::of(session, thread_state), self.is_light || !quota.is_spent());
        if may_go_on {
            thread_state.time_slice.start(clock::micros);
            session.resume(view, thread_state);
            self.is_light &=
                quota.spend(0, Work::of(session, thread_state).since(before), thread_state.time_slice.stop());
        }
        may_go_on
    }

    fn keep(&mut self, bytes: &[u8], read_at: Millis) {
        self.bytes += bytes.len();
        self.backlog.extend(bytes.chunks(CHUNK).map(|chunk| (read_at, chunk.to_vec())));
    }

    fn feed_backlog(
        &mut self,
        session: &mut Session,
        view: &mut NodeView,
        thread_state: &mut ThreadState,
    ) -> usize {
        if self.backlog.is_empty() && !session.is_paused() {
            return 0;
        }
        thread_state.time_slice.start(clock::micros);
        if session.is_paused() {
            session.resume(view, thread_state);
        }
        let mut fed = 0;
        while fed < SHARE
            && !thread_state.time_slice.is_over()
            && session.wants_input()
            && let Some((_, bytes)) = self.backlog.pop_front()
        {
            fed += bytes.len();
            session.receive(&bytes, view, thread_state);
        }
        self.bytes -= fed;
        fed
    }
}
