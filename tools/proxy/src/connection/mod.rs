//! One client's connection.
//!
//! It [takes commands](input) in order, numbers them, and gives each a place in its [`Queue`]. Commands run concurrently,
//! and replies leave from the front of the queue. A command is one of three kinds:
//!
//! - A [read](reads) is split by id, and each part may go to any follower. A [plan](plans) is a read with several rounds.
//! - A write, a [block] of writes, or any other command for a follower is [`ordered`].
//! - A command about the connection itself is [answered here](control).

mod atomic;
mod backlog;
mod block;
pub mod bulk_loads;
mod control;
pub mod feed_reads;
mod input;
pub mod login;
pub mod ordered;
pub mod own_writes;
mod pacing;
mod plan_items;
mod plans;
mod queue;
mod read;
mod reads;
pub mod room;
mod sweeping;

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use liana_model::{Millis, Version};
use liana_protocol::resp::{Code, Error, Protocol, Reply};

use self::block::Block;
use self::input::Intake;
use self::login::WrongPasswords;
use self::ordered::Order;
use self::own_writes::OwnWrites;
use self::pacing::Pacing;
use self::queue::{Queue, State};
use self::reads::ReadWindow;
use crate::port::Port;
use crate::prefetch::{prefetch, prefetch_ends};
use crate::relay::UPKEEP_EVERY;
use crate::strangers::Stranger;
use crate::upstream::floors::Floors;
use crate::upstream::gathering::Counted;
use crate::upstream::{Account, Answer, Failure, Lane, LinkId, Upstream, Waiter};

const KEPT_ENTRIES: usize = 8;
const LOG_IN_WITHIN: Millis = 10_000;
/// A client that takes none of its replies for this long is closed, as at a follower.
const READ_REPLIES_WITHIN: Millis = 45_000;
/// A private link is closed this long after the last command that needed it.
const KEEP_PRIVATE_LINK_FOR: Millis = 10_000;

slotmap::new_key_type! {
    /// Names one of a thread's connections.
    pub struct ConnectionId;
}

pub struct Connection {
    id: ConnectionId,
    pub port: Port,
    intake: Intake,
    queue: Queue,
    window: ReadWindow,
    counted: Counted,
    pacing: Pacing,
    order: Order,
    own_writes: OwnWrites,
    /// The commands since `MULTI`.
    block: Option<Box<Block>>,
    /// `None` until the client has logged in.
    account: Option<Rc<Account>>,
    wrong_passwords: WrongPasswords,
    pub is_shaking_hands: bool,
    stranger: Option<Stranger>,
    private_link: Option<LinkId>,
    private_link_needed_at: Millis,
    protocol: Protocol,
    dates_absences: bool,
    /// The number of the latest [bulk load](bulk_loads) that any answer has come from.
    shown_load: u64,
    /// The highest version that any read has shown, on whichever shard.
    shown_version: Version,
    /// The number in the last `CLIENT LOAD`.
    pinned_load: Option<u64>,
    /// The replies to `CLIENT ID` and `CLIENT GETNAME`.
    client_id: u64,
    name: Vec<u8>,
    /// A write that comes later closes the connection.
    lease_ends_at: Millis,
    pub opened_at: Millis,
    /// For how long the socket has taken none of the output.
    clogged_for: Millis,
    /// Until then, its own task serves it.
    unswept_until: Millis,
    /// Its memory at the end of its last turn.
    counted_bytes: usize,
}

impl Connection {
    pub fn new(id: ConnectionId, stranger: Option<Stranger>, upstream: &Upstream) -> Connection {
        static CLIENTS: AtomicU64 = AtomicU64::new(1);
        Connection {
            id,
            port: Port::default(),
            intake: Intake::default(),
            queue: Queue::default(),
            window: ReadWindow::default(),
            counted: Counted::default(),
            pacing: Pacing::default(),
            order: Order::default(),
            own_writes: OwnWrites::default(),
            block: None,
            account: upstream.anonymous_account(),
            wrong_passwords: WrongPasswords::default(),
            is_shaking_hands: false,
            stranger,
            private_link: None,
            private_link_needed_at: 0,
            protocol: Protocol::Resp2,
            dates_absences: false,
            shown_load: 0,
            shown_version: 0,
            pinned_load: None,
            client_id: CLIENTS.fetch_add(1, Relaxed),
            name: Vec::new(),
            lease_ends_at: Millis::MAX,
            opened_at: upstream.now,
            clogged_for: 0,
            unswept_until: 0,
            counted_bytes: 0,
        }
    }

    pub fn close(mut self, upstream: &mut Upstream) {
        self.close_private_link(upstream);
        self.port.wake();
    }

    /// Whether the client has yet to finish its TLS handshake, or to log in.
    pub fn is_stranger(&self) -> bool {
        self.is_shaking_hands || self.account.is_none()
    }

    /// Whether the last command has been answered, and its reply sent.
    pub fn is_finished(&self) -> bool {
        self.port.has_input_ended
            && !self.intake.is_paused()
            && !self.intake.has_backlog()
            && self.queue.is_empty()
            && self.port.is_flushed()
    }

    /// Notes that the socket has taken output. Returns whether that may let the connection take more commands, or go on with its reads.
    pub fn note_sent(&mut self) -> bool {
        self.clogged_for = 0;
        self.intake.is_paused() || !self.pacing.backlog.is_empty()
    }

    /// Returns by how much the connection's memory has grown since the last call.
    #[inline]
    pub fn recount(&mut self) -> usize {
        let bytes = self.bytes();
        bytes.saturating_sub(std::mem::replace(&mut self.counted_bytes, bytes))
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        let block = self.block.as_ref().map_or(0, |block| block.bytes());
        size_of::<Self>()
            + self.port.bytes()
            + self.intake.bytes()
            + self.queue.allocated_bytes()
            + self.pacing.backlog.capacity() * size_of::<u64>()
            + self.order.bytes()
            + self.own_writes.bytes()
            + self.name.len()
            + block
    }

    /// Takes a follower's answer, which may be for a command that has been answered already.
    pub fn take_answer(&mut self, answer: &Answer, from: LinkId, upstream: &mut Upstream) {
        let follower = upstream.links[from].follower;
        let number = answer.waiter.number;
        match self.queue.get(number) {
            Some(State::Read(_)) => self.take_read_answer(answer, from, follower, upstream),
            Some(State::Ordered(_)) if answer.waiter.part.is_some() => {
                self.take_position(answer, upstream.now)
            }
            Some(State::Ordered(_)) => self.take_ordered_answer(number, &answer.values[0], upstream),
            Some(State::Login(_)) => self.accept_login(number, upstream),
            _ => {}
        }
        self.send_backlog(upstream);
    }

    /// Learns that a link has failed before it answered.
    pub fn take_failure(
        &mut self,
        waiter: Waiter,
        was_sent: bool,
        failure: &Failure,
        upstream: &mut Upstream,
    ) {
        match (self.queue.get(waiter.number), failure) {
            (Some(State::Login(_)), _) => self.retry_login(waiter.number, failure, upstream),
            (Some(State::Read(_)), Failure::Broken(reason)) => self.retry_read(waiter, reason, upstream),
            (Some(State::Ordered(_)), Failure::Broken(reason)) if waiter.part.is_none() => {
                self.park(waiter.number, unreachable_follower(reason), was_sent, upstream)
            }
            _ => {}
        }
        self.send_backlog(upstream);
    }

    /// Fails the commands that are out of time. Returns the reason to close the connection, if there is one.
    pub fn keep_up(&mut self, upstream: &mut Upstream) -> Option<&'static str> {
        self.excuse_waiting_reads(upstream.now);
        let least_age = if self.is_logging_in() { 0 } else { reads::ASK_ANOTHER_AFTER };
        for (number, age) in self.queue.older_than(least_age, upstream.now) {
            match self.queue.get(number) {
                Some(State::Read(_)) => self.hurry_read(number, age, upstream),
                Some(State::Ordered(_)) => self.expire_ordered(number, age, upstream),
                Some(State::Login(_)) => self.expire_login(number, age, upstream),
                _ => {}
            }
        }
        self.keep_up_order(upstream);
        self.give_way_if_stuck();
        self.send_backlog(upstream);
        // No reply wakes a command that waits to learn a follower's `--max-request`, or that waits behind a stuck write.
        if self.intake.is_paused() {
            self.port.wake();
        }
        if upstream.now > self.private_link_needed_at + KEEP_PRIVATE_LINK_FOR {
            self.close_private_link_if_idle(upstream);
        }
        self.port.shrink();
        self.queue.shrink();
        self.intake.shrink();
        shrink(&mut self.pacing.backlog);
        shrink(&mut self.own_writes.blocked_reads);
        self.clogged_for = if self.port.is_flushed() { 0 } else { self.clogged_for + UPKEEP_EVERY };
        if self.is_stranger() && upstream.now > self.opened_at + LOG_IN_WITHIN {
            return Some("no_login");
        }
        (self.clogged_for > READ_REPLIES_WITHIN).then_some("not_reading")
    }

    fn account(&self) -> &Rc<Account> {
        self.account.as_ref().expect("only a client that has logged in gets to send a command")
    }

    /// The connection's private link. If it has none, this opens one to `follower`.
    fn private_link(&mut self, follower: usize, upstream: &mut Upstream) -> LinkId {
        let open = || upstream.open(follower, self.account(), Lane::Private(self.id), self.protocol);
        let link = self.private_link.unwrap_or_else(open);
        *self.private_link.insert(link)
    }

    pub fn close_private_link(&mut self, upstream: &mut Upstream) {
        if let Some(link) = self.private_link.take() {
            upstream.close(link);
        }
    }

    /// The next command that needs a private link may then choose another follower.
    fn close_private_link_if_idle(&mut self, upstream: &mut Upstream) {
        if self.private_link.is_some_and(|link| !upstream.links[link].is_awaited()) {
            self.close_private_link(upstream);
        }
    }

    /// Answers the command that is being taken.
    fn reply(&mut self, upstream: &mut Upstream, write: impl FnOnce(&mut Reply)) {
        let number = self.queue.push(State::Ready(Vec::new()), 0, upstream.now);
        let protocol = self.protocol;
        self.finish(number, upstream, |_, out| write(&mut Reply::new(out, protocol)));
    }

    fn refuse(&mut self, error: &Error, upstream: &mut Upstream) {
        self.reply(upstream, |reply| _ = reply.error(error));
    }

    /// Answers a command in the queue. `write` appends the reply, and is given the command's state.
    #[inline]
    fn finish(&mut self, number: u64, upstream: &mut Upstream, write: impl FnOnce(&State, &mut Vec<u8>)) {
        self.queue.finish(number, &mut self.port.output, |state, out| {
            let start = out.len();
            write(state, out);
            upstream.metrics.note_reply(&out[start..]);
        });
        self.release_replies(upstream);
    }

    #[inline]
    fn release_replies(&mut self, upstream: &mut Upstream) {
        for outdated in self.queue.release(&mut self.port.output) {
            self.start_read_again(outdated, upstream);
        }
        self.port.wake();
    }
}

/// Prefetches what a turn of each of these connections will touch.
pub fn prefetch_for_turns(connections: &[&Connection]) {
    connections.iter().for_each(|connection| prefetch(*connection));
    for connection in connections {
        connection.intake.prefetch();
        prefetch_ends(&connection.pacing.backlog);
    }
}

/// Prefetches what the answers to these commands will touch. Each step follows the pointers that the one before has fetched.
pub fn prefetch_for_answers(waiters: &[(&Connection, Waiter)], floors: &Floors) {
    waiters.iter().for_each(|(connection, _)| prefetch(*connection));
    let states =
        || waiters.iter().filter_map(|(it, waiter)| Some((it.queue.peek(waiter.number)?, waiter.part)));
    states().for_each(|(state, _)| prefetch(state));
    let reads = || {
        states().filter_map(|(state, part)| match state {
            State::Read(read) => Some((read, usize::from(part.unwrap_or(0)))),
            _ => None,
        })
    };
    reads().for_each(|(read, part)| read.prefetch_for_answer(part));
    for (read, part) in reads() {
        read.parts.get(part).into_iter().for_each(|part| floors.prefetch(part.slot));
        read.prefetch_for_last_answer();
    }
}

/// Frees what a burst has left behind.
fn shrink<T>(queue: &mut VecDeque<T>) {
    queue.shrink_to(KEPT_ENTRIES.max(2 * queue.len()));
}

/// An error as it is sent, which is the same in both protocols.
fn encoded(error: &Error) -> Vec<u8> {
    let mut out = Vec::new();
    Reply::new(&mut out, Protocol::Resp2).error(error);
    out
}

/// The reply to a command whose last attempt has failed for this reason.
fn unreachable_follower(reason: &str) -> Vec<u8> {
    encoded(&Code::Unavailable.because(format!("the proxy's last attempt at a follower failed: {reason}")))
}
