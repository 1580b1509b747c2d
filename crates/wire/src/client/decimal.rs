//! Decimal numbers, eight digits at a time in one machine word.
//!
//! A render's replies hold about a hundred numbers. A general formatter hands each back as a string of
//! unknown length, and copying those was the largest cost of a hit after the waits for memory.

const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

#[inline(always)]
pub fn push(out: &mut Vec<u8>, number: u64) {
    if number < 10 {
        return out.push(b'0' + number as u8);
    }
    let (high, low) = (number / EIGHT_DIGITS, number % EIGHT_DIGITS);
    match high {
        0 => return push_leading(out, low),
        1..EIGHT_DIGITS => push_leading(out, high),
        _ => {
            push_leading(out, high / EIGHT_DIGITS);
            out.extend_from_slice(&(digits(high % EIGHT_DIGITS) | ZEROS).to_le_bytes());
        }
    }
    out.extend_from_slice(&(digits(low) | ZEROS).to_le_bytes());
}

/// A number from 1 to 99,999,999, without leading zeros. Writing eight bytes and taking some back is one
/// store, where writing only those needed is a call.
#[inline(always)]
fn push_leading(out: &mut Vec<u8>, number: u64) {
    let digits = digits(number);
    let zeros = digits.trailing_zeros() / 8;
    out.extend_from_slice(&((digits | ZEROS) >> (8 * zeros)).to_le_bytes());
    out.truncate(out.len() - zeros as usize);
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
        push(&mut out, number);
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
            prop_assert_eq!(&text, number.to_string().as_bytes());
            prop_assert_eq!(parse(&text), Some(number));
            let at = at % text.len();
            text[at] = stray;
            prop_assert_eq!(parse(&text).is_some(), stray.is_ascii_digit());
        }
    }
}
