//! One client of a worker.

use std::time::Duration;

use liana_follower::{ClientId, Session};
use liana_model::{Millis, Now};

use super::intake::Intake;
use crate::net::Socket;

/// A connection that has not logged in by then is closed, however much it says.
const LOG_IN_WITHIN: Millis = 10_000;
/// No client has this id.
const NOBODY: ClientId = 0;

pub struct Client {
    pub id: ClientId,
    pub socket: Socket,
    pub session: Session,
    pub stirred: bool,
    pub intake: Intake,
    /// It serves an HTTP connection, which has its own limit on idleness.
    pub is_inside: bool,
    opened_at: Millis,
    /// When its socket was last ready for anything.
    pub active_at: Millis,
    pub charge: Charge,
}

/// What the [memory budget](super::budget) counts for one client.
#[derive(Default)]
pub struct Charge {
    pub bytes: usize,
    pub spare: usize,
    pub is_large: bool,
}

impl Client {
    pub fn new(id: ClientId, socket: Socket, session: Session, now: Now) -> Client {
        Client {
            id,
            socket,
            session,
            stirred: false,
            intake: Intake::default(),
            is_inside: false,
            opened_at: now.steady,
            active_at: now.steady,
            charge: Charge::default(),
        }
    }

    pub fn stir(&mut self, place: usize, stirred: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.stirred, true) {
            stirred.push(place);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.session.is_finished() && self.socket.is_flushed()
    }

    /// One that waits for an answer is not idle.
    pub fn has_outstayed(&self, idle: Duration, now: Now) -> bool {
        let is_idle =
            u128::from(now.since(self.active_at)) > idle.as_millis() && !self.session.awaits_answers();
        (is_idle && !self.is_inside)
            || (self.session.is_unauthenticated() && now.since(self.opened_at) > LOG_IN_WITHIN)
    }

    /// Frees its memory at once. It is then finished, and the worker removes it by the next tick.
    pub fn expel(&mut self) {
        (self.id, self.session, self.intake) = (NOBODY, Session::new(NOBODY), Intake::default());
        self.session.end_input();
        self.socket.shut();
    }
}
