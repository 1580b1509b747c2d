//! The round-trip times between regions.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

const PLACES: [&str; 5] = ["virginia", "oregon", "frankfurt", "singapore", "sao-paulo"];

/// Approximate round-trip times between cloud regions in those places.
const BETWEEN_PLACES_MS: [[f64; 5]; 5] = [
    [0.0, 65.0, 90.0, 215.0, 115.0],
    [65.0, 0.0, 140.0, 165.0, 175.0],
    [90.0, 140.0, 0.0, 155.0, 205.0],
    [215.0, 165.0, 155.0, 0.0, 325.0],
    [115.0, 175.0, 205.0, 325.0, 0.0],
];

/// The round-trip time to a region with any other name, which is about the width of an ocean.
const ELSEWHERE_MS: f64 = 80.0;

pub fn realistic(regions: &[String]) -> Vec<Vec<f64>> {
    regions.iter().map(|a| regions.iter().map(|b| between(a, b)).collect()).collect()
}

pub fn between(a: &str, b: &str) -> f64 {
    let place = |region: &str| PLACES.iter().position(|place| *place == region);
    match (place(a), place(b)) {
        _ if a == b => 0.0,
        (Some(a), Some(b)) => BETWEEN_PLACES_MS[a][b],
        _ => ELSEWHERE_MS,
    }
}

pub fn read(file: &Path) -> Result<Vec<Vec<f64>>> {
    let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    serde_json::from_slice(&text).with_context(|| {
        format!("{} must hold a JSON array of round trips in ms, such as [[0,80],[80,0]]", file.display())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_regions_keep_their_round_trips_whatever_the_other_regions_are() {
        let regions = ["frankfurt", "mars", "virginia"].map(String::from);
        assert_eq!(realistic(&regions), [[0.0, 80.0, 90.0], [80.0, 0.0, 80.0], [90.0, 80.0, 0.0]]);
    }
}
