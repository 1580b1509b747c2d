//! One thread's connections to the followers of a region.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::bail;

use super::protocol;
use crate::graph::Payloads;
use crate::net::Pipes;
use crate::net::resp::{Reader, Unreadable};
use crate::op::{Answers, Read, Write};
use crate::targets::{Client, Failure, ReadReply, Replies, Ticket, WriteSession};

/// Replies come in order, so a write that crosses the world holds up those behind it. Writes
/// therefore have connections of their own, several to each follower.
const WRITE_CONNECTIONS: usize = 8;

pub struct LianaClient<'a> {
    /// The first `readers` carry reads, and the others writes.
    pipes: Pipes<Ticket>,
    readers: usize,
    answers: Answers,
    payloads: &'a Payloads,
}

impl<'a> LianaClient<'a> {
    pub fn connect(followers: &[SocketAddr], each: usize, payloads: &'a Payloads) -> anyhow::Result<Self> {
        let addresses = followers.iter().copied().cycle().take(followers.len() * (each + WRITE_CONNECTIONS));
        let (pipes, readers) = (Pipes::open(addresses)?, followers.len() * each);
        Ok(LianaClient { pipes, readers, answers: Answers::default(), payloads })
    }
}

impl Client for LianaClient<'_> {
    fn read(&mut self, ticket: Ticket, route: usize, reads: &[Read], token: &[u8]) -> bool {
        let (before, from) = self.pipes.all[..self.readers].split_at_mut(route % self.readers);
        let pipe = from.iter_mut().chain(before).find(|pipe| pipe.is_up());
        pipe.map(|pipe| protocol::encode_reads(pipe.request(ticket), reads, token)).is_some()
    }

    fn write(&mut self, ticket: Ticket, write: Write, session: Option<WriteSession>) -> bool {
        let writers = self.pipes.all[self.readers..].iter_mut().filter(|pipe| pipe.is_up());
        let pipe = writers.min_by_key(|pipe| pipe.in_flight());
        pipe.map(|pipe| protocol::encode_write(pipe.request(ticket), write, session, self.payloads)).is_some()
    }

    fn send(&mut self) {
        self.pipes.send();
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        self.pipes.wait(timeout)?;
        for (index, pipe) in self.pipes.all.iter_mut().enumerate() {
            let (reads, connection) = (index < self.readers, u64::from(pipe.openings) << 32 | index as u64);
            while let Some((&ticket, bytes)) = pipe.reply() {
                let mut reader = Reader::new(bytes);
                let parsed = if reads {
                    protocol::parse_reads(&mut reader, &mut self.answers).map(|outcome| {
                        let reply = ReadReply { answers: &self.answers, bytes, connection };
                        replies.read(ticket, outcome.map(|()| reply));
                    })
                } else {
                    protocol::parse_write(&mut reader).map(|outcome| replies.written(ticket, outcome))
                };
                match parsed {
                    Ok(()) => pipe.consume(reader.at),
                    Err(Unreadable::Incomplete) => break,
                    Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                }
            }
            while let Some(ticket) = pipe.lost() {
                if reads {
                    replies.read(ticket, Err(Failure::Lost));
                } else {
                    replies.written(ticket, Err(Failure::Lost));
                }
            }
        }
        Ok(())
    }
}
