//! A cursor over a command's words, which says what is wrong with each.

use bytes::Bytes;
use liana_model::catalog::{Catalog, LinkType};
use liana_model::cluster::Topology;
use liana_model::query::MAX_LIMIT;
use liana_model::token::Token;
use liana_model::{MAX_NUMBER, name};

use super::decimal;
use super::error::{ParseError, invalid, quoted};

pub type Parsed<T> = Result<T, ParseError>;

/// Under overload, the commands with the lowest are refused first.
pub type Priority = u8;
pub const PRIORITIES: Priority = 100;

pub struct Arguments<'a, 'w> {
    pub words: &'a [&'w [u8]],
    pub catalog: &'a Catalog,
    pub topology: &'a Topology,
}

/// A word in upper case, to match on. No keyword is longer than this holds.
pub struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    #[inline]
    pub fn new(word: &[u8]) -> Keyword {
        let mut bytes = [0; 16];
        let length = if word.len() <= bytes.len() { word.len() } else { 0 };
        for (upper, byte) in bytes.iter_mut().zip(word) {
            *upper = byte.to_ascii_uppercase();
        }
        Keyword { bytes, length }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl<'w> Arguments<'_, 'w> {
    #[inline]
    pub fn next(&mut self) -> Option<&'w [u8]> {
        let (first, rest) = self.words.split_first()?;
        self.words = rest;
        Some(first)
    }

    #[inline]
    pub fn word(&mut self, what: &str) -> Parsed<&'w [u8]> {
        self.next().ok_or_else(|| missing(what))
    }

    pub fn end(&mut self) -> Parsed<()> {
        self.next().map_or(Ok(()), |word| Err(unexpected(word)))
    }

    #[inline(always)]
    pub fn number(&mut self, what: &str) -> Parsed<u64> {
        let word = self.word(what)?;
        decimal::parse(word).filter(|&number| number <= MAX_NUMBER).ok_or_else(|| not_a_number(what, word))
    }

    #[inline]
    pub fn limit(&mut self) -> Parsed<u64> {
        match self.number("the limit")? {
            limit @ ..=MAX_LIMIT => Ok(limit),
            _ => Err(invalid(format!("the limit is at most {MAX_LIMIT}; read more with LINK.PAGE"))),
        }
    }

    #[inline]
    pub fn priority(&mut self) -> Parsed<Priority> {
        let priority = Priority::try_from(self.number("the priority")?).ok().filter(|&it| it < PRIORITIES);
        priority.ok_or_else(|| invalid(format!("the priority is at most {}", PRIORITIES - 1)))
    }

    pub fn name(&mut self, what: &str) -> Parsed<&'w str> {
        checked_name(self.word(what)?, what)
    }

    #[inline]
    pub fn link_type(&mut self) -> Parsed<LinkType> {
        let word = self.word("the link type")?;
        match self.catalog.find(word) {
            Some(found) => Ok(found),
            None => Err(ParseError::UndefinedType(checked_name(word, "the link type")?.into())),
        }
    }

    pub fn data(&mut self, what: &str, most: usize) -> Parsed<Bytes> {
        match self.word(what)? {
            data if data.len() <= most => Ok(Bytes::copy_from_slice(data)),
            data => Err(invalid(format!("{what} is {} bytes, and may be at most {most}", data.len()))),
        }
    }

    pub fn token(&mut self) -> Parsed<Token> {
        Token::parse(self.word("the token")?, self.topology).map_err(|error| invalid(error.to_string()))
    }
}

/// Sets an option, which may be given only once.
pub fn set_once<T>(option: &mut Option<T>, value: T, word: &[u8]) -> Parsed<()> {
    option
        .replace(value)
        .map_or(Ok(()), |_| Err(invalid(format!("the option {} is given twice", quoted(word)))))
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
