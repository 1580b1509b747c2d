//! Finds where a RESP value ends, without decoding it.

use liana_protocol::resp::Header;

/// This is well above what a follower sends.
const MAX_LINE: usize = 4096;
const LINE_BREAK: usize = 2;

/// Follows one value, whose bytes may come in any pieces.
pub struct Scanner {
    /// How many values have begun, with the nested ones.
    pub values_seen: usize,
    headers_left: usize,
    /// What is left of a bulk string, with its line break.
    bytes_left: usize,
    /// The start of a header that an earlier piece has ended in.
    partial_line: Vec<u8>,
}

impl Scanner {
    pub fn new() -> Scanner {
        Scanner { values_seen: 0, headers_left: 1, bytes_left: 0, partial_line: Vec::new() }
    }

    pub fn is_done(&self) -> bool {
        self.headers_left == 0 && self.bytes_left == 0
    }

    /// Returns how many of the piece's bytes belong to the value, or `None` if they are malformed.
    pub fn scan(&mut self, piece: &[u8]) -> Option<usize> {
        let mut rest = piece;
        loop {
            let skipped = self.bytes_left.min(rest.len());
            (rest, self.bytes_left) = (&rest[skipped..], self.bytes_left - skipped);
            if rest.is_empty() || self.is_done() {
                return Some(piece.len() - rest.len());
            }
            let Some(end) = rest.iter().position(|&byte| byte == b'\n') else {
                self.partial_line.extend_from_slice(rest);
                return (self.partial_line.len() <= MAX_LINE).then_some(piece.len());
            };
            let mut line;
            (line, rest) = rest.split_at(end + 1);
            if !self.partial_line.is_empty() {
                self.partial_line.extend_from_slice(line);
                line = &self.partial_line;
            }
            self.headers_left -= 1;
            self.values_seen += 1;
            // Most lines are integers, which would take most of the time to parse.
            if line[0] != b':' {
                match Header::parse(line)? {
                    Header::Bulk(length) => self.bytes_left = length.checked_add(LINE_BREAK)?,
                    Header::Array(length) => self.headers_left = self.headers_left.checked_add(length)?,
                    Header::Push(_) => return None,
                    _ => {}
                }
            }
            self.partial_line.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_ends_at_the_same_byte_however_it_is_split() {
        let value = b"*4\r\n:12\r\n*0\r\n*2\r\n$-1\r\n-ERR no\r\n$6\r\n*1\r\n\r\n\r\n";
        let input = [&value[..], b"+NEXT\r\n"].concat();
        for size in 1..=input.len() {
            let mut scanner = Scanner::new();
            let length: usize = input.chunks(size).map(|piece| scanner.scan(piece).unwrap()).sum();
            assert_eq!((length, scanner.is_done()), (value.len(), true));
        }
        assert_eq!(Scanner::new().scan(b"HTTP/1.1 200\r\n"), None);
    }
}
