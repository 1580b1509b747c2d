//! Keeps a URL's password out of error messages. The rules apply to the whole command line, so a new flag cannot miss them.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use clap::{Arg, Command};

/// Fails if a flag that takes a bare address was given a login too, since errors and files quote such addresses. This is a
/// pass of its own, because the flag's parser would quote the value.
pub fn refuse_in_addresses(command: Command) -> Result<()> {
    let offender = Arc::default();
    _ = noting_logins(command, &offender).try_get_matches();
    let Some(flag) = offender.get() else { return Ok(()) };
    bail!("--{flag} takes an address, and not a URL with a login; put any password in LIANA_PASSWORD")
}

fn noting_logins(command: Command, offender: &Arc<OnceLock<String>>) -> Command {
    let guard = |arg: Arg| {
        if !takes_bare_address(&arg) {
            return arg;
        }
        let (flag, offender) = (arg.get_long().unwrap_or_default().to_owned(), offender.clone());
        arg.value_parser(move |value: &str| {
            if value.contains('@') {
                _ = offender.set(flag.clone());
            }
            Ok::<_, Infallible>(())
        })
    };
    command.mut_args(guard).mut_subcommands(|command| noting_logins(command, offender))
}

fn takes_bare_address(arg: &Arg) -> bool {
    let names = arg.get_value_names().unwrap_or_default();
    names.iter().any(|name| name.contains("HOST") || name.contains(":PORT"))
        && !arg.get_help().is_some_and(|help| help.to_string().contains("PASSWORD@"))
}

/// Like [`clap::Error::exit`], but hides the password of a URL that is in the wrong place.
pub fn exit_with(error: &clap::Error) -> ! {
    let message = error.to_string();
    let mut hidden = message.clone();
    for argument in std::env::args_os() {
        if let Some(password) = password_in(&argument.to_string_lossy()) {
            hidden = hidden.replace(&format!(":{password}@"), ":***@");
        }
    }
    if hidden == message || !error.use_stderr() {
        error.exit()
    }
    eprint!("{hidden}");
    std::process::exit(error.exit_code())
}

fn password_in(url: &str) -> Option<&str> {
    let (login, _) = url.split_once("://")?.1.rsplit_once('@')?;
    Some(login.split_once(':')?.1)
}
