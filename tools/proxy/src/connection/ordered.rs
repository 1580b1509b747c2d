//! Writes, blocks of writes, and the commands that the proxy only passes on.
//!
//! **Order.** All of a connection's unanswered commands of these kinds are on one link, whose follower keeps their order.
//! When there is none, the next write is free to go to its id's owner.
//!
//! **At most once.** A write without a `ONCE` key is given a random one, so it can be sent again through another follower.
//!
//! **Retries keep the order too.** A command that has failed is *parked* until the others on its link have their outcomes. All the
//! parked ones then move to the next follower together. But suppose that two writes to one object were on a link that broke, and
//! that only the second took effect. Sending both again would apply the first after the second, and acknowledge both. So a write
//! is not sent again if it may have been *overtaken* by a later one with one of its subjects. It gets its error instead.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::access::Subject;
use liana_model::{Id, Map, Millis, ShardId};
use liana_protocol::resp::{Code, CommandWriter, Error, MAX_BLOCK, Outline, WriteRequest};

use super::feed_reads::{BlockingRead, KEEP_NOW_FOR};
use super::input::Step;
use super::queue::{DEADLINE, Queue, State};
use super::reads::ASK_ANOTHER_AFTER;
use super::{Connection, encoded, unreachable_follower};
use crate::upstream::{Lane, LinkId, Tried, Upstream, Waiter, WriteLoad, code_of};

/// A write is given up this early if another command waits for it. Otherwise it must outlast the follower's own timeouts, since on
/// a private link its reply may be behind one of those.
const WRITE_DEADLINE: Millis = 4400;
/// A later attempt would have little chance, and would turn a refusal into an unknown outcome.
const LAST_RETRY: Millis = 3000;
/// A query risks nothing, and its follower may be lost at the very end of a blocking read.
const LAST_RETRY_OF_QUERY: Millis = MAX_BLOCK + 500;
/// Later commands wait while one is parked, so it gets its error if the rest of its link takes longer than this.
const PARK_FOR: Millis = 500;
/// Beyond this, the connection is full.
const MAX_UNANSWERED_BYTES: usize = 4 << 20;
/// A parked command's error, and its place in the map.
const PARKED_BYTES: usize = 256;

/// Commands that will be sent in one piece: a write, the writes of a block, or another command.
#[derive(Default)]
pub struct Draft {
    /// Each command's words, and whether it is a write without `SESSION`.
    commands: Vec<(Vec<Vec<u8>>, bool)>,
    bytes: usize,
    subjects: Vec<Subject>,
    /// The id whose owner should take it.
    id: Option<Id>,
    has_key: bool,
    timeout: Option<Millis>,
    needs_private_link: bool,
    blocking_read: Option<Box<BlockingRead>>,
    scanned_shard: Option<ShardId>,
    kind: Kind,
    /// It is `MULTI` and one command, whose [block](super::block) is then discarded.
    is_check: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    Write,
    /// It changes nothing.
    Query,
    /// It may change something, and takes no `ONCE` key.
    Unrepeatable,
}

/// A draft that has been sent.
pub struct Ordered {
    text: Vec<u8>,
    /// How many replies come before the one that counts.
    queued: usize,
    subjects: Vec<Subject>,
    id: Id,
    kind: Kind,
    is_private: bool,
    reads_shards: bool,
    scanned_shard: Option<ShardId>,
    is_check: bool,
    pub(super) blocking_read: Option<Box<BlockingRead>>,
    tried: Tried,
    may_have_taken_effect: bool,
    /// After this long its client no longer waits, so it is not sent again.
    timeout: Option<Millis>,
}

/// What a connection knows of its unanswered [`Ordered`] commands.
#[derive(Default)]
pub struct Order {
    pub(super) unanswered: usize,
    bytes: usize,
    /// The link of the last one that was sent.
    link: Option<LinkId>,
    /// The errors of the parked commands, by their numbers, and when the first of them was parked.
    parked: BTreeMap<u64, Vec<u8>>,
    parked_at: Millis,
    /// Among the commands that may have taken effect, the number of the latest with each subject, of the latest that overlaps
    /// all subjects, and of the latest that is not a query.
    latest_of: Map<Subject, u64>,
    latest_overlapping: u64,
    latest_change: u64,
    /// The blocking reads from `$` behind which no write has been sent.
    pub(super) reads_from_now: BTreeSet<u64>,
}

impl Draft {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, words: &[&[u8]], write: &WriteRequest, needs_private_link: bool) {
        self.push_words(words, write.session.is_none());
        let access = write.operation.access();
        self.subjects.extend(access.subjects());
        self.id = self.id.or_else(|| Some(access.single()?.target.items().first()?.id));
        self.has_key |= write.once.is_some();
        self.timeout = self.timeout.or(write.timeout);
        self.needs_private_link |= needs_private_link;
    }

    fn push_words(&mut self, words: &[&[u8]], lacks_session: bool) {
        self.bytes += words.iter().map(|word| size_of::<Vec<u8>>() + word.len()).sum::<usize>();
        self.commands.push((words.iter().map(|word| word.to_vec()).collect(), lacks_session));
    }

    fn encode(&self, is_block: bool, is_private: bool) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.bytes);
        let mut key =
            (self.kind == Kind::Write && !self.has_key).then(|| format!("{:x}", rand::random::<u128>()));
        if is_block {
            CommandWriter::new(&mut text, 1).word("MULTI");
        }
        for (words, lacks_session) in &self.commands {
            let key = key.take();
            let mut options = key.as_ref().map_or(Vec::new(), |key| vec!["ONCE", key]);
            // A shared link must not become one session for all of its users.
            if *lacks_session && !is_private {
                options.extend(["SESSION", ""]);
            }
            CommandWriter::new(&mut text, words.len() + options.len()).words(words).words(&options);
        }
        if is_block {
            CommandWriter::new(&mut text, 1).word("EXEC");
        }
        text
    }
}

impl Ordered {
    fn reads_from_now(&self) -> bool {
        self.blocking_read.as_ref().is_some_and(|read| read.is_from_now())
    }

    /// A purge overlaps subjects that it does not name. A read of the feed must follow earlier writes, and precede later ones.
    fn overlaps_all(&self) -> bool {
        self.kind != Kind::Write || self.subjects.iter().any(|subject| matches!(subject, Subject::Lists(_)))
    }

    fn named_ids(&self) -> impl Iterator<Item = Id> {
        self.subjects.iter().flat_map(|subject| match *subject {
            Subject::Object(id) | Subject::Lists(id) => [id, id],
            Subject::Link(id1, id2) => [id1, id2],
        })
    }
}

impl Order {
    pub fn is_full(&self) -> bool {
        self.bytes > MAX_UNANSWERED_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.latest_of.capacity() * size_of::<(Subject, u64)>() + self.parked.len() * PARKED_BYTES
    }

    fn note_effect(&mut self, number: u64, command: &Ordered) {
        let raise = |latest: &mut u64| *latest = number.max(*latest);
        command.subjects.iter().for_each(|&subject| raise(self.latest_of.entry(subject).or_default()));
        if command.kind != Kind::Query {
            raise(&mut self.latest_change);
        }
        if command.overlaps_all() {
            raise(&mut self.latest_overlapping);
        }
    }

    fn is_overtaken(&self, number: u64, command: &Ordered) -> bool {
        // At a follower, too, a query may show the writes behind it. But a read that blocks at `$` would skip them.
        if command.kind == Kind::Query && !command.reads_from_now() {
            return false;
        }
        if command.overlaps_all() {
            return self.latest_change > number;
        }
        self.latest_overlapping > number
            || command.subjects.iter().any(|it| self.latest_of.get(it) > Some(&number))
    }
}

fn ordered(queue: &mut Queue, number: u64) -> &mut Ordered {
    match queue.get(number) {
        Some(State::Ordered(command)) => command,
        _ => unreachable!("the caller has seen the command"),
    }
}

impl Connection {
    pub(super) fn take_write(
        &mut self,
        words: &[&[u8]],
        write: &WriteRequest,
        needs_private_link: bool,
        upstream: &mut Upstream,
    ) -> Step {
        let mut draft = Draft::default();
        draft.push(words, write, needs_private_link);
        self.submit(draft, false, upstream)
    }

    /// Passes a command on as it is, and its reply back.
    pub(super) fn forward(&mut self, words: &[&[u8]], upstream: &mut Upstream) -> Step {
        let kind = if Outline::changes_nothing(words[0]) { Kind::Query } else { Kind::Unrepeatable };
        let blocking_read = BlockingRead::parse(words).map(Box::new);
        let scanned_shard = Outline::scanned_shard(words);
        let mut draft =
            Draft { kind, blocking_read, scanned_shard, needs_private_link: true, ..Draft::default() };
        draft.push_words(words, false);
        self.submit(draft, false, upstream)
    }

    /// Asks a follower whether it would queue the command in a block. Its reply is the client's.
    pub(super) fn check(&mut self, words: &[&[u8]], upstream: &mut Upstream) -> Step {
        let mut draft =
            Draft { kind: Kind::Query, is_check: true, needs_private_link: true, ..Draft::default() };
        draft.push_words(&[b"MULTI"], false);
        draft.push_words(words, false);
        self.submit(draft, false, upstream)
    }

    /// Says why the draft cannot be submitted yet, if it cannot. It also decides whether the draft needs a private link.
    pub(super) fn delay_of(&mut self, draft: &mut Draft, upstream: &mut Upstream) -> Option<Step> {
        if !draft.needs_private_link && !self.fits_on_shared_link(draft, upstream) {
            if self.is_on_shared_link() {
                return Some(Step::LacksRoom);
            }
            draft.needs_private_link = true;
        }
        let must_wait = !self.order.parked.is_empty()
            || (draft.needs_private_link && self.is_on_shared_link())
            || (draft.kind != Kind::Query && self.awaits_positions(upstream));
        must_wait.then_some(Step::Waits)
    }

    fn fits_on_shared_link(&self, draft: &mut Draft, upstream: &mut Upstream) -> bool {
        let tied_to =
            self.order.link.filter(|&link| self.is_on_shared_link() && upstream.links.contains_key(link));
        let link = tied_to.unwrap_or_else(|| {
            let id = *draft.id.get_or_insert_with(rand::random);
            let follower =
                upstream.followers.choose_for_ordered(id, None, &Tried::new()).expect("none has been tried");
            upstream.shared_link(follower, self.account(), Lane::Writes(0))
        });
        upstream.links[link]
            .write_load
            .admits(WriteLoad::weight(draft.commands.len(), draft.bytes), tied_to.is_some())
    }

    /// Whether the connection has waited long, and only for queries that do not block, which another attempt cannot harm.
    pub fn awaits_only_stuck_queries(&self, now: Millis) -> bool {
        let is_quick = |it: &Ordered| it.kind == Kind::Query && it.blocking_read.is_none();
        self.queue.unanswered().next().is_some_and(|(_, arrived_at)| now >= arrived_at + ASK_ANOTHER_AFTER)
            && self.queue.unanswered().all(|(state, _)| matches!(state, State::Ordered(it) if is_quick(it)))
    }

    fn is_on_shared_link(&self) -> bool {
        self.order.unanswered > 0 && self.order.link != self.private_link
    }

    pub(super) fn submit(&mut self, mut draft: Draft, is_block: bool, upstream: &mut Upstream) -> Step {
        let is_late = draft.timeout.is_some_and(|timeout| upstream.now - self.intake.arrived_at >= timeout);
        if let Some(error) =
            is_late.then(Error::timeout_has_passed).or_else(|| self.intake.refusal(draft.kind == Kind::Query))
        {
            self.refuse(&error, upstream);
            return Step::Taken;
        }
        if let Some(step) = self.delay_of(&mut draft, upstream) {
            return step;
        }
        let may_be_old = upstream.now > self.lease_ends_at || self.intake.distrusts_write(draft.has_key);
        if draft.kind != Kind::Query && may_be_old {
            return Step::Ends;
        }
        if draft.needs_private_link {
            self.private_link_needed_at = upstream.now;
        }
        let is_private =
            draft.needs_private_link || (self.private_link.is_some() && !self.is_on_shared_link());
        let waited = upstream.now - self.intake.arrived_at;
        let shortened = draft.blocking_read.as_mut().filter(|_| waited > 0).map(|read| read.delayed(waited));
        let command = Ordered {
            text: shortened.unwrap_or_else(|| draft.encode(is_block, is_private)),
            queued: if is_block { 1 + draft.commands.len() } else { draft.commands.len() - 1 },
            subjects: draft.subjects,
            id: draft.id.unwrap_or_else(rand::random),
            kind: draft.kind,
            is_private,
            reads_shards: Outline::reads_shards(&draft.commands[0].0[0]),
            scanned_shard: draft.scanned_shard,
            is_check: draft.is_check,
            blocking_read: draft.blocking_read,
            tried: Tried::new(),
            may_have_taken_effect: false,
            timeout: draft.timeout,
        };
        // The follower that took the last write is the likeliest to have all of the connection's writes in its feed.
        let last =
            self.order.link.filter(|_| is_private).and_then(|link| Some(upstream.links.get(link)?.follower));
        let follower = upstream
            .followers
            .choose_for_ordered(command.id, last, &command.tried)
            .expect("none has been tried");
        self.order.unanswered += 1;
        self.order.bytes += command.text.len();
        let bytes = size_of::<Ordered>()
            + command.text.capacity()
            + command.subjects.capacity() * size_of::<Subject>()
            + command.blocking_read.as_ref().map_or(0, |_| draft.bytes);
        let reads_from_now = command.reads_from_now();
        let number = self.queue.push(State::Ordered(command.into()), bytes, self.intake.arrived_at);
        if reads_from_now {
            self.order.reads_from_now.insert(number);
        }
        if draft.commands.iter().any(|&(_, lacks_session)| lacks_session) {
            self.own_writes.unanswered.insert(number);
        }
        let metrics = &upstream.metrics;
        (if draft.kind == Kind::Write { &metrics.writes } else { &metrics.other_commands }).inc();
        self.send_ordered(number, follower, upstream);
        if reads_from_now && self.order.reads_from_now.len() == 1 {
            self.ask_for_positions(upstream);
        }
        Step::Taken
    }

    /// Sends the command to `follower`, unless earlier commands tie it to a link.
    fn send_ordered(&mut self, number: u64, follower: usize, upstream: &mut Upstream) {
        let link = match self.order.link {
            _ if ordered(&mut self.queue, number).is_private => self.private_link(follower, upstream),
            Some(link) if self.order.unanswered > 1 && upstream.links.contains_key(link) => link,
            _ => {
                let command = ordered(&mut self.queue, number);
                let weight = WriteLoad::weight(1 + command.queued, command.text.len());
                upstream.link_for_write(follower, self.account(), weight)
            }
        };
        self.order.link = Some(link);
        let (command, link) = (ordered(&mut self.queue, number), &mut upstream.links[link]);
        command.tried.push(link.follower as u16);
        // Later writes go on the private link itself, for as long as it lasts.
        if command.reads_shards && !std::mem::replace(&mut link.has_own_writes, true) {
            link.demand_in_feed(self.own_writes.of_each_shard(upstream.followers.directory.shards));
            link.catch_up(&self.own_writes.recent());
        }
        // The private link has not seen what the connection has read on others. Both versions are bounds on that.
        if let Some(shard) = command.scanned_shard.filter(|_| self.shown_version > 0) {
            let of_shard = upstream.floors.highest_of_shard(shard, upstream.followers.directory.shards);
            link.demand_in_feed((of_shard > 0).then_some((shard, of_shard.min(self.shown_version))));
        }
        link.send_with_lease(
            Waiter { connection: self.id, number, part: None, round: 0 },
            &command.text,
            command.queued,
        );
        if command.is_check {
            link.discard_block();
        }
    }

    pub(super) fn take_ordered_answer(&mut self, number: u64, reply: &[u8], upstream: &mut Upstream) {
        match code_of(reply) {
            Some(code @ ("UNKNOWN" | "UNAVAILABLE")) => {
                self.park(number, reply.into(), code == "UNKNOWN", upstream)
            }
            _ => {
                if self.order.unanswered > 1 {
                    self.order.note_effect(number, ordered(&mut self.queue, number));
                }
                self.finish_ordered(number, reply, upstream);
                self.retry_parked(upstream);
            }
        }
    }

    /// Takes the failure of an attempt. `is_unknown` says that a follower may have carried it out even so.
    pub(super) fn park(&mut self, number: u64, error: Vec<u8>, is_unknown: bool, upstream: &mut Upstream) {
        if is_unknown {
            self.note_unknown_outcome(number);
        }
        if self.order.parked.is_empty() {
            self.order.parked_at = upstream.now;
        }
        self.order.parked.insert(number, error);
        self.retry_parked(upstream);
    }

    fn note_unknown_outcome(&mut self, number: u64) {
        let command = ordered(&mut self.queue, number);
        if command.kind != Kind::Query {
            command.may_have_taken_effect = true;
            self.order.note_effect(number, command);
        }
    }

    /// If no command is on a link any more, sends each parked one again, or gives it its error.
    fn retry_parked(&mut self, upstream: &mut Upstream) {
        if self.order.parked.is_empty() || self.order.parked.len() < self.order.unanswered {
            return;
        }
        // The first command chooses the next link, and ties the others to it.
        self.order.link = None;
        self.close_private_link_if_idle(upstream);
        for (number, error) in std::mem::take(&mut self.order.parked) {
            let age = upstream.now - self.queue.arrived_at(number);
            let command = ordered(&mut self.queue, number);
            let is_early = age < if command.kind == Kind::Query { LAST_RETRY_OF_QUERY } else { LAST_RETRY };
            let could_apply_twice = command.may_have_taken_effect && command.kind == Kind::Unrepeatable;
            // A read behind an unanswered write has not begun, as far as its client can tell.
            let could_skip_changes = command.reads_from_now()
                && age > KEEP_NOW_FOR
                && self.own_writes.unanswered.range(..number).next().is_none();
            if is_early
                && command.timeout.is_none_or(|timeout| age < timeout)
                && !could_skip_changes
                && !could_apply_twice
                && !self.order.is_overtaken(number, command)
                && let Some(follower) =
                    upstream.followers.choose_for_ordered(command.id, None, &command.tried)
            {
                upstream.metrics.retries.inc();
                if let Some(read) = &mut command.blocking_read {
                    self.order.bytes -= command.text.len();
                    command.text = read.resumed(age);
                    self.order.bytes += command.text.len();
                }
                self.send_ordered(number, follower, upstream);
            } else {
                self.finish_ordered(number, &error, upstream);
            }
        }
    }

    pub(super) fn keep_up_order(&mut self, upstream: &mut Upstream) {
        if upstream.now >= self.order.parked_at + PARK_FOR {
            for (number, error) in std::mem::take(&mut self.order.parked) {
                self.finish_ordered(number, &error, upstream);
            }
        }
        self.order.latest_of.retain(|_, latest| self.queue.get(*latest).is_some());
        self.order.latest_of.shrink_to_fit();
        self.own_writes.keep_up(upstream.now);
        self.ask_for_positions(upstream);
    }

    pub(super) fn expire_ordered(&mut self, number: u64, age: Millis, upstream: &mut Upstream) {
        let holds_up_others = ordered(&mut self.queue, number).kind == Kind::Write
            && (!self.own_writes.blocked_reads.is_empty() || self.intake.is_paused());
        if age < if holds_up_others { WRITE_DEADLINE } else { DEADLINE } {
            return;
        }
        let error = self.order.parked.remove(&number).unwrap_or_else(|| {
            self.note_unknown_outcome(number);
            unreachable_follower("it has not answered in time")
        });
        self.finish_ordered(number, &error, upstream);
        self.retry_parked(upstream);
    }

    fn finish_ordered(&mut self, number: u64, reply: &[u8], upstream: &mut Upstream) {
        let command = ordered(&mut self.queue, number);
        self.order.unanswered -= 1;
        self.order.reads_from_now.remove(&number);
        self.order.bytes -= command.text.len();
        if let Some(block) = self.block.as_mut().filter(|_| command.is_check) {
            block.end_check(reply);
        }
        if self.own_writes.unanswered.remove(&number) {
            self.own_writes.note(
                reply,
                command.named_ids(),
                upstream.followers.directory.shards,
                upstream.now,
            );
        }
        // An error speaks only of the last attempt, and the client knows of no other.
        if command.may_have_taken_effect && code_of(reply).is_some_and(|code| code != "UNKNOWN") {
            let last = String::from_utf8_lossy(reply[1..].trim_ascii_end());
            let error = Code::Unknown
                .because(format!("the write may take effect or not; its last attempt got {last}"));
            self.finish(number, upstream, |_, out| out.extend(encoded(&error)));
        } else {
            self.finish(number, upstream, |_, out| out.extend_from_slice(reply));
        }
        while let Some(read) = self.own_writes.unblock() {
            self.start_read(read, upstream);
        }
    }
}
