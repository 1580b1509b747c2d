//! Writes that keep links and their inverses apart for as much of the time as can be.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use super::{Client, PATIENCE};

/// Does the work while each follower adds, moves and deletes `friend` and `foe` links among the ids below 20.
pub fn with_churn<T>(followers: Vec<Client>, work: impl FnOnce() -> T) -> T {
    let (done, began) = (&AtomicBool::new(false), Instant::now());
    std::thread::scope(|scope| {
        for (mut step, mut db) in (0u64..).step_by(1000).zip(followers) {
            db.call::<()>("LINK.DEFINE friend INVERSE friend");
            db.call::<()>("LINK.DEFINE foe INVERSE foe");
            scope.spawn(move || {
                while !done.load(Relaxed) && began.elapsed() < PATIENCE {
                    db.load((step..step + 200).map(write));
                    step += 200;
                }
            });
        }
        let result = work();
        done.store(true, Relaxed);
        result
    })
}

fn write(step: u64) -> String {
    let lot = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    let (id1, id2) = (lot % 20, lot / 20 % 20);
    match lot / 400 % 5 {
        0 => format!("LINK.DEL {id1} friend {id2}"),
        1 => format!("LINK.DEL {id1} foe {id2}"),
        2 => format!("LINK.RETYPE {id1} friend {id2} foe"),
        _ => format!("LINK.ADD {id1} friend {id2} TIME {step}"),
    }
}
