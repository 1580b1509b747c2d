//! The times that whoever carries the links must keep, on sockets or in a simulation.

use liana_model::Millis;

pub const PING_AFTER: Millis = 400;
/// A link that is silent for this long is dead.
pub const SILENCE_TIMEOUT: Millis = 2000;
/// For a connection and a greeting each way, besides the round trips that they take.
pub const HANDSHAKE_TIMEOUT: Millis = 800;
pub const REDIAL_AFTER: Millis = 100;
