//! A background load of link writes, so that at any moment some inverse writes are still in an outbox.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use super::{Client, TIMEOUT, scramble};

/// Runs `work` while each client adds, retypes and deletes `friend` and `foe` links among the ids below 20.
pub fn with_link_writes<T>(followers: Vec<Client>, work: impl FnOnce() -> T) -> T {
    let done = &AtomicBool::new(false);
    let began = Instant::now();
    std::thread::scope(|scope| {
        for (mut step, mut db) in (0u64..).step_by(1000).zip(followers) {
            db.call::<()>("LINK.DEFINE friend INVERSE friend");
            db.call::<()>("LINK.DEFINE foe INVERSE foe");
            scope.spawn(move || {
                while !done.load(Relaxed) && began.elapsed() < TIMEOUT {
                    db.write_all((step..step + 200).map(random_write));
                    step += 200;
                }
            });
        }
        let result = work();
        done.store(true, Relaxed);
        result
    })
}

fn random_write(step: u64) -> String {
    let random = scramble(step) >> 32;
    let id1 = random % 20;
    let id2 = random / 20 % 20;
    match random / 400 % 5 {
        0 => format!("LINK.DEL {id1} friend {id2}"),
        1 => format!("LINK.DEL {id1} foe {id2}"),
        2 => format!("LINK.RETYPE {id1} friend {id2} foe"),
        _ => format!("LINK.ADD {id1} friend {id2} TIME {step}"),
    }
}
