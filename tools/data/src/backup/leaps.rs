//! Finds where the cluster's clock has leapt ahead, by the [monotonic clock](Uptime) of the backup's machine.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use super::segment::{Chain, Header};
use super::time::{Time, Uptime};

/// The segment that ends a round, with that round's uptime.
type Reading = (Header, Uptime);

/// The last time that the segments from `first` to `last` cover before the clock has gained `least` on them. It reads few of them,
/// since what the clock gains between two segments is the sum of what it gains in between.
pub async fn last_time_before(chain: &Chain, first: u64, last: u64, least: Duration) -> Result<Option<Time>> {
    let Some(end) = first_reading(chain, (first..=last).rev()).await? else { return Ok(None) };
    let gain_since = |(header, uptime): Reading| {
        let measured = Duration::from_millis(end.1.millis_since(uptime)?);
        Some(end.0.delivered.since(header.delivered).saturating_sub(measured))
    };
    let (mut numbers, mut before) = (first..end.0.number, None);
    while let Range { start, end } = numbers
        && start < end
    {
        let middle = start.midpoint(end);
        numbers = match first_reading(chain, middle..end).await? {
            // A reading from before a reboot shows nothing.
            Some(reading) if gain_since(reading).is_none_or(|gain| gain >= least) => {
                before = gain_since(reading).map(|_| reading.0.delivered);
                reading.0.number + 1..end
            }
            _ => start..middle,
        };
    }
    Ok(before)
}

async fn first_reading(chain: &Chain, numbers: impl Iterator<Item = u64>) -> Result<Option<Reading>> {
    for number in numbers {
        if let Ok((header, body)) = chain.read(number).await?
            && let Some(uptime) = body.settled_at
        {
            return Ok(Some((header, uptime)));
        }
    }
    Ok(None)
}
