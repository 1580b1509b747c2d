//! Decimal numbers, several digits at a time.
//!
//! A render's replies hold about a hundred numbers. A general formatter hands each back as a string of
//! unknown length, and copying those was the largest cost of a hit after the waits for memory.

const FOUR_DIGITS: u64 = 10_000;
const EIGHT_DIGITS: u64 = FOUR_DIGITS * FOUR_DIGITS;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

/// Each number's four digits. Looking them up takes a third of the steps of working them out.
static DIGITS: [[u8; 4]; FOUR_DIGITS as usize] = {
    let (mut table, mut number) = ([[b'0'; 4]; FOUR_DIGITS as usize], 0);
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

/// Room for a line or three, written in place. Writing four bytes and keeping some is one store, where
/// writing only those needed is a call.
pub struct Line<'a> {
    room: &'a mut [u8; Line::ROOM],
    length: usize,
}

impl Line<'_> {
    const ROOM: usize = 80;

    /// Appends what `write` writes, which must be 76 bytes at most.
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
            return self.leading_eight(number);
        }
        let (high, low) = (number / EIGHT_DIGITS, number % EIGHT_DIGITS);
        match high {
            ..EIGHT_DIGITS => self.leading_eight(high),
            _ => self.leading_four(high / EIGHT_DIGITS).eight(high % EIGHT_DIGITS),
        }
        .eight(low)
    }

    #[inline(always)]
    fn eight(&mut self, number: u64) -> &mut Self {
        let (high, low) = halves(number);
        self.text(&DIGITS[high]).text(&DIGITS[low])
    }

    /// These two leave out leading zeros.
    #[inline(always)]
    fn leading_eight(&mut self, number: u64) -> &mut Self {
        if number < FOUR_DIGITS {
            return self.leading_four(number);
        }
        let (high, low) = halves(number);
        self.leading_four(high as u64).text(&DIGITS[low])
    }

    #[inline(always)]
    fn leading_four(&mut self, number: u64) -> &mut Self {
        let digits = u32::from_le_bytes(DIGITS[number as usize]);
        // The last digit stays, even if it is a zero.
        let zeros = (digits ^ u32::from_le_bytes(*b"000\0")).trailing_zeros() / 8;
        self.text(&(digits >> (8 * zeros)).to_le_bytes()).length -= zeros as usize;
        self
    }
}

/// Of a number of eight digits.
#[inline(always)]
fn halves(number: u64) -> (usize, usize) {
    ((number as u32 / FOUR_DIGITS as u32) as usize, (number as u32 % FOUR_DIGITS as u32) as usize)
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
