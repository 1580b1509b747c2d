//! A run of sorted objects and links, in about a quarter of the bytes that their rows would take.
//!
//! Every number is a varint. A record of the same list as the one before is `0, step of id2, time, length, data`. Any
//! other is `kind + 1, step of id, id2, time, length, data`. Each chunk can be decoded by itself.

use crate::graph::varint;
use crate::{Id, TypeId, object};

/// A chunk has room for the largest object, after nearly as many bytes of other records.
pub const MAX_BYTES: usize = 2 * object::MAX_DATA;

/// An object, or one side of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Record<'a> {
    /// The object's id, or the link's id1.
    pub id: Id,
    /// It is 0 for an object. For a link, it is the position of its type among the load's, from 1. So a tool can sort before
    /// it defines any type.
    pub kind: TypeId,
    /// It is 0 for an object.
    pub id2: Id,
    /// The link's time, or the object's TTL, which is 0 if it does not expire.
    pub time: u64,
    /// The link's data, or what [`append_object`] has made.
    pub data: &'a [u8],
}

/// What records are sorted by. No two records of a load have the same.
pub type RecordKey = (Id, TypeId, Id);

impl<'a> Record<'a> {
    /// The record's id, kind and id2.
    #[inline]
    pub fn key(&self) -> RecordKey {
        (self.id, self.kind, self.id2)
    }

    /// An object's type and data.
    pub fn object(&self) -> Option<(&'a [u8], &'a [u8])> {
        let (&length, rest) = self.data.split_first()?;
        rest.split_at_checked(length.into())
    }

    /// Appends the record to a chunk. `previous` is the key of the chunk's last record, which must be lower.
    #[inline]
    pub fn encode(&self, previous: Option<RecordKey>, chunk: &mut Vec<u8>) {
        match previous {
            Some((id, kind, id2)) if (id, kind) == (self.id, self.kind) => {
                varint::put(chunk, 0);
                varint::put(chunk, self.id2 - id2);
            }
            _ => {
                varint::put(chunk, u64::from(self.kind) + 1);
                varint::put(chunk, self.id - previous.map_or(0, |(id, ..)| id));
                varint::put(chunk, self.id2);
            }
        }
        varint::put(chunk, self.time);
        varint::put(chunk, self.data.len() as u64);
        chunk.extend_from_slice(self.data);
    }

    /// Takes the next record from the rest of a chunk. Returns `None` if it is malformed.
    #[inline]
    pub fn decode(previous: Option<RecordKey>, rest: &mut &'a [u8]) -> Option<Record<'a>> {
        let mut number = || varint::take(rest).map(|(number, after)| (*rest = after, number).1);
        let (id, kind, id2) = match (number()?, previous) {
            (0, previous) => {
                let (id, kind, id2) = previous?;
                (id, kind, id2.checked_add(number()?)?)
            }
            (tag, previous) => {
                let id = previous.map_or(0, |(id, ..)| id).checked_add(number()?)?;
                (id, TypeId::try_from(tag - 1).ok()?, number()?)
            }
        };
        let (time, length) = (number()?, number()?);
        let data = rest.split_off(..usize::try_from(length).ok()?)?;
        Some(Record { id, kind, id2, time, data })
    }
}

/// Appends the [data](Record::data) of an object's record. The type must be a valid name.
pub fn append_object(kind: &str, data: &[u8], out: &mut Vec<u8>) {
    out.push(kind.len() as u8);
    out.extend_from_slice(kind.as_bytes());
    out.extend_from_slice(data);
}

/// Decodes a chunk's records. It ends with `None` if the chunk is malformed.
pub fn records(mut chunk: &[u8]) -> impl Iterator<Item = Option<Record<'_>>> {
    let mut previous = None;
    std::iter::from_fn(move || {
        chunk.first()?;
        let record = Record::decode(previous, &mut chunk);
        previous = record.map(|record| record.key());
        if record.is_none() {
            chunk = &[];
        }
        Some(record)
    })
}

/// Gathers records into a chunk.
#[derive(Default)]
pub struct ChunkWriter {
    bytes: Vec<u8>,
    last: Option<RecordKey>,
}

impl ChunkWriter {
    /// Adds a record, whose key must be above all earlier ones. Returns the chunk's size.
    #[inline]
    pub fn push(&mut self, record: &Record) -> usize {
        record.encode(self.last.replace(record.key()), &mut self.bytes);
        self.bytes.len()
    }

    /// Returns the chunk, unless it is empty, and begins the next.
    pub fn take(&mut self) -> Option<Vec<u8>> {
        self.last.take().map(|_| std::mem::take(&mut self.bytes))
    }
}
