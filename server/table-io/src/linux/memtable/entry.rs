//! A memtable's entry: a length as a varint, and then that many bytes, which are a key and an eight-byte tag.
#![allow(unsafe_code)]

use std::cmp::Ordering;

const PREFIX_BYTES: usize = 2;
/// Two keys are compared without following a pointer, unless they are both longer than this and agree that far.
const INLINE_BYTES: usize = PREFIX_BYTES + 23;
const TAG_BYTES: usize = 8;

/// Entries with the same prefix sort as RocksDB's bytewise comparator does: by key, and then newest first.
#[derive(Clone, Copy)]
pub struct Entry {
    /// The key's inline bytes after its prefix, padded with zeros, and then one byte for its length, which is capped.
    head: (u64, u64, u64),
    /// The sequence number and the kind of the write.
    tag: u64,
    pub start: *const u8,
}

// SAFETY: an entry's bytes never change.
unsafe impl Send for Entry {}
// SAFETY: as above.
unsafe impl Sync for Entry {}

impl Entry {
    /// # Safety
    ///
    /// `start` must point to an entry that outlives the result.
    pub unsafe fn new(start: *const u8) -> Entry {
        // SAFETY: the caller promises this.
        let (key, tag) = unsafe { parse(start) };
        let mut bytes = [0; INLINE_BYTES + 1];
        let length = key.len().min(INLINE_BYTES);
        bytes[..length].copy_from_slice(&key[..length]);
        bytes[INLINE_BYTES] = key.len().min(INLINE_BYTES + 1) as u8;
        let word = |at: usize| u64::from_be_bytes(bytes[PREFIX_BYTES..].as_chunks().0[at]);
        Entry { head: (word(0), word(1), word(2)), tag, start }
    }

    /// A shorter key is padded with zeros.
    pub fn prefix(&self) -> [u8; PREFIX_BYTES] {
        let key = self.key();
        std::array::from_fn(|at| key.get(at).copied().unwrap_or(0))
    }

    fn key(&self) -> &[u8] {
        // SAFETY: the caller of `new` has promised this.
        unsafe { parse(self.start) }.0
    }
}

/// Returns the key and the tag of the entry at `at`.
unsafe fn parse<'a>(mut at: *const u8) -> (&'a [u8], u64) {
    let mut length = 0;
    for shift in (0..).step_by(7) {
        // SAFETY: an entry begins with a whole varint.
        let byte = unsafe { at.read() };
        at = at.wrapping_add(1);
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    // SAFETY: that many bytes follow.
    let bytes = unsafe { std::slice::from_raw_parts(at, length) };
    let (key, tag) = bytes.split_last_chunk::<TAG_BYTES>().expect("every key has a tag");
    (key, u64::from_le_bytes(*tag))
}

impl Ord for Entry {
    #[inline]
    fn cmp(&self, other: &Entry) -> Ordering {
        self.head.cmp(&other.head).then_with(|| {
            let is_inline = usize::from(self.head.2 as u8) <= INLINE_BYTES;
            let by_key = if is_inline { Ordering::Equal } else { self.key().cmp(other.key()) };
            by_key.then(other.tag.cmp(&self.tag))
        })
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Entry) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Entry) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Entry {}
