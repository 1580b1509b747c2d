//! Decimal numbers, eight digits at a time in one machine word.
//!
//! A render's replies hold about a hundred numbers. A general formatter hands each back as a string of
//! unknown length, and copying those was the largest cost of a hit after the waits for memory.

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

/// Room for a line or three, written in place. Writing eight bytes and keeping some is one store, where
/// writing only those needed is a call.
pub struct Line<'a> {
    room: &'a mut [u8; Line::ROOM],
    length: usize,
}

impl Line<'_> {
    const ROOM: usize = 96;

    /// Appends what `write` writes, which must be 88 bytes at most.
    #[inline(always)]
    pub fn append(out: &mut Vec<u8>, write: impl FnOnce(&mut Line)) {
        let start = out.len();
        out.extend_from_slice(&[0; Line::ROOM]);
        let mut line = Line { room: out.last_chunk_mut().expect("it was just added"), length: 0 };
        write(&mut line);
        let end = start + line.length;
        out.truncate(end);
    }

    #[inline(always)]
    pub fn text<const N: usize>(&mut self, text: &[u8; N]) -> &mut Self {
        self.room[self.length..self.length + N].copy_from_slice(text);
        self.length += N;
        self
    }

    #[inline(always)]
    pub fn number(&mut self, number: u64) -> &mut Self {
        if number < EIGHT_DIGITS {
            return self.leading(number);
        }
        let (high, low) = (number / EIGHT_DIGITS, number % EIGHT_DIGITS);
        match high {
            ..EIGHT_DIGITS => self.leading(high),
            _ => self.leading(high / EIGHT_DIGITS).eight(high % EIGHT_DIGITS),
        }
        .eight(low)
    }

    #[inline(always)]
    fn eight(&mut self, number: u64) -> &mut Self {
        self.text(&(digits(number) | ZEROS).to_le_bytes())
    }

    /// Up to eight digits, without leading zeros.
    #[inline(always)]
    fn leading(&mut self, number: u64) -> &mut Self {
        if number < 10 {
            return self.text(&[b'0' + number as u8]);
        }
        let digits = digits(number);
        let zeros = digits.trailing_zeros() / 8;
        self.text(&((digits | ZEROS) >> (8 * zeros)).to_le_bytes()).length -= zeros as usize;
        self
    }
}

/// One digit in each byte, the first in the lowest. Each step splits every lane in two at once, dividing by
/// a multiplication and a shift.
#[inline(always)]
fn digits(number: u64) -> u64 {
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (twos - 10 * tens) << 8
}

/// Takes 1 to 19 digits, which cannot overflow.
#[inline]
pub fn parse(word: &[u8]) -> Option<u64> {
    if !(1..=19).contains(&word.len()) {
        return None;
    }
    let (eights, rest) = word.as_chunks();
    let number =
        eights.iter().try_fold(0, |number, eight| Some(number * EIGHT_DIGITS + parse_eight(*eight)?))?;
    rest.iter()
        .try_fold(number, |number, byte| byte.is_ascii_digit().then(|| number * 10 + u64::from(byte - b'0')))
}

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
        Line::append(&mut out, |line| _ = line.number(number));
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn every_lane_and_every_change_of_length_is_right() {
        let edges = (0..20).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power)]);
        for number in (0..10_000).map(|lane| lane * 10_001).chain(edges).chain([u64::MAX]) {
            assert_eq!(written(number), number.to_string());
        }
    }

    proptest! {
        #[test]
        fn it_agrees_with_the_standard_library(bits: u64, shift in 1..64u32, at in 0..19usize, stray: u8) {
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
