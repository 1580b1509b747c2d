//! Remembers the tokens that a thread has verified lately, because all the reads of a page carry the same one.
//!
//! Only the decoding and the signature are remembered. Those stay valid, since a cluster's keys are never taken away.
//! Whether a follower has the token's writes can change, so every read checks that anew.

use std::hash::BuildHasher;

use liana_model::SeededState;
use liana_model::token::Token;
use smallvec::SmallVec;

use super::arguments::{Arguments, Parsed, Words};

const SLOTS: usize = 1024;
/// Only joined tokens are longer.
const MAX_TEXT: usize = 1024;

/// A direct-mapped cache from a token's text to the token. It must be used with one cluster's keys only.
pub struct TokenCache {
    hasher: SeededState,
    /// The hashes are compared first, so that the time of a comparison says nothing about another client's token.
    slots: Vec<Option<(u64, Box<Verified>)>>,
}

#[derive(Clone)]
struct Verified {
    text: SmallVec<[u8; 64]>,
    token: Token,
}

impl Default for TokenCache {
    fn default() -> TokenCache {
        TokenCache { hasher: SeededState::default(), slots: vec![None; SLOTS] }
    }
}

impl TokenCache {
    /// Gives what [`Arguments::token`] would.
    #[inline]
    pub(super) fn token<'w>(&mut self, arguments: &mut Arguments<'_, 'w, impl Words<'w>>) -> Parsed<Token> {
        let mut rest = arguments.words;
        let Some(text) = rest.take_word().filter(|text| text.len() <= MAX_TEXT) else {
            return arguments.token();
        };
        let hash = self.hasher.hash_one(text);
        match &mut self.slots[hash as usize % SLOTS] {
            Some((known, verified)) if *known == hash && verified.text[..] == *text => {
                arguments.words = rest;
                Ok(verified.token.clone())
            }
            slot => {
                let token = arguments.token()?;
                *slot = Some((
                    hash,
                    Box::new(Verified { text: SmallVec::from_slice(text), token: token.clone() }),
                ));
                Ok(token)
            }
        }
    }
}
