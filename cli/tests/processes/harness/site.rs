//! A test's own folder and ports, and its turn on the machine.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex};

use tempfile::TempDir;

use super::Process;

/// Below the ports that the kernel hands to outgoing connections.
const PORTS: Range<u16> = 11_000..14_000;
const BLOCK: u16 = 50;
const CORES_FOR_EACH: usize = 4;

static SITES: Mutex<usize> = Mutex::new(0);
static SITE_LEFT: Condvar = Condvar::new();

pub struct Site {
    /// The first of a block of free ports.
    pub port: u16,
    folder: TempDir,
    /// Holding the port before the block keeps other tests off it, even those of another checkout.
    _claim: TcpListener,
}

impl Site {
    /// Waits until the machine has room for one more cluster.
    pub fn new() -> Site {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let room = std::thread::available_parallelism().unwrap().get().div_ceil(CORES_FOR_EACH);
        *SITE_LEFT.wait_while(SITES.lock().unwrap(), |sites| *sites >= room).unwrap() += 1;
        let claim = |first| {
            let claim = bind(first)?;
            (first + 1..first + BLOCK).all(is_free).then_some((first + 1, claim))
        };
        let (port, _claim) = PORTS.step_by(BLOCK.into()).find_map(claim).expect("no block of ports is free");
        Site { port, folder: TempDir::new().unwrap(), _claim }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Starts `liana ARGUMENTS` in the site's folder.
    pub fn spawn(&self, arguments: &str) -> Process {
        self.spawn_with(arguments, &[])
    }

    pub fn spawn_with(&self, arguments: &str, environment: &[(&str, &str)]) -> Process {
        Process::spawn(self.folder.path(), arguments, environment)
    }

    /// Runs a command that must succeed, and gives what it printed.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let mut process = self.spawn(arguments);
        assert!(process.wait().success(), "liana {arguments} failed");
        process.output()
    }

    /// Runs a command that must fail, and gives what it printed.
    #[track_caller]
    pub fn fail(&self, arguments: &str) -> String {
        let mut process = self.spawn(arguments);
        assert_eq!(process.wait().code(), Some(1), "liana {arguments} did not fail cleanly");
        process.output()
    }

    /// A lone `liana serve` on the site's first port, once it is ready.
    pub fn serve(&self, flags: &str) -> Process {
        self.spawn(&format!("serve --data data --port {} {flags}", self.port)).ready()
    }

    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    /// Every file and folder under `name`, with its bytes.
    pub fn contents(&self, name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        tree(&self.path(name))
            .into_iter()
            .map(|path| (path.clone(), fs::read(path).unwrap_or_default()))
            .collect()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("Data and logs are kept in {}", self.folder.path().display());
        }
        *SITES.lock().unwrap() -= 1;
        SITE_LEFT.notify_one();
    }
}

/// Asks by dialling. A trial listener could outlive the trial, in a child that another test is just starting.
fn is_free(port: u16) -> bool {
    std::net::TcpStream::connect(("127.0.0.1", port)).is_err()
}

fn tree(root: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(root).into_iter().flatten().map(|entry| entry.unwrap().path());
    children.flat_map(|path| tree(&path).into_iter().chain([path])).collect()
}
