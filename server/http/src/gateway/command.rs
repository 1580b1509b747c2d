//! A command for the follower, built by chaining.

use std::io;

use liana_protocol::resp::CommandBuilder;
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt};

use super::reply::Reply;
use crate::memory::Reservation;

#[derive(Default)]
pub struct Command(CommandBuilder);

impl Command {
    pub fn new(name: &str) -> Command {
        Command::default().word(name)
    }

    pub fn word(mut self, word: impl AsRef<[u8]>) -> Command {
        self.0.data(word);
        self
    }

    pub fn number(self, number: u64) -> Command {
        self.word(number.to_string())
    }

    /// Adds the keyword and its value, if there is one.
    pub fn option(self, keyword: &str, value: Option<impl AsRef<[u8]>>) -> Command {
        match value {
            Some(value) => self.word(keyword).word(value),
            None => self,
        }
    }

    /// Sends the command and reads its reply, which is charged to `reservation` if there is one.
    pub async fn exchange(
        self,
        connection: &mut (impl AsyncBufRead + AsyncWrite + Unpin + Send),
        reservation: Option<&mut Reservation>,
    ) -> io::Result<Reply> {
        connection.write_all(&self.0.encode()).await?;
        Reply::read(connection, reservation).await
    }
}
