//! One connection to a follower: what has been sent on it, and who waits for each reply.
//!
//! A link begins with a greeting, which logs in, checks the follower's region and ends with `CLIENT LEASE`. Until a lease's reply
//! has come, the link is *gated*, and keeps later commands back. So a follower takes no write that was delayed beyond the life
//! of its `ONCE` key, and a command behind a failed greeting is known not to have been sent.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use liana_client::timeouts::{RENEW_LEASE_AFTER, SEND_WITHIN};
use liana_client::{Stopwatch, check_region, info_field};
use liana_model::{Id, MAX_NUMBER, Millis, ShardId, Version};
use liana_protocol::resp::{CommandWriter, Parsed, PartialReply, Protocol, ReplyReader, Unreadable};
use slotmap::Key;
use smallvec::SmallVec;

use super::doubt::Doubt;
use super::tickets::Tickets;
use super::{Account, Failure, WriteLoad, code_of, max_request};
use crate::connection::ConnectionId;
use crate::port::Port;

const KEPT_REPLIES: usize = 64;
/// About as many as one packet holds.
pub const NEXT_REPLIES: usize = 24;

/// What a link carries.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// The reads of all of an account's connections, with tickets.
    Reads,
    /// Their writes. Many writes can make a follower stop reading a connection, so they have their own, and further ones
    /// while those are [full](WriteLoad).
    Writes(u16),
    /// Their questions about [the end of a feed](crate::connection::feed_reads), of which a follower takes few at a time.
    Positions,
    /// One connection's commands that could hold up others, or whose replies depend on its protocol.
    Private(ConnectionId),
}

impl Lane {
    pub fn is_shared(self) -> bool {
        !matches!(self, Lane::Private(_))
    }
}

/// The command that a reply is for.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub connection: ConnectionId,
    /// The command's number on its connection.
    pub number: u64,
    /// For a `READ`, which of its parts this is. Each of its items may get a ticket. For an `XREAD`, which of its
    /// words is the `$` whose position has been asked for.
    pub part: Option<u16>,
    /// For a read, how often its parts had been replaced, by a plan or for [a bulk load](crate::connection::bulk_loads).
    pub round: u8,
}

/// A whole reply, with no ticket left in it.
pub struct Answer<'a> {
    pub waiter: Waiter,
    /// One value for each item of a `READ`, or else the one reply.
    pub values: SmallVec<[Cow<'a, [u8]>; 4]>,
    /// False for the one reply, which for a `READ` is an error.
    pub has_items: bool,
}

#[derive(Clone, Copy)]
enum Expected {
    Greeting,
    Info,
    Lease,
    Pong,
    Probe,
    /// A read that only makes the follower catch up.
    CaughtUp,
    /// A ping, behind which later commands are held.
    Gate,
    /// The reply to `DISCARD`, or to `CLIENT LOAD`, `ORDER`, `SLACK` or `WROTE`. A follower of an earlier release may lack the command, and serves without it.
    Setting,
    /// The reply to `MULTI`, or to a command of its block.
    Queued,
    Answer(Waiter),
}

pub(super) struct Probed {
    pub is_cut_off: bool,
    pub took: Duration,
}

pub struct Link {
    pub port: Port,
    pub follower: usize,
    pub account: Rc<Account>,
    pub lane: Lane,
    /// The output waits for more reads.
    pub is_gathering: bool,
    /// For how long the link has been waited for and has said nothing, and for how long it has not been used.
    pub(super) silent_for: Millis,
    pub(super) unused_for: Millis,
    pub doubt: Doubt,
    expected: VecDeque<Expected>,
    tickets: Tickets,
    pub write_load: WriteLoad,
    pinned_load: Option<u64>,
    /// What the last `CLIENT SLACK` has said.
    slack: Option<Duration>,
    /// The connection that the last `CLIENT ORDER` has named.
    last_writer: Option<ConnectionId>,
    /// The commands behind each gate.
    held: VecDeque<Vec<u8>>,
    lease_asked: Stopwatch,
    pub(super) is_greeted: bool,
    pub(super) checks_password: bool,
    /// The answer to a probe, if there has been one since the last upkeep.
    pub(super) probed: Option<Probed>,
    /// When each unanswered probe was sent.
    probes: VecDeque<Instant>,
    /// On a private link, the follower has been made to catch up with the connection's writes on other links.
    pub has_own_writes: bool,
    pub(super) must_log_in_again: bool,
    /// The follower's `--max-request`, once it has told it.
    pub max_request: Option<usize>,
    /// Those whose replies have had tickets, until the relay tells them.
    pub newly_ticketed: Vec<Waiter>,
    /// The first error among the replies to a block's commands.
    block_error: Option<Vec<u8>>,
    /// The reply at the front of the input, while that is incomplete.
    partial: Option<PartialReply>,
}

impl Link {
    pub fn new(follower: usize, account: Rc<Account>, lane: Lane, protocol: Protocol) -> Link {
        let mut link = Link {
            port: Port::default(),
            follower,
            account: account.clone(),
            lane,
            is_gathering: false,
            silent_for: 0,
            unused_for: 0,
            doubt: Doubt::new(),
            expected: VecDeque::new(),
            tickets: Tickets::default(),
            write_load: WriteLoad::default(),
            pinned_load: None,
            slack: None,
            last_writer: None,
            held: VecDeque::new(),
            lease_asked: Stopwatch::start(),
            is_greeted: false,
            checks_password: false,
            probed: None,
            probes: VecDeque::new(),
            has_own_writes: false,
            must_log_in_again: false,
            max_request: None,
            newly_ticketed: Vec::new(),
            block_error: None,
            partial: None,
        };
        let version = if protocol == Protocol::Resp3 { b"3" } else { b"2" };
        let mut hello: Vec<&[u8]> = vec![b"HELLO", version, b"SETNAME", b"liana-proxy"];
        if let Some((user, password)) = &account.login {
            hello.extend([b"AUTH", &user[..], password.as_bytes()]);
        }
        link.send(&hello, Expected::Greeting);
        if lane.is_shared() {
            link.send(&[b"CLIENT", b"TICKETS"], Expected::Greeting);
        }
        link.send(&[b"CLIENT", b"ABSENCES"], Expected::Greeting);
        link.send(&[b"INFO"], Expected::Info);
        link.ask_for_lease();
        link
    }

    fn send(&mut self, words: &[&[u8]], expected: Expected) {
        CommandWriter::new(self.expect(expected), words.len()).words(words);
    }

    fn expect(&mut self, expected: Expected) -> &mut Vec<u8> {
        self.expected.push_back(expected);
        if !self.is_gathering {
            self.port.wake();
        }
        self.held.back_mut().unwrap_or(&mut self.port.output)
    }

    fn ask_for_lease(&mut self) {
        self.send(&[b"CLIENT", b"LEASE"], Expected::Lease);
        self.lease_asked = Stopwatch::start();
        self.held.push_back(Vec::new());
    }

    /// Whether the link is open, and carries no client's command.
    pub(super) fn is_quiet(&self) -> bool {
        self.is_greeted
            && self.tickets.is_empty()
            && !self.expected.iter().any(|it| matches!(it, Expected::Answer(_) | Expected::CaughtUp))
    }

    /// On a link that has been idle, a plain read goes ahead, since its reply comes at once. Any other command waits for a
    /// lease, so that no write is sent on a dead link, to an unknown end.
    fn doubt_if_idle(&mut self) {
        if self.is_quiet() && self.doubt.take_up() && self.lane != Lane::Reads && !self.is_gated() {
            self.ask_for_lease();
        }
    }

    fn renew_lease_if_due(&mut self) {
        self.doubt_if_idle();
        if !self.is_gated() && self.lease_asked.elapsed() > RENEW_LEASE_AFTER {
            self.ask_for_lease();
        }
    }

    fn open_gate(&mut self) {
        self.port.output.extend(self.held.pop_front().expect("a gate is closed until its reply"));
    }

    pub(super) fn ping(&mut self) {
        self.send(&[b"PING"], Expected::Pong);
    }

    pub(super) fn probe(&mut self) {
        self.probes.push_back(Instant::now());
        self.send(&[b"INFO"], Expected::Probe);
    }

    /// Makes the follower refuse a shard's feed for as long as it lacks these versions.
    pub fn demand_in_feed(&mut self, versions: impl IntoIterator<Item = (ShardId, Version)>) {
        for (shard, version) in versions {
            let [shard, version] = [shard.into(), version].map(|number| number.to_string());
            self.send(&[b"CLIENT", b"WROTE", shard.as_bytes(), version.as_bytes()], Expected::Setting);
        }
    }

    /// Holds later commands until the follower has reached these versions of the ids' shards, or has found that it cannot.
    pub fn catch_up(&mut self, versions: &[(Id, Version)]) {
        if versions.is_empty() {
            return;
        }
        self.renew_lease_if_due();
        for (id, version) in versions {
            let [id, version] = [id, version].map(u64::to_string);
            self.send(&[b"OBJ.GET", id.as_bytes(), b"UPTO", version.as_bytes()], Expected::CaughtUp);
        }
        self.send(&[b"PING"], Expected::Gate);
        self.held.push_back(Vec::new());
    }

    /// Makes the following reads demand this bulk load. Returns whether that took a command.
    #[inline]
    pub(super) fn pin_load(&mut self, load: u64) -> bool {
        let is_new = self.pinned_load.replace(load) != Some(load);
        if is_new {
            self.send(&[b"CLIENT", b"LOAD", load.to_string().as_bytes()], Expected::Setting);
        }
        is_new
    }

    /// Tells the follower how long it may leave the following reads unread. Returns whether that took a command.
    #[inline]
    pub(super) fn allow_slack(&mut self, slack: Duration) -> bool {
        let is_new = self.slack.replace(slack) != Some(slack);
        if is_new {
            self.send(&[b"CLIENT", b"SLACK", slack.as_micros().to_string().as_bytes()], Expected::Setting);
        }
        is_new
    }

    /// Returns the buffer to which the caller must append one command that changes nothing.
    pub fn ask(&mut self, waiter: Waiter) -> &mut Vec<u8> {
        self.doubt_if_idle();
        self.expect(Expected::Answer(waiter))
    }

    /// Sends a command that may change something. For a block, `queued` counts the commands before its `EXEC`.
    pub fn send_with_lease(&mut self, waiter: Waiter, command: &[u8], queued: usize) {
        self.renew_lease_if_due();
        if std::mem::take(&mut self.must_log_in_again)
            && let Some((user, password)) = &self.account.clone().login
        {
            self.send(&[b"AUTH", user, password.as_bytes()], Expected::Greeting);
        }
        if matches!(self.lane, Lane::Writes(_)) {
            self.write_load.add(waiter, WriteLoad::weight(1 + queued, command.len()));
        }
        // Otherwise the follower would make different clients' writes to one item wait for each other.
        if self.lane.is_shared() && self.last_writer.replace(waiter.connection) != Some(waiter.connection) {
            let group = waiter.connection.data().as_ffi() & MAX_NUMBER;
            self.send(&[b"CLIENT", b"ORDER", group.to_string().as_bytes()], Expected::Setting);
        }
        self.expected.extend(std::iter::repeat_n(Expected::Queued, queued));
        self.expect(Expected::Answer(waiter)).extend_from_slice(command);
    }

    /// Ends a block that has been sent without its `EXEC`.
    pub fn discard_block(&mut self) {
        self.send(&[b"DISCARD"], Expected::Setting);
    }

    /// How many commands have had no reply, not even a ticket.
    pub(super) fn unreplied(&self) -> usize {
        self.expected.len()
    }

    /// Those whose replies are due next, in order.
    pub fn next_waiters(&self) -> impl Iterator<Item = Waiter> {
        let next = self.expected.iter().take(NEXT_REPLIES);
        next.filter_map(|it| if let Expected::Answer(waiter) = *it { Some(waiter) } else { None })
    }

    pub fn is_gated(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn is_awaited(&self) -> bool {
        !self.expected.is_empty() || !self.tickets.is_empty()
    }

    /// All who wait, in the order of their commands' numbers, each with whether its command may have been sent.
    pub fn waiters(&self) -> Vec<(Waiter, bool)> {
        let mut waiters = Vec::from_iter(self.tickets.waiters().map(|waiter| (waiter, true)));
        let mut was_sent = true;
        for expected in &self.expected {
            match *expected {
                Expected::Lease | Expected::Gate => was_sent = false,
                Expected::Answer(waiter) => waiters.push((waiter, was_sent)),
                _ => {}
            }
        }
        waiters.sort_by_key(|(waiter, _)| waiter.number);
        waiters
    }

    /// Frees what a burst has left behind.
    pub(super) fn shrink(&mut self) {
        self.port.shrink();
        self.write_load.shrink();
        self.tickets.shrink();
        self.expected.shrink_to(KEPT_REPLIES.max(2 * self.expected.len()));
    }

    pub fn bytes(&self) -> usize {
        let held: usize = self.held.iter().map(Vec::capacity).sum();
        size_of::<Link>()
            + self.port.bytes()
            + held
            + self.tickets.bytes()
            + self.write_load.bytes()
            + self.expected.capacity() * size_of::<Expected>()
    }

    /// Takes replies from the front of `input` until one completes an answer.
    pub fn take_answer<'a>(
        &mut self,
        input: &mut &'a [u8],
        region: &str,
    ) -> Result<Option<Answer<'a>>, Failure> {
        self.silent_for = 0;
        // The end of the input is no sign of life.
        if !input.is_empty() {
            self.doubt.clear();
        }
        loop {
            let mut reader = ReplyReader::new(input);
            let end = self.partial.as_mut().map_or(Ok(0), |partial| partial.find_end(input));
            let outcome = match end.and_then(|_| self.take_reply(&mut reader, region)) {
                Ok(outcome) => outcome?,
                Err(Unreadable::Incomplete) => {
                    if !input.is_empty() {
                        self.partial.get_or_insert_default();
                    }
                    return Ok(None);
                }
                Err(Unreadable::Malformed) => return Err(Failure::Broken("a reply is malformed".into())),
            };
            (*input, self.partial) = (&input[reader.consumed()..], None);
            if let Some(answer) = &outcome {
                if matches!(self.lane, Lane::Writes(_)) {
                    self.write_load.remove(answer.waiter);
                }
                return Ok(outcome);
            }
        }
    }

    /// Changes nothing unless the whole reply has arrived.
    fn take_reply<'a>(
        &mut self,
        reader: &mut ReplyReader<'a>,
        region: &str,
    ) -> Parsed<Result<Option<Answer<'a>>, Failure>> {
        if let Some((ticket, value)) = reader.ticket_reply()? {
            return self.tickets.redeem(ticket, value).map(Ok);
        }
        let expected = *self.expected.front().ok_or(Unreadable::Malformed)?;
        let Expected::Answer(waiter) = expected else {
            let reply = reader.value()?;
            self.expected.pop_front();
            return Ok(self.take_own_reply(expected, reply, region).map(|()| None));
        };
        let has_items = waiter.part.is_some() && reader.is_next(b'*')?;
        let mut answer = Answer { waiter, values: SmallVec::new(), has_items };
        for _ in 0..if has_items { reader.array()? } else { 1 } {
            answer.values.push(reader.value()?.into());
        }
        self.expected.pop_front();
        // The client was told that the command was queued, so it has not seen this error.
        if let Some(cause) = self.block_error.take()
            && code_of(&answer.values[0]).is_some()
        {
            answer.values[0] = [answer.values[0].trim_ascii_end(), b": ", &cause[1..]].concat().into();
        }
        let answer = if self.lane.is_shared() { self.tickets.complete(answer) } else { Some(answer) };
        if answer.is_none() && self.lane == Lane::Reads {
            self.newly_ticketed.push(waiter);
        }
        Ok(Ok(answer))
    }

    fn take_own_reply(&mut self, expected: Expected, reply: &[u8], region: &str) -> Result<(), Failure> {
        let text = || String::from_utf8_lossy(reply);
        match (expected, code_of(reply)) {
            (Expected::Queued, Some(_)) => _ = self.block_error.get_or_insert_with(|| reply.into()),
            (_, Some("WRONGPASS" | "NOAUTH")) => return Err(Failure::Refused(reply.into())),
            (Expected::Setting, Some("ERR")) | (Expected::CaughtUp, _) => {}
            (_, Some(_)) => return Err(Failure::Broken(format!("it answered {}", text()[1..].trim_end()))),
            (Expected::Info, _) => {
                check_region(&text(), region).map_err(|error| Failure::Broken(error.to_string()))?;
                self.max_request = Some(max_request::limit_in(&text()));
            }
            // Only a freeze of this process explains it, and the commands behind the gate may be as old.
            (Expected::Lease, _) if self.lease_asked.elapsed() > SEND_WITHIN => {
                return Err(Failure::Broken("a lease took too long".into()));
            }
            (Expected::Lease, _) => {
                self.doubt.note_round_trip(self.lease_asked.elapsed());
                self.is_greeted = true;
                self.open_gate();
            }
            (Expected::Probe, _) => {
                let took = self.probes.pop_front().expect("each probe has a time").elapsed();
                self.probed =
                    Some(Probed { is_cut_off: matches!(info_field(&text(), "cut_off"), Ok("1")), took })
            }
            (Expected::Gate, _) => self.open_gate(),
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_start_of_an_incomplete_reply_is_not_parsed_again_for_each_piece() {
        let mut link = Link::new(0, Account::new(None), Lane::Reads, Protocol::Resp3);
        // The last of these would be malformed, if its start were looked at.
        for input in ["*4\r\n:1\r\n", "*4\r\n:1\r\n:2\r\n", "????????????:3\r\n"] {
            assert!(matches!(link.take_answer(&mut input.as_bytes(), "here"), Ok(None)), "{input:?}");
        }
    }
}
