//! Lets a command that must clean up outlive its terminal, or the reader of its output.

use std::fmt::Display;
use std::io::Write;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Prints a line to standard error if it can. `eprintln!` would end the command, as when Ctrl-C has ended a `tee` behind it.
pub fn say(line: impl Display) {
    _ = writeln!(std::io::stderr(), "{line}");
}

/// Ends at the next SIGHUP. From this call on, none ends the process, since a terminal that closes may send two.
pub fn hangup() -> Result<impl Future<Output = ()>> {
    let listener = hangup_is_fatal().then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        match listener {
            Some(mut listener) => _ = listener.recv().await,
            None => std::future::pending().await,
        }
    })
}

/// A handler would take away what `nohup` has asked for. So there is none unless the system says that SIGHUP is not ignored.
fn hangup_is_fatal() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    ignored.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok()).is_some_and(|mask| mask & 1 == 0)
}
