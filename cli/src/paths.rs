//! Refuses a URL wherever a command takes a path.
//!
//! `s3://bucket/monday` is a valid relative path. A backup written to it would seem to have left the machine, and would
//! be lost with it. The rule is applied to the whole command line, so a new flag cannot miss it.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser, ValueParser};
use clap::{Arg, Command};

/// Applies the rule to every argument of the command, and of its subcommands, whose type is `PathBuf`.
pub fn refusing_urls(command: Command) -> Command {
    let guard = |arg: Arg| {
        if arg.get_value_parser().type_id() == ValueParser::path_buf().type_id() {
            arg.value_parser(PathBufValueParser::new().try_map(local_path))
        } else {
            arg
        }
    };
    command.mut_args(guard).mut_subcommands(refusing_urls)
}

fn local_path(path: PathBuf) -> Result<PathBuf, &'static str> {
    // A script that has handled the URL as a path has already made one slash of the two.
    let is_url = path.to_string_lossy().split_once(":/").is_some_and(|(scheme, _)| !scheme.contains('/'));
    if is_url { Err("that is a URL, and this takes a path on this machine") } else { Ok(path) }
}
