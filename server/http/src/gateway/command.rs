//! A command of the Redis protocol, built a word at a time.

use std::io;

use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt};

use super::reply::Reply;
use crate::room::Claim;

#[derive(Default)]
pub struct Command {
    words: usize,
    bytes: Vec<u8>,
}

impl Command {
    pub fn new(name: &str) -> Command {
        Command::default().word(name)
    }

    pub fn word(mut self, word: impl AsRef<[u8]>) -> Command {
        let word = word.as_ref();
        self.words += 1;
        self.bytes.extend_from_slice(format!("${}\r\n", word.len()).as_bytes());
        self.bytes.extend_from_slice(word);
        self.bytes.extend_from_slice(b"\r\n");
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

    pub async fn exchange(
        self,
        connection: &mut (impl AsyncBufRead + AsyncWrite + Unpin + Send),
        claim: Option<&mut Claim>,
    ) -> io::Result<Reply> {
        connection.write_all(&[format!("*{}\r\n", self.words).as_bytes(), &self.bytes].concat()).await?;
        Reply::read(connection, claim).await
    }
}
