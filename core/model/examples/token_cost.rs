//! Measures what it costs to parse a token, and how much of that is its signature. `journal/signed-tokens.md` has results.

use std::hint::black_box;
use std::time::Instant;

use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::token::Token;
use liana_model::token_keys::{TokenKey, TokenKeys};
use siphasher::sip::{SipHasher13, SipHasher24};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CALLS: u32 = 200_000;
const BYTES_PER_ENTRY: usize = 10;

/// The nanoseconds for one call, in the fastest of several runs. Each call waits for the result of the one before.
fn time(call: impl Fn(u64) -> u64) -> f64 {
    let run = |_| {
        let began = Instant::now();
        black_box((0..CALLS).fold(0, |last, _| call(black_box(last))));
        began.elapsed().as_nanos() as f64 / f64::from(CALLS)
    };
    (0..15).map(run).fold(f64::MAX, f64::min)
}

fn main() {
    let spec = ClusterSpec { shards: 255, ..ClusterSpec::uniform(5, 1, 1, Survive::Region) };
    let topology = Topology::new(spec).expect("the cluster is valid");
    let keys = TokenKeys::from_iter([TokenKey::FOR_TESTS]);
    println!("entries  whole parse  SipHash-2-4  SipHash-1-3  xxh3 (ns)");
    for entries in [1, 2, 6, 24] {
        let mut token = Token::default();
        (0..entries).for_each(|shard| token.cover(shard, 1 << 50));
        let text = token.encode(&topology, |_| Default::default(), &TokenKey::FOR_TESTS);
        let body = vec![1; usize::from(entries) * BYTES_PER_ENTRY];
        let parse = time(|_| Token::parse(black_box(text.as_bytes()), &keys).expect("it is signed").exact(0));
        let sip24 = time(|key| SipHasher24::new_with_keys(key, 1).hash(black_box(&body)));
        let sip13 = time(|key| SipHasher13::new_with_keys(key, 1).hash(black_box(&body)));
        let xxh3 = time(|key| xxh3_64_with_seed(black_box(&body), key));
        println!("{entries:7}  {parse:11.1}  {sip24:11.1}  {sip13:11.1}  {xxh3:4.1}");
    }
}
