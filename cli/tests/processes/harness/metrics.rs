//! Counters from `/metrics`. A node may count after it answers, so each is read until it stands still.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use super::obtain;

/// Items that a follower has read, where `result` is hit or miss. It counts them at the end of the turn.
pub fn reads(http: &str, result: &str) -> u64 {
    settled(http, &format!("liana_reads_total{{result=\"{result}\"}}"), Duration::from_millis(100))
}

/// A leader counts at its next tick.
pub fn store_reads(http: &str) -> u64 {
    settled(http, "liana_store_reads_total", Duration::from_millis(500))
}

fn settled(http: &str, series: &str, pause: Duration) -> u64 {
    obtain(series, || {
        let before = scrape(http, series);
        std::thread::sleep(pause);
        (scrape(http, series) == before).then_some(before)
    })
}

pub fn scrape(http: &str, series: &str) -> u64 {
    let mut node = TcpStream::connect(http).unwrap();
    node.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut page = String::new();
    node.read_to_string(&mut page).unwrap();
    let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {series} in:\n{page}")).parse().unwrap()
}
