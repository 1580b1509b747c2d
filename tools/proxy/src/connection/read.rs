//! The bytes of one read: how it is split into parts, and how their answers are joined again.
//!
//! A *part* has the items of one id. So the items of one list share a command, and a version, and each command has one
//! owner and one shard, of which its `UPTO` option speaks. Only a [plan](super::plans) can have too many of them for one part.

use std::ops::Range;

use liana_client::timeouts::SHORT_MAX_AGE;
use liana_model::slot::{Slot, slot_of};
use liana_model::{Id, Millis, Version};
use liana_protocol::resp::{CommandWriter, MAX_ITEMS, Protocol, ReadRequest, Reply};
use smallvec::{SmallVec, smallvec};

use super::atomic::{Atomic, CatchUp};
use super::plan_items::PlanItems;
use crate::prefetch::{prefetch, prefetch_addresses};
use crate::upstream::Tried;

/// Room for a typical command and for the answers of its first few items, so that a read allocates once.
const TYPICAL_COMMAND_BYTES: usize = 256;
const TYPICAL_ANSWER_BYTES: usize = 512;
const FEW_ITEMS: usize = 4;
const ARRAY_HEADER_BYTES: usize = 8;
/// This much of a command weighs as much as an item.
const BYTES_PER_WEIGHT: usize = 1 << 10;
/// A plan's interpreter takes the answers at the end of a round, when it is in the processor's cache, or once they have this size.
const HAND_OVER_BYTES: usize = 256 << 10;
/// A plan that has had more parts than this frees them after their round.
const KEPT_PARTS: usize = 64;

pub struct Read {
    /// The encoded words of the options and of each part, and then the answers as they come.
    text: Vec<u8>,
    options: Words,
    pub parts: SmallVec<[Part; 1]>,
    /// The position of each item in the command, sorted by id.
    positions: SmallVec<[u16; 8]>,
    /// Where in `text` the answer for each position is.
    answers: SmallVec<[Range<u32>; 4]>,
    pub unanswered_parts: usize,
    /// The parts from this one on [wait for their turn](super::pacing).
    pub sent_parts: usize,
    /// It is a `READ`.
    pub as_array: bool,
    /// The client's own `UPTO`, or 0.
    pub up_to: Version,
    pub sees_own_writes: bool,
    /// Such a read is slow at any follower.
    pub may_cross_regions: bool,
    /// The client prefers a refusal to a late answer.
    pub has_priority: bool,
    /// From then on its client no longer waits, so no further attempt is made.
    pub awaited_until: Millis,
    /// It names a link type that a follower may not know.
    pub is_private: bool,
    /// Its pipeline has outrun the [pacing](super::pacing).
    pub is_unpaced: bool,
    /// A part has waited so long that it was sent to another follower too.
    pub was_stuck: bool,
    /// The follower that sat on a part which another then answered. A plan has no time to wait for it again in each round.
    pub shunned: Option<u16>,
    pub is_started: bool,
    /// The [bulk load](super::bulk_loads) that all parts demand, and how often that has changed.
    pub bulk_load: u64,
    pub restarts: u8,
    /// How often the parts have been replaced. Answers to earlier ones are ignored.
    pub round: u8,
    plan: Option<Box<PlanItems>>,
    /// Since when a plan has waited to begin its next round.
    pub round_ended_at: Option<Millis>,
    pub atomic: Option<Box<Atomic>>,
    /// The client's own `LOAD` option or `CLIENT LOAD`, which takes the place of the proxy's.
    pub own_load: Option<u64>,
}

pub struct Part {
    pub id: Id,
    pub slot: Slot,
    words: Words,
    /// Its range of [`Read::positions`].
    items: Range<u16>,
    pub tried: Tried,
    pub attempts_in_flight: u8,
    /// What it now counts for in its connection's [pacing](super::pacing).
    pub weight_in_flight: usize,
    /// What it counts for in place of that, once it has a ticket.
    pub ticket_bytes: usize,
    pub last_sent_at: Millis,
    /// How often a follower has had no room for its answer.
    pub full_links: u8,
    pub is_answered: bool,
    /// A plan's interpreter has taken its answers.
    is_handed_over: bool,
}

/// Some encoded words in [`Read::text`].
#[derive(Default)]
struct Words {
    bytes: Range<u32>,
    count: u32,
}

impl Words {
    /// `encode` returns how many words it has appended.
    #[inline]
    fn append(&mut self, text: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>) -> usize) {
        if self.count == 0 {
            self.bytes.start = text.len() as u32;
        }
        self.count += encode(text) as u32;
        self.bytes.end = text.len() as u32;
    }
}

fn copy_words(words: &[&[u8]], text: &mut Vec<u8>) -> usize {
    CommandWriter::without_header(text).words(words);
    words.len()
}

impl Part {
    pub fn items(&self) -> usize {
        self.items.len()
    }

    pub fn is_unsent(&self) -> bool {
        !self.is_answered && self.tried.is_empty()
    }
}

impl Read {
    #[inline]
    pub fn new(words: &[&[u8]], request: &ReadRequest, is_private: bool) -> Read {
        let (before, options) = request.split_options(words);
        let items = request.split_items(before);
        let mut read = Read::without_parts(&options, request, is_private);
        read.as_array = request.as_array;
        read.set_parts(
            items.len(),
            usize::MAX,
            |at| request.items[at].0.id,
            |at, text| copy_words(items[at], text),
        );
        read
    }

    /// A read whose one part is the whole command, and whose one answer is the whole reply.
    pub fn whole(
        words: &[&[u8]],
        options: &ReadRequest,
        id: Id,
        atomic: Box<Atomic>,
        is_private: bool,
    ) -> Read {
        let (before, mut option_words) = options.split_options(words);
        if !atomic.shows_watermarks {
            option_words.push(b"WATERMARKS");
        }
        let mut read = Read::without_parts(&option_words, options, is_private);
        (read.as_array, read.atomic) = (false, Some(atomic));
        read.set_parts(1, usize::MAX, |_| id, |_, text| copy_words(before, text));
        read
    }

    /// `words` are those from which the plan was parsed.
    pub fn of_plan(mut items: Box<PlanItems>, words: &[&[u8]]) -> Read {
        let options = &items.plan().options;
        let mut read = Read::without_parts(&options.split_options(words).1, options, items.checks_types);
        items.start();
        read.take_items(items);
        read
    }

    #[inline]
    fn without_parts(option_words: &[&[u8]], request: &ReadRequest, is_private: bool) -> Read {
        let freshness = &request.freshness;
        // A plan's options come with no items.
        let items = if request.items.is_empty() { FEW_ITEMS } else { request.items.len().min(FEW_ITEMS) };
        let mut text = Vec::with_capacity(TYPICAL_COMMAND_BYTES + items * TYPICAL_ANSWER_BYTES);
        let mut options = Words::default();
        options.append(&mut text, |text| copy_words(option_words, text));
        let is_short = |age| u128::from(age) < SHORT_MAX_AGE.as_millis();
        Read {
            text,
            options,
            unanswered_parts: 0,
            sent_parts: 0,
            parts: SmallVec::new(),
            answers: SmallVec::new(),
            positions: SmallVec::new(),
            as_array: true,
            up_to: freshness.up_to.unwrap_or(0),
            sees_own_writes: freshness.session.is_none(),
            may_cross_regions: freshness.fresh || freshness.max_age.is_some_and(is_short),
            has_priority: request.priority.is_some(),
            awaited_until: Millis::MAX,
            is_private,
            is_unpaced: false,
            was_stuck: false,
            shunned: None,
            is_started: false,
            bulk_load: 0,
            restarts: 0,
            round: 0,
            plan: None,
            round_ended_at: None,
            atomic: None,
            own_load: freshness.load,
        }
    }

    /// Replaces the parts with those of this many items. `encode` appends an item's words, and returns how many they are. A part
    /// and the options take no more than `room` bytes, unless the part has only one item.
    #[inline]
    fn set_parts(
        &mut self,
        items: usize,
        room: usize,
        id_of: impl Fn(usize) -> Id,
        encode: impl Fn(usize, &mut Vec<u8>) -> usize,
    ) {
        let Read { text, options, parts, positions, .. } = self;
        let room = room.saturating_sub(options.bytes.len());
        text.truncate(options.bytes.end as usize);
        parts.clear();
        *positions = SmallVec::from_iter(0..items as u16);
        positions.sort_unstable_by_key(|&position| id_of(position.into()));
        for (item, &position) in (0..).zip(positions.iter()) {
            let (id, mut words) = (id_of(position.into()), Words::default());
            words.append(text, |text| encode(position.into(), text));
            let fits = |part: &Part| {
                part.items() < MAX_ITEMS && text.len() - part.words.bytes.start as usize <= room
            };
            match parts.last_mut().filter(|part| part.id == id && fits(part)) {
                Some(part) => {
                    part.words.bytes.end = words.bytes.end;
                    part.words.count += words.count;
                    part.items.end += 1;
                }
                None => parts.push(Part {
                    id,
                    slot: slot_of(id),
                    words,
                    items: item..item + 1,
                    tried: Tried::new(),
                    attempts_in_flight: 0,
                    weight_in_flight: 0,
                    ticket_bytes: 0,
                    last_sent_at: 0,
                    full_links: 0,
                    is_answered: false,
                    is_handed_over: false,
                }),
            }
        }
        self.answers = smallvec![0..0; items];
        (self.unanswered_parts, self.sent_parts) = (self.parts.len(), 0);
    }

    fn take_items(&mut self, mut items: Box<PlanItems>) {
        if self.parts.capacity() > KEPT_PARTS || self.text.capacity() > HAND_OVER_BYTES {
            self.parts = SmallVec::new();
            self.text = self.slice(&self.options.bytes).to_vec();
        }
        self.set_parts(items.len(), items.room, |at| items.id(at), |at, text| items.encode(at, text));
        (items.hand_over_at, self.round_ended_at) = (self.text.len() + HAND_OVER_BYTES, None);
        self.plan = Some(items);
    }

    /// Prefetches what an answer to the part touches.
    #[inline]
    pub fn prefetch_for_answer(&self, part: usize) {
        let end = self.text.as_ptr_range().end.addr();
        prefetch_addresses(end..end + TYPICAL_ANSWER_BYTES);
        self.parts.get(part).into_iter().for_each(prefetch);
        self.plan.as_deref().into_iter().for_each(prefetch);
    }

    /// The same for the end of a round, if one more answer brings that.
    #[inline]
    pub fn prefetch_for_last_answer(&self) {
        if self.unanswered_parts == 1 {
            prefetch(&self.text[..]);
            self.plan.as_deref().into_iter().for_each(PlanItems::prefetch_working_set);
        }
    }

    pub fn is_plan(&self) -> bool {
        self.plan.is_some()
    }

    pub fn plan_mut(&mut self) -> &mut PlanItems {
        self.plan.as_mut().expect("the caller has seen a plan")
    }

    #[inline]
    pub fn is_answered(&self) -> bool {
        self.unanswered_parts == 0 && self.round_ended_at.is_none()
    }

    #[inline]
    pub fn next_unsent_part(&self) -> Option<usize> {
        (self.sent_parts..self.parts.len()).find(|&at| self.parts[at].is_unsent())
    }

    /// Gives a plan's interpreter the answers of each id that has all of them, and frees those. It keeps little of a `MERGE` or a
    /// `QUIET` step.
    fn hand_over_answers(&mut self) {
        let Read { text, parts, positions, answers, plan: Some(plan), .. } = self else { return };
        let positions_of = |parts: &[Part]| {
            &positions[usize::from(parts[0].items.start)..usize::from(parts[parts.len() - 1].items.end)]
        };
        let slice = |range: &Range<u32>| &text[range.start as usize..range.end as usize];
        for parts in parts.chunk_by_mut(|a, b| a.id == b.id) {
            if !parts[0].is_handed_over && parts.iter().all(|part| part.is_answered) {
                plan.take_answers(positions_of(parts), |at| slice(&answers[at]), parts.len() > 1);
                parts.iter_mut().for_each(|part| part.is_handed_over = true);
            }
        }
        if self.unanswered_parts == 0 {
            return;
        }
        let commands = parts.last().map_or(0, |part| part.words.bytes.end as usize);
        let mut kept = Vec::new();
        for part in parts.chunks(1).filter(|part| part[0].is_answered && !part[0].is_handed_over) {
            for &position in positions_of(part) {
                let (answer, start) = (&mut answers[usize::from(position)], commands + kept.len());
                kept.extend_from_slice(slice(answer));
                *answer = start as u32..(commands + kept.len()) as u32;
            }
        }
        text.truncate(commands);
        text.extend_from_slice(&kept);
        plan.hand_over_at = text.len() + kept.len() + HAND_OVER_BYTES;
    }

    /// Replaces a plan's answered parts with those of its next round. Returns whether there is one.
    pub fn advance_plan(&mut self) -> bool {
        let mut items = self.plan.take().expect("the caller has seen a plan");
        let has_more = items.next_round();
        self.round = self.round.wrapping_add(1);
        self.take_items(items);
        has_more
    }

    /// Begins again with another bulk load.
    pub fn restart(&mut self) {
        self.restarts = self.restarts.saturating_add(1);
        self.forget_attempts();
    }

    /// Forgets every attempt and every answer.
    pub fn forget_attempts(&mut self) {
        self.round = self.round.wrapping_add(1);
        if let Some(mut items) = self.plan.take() {
            items.start();
            return self.take_items(items);
        }
        self.sent_parts = 0;
        self.unanswered_parts = self.parts.len();
        for part in &mut self.parts {
            (part.tried, part.attempts_in_flight, part.is_answered) = (Tried::new(), 0, false);
        }
    }

    pub fn items(&self) -> usize {
        self.positions.len()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.text.capacity()
            + self.parts.capacity() * size_of::<Part>()
            + self.positions.len() * (size_of::<u16>() + size_of::<Range<u32>>())
            + self.plan.as_ref().map_or(0, |it| it.bytes())
            + self.atomic.as_ref().map_or(0, |it| it.bytes())
    }

    pub fn trim(&mut self) {
        self.text.shrink_to_fit();
    }

    /// About the size that the reply has so far.
    pub fn answer_bytes(&self) -> usize {
        self.text.len() + self.plan.as_ref().map_or(0, |it| it.answer_bytes())
    }

    /// The size of the options, which the command of each part repeats.
    pub fn option_bytes(&self) -> usize {
        self.options.bytes.len()
    }

    /// The most items that a follower will read for the part.
    #[inline]
    pub fn items_of(&self, part: usize) -> usize {
        self.atomic.as_ref().map_or(self.parts[part].items(), |atomic| atomic.items)
    }

    /// How much a part burdens its link. On a private link, its answers delay no other connection.
    pub fn weight(&self, part: usize) -> usize {
        let items = if self.is_private || self.is_unpaced { 0 } else { self.items_of(part) };
        items + self.option_bytes() / BYTES_PER_WEIGHT
    }

    fn slice(&self, range: &Range<u32>) -> &[u8] {
        &self.text[range.start as usize..range.end as usize]
    }

    #[inline]
    pub fn catch_up(&self) -> Option<CatchUp> {
        self.atomic.as_ref()?.catch_up
    }

    /// Appends the command for one part.
    #[inline]
    pub fn encode(&self, part: usize, up_to: Version, now: Millis, out: &mut Vec<u8>) {
        if let Some(CatchUp { id, version }) = self.catch_up() {
            CommandWriter::new(out, 4).word("OBJ.GET").number(id).word("UPTO").number(version);
            return;
        }
        let words = &self.parts[part].words;
        let has_timeout = self.awaited_until < Millis::MAX;
        let added = u32::from(self.as_array) + 2 * u32::from(up_to > 0) + 2 * u32::from(has_timeout);
        let count = words.count + self.options.count + added;
        let mut command = CommandWriter::new(out, count as usize);
        if self.as_array {
            command.word("READ");
        }
        out.extend_from_slice(self.slice(&words.bytes));
        out.extend_from_slice(self.slice(&self.options.bytes));
        if up_to > 0 {
            CommandWriter::without_header(out).word("UPTO").number(up_to);
        }
        if has_timeout {
            CommandWriter::without_header(out).word("TIMEOUT").number(self.awaited_until.saturating_sub(now));
        }
    }

    /// Gives a part its answers. `write` appends that of the part's item with the given index.
    #[inline]
    pub fn answer(&mut self, part: usize, mut write: impl FnMut(usize, &mut Vec<u8>)) {
        let part = &mut self.parts[part];
        assert!(!std::mem::replace(&mut part.is_answered, true), "a part is answered once");
        self.unanswered_parts -= 1;
        for (index, item) in part.items.clone().enumerate() {
            let start = self.text.len() as u32;
            write(index, &mut self.text);
            self.answers[usize::from(self.positions[usize::from(item)])] = start..self.text.len() as u32;
        }
        if self
            .plan
            .as_ref()
            .is_some_and(|it| self.unanswered_parts == 0 || self.text.len() > it.hand_over_at)
        {
            self.hand_over_answers();
        }
    }

    /// Appends the reply, once every part has been answered.
    #[inline]
    pub fn render(&self, out: &mut Vec<u8>) {
        if let Some(plan) = &self.plan {
            return plan.write_reply(out);
        }
        out.reserve(self.answers.iter().map(Range::len).sum::<usize>() + ARRAY_HEADER_BYTES);
        if self.as_array {
            Reply::new(out, Protocol::Resp2).array(self.answers.len());
        }
        self.answers.iter().for_each(|answer| out.extend_from_slice(self.slice(answer)));
    }
}
