//! The connections to one follower, and whether it is worth using.

use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use redis::{Cmd, Value};
use tokio::sync::OnceCell;

use super::activity::{Activity, Tracked};
use super::dial::{Connection, Dialer};
use crate::error::{Error, Result};
use crate::reply;

/// A follower answers every command within five seconds, unless it has failed.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(6);

/// A command that may cross regions needs more patience, and many writes can make a follower stop taking commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Reads,
    /// For `FRESH` reads too.
    Writes,
}

/// Dialled once, for all who wait, and then shared until it fails.
type Line = Arc<OnceCell<Result<Connection>>>;

pub struct Follower {
    pub name: String,
    number: AtomicU16,
    pub dialer: Dialer,
    pub activity: Activity,
    lines: [Mutex<Line>; 2],
    suspect: AtomicBool,
}

impl Follower {
    pub fn new(name: String, dialer: Dialer) -> Follower {
        let (number, activity) = (new_number().into(), Activity::default());
        Follower {
            name,
            number,
            dialer,
            activity,
            lines: Default::default(),
            suspect: AtomicBool::new(false),
        }
    }

    /// Identifies the follower, whatever its position in the region. It changes when a connection breaks, because answers may go
    /// back on a new one.
    pub fn number(&self) -> u16 {
        self.number.load(Relaxed)
    }

    pub fn is_healthy(&self) -> bool {
        !self.is_suspect() && !self.activity.is_avoided()
    }

    /// A command to this follower has failed or timed out, and the follower has not answered a probe since.
    pub fn is_suspect(&self) -> bool {
        self.suspect.load(Relaxed)
    }

    pub fn suspect(&self) {
        self.suspect.store(true, Relaxed);
    }

    pub async fn probe(&self) {
        if self.send(Lane::Reads, &redis::cmd("PING"), ANSWER_WITHIN).await.is_ok() {
            self.suspect.store(false, Relaxed);
        }
    }

    /// A command that was sent and not answered is [`Error::Unknown`], whether it is a write or not.
    pub async fn send(&self, lane: Lane, command: &Cmd, patience: Duration) -> Result<Value> {
        let mut tracked = (lane == Lane::Reads).then(|| self.activity.track());
        let on_reply = || tracked.iter_mut().for_each(Tracked::note_reply);
        let line = self.line(lane).clone();
        let dialled = line.get_or_init(|| self.dialer.dial()).await.clone();
        let mut connection = dialled.inspect_err(|_| self.hang_up(lane, &line))?;
        let reason = match tokio::time::timeout(patience, connection.ask(command, on_reply)).await {
            Ok(Ok(reply)) => {
                let outcome = reply::checked(reply);
                if lane == Lane::Reads && matches!(outcome, Err(Error::Overloaded(_))) {
                    self.activity.note_overloaded();
                }
                return outcome;
            }
            Ok(Err(error)) => {
                self.hang_up(lane, &line);
                format!("the connection to {} broke: {error}", self.dialer.address())
            }
            Err(_) => {
                // Until its five seconds are up, the follower may be well, and the connection too.
                if patience < ANSWER_WITHIN {
                    self.suspect()
                } else {
                    self.hang_up(lane, &line)
                }
                format!("{} did not answer within {patience:?}", self.dialer.address())
            }
        };
        Err(Error::Unknown { reason, once: String::new() })
    }

    fn line(&self, lane: Lane) -> std::sync::MutexGuard<'_, Line> {
        self.lines[lane as usize].lock().expect("nothing panics while holding it")
    }

    /// Many commands fail with one connection, and only the first may replace it.
    fn hang_up(&self, lane: Lane, failed: &Line) {
        let mut line = self.line(lane);
        if Arc::ptr_eq(&line, failed) {
            *line = Line::default();
            self.number.store(new_number(), Relaxed);
            self.suspect();
        }
    }
}

fn new_number() -> u16 {
    static COUNT: AtomicU16 = AtomicU16::new(0);
    COUNT.fetch_add(1, Relaxed)
}
