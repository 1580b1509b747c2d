//! Formats and parses decimal numbers, several digits at a time.
//!
//! A render's replies hold about a hundred numbers. A general formatter returns each as a string of unknown length,
//! and copying those strings was the largest cost of a cache hit after the waits for memory.

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

/// The three digits of each number below 1,000. Any ten bits index it, so no bounds are checked. A table of four digits
/// would save steps, but the cache's entries keep pushing so large a table out of the processor's caches.
static THREE_DIGITS: [u32; 1024] = {
    let mut table = [0; 1024];
    let mut number = 0;
    while number < 1000 {
        let digits = [number / 100, number / 10 % 10, number % 10];
        table[number] =
            u32::from_le_bytes([b'0' + digits[0] as u8, b'0' + digits[1] as u8, b'0' + digits[2] as u8, 0]);
        number += 1;
    }
    table
};

/// Writes a few short lines in place at the end of a reply. Space is reserved first, so it can store eight bytes and
/// keep only some, which is one instruction. Copying just the bytes needed would be a call.
pub struct LineWriter<'a> {
    buffer: &'a mut [u8; LineWriter::CAPACITY],
    length: usize,
}

impl LineWriter<'_> {
    const CAPACITY: usize = 80;

    /// Appends what `write` writes, which must be at most 74 bytes, and end with a line's end.
    #[inline(always)]
    pub fn append(out: &mut Vec<u8>, write: impl FnOnce(&mut LineWriter)) {
        let start = out.len();
        out.extend_from_slice(&[0; LineWriter::CAPACITY]);
        let mut line =
            LineWriter { buffer: out.last_chunk_mut().expect("the space was just reserved"), length: 0 };
        write(&mut line);
        let end = start + line.length;
        out.truncate(end);
    }

    #[inline(always)]
    pub fn text<const N: usize>(&mut self, text: &[u8; N]) -> &mut Self {
        // The compiler does not always inline `copy_from_slice`, which then costs two calls for these few bytes.
        *self.buffer[self.length..].first_chunk_mut().expect("the lines fit in the buffer") = *text;
        self.length += N;
        self
    }

    #[inline(always)]
    pub fn number(&mut self, number: u64) -> &mut Self {
        if number < EIGHT_DIGITS {
            return self.leading_eight(number);
        }
        let high = number / EIGHT_DIGITS;
        let low = number % EIGHT_DIGITS;
        match high {
            ..EIGHT_DIGITS => self.leading_eight(high),
            _ => self.leading_eight(high / EIGHT_DIGITS).eight(high % EIGHT_DIGITS),
        }
        .eight(low)
    }

    /// Like [`LineWriter::number`], and quicker for one that is usually small.
    #[inline(always)]
    pub fn count(&mut self, number: u64) -> &mut Self {
        if number >= 1000 {
            return self.number(number);
        }
        self.without_leading_zeros(THREE_DIGITS[number as usize].into(), 3)
    }

    /// Writes exactly eight digits.
    #[inline(always)]
    fn eight(&mut self, number: u64) -> &mut Self {
        self.text(&eight_digits(number).to_le_bytes())
    }

    /// Writes up to eight digits.
    #[inline(always)]
    fn leading_eight(&mut self, number: u64) -> &mut Self {
        self.without_leading_zeros(eight_digits(number), 8)
    }

    #[inline(always)]
    fn without_leading_zeros(&mut self, digits: u64, length: usize) -> &mut Self {
        // The last digit stays, even if it is a zero.
        let zeros = (digits ^ ZEROS | 1 << (8 * length - 1)).trailing_zeros() as usize / 8;
        self.text(&(digits >> (8 * zeros)).to_le_bytes()).length -= 8 - length + zeros;
        self
    }
}

/// The text of a number below 10^8, with leading zeros.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    const FRACTION_BITS: u32 = 54;
    // This is the number divided by 10^5, in fixed point. Multiplying its fraction by 1,000 brings up three more digits.
    let first = number * ((1 << FRACTION_BITS) / 100_000 + 1);
    let next = |fixed: u64| fixed % (1 << FRACTION_BITS) * 1000;
    let digits = |fixed: u64| u64::from(THREE_DIGITS[(fixed >> FRACTION_BITS) as usize]);
    digits(first) | digits(next(first)) << 24 | digits(next(next(first))) << 48
}

/// Parses 1 to 19 digits, which cannot overflow.
#[inline(always)]
pub fn parse(word: &[u8]) -> Option<u64> {
    let Some(first) = word.first_chunk() else {
        let add = |number, byte: &u8| byte.is_ascii_digit().then(|| number * 10 + u64::from(byte - b'0'));
        return if word.is_empty() { None } else { word.iter().try_fold(0, add) };
    };
    if word.len() > 19 {
        return None;
    }
    // The first one to eight digits are padded with zeros, so that the others come in eights.
    let (leading, eights) = word[1..].as_rchunks();
    let padded = (u64::from_le_bytes(*first) ^ ZEROS) << (8 * (7 - leading.len())) ^ ZEROS;
    let number = parse_eight(padded.to_le_bytes())?;
    eights.iter().try_fold(number, |number, eight| Some(number * EIGHT_DIGITS + parse_eight(*eight)?))
}

/// Checks and converts eight digits at once within one 64-bit word, combining neighbours in three steps.
#[inline]
fn parse_eight(bytes: [u8; 8]) -> Option<u64> {
    let ones = u64::from_le_bytes(bytes) ^ ZEROS;
    if (ones | ones.wrapping_add(0x0606_0606_0606_0606)) & 0xf0f0_f0f0_f0f0_f0f0 != 0 {
        return None;
    }
    let twos = (ones * 10 + (ones >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (twos * 100 + (twos >> 16)) & 0x0000_ffff_0000_ffff;
    Some((fours * 10_000 + (fours >> 32)) & 0xffff_ffff)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn written(number: u64) -> String {
        let mut out = Vec::new();
        LineWriter::append(&mut out, |line| _ = line.number(number));
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn every_group_of_four_digits_and_every_change_of_length_is_right() {
        let edges = (0..20).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power)]);
        for number in (0..10_000).map(|four_digits| four_digits * 10_001).chain(edges).chain([u64::MAX]) {
            assert_eq!(written(number), number.to_string());
        }
    }

    proptest! {
        #[test]
        fn formatting_and_parsing_agree_with_the_standard_library(bits: u64, shift in 1..64u32, at in 0..19usize, stray: u8) {
            let number = bits >> shift;
            let mut text = written(number).into_bytes();
            prop_assert_eq!(written(number), number.to_string());
            prop_assert_eq!(parse(&text), Some(number));
            let at = at % text.len();
            text[at] = stray;
            prop_assert_eq!(parse(&text).is_some(), stray.is_ascii_digit());
        }
    }
}
