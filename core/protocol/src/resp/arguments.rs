//! A cursor over a command's words. Each method takes the next word, and its `what` names that word in an error message.

use bytes::Bytes;
use liana_model::catalog::{Catalog, LinkType};
use liana_model::cluster::Topology;
use liana_model::query::MAX_LIMIT;
use liana_model::token::{InvalidToken, Token};
use liana_model::token_keys::TokenKeys;
use liana_model::{MAX_NUMBER, TypeId, name};
use smallvec::SmallVec;

use super::decimal;
use super::error::{ParseError, invalid, quoted};

pub type Parsed<T> = Result<T, ParseError>;

/// A command's priority. Under overload, the commands with the lowest priority are shed first.
pub type Priority = u8;
/// Priorities run from 0 up to, but not including, this number.
pub const PRIORITIES: Priority = 100;

const MAX_KEYWORD: usize = 16;

/// The words of a command that have not been taken yet.
pub trait Words<'w>: Copy {
    fn take_word(&mut self) -> Option<&'w [u8]>;
}

impl<'w> Words<'w> for &[&'w [u8]] {
    #[inline]
    fn take_word(&mut self) -> Option<&'w [u8]> {
        self.split_off_first().copied()
    }
}

pub struct Arguments<'a, 'w, W = &'a [&'w [u8]]> {
    pub words: W,
    pub catalog: &'a Catalog,
    pub topology: &'a Topology,
    pub token_keys: &'a TokenKeys,
    /// Set for an [`Outline`](super::Outline), which accepts any link type, region and token. It gets the types' names.
    pub unchecked_types: Option<&'a mut SmallVec<[&'w [u8]; 4]>>,
}

/// A word in upper case, to match on. A word that is longer than any keyword becomes empty, and so matches none.
pub struct Keyword {
    bytes: [u8; MAX_KEYWORD],
    length: usize,
}

impl Keyword {
    #[inline]
    pub fn new(word: &[u8]) -> Keyword {
        let mut bytes = [0; MAX_KEYWORD];
        let length = if word.len() <= bytes.len() { word.len() } else { 0 };
        for (upper, byte) in bytes.iter_mut().zip(word) {
            *upper = byte.to_ascii_uppercase();
        }
        Keyword { bytes, length }
    }

    /// Looks a word up in upper case, once it has not been found as it is. Most programs send upper case.
    #[inline(never)]
    pub fn retry<T>(word: &[u8], find: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        find(Keyword::new(word).as_bytes())
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl<'w, W: Words<'w>> Arguments<'_, 'w, W> {
    #[inline(always)]
    pub fn next(&mut self) -> Option<&'w [u8]> {
        self.words.take_word()
    }

    pub fn peek(&self) -> Option<&'w [u8]> {
        { self.words }.take_word()
    }

    #[inline(always)]
    pub fn word(&mut self, what: &str) -> Parsed<&'w [u8]> {
        self.next().ok_or_else(|| missing(what))
    }

    pub fn end(&mut self) -> Parsed<()> {
        self.next().map_or(Ok(()), |word| Err(unexpected(word)))
    }

    #[inline(always)]
    pub fn number(&mut self, what: &str) -> Parsed<u64> {
        let word = self.word(what)?;
        parse_number(word).ok_or_else(|| not_a_number(what, word))
    }

    #[inline(always)]
    pub fn limit(&mut self) -> Parsed<u64> {
        match self.number("the limit")? {
            limit @ ..=MAX_LIMIT => Ok(limit),
            _ => Err(invalid(format!("the limit is at most {MAX_LIMIT}; read more with LINK.PAGE"))),
        }
    }

    #[inline]
    pub fn priority(&mut self) -> Parsed<Priority> {
        match Priority::try_from(self.number("the priority")?) {
            Ok(priority) if priority < PRIORITIES => Ok(priority),
            _ => Err(invalid(format!("the priority is at most {}", PRIORITIES - 1))),
        }
    }

    pub fn name(&mut self, what: &str) -> Parsed<&'w str> {
        checked_name(self.word(what)?, what)
    }

    #[inline(always)]
    pub fn link_type(&mut self) -> Parsed<LinkType> {
        let word = self.word("the link type")?;
        match self.catalog.find(word) {
            Some(found) => Ok(found),
            None => self.unknown_type(word),
        }
    }

    fn unknown_type(&mut self, word: &'w [u8]) -> Parsed<LinkType> {
        let name = checked_name(word, "the link type")?;
        let Some(names) = &mut self.unchecked_types else {
            return Err(ParseError::UndefinedType(name.into()));
        };
        names.push(word);
        Ok(LinkType { id: names.len() as TypeId, inverse: None })
    }

    pub fn data(&mut self, what: &str, max_bytes: usize) -> Parsed<Bytes> {
        match self.word(what)? {
            data if data.len() <= max_bytes => Ok(Bytes::copy_from_slice(data)),
            data => Err(invalid(format!("{what} is {} bytes, and may be at most {max_bytes}", data.len()))),
        }
    }

    pub fn token(&mut self) -> Parsed<Token> {
        if self.unchecked_types.is_some() {
            return self.word("the token").map(|_| Token::default());
        }
        Token::parse(self.word("the token")?, self.token_keys).map_err(|error| match error {
            InvalidToken::NoKey => ParseError::NoTokenKey,
            _ => invalid(error.to_string()),
        })
    }
}

/// Parses a number as a command may give it.
#[inline(always)]
pub fn parse_number(word: &[u8]) -> Option<u64> {
    decimal::parse(word).filter(|&number| number <= MAX_NUMBER)
}

/// Sets an option, which may be given only once.
pub fn set_once<T>(option: &mut Option<T>, value: T, word: &[u8]) -> Parsed<()> {
    if option.replace(value).is_some() {
        return Err(invalid(format!("the option {} is given twice", quoted(word))));
    }
    Ok(())
}

#[cold]
fn missing(what: &str) -> ParseError {
    invalid(format!("too few arguments: {what} is missing"))
}

#[cold]
fn not_a_number(what: &str, word: &[u8]) -> ParseError {
    invalid(format!("{what} must be from 0 to 2^63-1, not {}", quoted(word)))
}

#[cold]
pub fn unexpected(word: &[u8]) -> ParseError {
    invalid(format!("{} is not an argument or option of this command", quoted(word)))
}

fn checked_name<'w>(word: &'w [u8], what: &str) -> Parsed<&'w str> {
    name::parse(word).ok_or_else(|| invalid(format!("{what} must be {}, not {}", name::RULE, quoted(word))))
}
