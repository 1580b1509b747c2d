//! Finds one command in a client's bytes, without copying it.

use smallvec::SmallVec;

use super::arguments::Words;
use super::quotes::{is_quote, needs_unquoting};

/// These limits are well above what any valid command needs. So a command that is merely too large gets its own error,
/// and leaves the connection usable.
const MAX_WORDS: usize = 1 << 15;
const MAX_BYTES: usize = 16 << 20;
const MAX_INLINE: usize = 64 << 10;
const MAX_LENGTH_DIGITS: usize = 9;

/// A command's words, as slices of the input.
pub type Frame<'a> = SmallVec<[&'a [u8]; 64]>;

/// Why no command could be taken from the input.
#[derive(Debug, PartialEq, Eq)]
pub enum Framing {
    /// The command has not all arrived. Try again when the input has at least this many bytes.
    Incomplete(usize),
    /// The command is a line of this many bytes, whose words must be copied out by [`unquote`](super::unquote).
    Quoted(usize),
    /// The input is malformed, so the next command cannot be found. The connection must be closed with this message.
    Broken(&'static str),
}

impl Framing {
    /// Puts the first command's words in `frame`, and returns how many bytes of input the command took.
    #[inline]
    pub fn split<'a>(input: &'a [u8], frame: &mut Frame<'a>) -> Result<usize, Framing> {
        frame.clear();
        match input.first() {
            None => Err(Framing::Incomplete(1)),
            Some(b'*') => split_array(input, frame),
            Some(_) => split_inline(input, frame),
        }
    }
}

#[inline]
fn split_array<'a>(input: &'a [u8], frame: &mut Frame<'a>) -> Result<usize, Framing> {
    let mut array = Array::open(input)?;
    while array.words_left > 0 {
        frame.push(array.word()?);
    }
    Ok(array.at)
}

/// A cursor over a command that is an array of bulk strings.
#[derive(Clone, Copy)]
pub(super) struct Array<'a> {
    input: &'a [u8],
    at: usize,
    words_left: usize,
}

impl<'a> Array<'a> {
    #[inline]
    pub fn open(input: &'a [u8]) -> Result<Array<'a>, Framing> {
        match length(input, 0, b'*')? {
            (words_left @ ..=MAX_WORDS, at) => Ok(Array { input, at, words_left }),
            _ => Err(Framing::Broken("too many arguments")),
        }
    }

    /// The command's length, if all of its words have been taken.
    #[inline]
    pub fn end(&self) -> Option<usize> {
        (self.words_left == 0).then_some(self.at)
    }

    #[inline(always)]
    fn word(&mut self) -> Result<&'a [u8], Framing> {
        let (size, start) = length(self.input, self.at, b'$')?;
        let end = start + size + 2;
        if end > MAX_BYTES {
            return Err(Framing::Broken("the command is over 16 MiB"));
        }
        match self.input.get(start..end) {
            Some([word @ .., b'\r', b'\n']) => {
                self.at = end;
                self.words_left -= 1;
                Ok(word)
            }
            Some(_) => Err(Framing::Broken("an argument is longer than its stated length")),
            None => Err(Framing::Incomplete(end)),
        }
    }
}

/// A word that is incomplete or malformed is never taken, so [`Array::end`] shows whether there was one.
impl<'a> Words<'a> for Array<'a> {
    #[inline(always)]
    fn take_word(&mut self) -> Option<&'a [u8]> {
        if self.words_left == 0 { None } else { self.word().ok() }
    }
}

/// Reads a line such as `$12` at `at`. Returns the number, and where the next line starts.
#[inline(always)]
fn length(input: &[u8], at: usize, marker: u8) -> Result<(usize, usize), Framing> {
    let digit = |byte: u8| usize::from(byte - b'0');
    match input[at..] {
        [first, a @ b'0'..=b'9', b'\r', b'\n', ..] if first == marker => Ok((digit(a), at + 4)),
        [first, a @ b'0'..=b'9', b @ b'0'..=b'9', b'\r', b'\n', ..] if first == marker => {
            Ok((digit(a) * 10 + digit(b), at + 5))
        }
        _ => long_length(input, at, marker),
    }
}

/// The general case of [`length`], which handles only one or two digits itself.
#[cold]
fn long_length(input: &[u8], at: usize, marker: u8) -> Result<(usize, usize), Framing> {
    let incomplete = Err(Framing::Incomplete(input.len() + 1));
    let Some((&first, rest)) = input[at..].split_first() else { return incomplete };
    if first != marker {
        return Err(Framing::Broken("a command must be an array of bulk strings"));
    }
    let digits = rest.iter().take(MAX_LENGTH_DIGITS).take_while(|byte| byte.is_ascii_digit()).count();
    match rest[digits..] {
        [] | [b'\r'] => incomplete,
        [b'\r', b'\n', ..] if digits > 0 => {
            let number = rest[..digits].iter().fold(0, |number, byte| number * 10 + usize::from(byte - b'0'));
            Ok((number, at + digits + 3))
        }
        _ => Err(Framing::Broken("invalid length")),
    }
}

/// Splits an inline command, which is a line of words as a person types it.
fn split_inline<'a>(input: &'a [u8], frame: &mut Frame<'a>) -> Result<usize, Framing> {
    match input.iter().take(MAX_INLINE).position(|&byte| byte == b'\n') {
        Some(end) => {
            frame.extend(input[..end].split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()));
            // A web page can make a browser send HTTP here, with commands in the body.
            if frame.last().is_some_and(|word| word.starts_with(b"HTTP/") && !is_quote(word[word.len() - 1]))
            {
                return Err(Framing::Broken("this port speaks the Redis protocol, not HTTP"));
            }
            if needs_unquoting(&input[..end]) { Err(Framing::Quoted(end + 1)) } else { Ok(end + 1) }
        }
        None if input.len() < MAX_INLINE => Err(Framing::Incomplete(input.len() + 1)),
        None => Err(Framing::Broken("the line is too long")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_of_a_command_is_taken_for_the_whole() {
        let input = [b"*2\r\n$4\r\nECHO\r\n$100\r\n", &[b'\n'; 100][..], b"\r\n"].concat();
        let mut frame = Frame::new();
        for received in 0..input.len() {
            let Err(Framing::Incomplete(needed)) = Framing::split(&input[..received], &mut frame) else {
                panic!()
            };
            assert!(received < needed && needed <= input.len());
        }
        assert_eq!(Framing::split(&input, &mut frame), Ok(input.len()));
        assert_eq!(frame[..], [b"ECHO", &[b'\n'; 100][..]]);
    }

    #[test]
    fn quotes_neither_hide_a_request_of_http_nor_make_data_look_like_one() {
        let split = |line: &'static str| Framing::split(line.as_bytes(), &mut Frame::new());
        assert!(matches!(split("POST /'a' HTTP/1.1\r\n"), Err(Framing::Broken(_))));
        assert_eq!(split("ECHO 'on HTTP/2'\r\n"), Err(Framing::Quoted(18)));
    }

    #[test]
    fn a_huge_length_is_refused_before_memory_is_reserved_for_it() {
        for input in ["*999999999\r\n", "*1\r\n$999999999\r\n", "*1\r\n$99999999999999999999\r\n"] {
            assert!(matches!(Framing::split(input.as_bytes(), &mut Frame::new()), Err(Framing::Broken(_))));
        }
    }
}
