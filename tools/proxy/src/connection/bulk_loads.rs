//! Keeps a connection from seeing a part of a bulk load, although some followers may have the load and others lack it.
//!
//! All parts of a read demand the same load, with `CLIENT LOAD`. A follower that has another one refuses, and names it. If that
//! is a later load, the whole read starts again with it. If it is an earlier one, the other followers are tried first.
//! A pipelined read may have its answer before the proxy learns of a load. It starts again too, if an earlier reply has that load.

use liana_protocol::resp::Error;

use super::Connection;
use super::read::Read;
use super::reads::read_of;
use crate::upstream::{Answer, Upstream};

/// Followers that disagree must not pass a read back and forth.
const MAX_RESTARTS: u8 = 2;

/// The load that the follower has, if it has refused the read for that reason.
pub(super) fn named_by(answer: &Answer) -> Option<u64> {
    answer.values.iter().find_map(|value| Error::load_named_by(value))
}

impl Connection {
    /// Starts a read again with another load. Returns false if it must fail instead.
    #[cold]
    pub(super) fn change_load(&mut self, number: u64, load: u64, upstream: &mut Upstream) -> bool {
        if load < self.shown_load {
            // The load may be gone for good, as in a cluster that has been replaced. Only a new connection can go back.
            self.port.has_input_ended = true;
            return false;
        }
        if read_of(&mut self.queue, number).restarts >= MAX_RESTARTS {
            return false;
        }
        self.replace_parts(number, upstream, Read::restart);
        upstream.bulk_load = load;
        self.send_parts(number, upstream);
        true
    }
}
