//! Raw sockets, for tests that need to see the exact bytes or to misbehave.

use std::io::{ErrorKind, Read};

/// Returns all that arrives before the server closes the connection. The test fails if the read times out instead.
#[track_caller]
pub fn read_until_closed(mut socket: impl Read) -> String {
    let mut bytes = Vec::new();
    let timed_out = socket.read_to_end(&mut bytes).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    assert!(!timed_out, "the connection is still open");
    String::from_utf8_lossy(&bytes).into_owned()
}
