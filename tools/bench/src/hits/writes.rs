//! The writes that accompany the renders. They have their own connections, so that no read waits behind a write.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use liana_protocol::resp::CommandWriter;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::closed_loop::ClosedLoop;
use super::layout::{Layout, require};
use crate::graph::{Id, Kind, LinkType};
use crate::op::Read;

/// Makes `per_thousand` writes for each thousand `renders` until `end`, and returns how many were acknowledged. Half
/// of the writes put an object that renders read, and half add a like, which has an inverse.
pub fn keep_pace(
    address: SocketAddr,
    ids: u32,
    per_thousand: u64,
    renders: &AtomicU64,
    end: Instant,
) -> anyhow::Result<u64> {
    let mut rng = SmallRng::from_os_rng();
    let mut sent = 0;
    let done = Cell::new(0);
    ClosedLoop { address, connections: 16, in_flight: 256 }.run(
        |out| {
            let is_due = || sent * 1000 < renders.load(Relaxed) * per_thousand;
            // The closed loop would end if nothing were in flight.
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
                CommandWriter::new(out, 4)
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
