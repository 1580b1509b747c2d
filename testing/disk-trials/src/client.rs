//! A stock Redis client, wrapped so that every command of a pipeline gets its own reply or its own error.

use std::time::Duration;

use redis::{Cmd, Connection, RedisResult, Value};

/// The server answers within five seconds. The rest of this timeout is slack for a busy machine.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The error code that this client reports when it cannot connect, or when its connection breaks.
pub const DISCONNECTED: &str = "DISCONNECTED";

/// A reply, or an error text whose first word is the error code.
pub type Reply = Result<Value, String>;

/// A client of one local port. It connects when it is first used, and reconnects after an error.
pub struct Client {
    port: u16,
    connection: Option<Connection>,
}

impl Client {
    pub fn new(port: u16) -> Client {
        Client { port, connection: None }
    }

    pub fn pipeline<'a>(&mut self, commands: impl IntoIterator<Item = &'a Cmd>) -> Vec<Reply> {
        let packed: Vec<_> = commands.into_iter().map(Cmd::get_packed_command).collect();
        let mut replies = Vec::new();
        if let Err(error) = self.exchange(&packed, &mut replies) {
            replies.resize(packed.len(), Err(format!("{DISCONNECTED} {error}")));
        }
        replies
    }

    fn exchange(&mut self, packed: &[Vec<u8>], replies: &mut Vec<Reply>) -> RedisResult<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect()?,
        };
        connection.send_packed_command(&packed.concat())?;
        for _ in packed {
            replies.push(match connection.recv_response()? {
                Value::ServerError(error) => {
                    Err(format!("{} {}", error.code(), error.details().unwrap_or("")))
                }
                value => Ok(value),
            });
        }
        self.connection = Some(connection);
        Ok(())
    }

    fn connect(&self) -> RedisResult<Connection> {
        let connection =
            redis::Client::open(("127.0.0.1", self.port))?.get_connection_with_timeout(TIMEOUT)?;
        connection.set_read_timeout(Some(TIMEOUT))?;
        connection.set_write_timeout(Some(TIMEOUT))?;
        Ok(connection)
    }
}

/// Whether the error only declines to answer. Any other error, such as "undefined type", is a claim about the
/// data.
pub fn is_refusal(error: &str) -> bool {
    ["UNAVAILABLE", "OVERLOADED", "UNKNOWN", DISCONNECTED].iter().any(|code| error.starts_with(code))
}
