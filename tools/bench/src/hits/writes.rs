//! The writes that go with the renders, on connections of their own so that no read waits behind one.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::layout::{Layout, require};
use super::pump::Pump;
use crate::graph::{Id, Kind, LinkType};
use crate::net::resp::Command;
use crate::op::Read;

/// Keeps the writes at `per_thousand` of the `renders` until `end`, and returns how many were acknowledged. Half put an object
/// that renders read, and half add a like, which has an inverse.
pub fn keep_pace(
    address: SocketAddr,
    ids: u32,
    per_thousand: u64,
    renders: &AtomicU64,
    end: Instant,
) -> anyhow::Result<u64> {
    let (mut rng, mut sent, done) = (SmallRng::from_os_rng(), 0, Cell::new(0));
    Pump { address, connections: 16, in_flight: 256 }.run(
        |out| {
            let is_due = || sent * 1000 < renders.load(Relaxed) * per_thousand;
            // The pump would end if nothing were in flight.
            while !is_due() && sent == done.get() && Instant::now() < end {
                thread::sleep(Duration::from_millis(1));
            }
            if !is_due() || Instant::now() >= end {
                return None;
            }
            sent += 1;
            let post = super::post(rng.random_range(1..=ids.into()));
            if sent % 2 == 0 {
                Layout::Liana.store(out, Read::Object(post));
            } else {
                let user = Id::new(Kind::User, rng.random_range(1..=ids.into()));
                Command::new(out, 4)
                    .word("LINK.ADD")
                    .number(post.0)
                    .word(LinkType::LikedBy.name())
                    .number(user.0);
            }
            Some(())
        },
        |(), reply| {
            require(Layout::Liana.stored(reply)?)?;
            done.set(done.get() + 1);
            Ok(())
        },
    )?;
    Ok(done.get())
}
