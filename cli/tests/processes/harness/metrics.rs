//! Counters from `/metrics`. A node may count after it answers, so a counter is read until it stops changing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use super::wait_for;

/// Returns a follower's count of reads, where `result` is `hit` or `miss`. It counts them at the end of an iteration.
pub fn reads(http: &str, result: &str) -> u64 {
    stable_value(http, &format!("liana_reads_total{{result=\"{result}\"}}"), Duration::from_millis(100))
}

/// Returns a leader's count of store reads. It publishes the count at its next tick, so the pause is longer.
pub fn store_reads(http: &str) -> u64 {
    stable_value(http, "liana_store_reads_total", Duration::from_millis(500))
}

fn stable_value(http: &str, series: &str, pause: Duration) -> u64 {
    wait_for(series, || {
        let before = scrape(http, series);
        std::thread::sleep(pause);
        (scrape(http, series) == before).then_some(before)
    })
}

/// Returns the current value of one series.
pub fn scrape(http: &str, series: &str) -> u64 {
    scrape_text(http, series).parse().unwrap()
}

pub fn scrape_text(http: &str, series: &str) -> String {
    scrape_with_headers(http, series, "")
}

/// Each of the `headers` must end with its line.
pub fn scrape_with_headers(http: &str, series: &str, headers: &str) -> String {
    let mut node = TcpStream::connect(http).unwrap();
    node.write_all(format!("GET /metrics HTTP/1.0\r\n{headers}\r\n").as_bytes()).unwrap();
    let mut page = String::new();
    node.read_to_string(&mut page).unwrap();
    let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {series} in:\n{page}")).to_owned()
}
