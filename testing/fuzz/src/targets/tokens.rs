//! Parses session tokens that have been forged, joined and mutated. The parser must reject every mutated
//! part.

use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::token::Token;
use liana_model::token_keys::{TokenKey, TokenKeys};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::commands::forged_token;
use crate::mutation::{mutate_bytes, pick};
use crate::runner::Round;

const KEY: TokenKey = TokenKey::FOR_TESTS;

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let spec = ClusterSpec::uniform(pick(random, &[1, 5, 32]), 1, 1, Survive::Nothing);
    let topology = Topology::new(ClusterSpec { shards: 40, ..spec }).unwrap();
    while !round.is_over() {
        let count = if random.random_ratio(1, 100) { 300 } else { random.random_range(1..4) };
        let parts: Vec<_> = (0..count)
            .map(|_| forged_token(random).encode(&topology, |_| Default::default(), &KEY).into_bytes())
            .collect();
        let mut text = parts.join(&b'.');
        (0..random.random_range(0..3)).for_each(|_| mutate_bytes(random, &mut text));
        round.input(|| {
            let Ok(token) = Token::parse(&text, &TokenKeys::from_iter([KEY])) else { return false };
            let is_genuine = |part: &[u8]| part.is_empty() || parts.iter().any(|made| made == part);
            assert!(text.split(|&byte| byte == b'.').all(is_genuine), "a mutated token was accepted");
            check_shortening(token, &topology);
            true
        });
    }
}

/// The token that a write would return must be short, and must cover all that the original covered.
fn check_shortening(token: Token, topology: &Topology) {
    let text = token.clone().encode(topology, |_| Default::default(), &KEY);
    assert!(text.len() <= 1024);
    let short = Token::parse(text.as_bytes(), &TokenKeys::from_iter([KEY])).unwrap();
    let covered = |token: &Token, shard| token.exact(shard).max(token.floor(topology.first_home(shard)));
    assert!(topology.shards().all(|shard| covered(&short, shard) >= covered(&token, shard)));
}
