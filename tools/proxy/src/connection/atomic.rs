//! Sends a `READ` or a `PLAN` with `ATOMIC` whole to one follower, since only that can judge it.
//!
//! Such a read is one [part](super::read) with items of many shards. `UPTO` would make the idle ones wait for a barrier, so the
//! first attempt has none. Instead the follower says how new each answer is, and the read is sent again if one is below its slot's
//! [floor](crate::upstream). A floor counts as it was when the read first met the slot, or a hot item would never catch up with it.
//!
//! Before such an attempt, the follower is made to [catch up](CatchUp) with that one shard. Only if that does not help does the read
//! itself carry the floor as `UPTO`.

use liana_model::slot::{Slot, slot_of};
use liana_model::{Id, Map, Version};
use liana_protocol::resp::{Parsed, Protocol, ReadRequest, Reply, ReplyReader};

use super::input::Step;
use super::read::Read;
use super::reads::read_of;
use super::{Connection, unreachable_follower};
use crate::upstream::{LinkId, Upstream};

/// A plan may meet other slots in each attempt.
const MAX_ATTEMPTS: u8 = 8;
const MAX_CATCH_UPS: u8 = 3;

#[derive(Default)]
pub struct Atomic {
    /// The ids that are known before the first attempt.
    ids: Vec<Id>,
    floors: Map<Slot, Version>,
    attempts: u8,
    /// The most items that the follower will read for it.
    pub items: usize,
    /// The client has given `WATERMARKS` itself.
    pub shows_watermarks: bool,
    /// This is sent in the place of the read, until it has been answered.
    pub catch_up: Option<CatchUp>,
    /// The follower that has been asked to catch up, or has done so.
    pub follower: Option<usize>,
}

/// A read of one object, whose only purpose is that a follower reaches this version of its shard.
#[derive(Clone, Copy)]
pub struct CatchUp {
    pub id: Id,
    pub version: Version,
}

impl Atomic {
    pub fn bytes(&self) -> usize {
        size_of::<Atomic>()
            + self.ids.capacity() * size_of::<Id>()
            + self.floors.capacity() * size_of::<(Slot, Version)>()
    }
}

/// A follower's reply, divided.
struct Answers<'a> {
    elements: Vec<&'a [u8]>,
    /// For each answer, its id, its item's version, and a version up to which it has every write.
    watermarks: Vec<(Id, Version, Version)>,
}

impl Connection {
    /// `words` include the command's name, and `ids` begin with the one by which it is routed.
    pub(super) fn take_atomic(
        &mut self,
        words: &[&[u8]],
        (options, ids): (&ReadRequest, Vec<Id>),
        items: usize,
        is_private: bool,
        upstream: &mut Upstream,
    ) -> Step {
        let (id, shows_watermarks) = (ids[0], options.shows_watermarks);
        let atomic = Box::new(Atomic {
            ids,
            floors: Map::default(),
            attempts: 0,
            items,
            shows_watermarks,
            catch_up: None,
            follower: None,
        });
        self.take_read(Read::whole(words, options, id, atomic, is_private), options.timeout, upstream)
    }

    /// Must precede a read's first attempt, and follow the connection's earlier writes.
    pub(super) fn note_atomic_floors(&mut self, number: u64, upstream: &Upstream) {
        let Some(atomic) = &mut read_of(&mut self.queue, number).atomic else { return };
        for id in std::mem::take(&mut atomic.ids) {
            self.atomic_floor(number, slot_of(id), upstream);
        }
    }

    fn atomic_floor(&mut self, number: u64, slot: Slot, upstream: &Upstream) -> Version {
        let read = read_of(&mut self.queue, number);
        let own =
            read.sees_own_writes.then(|| self.own_writes.floor(slot, upstream.followers.directory.shards));
        let floors = &mut read.atomic.as_mut().expect("the read is atomic").floors;
        *floors.entry(slot).or_insert_with(|| upstream.floors.highest(slot).max(own.unwrap_or(0)))
    }

    /// Takes the answer to a [`CatchUp`], and sends the read itself to the same follower.
    #[cold]
    pub(super) fn take_catch_up(
        &mut self,
        number: u64,
        reply: &[u8],
        follower: usize,
        upstream: &mut Upstream,
    ) {
        let read = read_of(&mut self.queue, number);
        let atomic = read.atomic.as_mut().expect("the read is atomic");
        let CatchUp { version, .. } = atomic.catch_up.take().expect("the caller has seen it");
        // A follower that has fallen back may refuse that object, and yet have the read's own items.
        if reply[0] == b'-' {
            read.up_to = version;
        }
        atomic.follower = Some(follower);
        self.replace_parts(number, upstream, Read::forget_attempts);
        self.send_parts(number, upstream);
    }

    /// Returns the reply for the client, or `None` if the read has been sent again.
    pub(super) fn admit_atomic(
        &mut self,
        number: u64,
        reply: &[u8],
        link: LinkId,
        upstream: &mut Upstream,
    ) -> Option<Vec<u8>> {
        let malformed = || unreachable_follower("its answer is malformed");
        let Ok(Answers { mut elements, watermarks }) = Answers::parse(reply) else {
            return Some(malformed());
        };
        let (mut is_old, mut furthest) = (false, None::<CatchUp>);
        let demanded = read_of(&mut self.queue, number).up_to;
        for &(id, _, watermark) in &watermarks {
            let (read, slot) = (read_of(&mut self.queue, number), slot_of(id));
            let was_known = read.atomic.as_ref().is_some_and(|it| it.floors.contains_key(&slot));
            let floor = self.atomic_floor(number, slot, upstream);
            if watermark.max(demanded) < floor {
                is_old = true;
                if was_known && furthest.is_none_or(|it| it.version < floor) {
                    furthest = Some(CatchUp { id, version: floor });
                }
            }
        }
        let read = read_of(&mut self.queue, number);
        let atomic = read.atomic.as_mut().expect("the read is atomic");
        atomic.attempts += 1;
        if is_old && atomic.attempts == MAX_ATTEMPTS {
            return Some(unreachable_follower("its answers were older than earlier ones"));
        } else if is_old {
            if atomic.attempts <= MAX_CATCH_UPS {
                (atomic.catch_up, atomic.follower) = (furthest, Some(upstream.links[link].follower));
            } else {
                read.up_to = furthest.map_or(demanded, |it| it.version);
            }
            upstream.metrics.retries.inc();
            self.replace_parts(number, upstream, Read::forget_attempts);
            self.send_parts(number, upstream);
            return None;
        }
        watermarks.iter().for_each(|&(id, version, _)| upstream.floors.note(slot_of(id), link, version));
        elements.truncate(elements.len() - usize::from(!atomic.shows_watermarks));
        let mut out = Vec::with_capacity(reply.len());
        Reply::new(&mut out, self.protocol).array(elements.len());
        let copied =
            elements.iter().try_for_each(|it| copy(it, self.protocol, self.dates_absences, &mut out));
        Some(copied.map_or_else(|_| malformed(), |()| out))
    }
}

impl Answers<'_> {
    fn parse(reply: &[u8]) -> Parsed<Answers<'_>> {
        let mut reader = ReplyReader::new(reply);
        let elements = (0..reader.array()?).map(|_| reader.value()).collect::<Parsed<Vec<_>>>()?;
        let mut last = ReplyReader::new(elements.last().copied().unwrap_or_default());
        let watermarks =
            (0..last.array()? / 3).map(|_| Ok((last.integer()?, last.integer()?, last.integer()?)));
        Ok(Answers { watermarks: watermarks.collect::<Parsed<_>>()?, elements })
    }
}

/// Copies a value, with its nils and its absent objects as the client wants them. A link's absences are all dated, so no other
/// array begins with a number and a nil.
fn copy(value: &[u8], protocol: Protocol, dates_absences: bool, out: &mut Vec<u8>) -> Parsed<()> {
    // The bytes from `copied` on are as the client wants them. `starts` says where the last two heads began.
    let (mut reader, mut copied, mut starts) = (ReplyReader::new(value), 0, [0; 2]);
    while reader.consumed() < value.len() {
        let start = reader.consumed();
        if reader.nil()? {
            let mut before = ReplyReader::new(&value[starts[0]..start]);
            if let Ok(version) = before.array_of(3).and_then(|()| before.integer()) {
                out.extend_from_slice(&value[copied..starts[0]]);
                reader.value()?;
                Reply::new(out, protocol).object(&[], dates_absences.then_some(version));
            } else {
                out.extend_from_slice(&value[copied..start]);
                Reply::new(out, protocol).nil();
            }
            copied = reader.consumed();
            starts = [copied; 2];
        } else {
            reader.head()?;
            starts = [starts[1], start];
        }
    }
    out.extend_from_slice(&value[copied..]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nils_and_absences_change_in_a_copy() {
        let value = "*4 _ *2 :7 *3 :90 _ _ *2 :5 :0 *3 :8 $1 t $1 _ ".replace(' ', "\r\n");
        let mut out = Vec::new();
        copy(value.as_bytes(), Protocol::Resp2, false, &mut out).unwrap();
        assert_eq!(
            String::from_utf8(out).unwrap().replace("\r\n", " "),
            "*4 $-1 *2 :7 $-1 *2 :5 :0 *3 :8 $1 t $1 _ "
        );
    }
}
