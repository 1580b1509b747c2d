//! What workers send each other, a turn's worth at a time.

use std::io;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};
use liana_follower::{Answer, Job};
use mio::net::TcpStream;
use mio::{Registry, Token, Waker};

/// Above every client's token, and below the mesh's.
pub const MAIL: Token = Token(1 << 29);

pub enum Mail {
    Client(TcpStream),
    /// A client within the process, which has checked its own callers.
    Insider(TcpStream),
    Jobs(Vec<Job>),
    Answers(Vec<Answer>),
}

/// Its queue is bounded by the senders: each session limits its unanswered jobs, and the hub its clients.
#[derive(Clone)]
pub struct Mailbox {
    sender: Sender<Mail>,
    waker: Arc<Waker>,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<(Mailbox, Receiver<Mail>)> {
        let (sender, inbox) = unbounded();
        Ok((Mailbox { sender, waker: Arc::new(Waker::new(registry, MAIL)?) }, inbox))
    }

    /// Fails only when the node is stopping.
    pub fn send(&self, mail: Mail) {
        _ = self.sender.send(mail);
        _ = self.waker.wake();
    }
}
