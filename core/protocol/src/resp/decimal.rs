//! Formats and parses decimal numbers, several digits at a time.
//!
//! A render's replies hold about a hundred numbers. A general formatter returns each as a string of unknown length,
//! and copying those strings was the largest cost of a cache hit after the waits for memory.

const FOUR_DIGITS: u64 = 10_000;
const EIGHT_DIGITS: u64 = FOUR_DIGITS * FOUR_DIGITS;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

/// The four digits of each number below 10,000. Looking them up takes a third of the steps of computing them.
static DIGITS: [[u8; 4]; FOUR_DIGITS as usize] = {
    let mut table = [[b'0'; 4]; FOUR_DIGITS as usize];
    let mut number = 0;
    while number < table.len() {
        let digits = [number / 1000, number / 100 % 10, number / 10 % 10, number % 10];
        let mut place = 0;
        while place < 4 {
            table[number][place] += digits[place] as u8;
            place += 1;
        }
        number += 1;
    }
    table
};

/// Writes a few short lines in place at the end of a reply. Space is reserved first, so it can store four bytes and
/// keep only some, which is one instruction. Copying just the bytes needed would be a call.
pub struct LineWriter<'a> {
    buffer: &'a mut [u8; LineWriter::CAPACITY],
    length: usize,
}

impl LineWriter<'_> {
    const CAPACITY: usize = 80;

    /// Appends what `write` writes, which must be at most 76 bytes.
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
            _ => self.leading_four(high / EIGHT_DIGITS).eight(high % EIGHT_DIGITS),
        }
        .eight(low)
    }

    /// Writes exactly eight digits.
    #[inline(always)]
    fn eight(&mut self, number: u64) -> &mut Self {
        let (high, low) = halves(number);
        self.text(&DIGITS[high]).text(&DIGITS[low])
    }

    /// Writes up to eight digits, without leading zeros.
    #[inline(always)]
    fn leading_eight(&mut self, number: u64) -> &mut Self {
        if number < FOUR_DIGITS {
            return self.leading_four(number);
        }
        let (high, low) = halves(number);
        self.leading_four(high as u64).text(&DIGITS[low])
    }

    /// Writes up to four digits, without leading zeros.
    #[inline(always)]
    fn leading_four(&mut self, number: u64) -> &mut Self {
        let digits = u32::from_le_bytes(DIGITS[number as usize]);
        // The last digit stays, even if it is a zero.
        let zeros = (digits ^ u32::from_le_bytes(*b"000\0")).trailing_zeros() / 8;
        self.text(&(digits >> (8 * zeros)).to_le_bytes()).length -= zeros as usize;
        self
    }
}

/// Splits a number of eight digits into its first four and its last four.
#[inline(always)]
fn halves(number: u64) -> (usize, usize) {
    ((number as u32 / FOUR_DIGITS as u32) as usize, (number as u32 % FOUR_DIGITS as u32) as usize)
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
