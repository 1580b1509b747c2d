//! One run of the `liana` binary.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tempfile::NamedTempFile;

use super::{TIMEOUT, eventually, fault_injection, wait_with_timeout};

/// A child process. Dropping it kills it, and prints its output if the test has failed.
pub struct Process {
    arguments: String,
    child: Child,
    output: NamedTempFile,
}

impl Process {
    pub fn spawn(folder: &Path, arguments: &str, environment: &[(&str, &str)]) -> Process {
        Process::run(Command::new(env!("CARGO_BIN_EXE_liana")), folder, arguments, environment)
    }

    /// Starts another build of `liana`.
    pub fn spawn_program(program: &Path, folder: &Path, arguments: &str) -> Process {
        Process::run(Command::new(program), folder, arguments, &[])
    }

    /// Starts a process that can have no more than `limit` files open.
    pub fn spawn_with_file_limit(folder: &Path, arguments: &str, limit: u32) -> Process {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\""), env!("CARGO_BIN_EXE_liana")]);
        Process::run(shell, folder, arguments, &[])
    }

    /// Starts a process that can have no more than `limit` threads.
    pub fn spawn_with_task_limit(folder: &Path, arguments: &str, limit: u32) -> Process {
        // The limit spares root, and counts all of a user's tasks in one namespace. So the process needs one of the two to itself.
        let is_root = rustix::process::getuid().is_root();
        let mut command = Command::new(if is_root { "setpriv" } else { "unshare" });
        if is_root {
            command.args([
                &format!("--ruid={}", 40_000 + std::process::id() % 20_000),
                "--bounding-set=-sys_admin,-sys_resource",
            ]);
        } else {
            command.arg("--user");
        }
        command.args(["prlimit", &format!("--nproc={limit}"), env!("CARGO_BIN_EXE_liana")]);
        Process::run(command, folder, arguments, &[])
    }

    fn run(mut command: Command, folder: &Path, arguments: &str, environment: &[(&str, &str)]) -> Process {
        let output = NamedTempFile::new().unwrap();
        let share = || output.as_file().try_clone().unwrap();
        // A recovery would otherwise wait for six minutes.
        command.env("LIANA_ALLOW_DUPLICATES", "true");
        // These clusters have so few shards that most moves take a region's last.
        command.env("LIANA_ALLOW_EMPTY_REGION", "true");
        command.args(arguments.split_whitespace()).current_dir(folder).envs(environment.iter().copied());
        let library = folder.join(fault_injection::LIBRARY);
        if library.exists() {
            command.env("LD_PRELOAD", library);
        }
        let child = command.stdin(Stdio::null()).stdout(share()).stderr(share()).spawn().unwrap();
        Process { arguments: arguments.to_owned(), child, output }
    }

    /// Waits until the process prints its ready line.
    #[track_caller]
    pub fn await_ready(mut self) -> Process {
        eventually("a ready line", || {
            assert_eq!(self.child.try_wait().unwrap(), None, "the process ended before it was ready");
            self.output().lines().any(|line| line.starts_with("ready"))
        });
        self
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Returns the standard output and standard error so far.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.output.path()).unwrap()).into_owned()
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        self.wait_up_to(TIMEOUT)
    }

    #[track_caller]
    pub fn wait_up_to(&mut self, timeout: Duration) -> ExitStatus {
        wait_with_timeout(timeout, "the process ends", || self.child.try_wait().unwrap())
    }

    /// Sends the signal, and waits for the process to end.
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
            eprintln!("liana {} printed:\n{}", self.arguments, self.output());
        }
    }
}

/// Returns the most resident memory that the process has ever had.
pub fn peak_mebibytes(pid: Pid) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.unwrap().trim().parse::<u64>().unwrap() >> 10
}

/// Returns whether the process exists. A zombie, which has ended but is not yet reaped, still does.
pub fn exists(pid: Pid) -> bool {
    test_kill_process(pid).is_ok()
}
