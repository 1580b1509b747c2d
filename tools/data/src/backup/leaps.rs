//! Finds where the cluster's clock has been wrong, by the [monotonic clock](Uptime) of the backup's machine.
//!
//! A clock that falls ends a run of segments, so within a run it only gains on the monotonic one, and a bisection can find where.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use super::segment::Chain;
use super::time::{Time, Uptime};

/// A shard's time never falls by less than this. See [`liana_model::origin`].
pub const SMALLEST_FALL: Duration = Duration::from_secs(10);

/// Both clocks, as the segment that ends a round has them.
#[derive(Clone, Copy)]
pub struct Reading {
    number: u64,
    pub time: Time,
    uptime: Uptime,
}

/// The segments between two gaps.
pub struct Run {
    chain: Chain,
    pub first: Reading,
    pub last: Reading,
}

impl Reading {
    /// By how much the cluster's clock was further ahead than at the other reading. It is unknown across a reboot.
    pub fn lead_over(self, other: Reading) -> Option<Duration> {
        let elapsed = |later: Reading, earlier: Reading| later.uptime.millis_since(earlier.uptime);
        match elapsed(self, other) {
            Some(millis) => Some(self.time.since(other.time.plus_millis(millis))),
            None => elapsed(other, self).map(|millis| self.time.plus_millis(millis).since(other.time)),
        }
    }

    fn leads_by(self, least: Duration, other: Reading) -> bool {
        self.lead_over(other).is_some_and(|lead| lead >= least)
    }
}

impl Run {
    /// Returns `None` if no round has ended within those segments.
    pub async fn read(chain: Chain, first: u64, last: u64) -> Result<Option<Run>> {
        let Some(last) = first_reading(&chain, (first..=last).rev()).await? else { return Ok(None) };
        let first = first_reading(&chain, first..last.number).await?.unwrap_or(last);
        Ok(Some(Run { chain, first, last }))
    }

    /// The last reading before the clock was ahead, if it falls by `fall` after this run. `right` is that of the run before, if
    /// that has ended ahead too. Then it may be the answer.
    pub async fn last_before_leap(&self, fall: Duration, right: Option<Reading>) -> Result<Option<Reading>> {
        let mut base = right.unwrap_or(self.first);
        loop {
            // A clock can fall further than it has leapt, and is then behind.
            let error = self.last.lead_over(base).map_or(fall, |gain| gain.min(fall));
            let least = SMALLEST_FALL.max(error.saturating_sub(SMALLEST_FALL));
            // A reading from before a reboot shows nothing.
            let (before, after) =
                self.split(|it| self.last.lead_over(it).is_none_or(|gain| gain >= least)).await?;
            let before = before.or(right).filter(|&before| self.last.leads_by(least, before));
            // A monotonic clock that is slow would pass for a part of any fall, but makes no step.
            match before {
                Some(before) if error + SMALLEST_FALL < fall && !after.leads_by(SMALLEST_FALL, before) => {
                    base = after
                }
                _ => return Ok(before),
            }
        }
    }

    /// The time from which the clock is no longer behind both of those readings, unless it never was.
    pub async fn end_of_lag_behind(&self, others: [Reading; 2]) -> Result<Option<Time>> {
        let is_behind = |reading| others.iter().all(|other| other.leads_by(SMALLEST_FALL, reading));
        Ok(match (is_behind(self.first), is_behind(self.last)) {
            (false, _) => None,
            (true, true) => Some(Time::END),
            (true, false) => Some(self.split(is_behind).await?.1.time),
        })
    }

    /// The last reading for which `is_before` holds, and the next. The run's last is taken not to be one.
    async fn split(&self, is_before: impl Fn(Reading) -> bool) -> Result<(Option<Reading>, Reading)> {
        let (mut numbers, mut before, mut after) = (self.first.number..self.last.number, None, self.last);
        while let Range { start, end } = numbers
            && start < end
        {
            let middle = start.midpoint(end);
            numbers = match first_reading(&self.chain, middle..end).await? {
                Some(reading) if is_before(reading) => {
                    before = Some(reading);
                    reading.number + 1..end
                }
                reading => {
                    after = reading.unwrap_or(after);
                    start..middle
                }
            };
        }
        Ok((before, after))
    }
}

async fn first_reading(chain: &Chain, numbers: impl Iterator<Item = u64>) -> Result<Option<Reading>> {
    for number in numbers {
        if let Ok((header, body)) = chain.read(number).await?
            && let Some(uptime) = body.settled_at
        {
            return Ok(Some(Reading { number, time: header.delivered, uptime }));
        }
    }
    Ok(None)
}
