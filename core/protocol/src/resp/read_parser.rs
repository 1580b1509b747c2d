//! The parts of the grammar of `READ`, for a command that is built from them.

use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::query::Query;
use liana_model::token_keys::TokenKeys;
use smallvec::SmallVec;

use super::arguments::{Arguments, Keyword, Parsed};
use super::outline::NO_CLUSTER;
use super::read::{self, ReadKind, ReadRequest};

/// Parses the items and the options of `READ`.
pub struct ReadParser<'a, 'w> {
    catalog: &'a Catalog,
    topology: &'a Topology,
    token_keys: &'a TokenKeys,
    unchecked_types: Option<&'a mut SmallVec<[&'w [u8]; 4]>>,
}

impl<'a, 'w> ReadParser<'a, 'w> {
    /// A parser for a follower.
    pub fn new(catalog: &'a Catalog, topology: &'a Topology, token_keys: &'a TokenKeys) -> Self {
        ReadParser { catalog, topology, token_keys, unchecked_types: None }
    }

    /// A parser that accepts any link type and token, as an [`Outline`](super::Outline) does. It appends each name to
    /// `link_types`, and gives the type its place there as an id, counting from 1.
    pub fn for_outline(link_types: &'a mut SmallVec<[&'w [u8]; 4]>) -> Self {
        let (catalog, topology, token_keys) = &*NO_CLUSTER;
        ReadParser { catalog, topology, token_keys, unchecked_types: Some(link_types) }
    }

    /// Parses the item with which the words begin, if they begin with an item's keyword. Also returns how many words it has.
    #[inline]
    pub fn item(&mut self, words: &[&'w [u8]]) -> Parsed<Option<(Key, Query, usize)>> {
        let mut arguments = self.arguments(words);
        let kind_of = |word| ReadKind::of_item(word).or_else(|| Keyword::retry(word, ReadKind::of_item));
        let Some(kind) = arguments.next().and_then(kind_of) else { return Ok(None) };
        let (key, query) = read::item(kind, &mut arguments)?;
        Ok(Some((key, query, words.len() - arguments.words.len())))
    }

    /// Parses words that must all be options, into a request without items.
    pub fn options(&mut self, words: &[&'w [u8]]) -> Parsed<ReadRequest> {
        let mut read = ReadRequest::default();
        read.parse_clauses(&mut self.arguments(words))?;
        Ok(read)
    }

    #[inline]
    fn arguments<'s>(&'s mut self, words: &'s [&'w [u8]]) -> Arguments<'s, 'w> {
        let ReadParser { catalog, topology, token_keys, unchecked_types } = self;
        Arguments { words, catalog, topology, token_keys, unchecked_types: unchecked_types.as_deref_mut() }
    }
}
