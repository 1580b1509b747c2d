//! A command for the follower, built by chaining.

use std::io;

use liana_protocol::resp::{CommandBuilder, Password};
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt};

use super::reply::Reply;
use crate::memory::Reservation;

#[derive(Default)]
pub struct Command {
    words: CommandBuilder,
    /// The commands that are sent first. If this is an `EXEC`, they are `MULTI` and the block's writes.
    preceding: Vec<Command>,
}

impl Command {
    pub fn new(name: &str) -> Command {
        Command::default().word(name)
    }

    /// Makes one command out of a block's writes. Its reply is that of `EXEC`, or else the first error.
    pub fn block(mut writes: Vec<Command>) -> Command {
        writes.insert(0, Command::new("MULTI"));
        Command { preceding: writes, ..Command::new("EXEC") }
    }

    /// Logs in before the command, so that the follower can show the leader that an admin has sent it.
    pub fn sent_by_admin(mut self, password: Option<&Password>) -> Command {
        self.preceding.extend(password.map(|password| Command::new("AUTH").word(password.as_bytes())));
        self
    }

    pub fn word(mut self, word: impl AsRef<[u8]>) -> Command {
        self.words.data(word);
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

    /// Adds a keyword that has no value, if it is wanted.
    pub fn flag(self, keyword: &str, is_wanted: bool) -> Command {
        if is_wanted { self.word(keyword) } else { self }
    }

    /// Sends the command and reads its reply, which is charged to `reservation` if there is one.
    pub async fn exchange(
        self,
        connection: &mut (impl AsyncBufRead + AsyncWrite + Unpin + Send),
        reservation: Option<&mut Reservation>,
    ) -> io::Result<Reply> {
        let mut bytes = Vec::new();
        let preceding = self.preceding.len();
        // The budget counts a request once, so only one copy of it is kept while the follower works.
        for words in self.preceding.into_iter().map(|command| command.words).chain([self.words]) {
            bytes.extend(words.encode());
        }
        connection.write_all(&bytes).await?;
        drop(bytes);
        let mut first_error = None;
        for _ in 0..preceding {
            let reply = Reply::read(connection, None).await?;
            if reply.is_error() {
                first_error.get_or_insert(reply);
            }
        }
        let reply = Reply::read(connection, reservation).await?;
        Ok(first_error.unwrap_or(reply))
    }
}
