//! Formats and parses decimal numbers, several digits at a time.
//!
//! A render's replies hold about a hundred numbers. A general formatter returns each as a string of unknown length,
//! and copying those strings was the largest cost of a cache hit after the waits for memory.

const FOUR_DIGITS: u64 = 10_000;
const EIGHT_DIGITS: u64 = FOUR_DIGITS * FOUR_DIGITS;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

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
        let Some(text) = SMALL_NUMBERS.get(number as usize) else { return self.number(number) };
        self.text(text).length -= usize::from(text[3]);
        self
    }

    /// Writes exactly eight digits.
    #[inline(always)]
    fn eight(&mut self, number: u64) -> &mut Self {
        self.text(&(eight_digits(number) | ZEROS).to_le_bytes())
    }

    /// Writes up to eight digits, without leading zeros.
    #[inline(always)]
    fn leading_eight(&mut self, number: u64) -> &mut Self {
        let (text, zeros) = without_leading_zeros(number);
        self.text(&text).length -= zeros;
        self
    }
}

/// The digits of each number below 1,000. The last byte says how many of the four are not digits.
static SMALL_NUMBERS: [[u8; 4]; 1000] = {
    let mut table = [[0; 4]; 1000];
    let mut number = 0;
    while number < table.len() {
        let (text, zeros) = without_leading_zeros(number as u64);
        table[number] = [text[0], text[1], text[2], zeros as u8 - 4];
        number += 1;
    }
    table
};

/// The text of a number of up to eight digits, and how many bytes of padding follow it.
#[inline(always)]
const fn without_leading_zeros(number: u64) -> ([u8; 8], usize) {
    let digits = eight_digits(number);
    // The last digit stays, even if it is a zero.
    let zeros = (digits | 1 << 56).trailing_zeros() / 8;
    ((digits >> (8 * zeros) | ZEROS).to_le_bytes(), zeros as usize)
}

/// Puts a digit in each byte, by halving the groups of digits three times within one word. A table of four digits
/// takes fewer steps, but the cache's entries keep pushing its 40 KB out of the processor's caches.
#[inline(always)]
const fn eight_digits(number: u64) -> u64 {
    let high = (number as u32 / FOUR_DIGITS as u32) as u64;
    let fours = (number << 32) - high * ((FOUR_DIGITS << 32) - 1);
    // Each product and shift divides every group by 100, and then by 10.
    let high = (fours * 10_486) >> 20 & 0x0000_007f_0000_007f;
    let twos = (fours << 16) - high * ((100 << 16) - 1);
    let high = (twos * 103) >> 10 & 0x000f_000f_000f_000f;
    (twos << 8) - high * ((10 << 8) - 1)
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
