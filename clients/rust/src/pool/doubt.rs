//! Finds out whether a connection has died while it was idle, as when a firewall forgets it or the process is frozen.

use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Either, Shared, select};
use tokio::time::sleep;

use super::dial::Connection;
use super::timeouts::ticks_in_doubt;
use crate::hedging::TICK;

/// Gives whether the connection is alive. Whoever waits for it drives it.
pub type Check = Shared<BoxFuture<'static, bool>>;

pub fn check(mut connection: Connection) -> Check {
    let ticks = ticks_in_doubt(connection.round_trip);
    let silence = async move {
        for _ in 0..ticks {
            sleep(TICK).await;
        }
    };
    let is_alive = async move {
        let ping = redis::cmd("PING");
        let pong = pin!(connection.call((&ping).into(), || ()));
        matches!(select(pong, pin!(silence)).await, Either::Left((Ok(_), _)))
    };
    is_alive.boxed().shared()
}
