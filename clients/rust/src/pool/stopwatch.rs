//! Measures how long a command has been under way, even through a suspend of the machine.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// The monotonic clock may stop with its machine, and the wall clock may be set back, so this goes by both.
#[derive(Clone, Copy)]
pub struct Stopwatch(Instant, SystemTime);

impl Stopwatch {
    /// Starts now.
    pub fn start() -> Stopwatch {
        Stopwatch(Instant::now(), wall_time())
    }

    /// The longer of the two clocks' times since the start.
    pub fn elapsed(self) -> Duration {
        self.until(Stopwatch::start())
    }

    /// The same, up to the start of a later stopwatch.
    pub fn until(self, later: Stopwatch) -> Duration {
        later.0.duration_since(self.0).max(later.1.duration_since(self.1).unwrap_or_default())
    }
}

#[cfg(not(test))]
fn wall_time() -> SystemTime {
    SystemTime::now()
}

#[cfg(test)]
use self::tests::wall_time;

#[cfg(test)]
pub mod tests {
    use std::cell::Cell;

    use super::super::*;
    use super::SystemTime;
    use crate::routing::Routes;

    thread_local!(pub static SUSPENDED: Cell<Duration> = Cell::default());

    pub fn wall_time() -> SystemTime {
        SystemTime::now() + SUSPENDED.get()
    }

    #[tokio::test]
    async fn a_write_is_not_retried_after_a_suspend_that_outlasts_its_key() {
        let seeds = Dialer::for_seeds(&Config::new("127.0.0.1:1")).unwrap();
        let followers = vec![Arc::new(Follower::new("down".into(), seeds[0].clone()))];
        let directory = Directory {
            region: "a".into(),
            shards: 1,
            knows_loads: false,
            followers: vec![],
            slots: vec![],
            cells: vec![],
            lenders: vec![],
        }
        .into();
        let region = Region { directory, followers, routes: Routes::new(&["down"], &[]) };
        let pool = Pool {
            region: Arc::new(region).into(),
            seeds,
            password_of_command: std::sync::Arc::new(|_| None),
            retry_for: Duration::from_secs(240),
            spread_seed: None,
            gathering_origin: None,
            batches: Arc::default(),
            reads: Mutex::default(),
            last_called: Mutex::default(),
            read_began: Arc::default(),
            timeout_option: TimeoutOption::default(),
        };
        let command = redis::cmd("OBJ.DEL");
        let mut write = std::pin::pin!(pool.send(ConnectionKind::Writes, 1.into(), (&command).into()));
        assert!(tokio::time::timeout(Duration::from_millis(50), &mut write).await.is_err());

        SUSPENDED.set(Duration::from_secs(600));
        assert!(tokio::time::timeout(Duration::from_secs(30), write).await.is_ok(), "it is still retried");
    }
}
