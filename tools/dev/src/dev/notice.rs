//! Messages for the operator.

use std::io::{self, Write};

/// Prints to standard error. Unlike `eprintln!`, this does not panic if the reader has gone, so the cluster keeps
/// running.
pub fn print_notice(notice: &str) {
    let _ = writeln!(io::stderr(), "{notice}");
}
