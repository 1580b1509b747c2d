//! One run of the program.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tempfile::NamedTempFile;

use super::{PATIENCE, eventually, obtain_within, shim};

/// It is killed when dropped, and shows what it said if the test has failed.
pub struct Process {
    arguments: String,
    child: Child,
    output: NamedTempFile,
}

impl Process {
    pub fn spawn(folder: &Path, arguments: &str, environment: &[(&str, &str)]) -> Process {
        Process::run(Command::new(env!("CARGO_BIN_EXE_liana")), folder, arguments, environment)
    }

    /// The process can have no more than this many files open.
    pub fn spawn_with_file_limit(folder: &Path, arguments: &str, limit: u32) -> Process {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\""), env!("CARGO_BIN_EXE_liana")]);
        Process::run(shell, folder, arguments, &[])
    }

    fn run(mut command: Command, folder: &Path, arguments: &str, environment: &[(&str, &str)]) -> Process {
        let output = NamedTempFile::new().unwrap();
        let share = || output.as_file().try_clone().unwrap();
        command.args(arguments.split_whitespace()).current_dir(folder).envs(environment.iter().copied());
        command.envs(Some(("LD_PRELOAD", folder.join(shim::LIBRARY))).filter(|(_, path)| path.exists()));
        let child = command.stdin(Stdio::null()).stdout(share()).stderr(share()).spawn().unwrap();
        Process { arguments: arguments.to_owned(), child, output }
    }

    #[track_caller]
    pub fn ready(mut self) -> Process {
        eventually("a ready line", || {
            assert_eq!(self.child.try_wait().unwrap(), None, "it ended before it was ready");
            self.output().lines().any(|line| line.starts_with("ready"))
        });
        self
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Standard output and standard error, so far.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.output.path()).unwrap()).into_owned()
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        self.wait_up_to(PATIENCE)
    }

    #[track_caller]
    pub fn wait_up_to(&mut self, patience: Duration) -> ExitStatus {
        obtain_within(patience, "the process ends", || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        kill_process(self.pid(), signal).unwrap();
        self.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("liana {} said:\n{}", self.arguments, self.output());
        }
    }
}

/// Whether there is such a process, even one that has ended and is not yet reaped.
pub fn exists(pid: Pid) -> bool {
    test_kill_process(pid).is_ok()
}
