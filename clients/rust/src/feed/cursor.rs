//! The text of a position in every shard's feed. `clients/README.md` gives the form, which all clients share.

use std::fmt;
use std::str::FromStr;

use crate::error::{Error, Result};
use crate::graph::Version;

const RADIX: u32 = 36;

/// An entry's id: its version, and its number among the shard's changes of that version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub version: Version,
    pub sequence: u64,
    /// Names the primary that made the change, since a later change may get the id of one that was lost.
    pub stamp: Option<u32>,
}

impl Position {
    fn from_digits(text: &str, radix: u32) -> Option<Position> {
        let (version, sequence) = text.split_once('-').unwrap_or((text, "0"));
        let (sequence, stamp) = match sequence.split_once('-') {
            Some((sequence, stamp)) => (sequence, Some(u32::from_str_radix(stamp, radix).ok()?)),
            None => (sequence, None),
        };
        let number = |digits| u64::from_str_radix(digits, radix).ok();
        Some(Position { version: number(version)?, sequence: number(sequence)?, stamp })
    }
}

/// The protocol spells a position in decimal, as `VERSION-SEQ` or `VERSION-SEQ-STAMP`.
impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.version, self.sequence)?;
        self.stamp.map_or(Ok(()), |stamp| write!(formatter, "-{stamp}"))
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Position> {
        Position::from_digits(text, 10).ok_or_else(|| Error::Protocol(format!("{text} is not an entry's id")))
    }
}

pub fn encode(positions: &[Position], cluster_id: &str) -> String {
    let mut text = String::new();
    for position in positions {
        if !text.is_empty() {
            text.push('.');
        }
        push_number(&mut text, position.version);
        if position.sequence > 0 || position.stamp.is_some() {
            text.push('-');
            push_number(&mut text, position.sequence);
        }
        if let Some(stamp) = position.stamp {
            text.push('-');
            push_number(&mut text, stamp.into());
        }
    }
    let mut checksum = crc16::State::<crc16::XMODEM>::new();
    checksum.update(cluster_id.as_bytes());
    checksum.update(text.as_bytes());
    text.push('_');
    push_number(&mut text, checksum.get().into());
    text
}

pub fn decode(text: &str, cluster_id: &str, shards: usize) -> Result<Vec<Position>> {
    let (body, _checksum) = text.rsplit_once('_').unwrap_or_default();
    let positions: Option<Vec<_>> = body.split('.').map(|part| Position::from_digits(part, RADIX)).collect();
    match positions {
        Some(positions) if positions.len() == shards && encode(&positions, cluster_id) == text => {
            Ok(positions)
        }
        _ => Err(Error::Invalid("the cursor is garbled, or is another cluster's".into())),
    }
}

fn push_number(text: &mut String, number: u64) {
    let radix = u64::from(RADIX);
    if number >= radix {
        push_number(text, number / radix);
    }
    text.extend(char::from_digit((number % radix) as u32, RADIX));
}

#[cfg(test)]
mod tests {
    use super::*;

    const CURSOR: &str = "0.hq1ol1dkw0.1y2p0ij32e8e7-11_pos";

    #[test]
    fn a_cursor_has_the_form_that_all_clients_share() {
        let positions = [(0, 0), (1_800_000_000_000_000, 0), (i64::MAX as u64, 37)]
            .map(|(version, sequence)| Position { version, sequence, stamp: None });
        assert_eq!(encode(&positions, "ours"), CURSOR);
        assert_eq!(decode(CURSOR, "ours", 3), Ok(positions.into()));

        let stamped = [0, u32::MAX].map(|stamp| Position { version: 36, sequence: 0, stamp: Some(stamp) });
        assert_eq!(encode(&stamped, "ours"), "10-0-0.10-0-1z141z3_18q7");
        assert_eq!(decode("10-0-0.10-0-1z141z3_18q7", "ours", 2), Ok(stamped.into()));
    }

    #[test]
    fn a_garbled_cursor_is_refused_and_so_is_another_clusters() {
        for garbled in ["", &CURSOR[1..], &CURSOR[..CURSOR.len() - 1], &CURSOR.replace('h', "i")] {
            assert!(decode(garbled, "ours", 3).is_err(), "{garbled}");
        }
        assert!(decode(CURSOR, "theirs", 3).is_err());
        assert!(decode(CURSOR, "ours", 4).is_err());
    }
}
