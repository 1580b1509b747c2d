//! Keeps a write from being made long after it was sent, as when a proxy has held it for longer than its key lasts.
//!
//! A follower takes a connection's writes for only 45 seconds after its last `CLIENT LEASE`. The client sends nothing
//! between that command and its reply, so whatever follows it was sent after the follower had seen it. The client's
//! clocks only say when to renew the lease. If they are wrong, the follower closes the connection, and makes no write.

use redis::RedisResult;
use tokio::sync::{RwLock, RwLockReadGuard};

use super::dial::Connection;
use super::stopwatch::Stopwatch;
use super::timeouts::RENEW_LEASE_AFTER;

/// When the lease of one connection was last asked for.
#[derive(Default)]
pub struct Lease(RwLock<Option<Stopwatch>>);

impl Lease {
    /// Renews the lease if that is due. Keep the result until the command is sent, so that no renewal comes before it.
    pub async fn hold(
        &self,
        connection: &mut Connection,
    ) -> RedisResult<RwLockReadGuard<'_, Option<Stopwatch>>> {
        let is_due = |asked: Option<Stopwatch>| asked.is_none_or(|asked| asked.elapsed() > RENEW_LEASE_AFTER);
        let held = self.0.read().await;
        if !is_due(*held) {
            return Ok(held);
        }
        drop(held);
        let mut renewing = self.0.write().await;
        if is_due(*renewing) {
            // If this call is cancelled, the next must wait for a reply of its own.
            *renewing = None;
            let asked = Stopwatch::start();
            // An older follower refuses the command, and takes writes without a lease.
            connection.call((&*redis::cmd("CLIENT").arg("LEASE")).into(), || ()).await?;
            *renewing = Some(asked);
        }
        Ok(renewing.downgrade())
    }
}
