//! Runs the operator's command for each node of a wave, or prints the nodes' names.

use std::io::{self, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use liana_health::Member;

/// The commands that are still running. They are left to finish if the roll ends, since half a restart would be worse.
pub struct Restarter(Vec<(String, Child)>);

impl Restarter {
    pub fn start(command: Option<&str>, wave: &[Member]) -> Result<Restarter> {
        let Some(command) = command else {
            wave.iter().try_for_each(|member| writeln!(io::stdout(), "{}", member.name))?;
            return Ok(Restarter(Vec::new()));
        };
        let spawn = |member: &Member| {
            let host =
                member.http.rsplit_once(':').map_or(&*member.http, |(host, _)| host).trim_matches(['[', ']']);
            // The names are never part of the shell's text. `ssh` would take the terminal's input.
            let mut shell = Command::new("sh");
            shell.args(["-c", command]).stdin(Stdio::null()).env_remove("LIANA_PASSWORD");
            shell.envs([
                ("NODE", &*member.name),
                ("HOST", host),
                ("REGION", &member.region),
                ("ROLE", member.role.as_str()),
            ]);
            Ok((member.name.clone(), shell.spawn().context("cannot run sh")?))
        };
        wave.iter().map(spawn).collect::<Result<_>>().map(Restarter)
    }

    /// Fails if a command has failed.
    pub fn has_finished(&mut self) -> Result<bool> {
        let mut has_finished = true;
        for (node, child) in &mut self.0 {
            match child.try_wait()? {
                Some(status) => ensure!(status.success(), "the command for {node} has failed, with {status}"),
                None => has_finished = false,
            }
        }
        Ok(has_finished)
    }
}
