//! An entry's encoding is `id, generation, link type, length, state`, followed by padding if it is a long list.
//!
//! Most entries are small lists, for which the header is much of the cost. So the link type and the length share two
//! bytes if they fit. Otherwise those bytes hold [`LONG`], and the two numbers follow in full.

use liana_model::Key;

const SHORT_HEADER: usize = 12;
const LONG_HEADER: usize = SHORT_HEADER + 6;
const LENGTH_BITS: u32 = 10;
const LONG: u16 = u16::MAX;
const PAD_FROM_BYTES: usize = 1024;

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: Key,
    pub generation: u16,
    pub state: &'a [u8],
}

impl<'a> Entry<'a> {
    /// Decodes the entry with which `bytes` start.
    #[inline(always)]
    pub fn decode(mut bytes: &'a [u8]) -> Self {
        let header = &mut &take::<SHORT_HEADER>(&mut bytes)[..];
        let id = u64::from_le_bytes(*take(header));
        let generation = u16::from_le_bytes(*take(header));
        let (kind, length) = match u16::from_le_bytes(*take(header)) {
            LONG => (u16::from_le_bytes(*take(&mut bytes)), u32::from_le_bytes(*take(&mut bytes))),
            both => (both >> LENGTH_BITS, u32::from(both) % (1 << LENGTH_BITS)),
        };
        Entry { key: Key { id, kind }, generation, state: &bytes[..length as usize] }
    }

    /// Writes the entry to the start of `out`, and leaves its padding as it is.
    pub fn encode(&self, mut out: &mut [u8]) {
        put(&mut out, &self.key.id.to_le_bytes());
        put(&mut out, &self.generation.to_le_bytes());
        put(&mut out, &self.kind_and_length().to_le_bytes());
        if self.kind_and_length() == LONG {
            put(&mut out, &self.key.kind.to_le_bytes());
            put(&mut out, &(self.state.len() as u32).to_le_bytes());
        }
        put(&mut out, self.state);
    }

    /// A long list is padded by up to a sixteenth, so that most changes to it are made in place.
    #[inline]
    pub fn size(&self) -> usize {
        let header = if self.kind_and_length() == LONG { LONG_HEADER } else { SHORT_HEADER };
        match self.state.len() {
            length @ PAD_FROM_BYTES.. if !self.key.is_object() => {
                header + length.next_multiple_of(1 << (length.ilog2() - 4))
            }
            length => header + length,
        }
    }

    #[inline]
    fn kind_and_length(&self) -> u16 {
        let both = u16::try_from(usize::from(self.key.kind) << LENGTH_BITS | self.state.len());
        both.ok().filter(|_| self.state.len() < 1 << LENGTH_BITS).unwrap_or(LONG)
    }
}

#[inline(always)]
fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> &'a [u8; N] {
    let (first, rest) = bytes.split_first_chunk().expect("a location names an entry");
    *bytes = rest;
    first
}

#[inline(always)]
fn put(out: &mut &mut [u8], bytes: &[u8]) {
    out.split_off_mut(..bytes.len()).expect("room was made for the entry").copy_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_decoded_as_it_was_on_both_sides_of_the_short_headers_limits() {
        for kind in [0, 1, 62, 63, 64, u16::MAX] {
            for length in [0, 1, 1022, 1023, 1024, 70_000] {
                let entry =
                    Entry { key: Key { id: u64::MAX, kind }, generation: 7, state: &vec![255; length] };
                let mut bytes = vec![0; entry.size()];
                entry.encode(&mut bytes);
                let Entry { key, generation, state } = Entry::decode(&bytes);
                assert_eq!((key, generation, state), (entry.key, 7, entry.state));
            }
        }
    }
}
