//! A test's own folder and ports.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use super::{Process, wait_for};

/// These are below the ports that the kernel hands to outgoing connections.
const PORTS: Range<u16> = 11_000..14_000;
const PORTS_PER_TEST: u16 = 50;

/// A temporary folder and a block of free ports, in which a test runs `liana` commands.
pub struct TestEnv {
    /// The first of a block of free ports.
    pub port: u16,
    /// Another build of `liana` to run, which writes a fixture.
    pub program: Option<PathBuf>,
    folder: TempDir,
    /// Holding the port before the block reserves the block against other tests, even those of another checkout.
    _reservation: TcpListener,
}

impl TestEnv {
    pub fn new() -> TestEnv {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let reserve = |first| {
            let reservation = bind(first)?;
            if (first + 1..first + PORTS_PER_TEST).all(is_free) {
                Some((first + 1, reservation))
            } else {
                None
            }
        };
        let (port, _reservation) =
            wait_for("a block of ports is free", || PORTS.step_by(PORTS_PER_TEST.into()).find_map(reserve));
        TestEnv { port, program: None, folder: TempDir::new().unwrap(), _reservation }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Starts `liana ARGUMENTS` in the test's folder.
    pub fn spawn(&self, arguments: &str) -> Process {
        self.spawn_with(arguments, &[])
    }

    pub fn spawn_with(&self, arguments: &str, environment: &[(&str, &str)]) -> Process {
        let Some(program) = &self.program else {
            return Process::spawn(self.folder.path(), arguments, environment);
        };
        assert!(environment.is_empty());
        Process::spawn_program(program, self.folder.path(), arguments)
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let mut process = self.spawn(arguments);
        assert!(process.wait().success(), "liana {arguments} failed");
        process.output()
    }

    /// Runs a command that must fail, and returns what it printed.
    #[track_caller]
    pub fn run_failing(&self, arguments: &str) -> String {
        let mut process = self.spawn(arguments);
        assert_eq!(process.wait().code(), Some(1), "liana {arguments} did not fail cleanly");
        process.output()
    }

    /// Starts a standalone server on the first port, and waits until it is ready.
    pub fn serve(&self, flags: &str) -> Process {
        self.spawn(&format!("serve --data data --port {} {flags}", self.port)).await_ready()
    }

    /// Returns the address of the first port, where the standalone server or the first follower listens.
    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    /// Returns every file and folder under `name`, with its bytes.
    pub fn contents(&self, name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        tree(&self.path(name))
            .into_iter()
            .map(|path| (path.clone(), fs::read(path).unwrap_or_default()))
            .collect()
    }
}

impl Drop for TestEnv {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("Data and logs are kept in {}", self.folder.path().display());
        }
    }
}

/// Tests a port by connecting to it. Binding would be unsafe: a child that another test is forking could inherit the
/// listener, and keep the port busy.
fn is_free(port: u16) -> bool {
    std::net::TcpStream::connect(("127.0.0.1", port)).is_err()
}

fn tree(root: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(root).into_iter().flatten().map(|entry| entry.unwrap().path());
    children.flat_map(|path| tree(&path).into_iter().chain([path])).collect()
}
