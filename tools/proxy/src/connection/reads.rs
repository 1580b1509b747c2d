//! Sends the parts of a connection's [reads](super::read), hedges and retries them, and takes the first good answer to each.

use liana_client::timeouts::READ_TIMEOUT;
use liana_model::Millis;
use liana_protocol::resp::{Error, Reply, ReplyReader};

use super::input::{MAX_BYTES, Step};
use super::queue::{DEADLINE, Queue, State};
use super::read::Read;
use super::room::waited_too_long;
use super::{Connection, bulk_loads, encoded, unreachable_follower};
use crate::upstream::{Answer, LinkId, Tried, Upstream, Waiter, code_of};

/// A follower that gives a ticket and then no answer for this long may be cut off from its leaders. Even a read that crosses
/// regions seldom takes as long, and that follower's own refusal would come too late to ask another.
pub const ASK_ANOTHER_AFTER: Millis = READ_TIMEOUT.as_millis() as Millis;
const INITIAL_WINDOW: usize = 64;
pub const MAX_WINDOW: usize = 2048;
/// Followers must parse each part's copy of a token. Beyond this much, the connection is full.
const MAX_OPTION_BYTES: usize = 8 << 20;

/// Limits a connection's reads in flight to as many as would fit if all were as large as its recent ones.
pub struct ReadWindow {
    pub in_flight: usize,
    limit: usize,
    pub parts: usize,
    option_bytes: usize,
}

impl Default for ReadWindow {
    fn default() -> ReadWindow {
        ReadWindow { in_flight: 0, limit: INITIAL_WINDOW, parts: 0, option_bytes: 0 }
    }
}

/// A read's deadline runs while it waits for a write or for its turn, so no more parts are taken than about thirty round trips can send.
const MAX_PARTS_WITH_BACKLOG: usize = 8192;

impl ReadWindow {
    pub fn is_full(&self, has_backlog: bool) -> bool {
        (has_backlog && self.parts >= MAX_PARTS_WITH_BACKLOG)
            || self.in_flight >= self.limit
            || self.option_bytes > MAX_OPTION_BYTES
    }
}

/// The read and the index of the waiter's part, unless that has been answered.
#[inline]
pub(super) fn unanswered(queue: &mut Queue, waiter: Waiter) -> Option<(&mut Read, usize)> {
    let Some(State::Read(read)) = queue.get(waiter.number) else { return None };
    let at = usize::from(waiter.part.unwrap_or(0));
    (waiter.round == read.round && !read.parts[at].is_answered).then_some((read, at))
}

#[inline]
pub(super) fn read_of(queue: &mut Queue, number: u64) -> &mut Read {
    match queue.get(number) {
        Some(State::Read(read)) => read,
        _ => unreachable!("the caller has seen the read"),
    }
}

impl Connection {
    pub(super) fn take_read(
        &mut self,
        mut read: Read,
        timeout: Option<Millis>,
        upstream: &mut Upstream,
    ) -> Step {
        upstream.metrics.reads.inc();
        upstream.hedges.note_reads(read.items());
        if !self.intake.has_backlog() && self.pacing.backlog.is_empty() {
            self.pacing.shunned.clear();
        }
        read.is_unpaced = !read.is_private && self.outruns_pacing(upstream);
        read.own_load = read.own_load.or(self.pinned_load);
        read.awaited_until =
            timeout.map_or(Millis::MAX, |timeout| self.intake.arrived_at.saturating_add(timeout));
        self.window.parts += read.parts.len();
        let (bytes, is_blocked) =
            (read.bytes(), read.sees_own_writes && !self.own_writes.unanswered.is_empty());
        let number = self.queue.push(State::Read(read), bytes, self.intake.arrived_at);
        if is_blocked {
            self.own_writes.blocked_reads.push_back(number);
        } else {
            self.start_read(number, upstream);
        }
        Step::Taken
    }

    /// Discards the answers of a read that has finished.
    pub(super) fn start_read_again(&mut self, number: u64, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        read.restart();
        self.window.parts += read.parts.len();
        self.start_read(number, upstream);
    }

    /// Sends each part of a read, unless the read has run out of time while it was blocked.
    pub(super) fn start_read(&mut self, number: u64, upstream: &mut Upstream) {
        let Some(State::Read(read)) = self.queue.get(number) else { return };
        read.is_started = true;
        upstream.gathering.note_read(&mut self.counted);
        self.window.in_flight += 1;
        self.window.option_bytes += read.parts.len() * read.option_bytes();
        self.note_atomic_floors(number, upstream);
        self.send_parts(number, upstream);
    }

    /// Lets `replace` give a read that has been started other parts.
    pub(super) fn replace_parts<T>(
        &mut self,
        number: u64,
        upstream: &mut Upstream,
        replace: impl FnOnce(&mut Read) -> T,
    ) -> T {
        let read = read_of(&mut self.queue, number);
        read.parts.iter_mut().for_each(|part| self.pacing.release(part));
        let parts = read.parts.len();
        let outcome = replace(read);
        self.window.parts = self.window.parts + read.parts.len() - parts;
        self.window.option_bytes =
            self.window.option_bytes + read.parts.len() * read.option_bytes() - parts * read.option_bytes();
        let bytes = read.bytes();
        upstream.memory.note_growth(self.queue.charge(number, bytes));
        outcome
    }

    pub(super) fn send_parts(&mut self, number: u64, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        read.bulk_load = read.own_load.unwrap_or(upstream.bulk_load.max(self.shown_load));
        self.pacing.enqueue(number);
        self.send_backlog(upstream);
    }

    pub(super) fn send_first_attempt(&mut self, number: u64, at: usize, upstream: &mut Upstream) {
        if read_of(&mut self.queue, number).awaited_until <= upstream.now {
            return self.fail_part(number, at, &encoded(&Error::timeout_has_passed()), upstream);
        }
        // A thread that is not busy cannot overload the owner of a hot id.
        let spreads = upstream.gathering.is_busy();
        let read = read_of(&mut self.queue, number);
        let (part, followers) = (&read.parts[at], &upstream.followers);
        let first = match read.atomic.as_ref().and_then(|it| it.follower) {
            // The region may have lost followers since.
            Some(follower) if follower < followers.directory.followers.len() => follower,
            _ if spreads => followers.routes.for_read(part.id, rand::random::<u32>() as usize),
            _ => followers.routes.owner(part.id),
        };
        let shunned = match read.shunned {
            Some(follower) if self.pacing.shunned.is_empty() => &Tried::from_slice(&[follower]),
            _ => &self.pacing.shunned,
        };
        let follower =
            followers.choose(part.id, Some(first), shunned).expect("fewer are shunned than may be tried");
        self.send_part(number, at, follower, upstream);
    }

    fn send_part(&mut self, number: u64, at: usize, follower: usize, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        let is_tried = |link| read.parts[at].tried.contains(&(upstream.links[link].follower as u16));
        let id = if read.is_private || (read.is_unpaced && !self.private_link.is_some_and(is_tried)) {
            self.private_link_needed_at = upstream.now;
            self.private_link(follower, upstream)
        } else {
            upstream.link_for_read(follower, self.account())
        };
        let read = read_of(&mut self.queue, number);
        upstream.pin_load(id, read.bulk_load);
        let (part, link) = (&mut read.parts[at], &mut upstream.links[id]);
        part.tried.push(link.follower as u16);
        part.attempts_in_flight += 1;
        part.last_sent_at = upstream.now;
        let mut up_to = read.up_to;
        if read.atomic.is_none() {
            up_to = up_to.max(upstream.floors.of(part.slot, id));
            if read.sees_own_writes {
                up_to = up_to.max(self.own_writes.floor(part.slot, upstream.followers.directory.shards));
            }
        }
        let waiter = Waiter {
            connection: self.id,
            number,
            part: read.as_array.then_some(at as u16),
            round: read.round,
        };
        let out = link.ask(waiter);
        let before = out.len();
        read.encode(at, up_to, upstream.now, out);
        upstream.memory.note_growth(out.len() - before);
    }

    /// Also sends a part to another follower, if its last attempt waits for the `late` one, and the budget allows.
    pub fn hedge(&mut self, waiter: Waiter, late: usize, upstream: &mut Upstream) {
        let Some((read, at)) = unanswered(&mut self.queue, waiter) else { return };
        let part = &read.parts[at];
        if !read.may_cross_regions
            && upstream.now < read.awaited_until
            && part.tried.last() == Some(&(late as u16))
            && let Some(second) = upstream.followers.choose_better(part.id, &part.tried)
            && upstream.followers.takes_hedges(second)
            && upstream.hedges.try_hedge(part.items())
        {
            upstream.metrics.hedges.inc();
            self.send_part(waiter.number, at, second, upstream);
        }
    }

    pub(super) fn take_read_answer(
        &mut self,
        answer: &Answer,
        link: LinkId,
        follower: usize,
        upstream: &mut Upstream,
    ) {
        let Some((read, at)) = unanswered(&mut self.queue, answer.waiter) else { return };
        if read.catch_up().is_some() {
            return self.take_catch_up(answer.waiter.number, &answer.values[0], follower, upstream);
        }
        let (number, part) = (answer.waiter.number, &mut read.parts[at]);
        part.attempts_in_flight -= 1;
        let (slot, fails_whole_read) = (part.slot, read.as_array && !answer.has_items);
        if !fails_whole_read && answer.values.len() != part.items() {
            return self.fail_part(number, at, &unreachable_follower("it left out an item"), upstream);
        }
        let (demanded, chooses_load) = (read.bulk_load, read.own_load.is_none());
        if answer.values.iter().any(|value| value[0] == b'-') {
            if self.postpone_if_link_was_full(answer, at) {
                return;
            }
            let other = bulk_loads::named_by(answer);
            if (other < Some(demanded) && self.awaits_better_answer(answer, follower, upstream))
                || other.is_some_and(|load| chooses_load && self.change_load(number, load, upstream))
            {
                return;
            }
        } else if read.was_stuck {
            let tried = &read.parts[at].tried;
            if let Some(overtaken @ 1..) = tried.iter().position(|&it| usize::from(it) == follower) {
                read.shunned = Some(tried[0]);
                if self.intake.has_backlog() {
                    self.pacing.shunned = tried[..overtaken].into();
                }
            }
        }
        if fails_whole_read {
            return self.finish_read(number, Some(&answer.values[0]), upstream);
        }
        let bytes = answer.values.iter().map(|value| value.len()).sum();
        if answer.values.iter().any(|value| value[0] != b'-') {
            self.pacing.note_answer(read_of(&mut self.queue, number), at, bytes);
        }
        if !self.admit_answer(number, at, bytes, upstream) {
            return;
        }
        let mut atomic_reply = None;
        if read_of(&mut self.queue, number).atomic.is_some() && answer.values[0][0] != b'-' {
            let Some(reply) = self.admit_atomic(number, &answer.values[0], link, upstream) else { return };
            atomic_reply = Some(reply);
        }
        if chooses_load && answer.values.iter().any(|value| value[0] != b'-') {
            self.queue.set_load(number, demanded);
            self.shown_load = self.shown_load.max(demanded);
        }
        if let Some(reply) = atomic_reply {
            return self.answer_part(number, at, upstream, |_, out, _| out.extend_from_slice(&reply));
        }
        let (protocol, dates_absences) = (self.protocol, self.dates_absences);
        let mut shown_version = self.shown_version;
        self.answer_part(number, at, upstream, |index, out, upstream| {
            let value = &answer.values[index];
            let mut reader = ReplyReader::new(value);
            // Every answer but an error is an array that begins with a version.
            let Ok(version) = reader.array().and_then(|_| reader.integer()) else {
                return out.extend_from_slice(value);
            };
            upstream.floors.note(slot, link, version);
            shown_version = shown_version.max(version);
            if reader.nil() == Ok(true) {
                Reply::new(out, protocol).object(&[], dates_absences.then_some(version));
            } else {
                out.extend_from_slice(value);
            }
        });
        self.shown_version = self.shown_version.max(shown_version);
    }

    /// For an answer with an error, returns whether another attempt is under way, which this may have started.
    #[cold]
    fn awaits_better_answer(&mut self, answer: &Answer, follower: usize, upstream: &mut Upstream) -> bool {
        if read_of(&mut self.queue, answer.waiter.number).is_private {
            self.close_private_link_if_idle(upstream);
        }
        let (read, at) = unanswered(&mut self.queue, answer.waiter).expect("the caller has seen it");
        let has = |code| answer.values.iter().any(|value| code_of(value) == Some(code));
        let (is_shed, followers, part) = (has("OVERLOADED"), &mut upstream.followers, &read.parts[at]);
        if !is_shed && !has("UNAVAILABLE") {
            return false;
        }
        if is_shed {
            followers.note_overloaded(follower, upstream.now);
        }
        if part.attempts_in_flight > 0 {
            return true;
        }
        // A retry is a miss at another follower, so it would make a general overload worse.
        let accepts_refusal =
            is_shed && (read.has_priority || followers.are_others_shedding(follower, upstream.now));
        let is_tied = read.is_private && self.private_link.is_some();
        let Some(next) = followers
            .choose_better(part.id, &part.tried)
            .filter(|_| !accepts_refusal && !is_tied && upstream.now < read.awaited_until)
        else {
            return false;
        };
        upstream.metrics.retries.inc();
        self.send_part(answer.waiter.number, at, next, upstream);
        true
    }

    /// Handles the failure of the link of one attempt.
    pub(super) fn retry_read(&mut self, waiter: Waiter, reason: &str, upstream: &mut Upstream) {
        let Some((read, at)) = unanswered(&mut self.queue, waiter) else { return };
        let part = &mut read.parts[at];
        part.attempts_in_flight -= 1;
        if part.attempts_in_flight > 0 {
            return;
        }
        let Some(next) = upstream
            .followers
            .choose(part.id, None, &part.tried)
            .filter(|_| upstream.now < read.awaited_until)
        else {
            return self.fail_part(waiter.number, at, &unreachable_follower(reason), upstream);
        };
        upstream.metrics.retries.inc();
        self.send_part(waiter.number, at, next, upstream);
    }

    /// Fails the parts of a read that is out of time, or sends those that have waited long to a second follower too.
    pub(super) fn hurry_read(&mut self, number: u64, age: Millis, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        let round = read.round;
        if let Some(since) = read.round_ended_at {
            return self.shed_plan_if_late(number, age, since, upstream);
        }
        if read.is_plan()
            && read
                .parts
                .iter()
                .any(|it| it.attempts_in_flight > 0 && upstream.now >= it.last_sent_at + ASK_ANOTHER_AFTER)
        {
            // It probably waits for a slow shard, which must not hold up the wide rounds of others for longer.
            read.plan_mut().wide_round = None;
        }
        let lacks_room = !self.may_send(number);
        for at in 0..read_of(&mut self.queue, number).parts.len() {
            let waiter = Waiter { connection: self.id, number, part: Some(at as u16), round };
            let Some((read, _)) = unanswered(&mut self.queue, waiter) else { continue };
            if upstream.now >= read.parts[at].last_sent_at + ASK_ANOTHER_AFTER {
                self.pacing.note_overdue(read, at);
            }
            let (part, followers) = (&read.parts[at], &upstream.followers);
            if age >= DEADLINE && lacks_room && part.is_unsent() {
                self.fail_part(number, at, &waited_too_long(), upstream);
            } else if age >= DEADLINE {
                self.fail_part(number, at, &unreachable_follower("it has not answered in time"), upstream);
            } else if let (1, Some(&last)) = (part.attempts_in_flight, part.tried.last())
                && !read.is_private
                && upstream.now < read.awaited_until
                && upstream.now >= part.last_sent_at + ASK_ANOTHER_AFTER
                && !followers.are_others_shedding(last.into(), upstream.now)
                && let Some(next) = followers.choose_better(part.id, &part.tried)
            {
                read.was_stuck = true;
                upstream.metrics.retries.inc();
                self.send_part(number, at, next, upstream);
            }
        }
    }

    pub(super) fn fail_part(&mut self, number: u64, at: usize, error: &[u8], upstream: &mut Upstream) {
        self.answer_part(number, at, upstream, |_, out, _| out.extend_from_slice(error));
    }

    #[inline]
    fn answer_part(
        &mut self,
        number: u64,
        at: usize,
        upstream: &mut Upstream,
        mut write: impl FnMut(usize, &mut Vec<u8>, &mut Upstream),
    ) {
        let read = read_of(&mut self.queue, number);
        self.pacing.release(&mut read.parts[at]);
        read.answer(at, |index, out| write(index, out, upstream));
        let (bytes, is_complete, is_plan) = (read.bytes(), read.unanswered_parts == 0, read.is_plan());
        upstream.memory.note_growth(self.queue.charge(number, bytes));
        match (is_complete, is_plan) {
            (true, true) => self.end_round(number, upstream),
            (true, false) => self.finish_read(number, None, upstream),
            (false, _) => {}
        }
    }

    /// Replies with the parts' answers, or else with an `error` for the whole read.
    pub(super) fn finish_read(&mut self, number: u64, error: Option<&[u8]>, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        read.parts.iter_mut().for_each(|part| self.pacing.release(part));
        self.window.parts -= read.parts.len();
        if read.is_started {
            self.window.option_bytes -= read.parts.len() * read.option_bytes();
            self.window.in_flight -= 1;
            self.window.limit = (self.window.limit + 1).min(MAX_BYTES / read.bytes()).clamp(1, MAX_WINDOW);
        }
        if error.is_none() && self.queue.has_load(number) {
            self.queue.trim_if_far_back(number);
            return self.release_replies(upstream);
        }
        self.finish(number, upstream, |state, out| match (error, state) {
            (None, State::Read(read)) => read.render(out),
            (error, _) => out.extend_from_slice(error.expect("the command is a read")),
        });
    }
}
