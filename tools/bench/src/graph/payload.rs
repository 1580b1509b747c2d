//! Payloads that describe themselves, so that every byte of an answer can be checked.
//!
//! A payload is a slice of a fixed buffer of random bytes, chosen by a hash of the object or link that it belongs to.
//! So making a payload is only a copy, and checking it is only a comparison.

use std::path::Path;

use anyhow::{Context, ensure};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::StandardNormal;

use super::{Id, LinkPosition, mix};

const MEAN_OBJECT_BYTES: f64 = 673.0;
const MEAN_LINK_BYTES: f64 = 97.8;
const EMPTY_LINKS_PER_1024: u64 = 404;
const STAMP_BYTES: usize = 8;

const SIZES: usize = 2048;
const STARTS: usize = 256 << 10;
const LARGEST_OBJECT: usize = (1 << 20) - STAMP_BYTES;
const LARGEST_LINK: usize = 64 << 10;

pub struct Payloads {
    noise: Vec<u8>,
    object_sizes: [u32; SIZES],
    link_sizes: [u32; SIZES],
}

impl Payloads {
    pub fn new(seed: u64, scale: f64) -> Payloads {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut noise = vec![0; STARTS + LARGEST_OBJECT];
        rng.fill_bytes(&mut noise);
        let object_sizes = sizes(&mut rng, MEAN_OBJECT_BYTES * scale - STAMP_BYTES as f64, LARGEST_OBJECT);
        let link_sizes = sizes(&mut rng, MEAN_LINK_BYTES * scale, LARGEST_LINK);
        Payloads { noise, object_sizes, link_sizes }
    }

    /// Replaces the random bytes with those of a file, which is repeated if it is short.
    pub fn cut_from(&mut self, path: &Path) -> anyhow::Result<()> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!bytes.is_empty(), "{} is empty", path.display());
        self.noise = bytes.iter().copied().cycle().take(self.noise.len()).collect();
        Ok(())
    }

    /// An object's data, in two parts. The stamp distinguishes the object's writes, and is 0 for the loaded graph.
    pub fn object(&self, id: Id, stamp: u64) -> ([u8; STAMP_BYTES], &[u8]) {
        (stamp.to_le_bytes(), self.slice(mix(id.0, stamp), &self.object_sizes))
    }

    /// The stamp in `data`, if `data` is exactly what a write with that stamp gives this object.
    pub fn stamp_of(&self, id: Id, data: &[u8]) -> Option<u64> {
        let (stamp, body) = data.split_first_chunk()?;
        let stamp = u64::from_le_bytes(*stamp);
        if self.object(id, stamp).1 == body { Some(stamp) } else { None }
    }

    /// A link's data, which is the same from either end and under any type.
    pub fn link(&self, id1: Id, link: LinkPosition) -> &[u8] {
        let hash = mix(id1.0.wrapping_add(link.id2.0), link.time);
        if hash >> 54 < EMPTY_LINKS_PER_1024 { &self.noise[..0] } else { self.slice(hash, &self.link_sizes) }
    }

    fn slice(&self, hash: u64, sizes: &[u32; SIZES]) -> &[u8] {
        &self.noise[(hash >> 16) as usize % STARTS..][..sizes[hash as usize % SIZES] as usize]
    }
}

/// Log-normal sizes with sigma 1, as in LinkBench, scaled to the given mean.
fn sizes(rng: &mut StdRng, mean: f64, largest: usize) -> [u32; SIZES] {
    let draws: [f64; SIZES] = std::array::from_fn(|_| rng.sample::<f64, _>(StandardNormal).exp());
    let scale = mean * SIZES as f64 / draws.iter().sum::<f64>();
    draws.map(|draw| (draw * scale).round().clamp(1.0, largest as f64) as u32)
}
