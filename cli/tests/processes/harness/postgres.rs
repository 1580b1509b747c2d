//! A real PostgreSQL server, which `scripts/install.sh postgres` installs.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};

use super::{TestEnv, eventually};

/// The last port of the test's block, which no cluster of a test reaches.
const PORT_OFFSET: u16 = 48;
/// PostgreSQL refuses to run as root, so tests that run as root start it as `nobody`.
const NOBODY: u32 = 65534;
/// The odd defaults show that `liana follow` does not depend on them.
const SETTINGS: &str = "listen_addresses = '127.0.0.1'\nunix_socket_directories = ''\nwal_level = logical\n\
    shared_buffers = 16MB\ntimezone = 'Asia/Kolkata'\ndatestyle = 'German'\n";

/// A running PostgreSQL, which stops when it is dropped.
pub struct Postgres {
    /// The connection string, with a password.
    pub url: String,
    pub port: u16,
    folder: PathBuf,
    server: Child,
}

impl Postgres {
    pub fn start(env: &TestEnv) -> Postgres {
        let folder = make_folder(env, "postgres");
        fs::write(folder.join("password"), "secret").unwrap();
        let flags =
            "-D data -U postgres --pwfile password --auth scram-sha-256 -E UTF8 --no-locale --no-sync";
        let status = server_command("initdb", &folder).args(flags.split(' ')).status();
        assert!(status.expect("PostgreSQL is missing; run scripts/install.sh postgres").success());
        Postgres::run(folder, env.port + PORT_OFFSET, "")
    }

    /// Starts a standby on the port before this server's. From version 17 on, it keeps copies of the slots.
    pub fn start_standby(&self, env: &TestEnv) -> Postgres {
        let (folder, port) = (make_folder(env, "standby"), env.port + PORT_OFFSET - 1);
        let flags =
            "-D data --write-recovery-conf --no-sync --create-slot --slot standby --checkpoint fast -d";
        let status = server_command("pg_basebackup", &folder).args(flags.split(' ')).arg(&self.url).status();
        assert!(status.unwrap().success());
        let copies_slots = "hot_standby_feedback = on\nsync_replication_slots = on\n";
        Postgres::run(folder, port, if self.version() >= 17 { copies_slots } else { "" })
    }

    fn run(folder: PathBuf, port: u16, settings: &str) -> Postgres {
        fs::write(folder.join("data/postgresql.conf"), format!("port = {port}\n{SETTINGS}{settings}"))
            .unwrap();
        let url = format!("postgres://postgres:secret@127.0.0.1:{port}/postgres");
        let postgres = Postgres { url, port, server: spawn_server(&folder), folder };
        postgres.await_ready();
        postgres
    }

    /// The major version.
    pub fn version(&self) -> u32 {
        self.sql("SELECT current_setting('server_version_num')::int / 10000").parse().unwrap()
    }

    /// Stops the server cleanly, which first sends its whole log to its standbys.
    pub fn shut_down(&mut self) {
        self.stop(Signal::INT);
    }

    /// Stops the server at once, as a crash does, and starts it again. It then recovers from its log.
    pub fn crash_and_restart(&mut self) {
        self.crash_and_run("true");
    }

    /// Does the same, and runs a shell command beside the folder `data` while the server is down.
    pub fn crash_and_run(&mut self, command: &str) {
        self.stop(Signal::QUIT);
        assert!(
            Command::new("sh").args(["-c", command]).current_dir(&self.folder).status().unwrap().success()
        );
        self.server = spawn_server(&self.folder);
        self.await_ready();
    }

    /// Runs statements that must succeed, in one transaction, and returns the rows with `|` between the columns.
    #[track_caller]
    pub fn sql(&self, sql: &str) -> String {
        let output = psql(&self.url, sql).output().unwrap();
        assert!(output.status.success(), "{sql}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Runs statements on the server at `url`, which may be down, and returns whether they succeeded.
    pub fn try_sql(url: &str, sql: &str) -> bool {
        psql(url, sql).output().unwrap().status.success()
    }

    fn await_ready(&self) {
        eventually("PostgreSQL is ready", || Postgres::try_sql(&self.url, "SELECT"));
    }

    fn stop(&mut self, signal: Signal) {
        if self.server.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.server), signal).unwrap();
            self.server.wait().unwrap();
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.stop(Signal::QUIT);
    }
}

fn make_folder(env: &TestEnv, name: &str) -> PathBuf {
    let folder = env.path(name);
    fs::create_dir(&folder).unwrap();
    if geteuid().is_root() {
        fs::set_permissions(env.path(""), Permissions::from_mode(0o711)).unwrap();
        chown(&folder, Some(NOBODY), None).unwrap();
    }
    folder
}

fn psql(url: &str, sql: &str) -> Command {
    let mut command = Command::new(program("psql"));
    command.args([url, "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--command", sql]);
    command
}

fn spawn_server(folder: &Path) -> Child {
    server_command("postgres", folder).args(["-D", "data"]).spawn().unwrap()
}

fn server_command(name: &str, folder: &Path) -> Command {
    let log = File::options().create(true).append(true).open(folder.join("log")).unwrap();
    let mut command = Command::new(program(name));
    command.current_dir(folder).stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}

/// Debian keeps the programs of each version outside the `PATH`. `PG_BIN` names the folder of another version's.
fn program(name: &str) -> PathBuf {
    if let Some(folder) = std::env::var_os("PG_BIN") {
        return Path::new(&folder).join(name);
    }
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let programs = versions.map(|version| version.path().join("bin").join(name));
    programs.filter(|program| program.exists()).max().unwrap_or_else(|| name.into())
}
