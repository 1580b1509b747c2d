//! Carries commands to the follower, over connections that it serves like any other client's.
//!
//! A connection carries one request at a time, since replies keep their order and a write that crosses
//! an ocean must not hold up a hit. It does not matter which one a request gets: a follower
//! acknowledges a write only once all its readers can see it.

mod command;
mod reply;

use std::io;
use std::sync::Mutex;

use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

use crate::failure::{Failure, Result};

pub use command::Command;
pub use reply::Reply;

/// With this many requests unanswered, further ones are shed.
const MAX_BUSY: usize = 1024;
const MAX_IDLE: usize = 64;

/// Opens a connection to the follower of this process.
pub type Connect = Box<dyn Fn() -> io::Result<UnixStream> + Send + Sync>;

type Connection = BufReader<UnixStream>;

pub struct Gateway {
    connect: Connect,
    idle: Mutex<Vec<Connection>>,
    busy: Semaphore,
}

impl Gateway {
    pub fn new(connect: Connect) -> Gateway {
        Gateway { connect, idle: Mutex::default(), busy: Semaphore::new(MAX_BUSY) }
    }

    /// A request that is abandoned takes its connection with it, so nobody gets another's reply.
    pub async fn send(&self, command: Command) -> Result<Reply> {
        let _place = self.busy.try_acquire().map_err(|_| {
            Failure::new("OVERLOADED", "this follower has too many HTTP requests waiting; try again later")
        })?;
        let mut connection = self.take().map_err(|error| {
            Failure::new("UNAVAILABLE", format!("this follower cannot take the request: {error}"))
        })?;
        let reply = command.exchange(&mut connection).await.map_err(|_| {
            Failure::new("UNKNOWN", "the follower did not answer; send a write again with the same once key")
        })?;
        let mut idle = self.idle.lock().expect("a panic ends the process");
        if idle.len() < MAX_IDLE {
            idle.push(connection);
        }
        reply.or_failure()
    }

    fn take(&self) -> io::Result<Connection> {
        let mut idle = self.idle.lock().expect("a panic ends the process");
        let spare = std::iter::from_fn(|| idle.pop()).find(is_open);
        spare.map_or_else(|| (self.connect)().map(BufReader::new), Ok)
    }
}

/// An idle connection has nothing to read, unless the follower has closed it.
fn is_open(connection: &Connection) -> bool {
    connection.get_ref().try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}
