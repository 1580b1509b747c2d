//! The protocol between `liana fault` and `liana dev`: one line of JSON each way.
//!
//! It uses TCP because the path of a Unix socket holds only about 100 bytes, and the cluster's folder may have a
//! longer path.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use liana_model::cluster::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

/// The file in the cluster's folder that holds the [`ControlEndpoint`].
const ENDPOINT_FILE: &str = "control";
const MAX_LINE: u64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

/// A TARGET is a node or a region.
#[derive(Debug, clap::Subcommand, Serialize, Deserialize)]
pub enum Action {
    /// Kill the target's nodes with SIGKILL
    Kill {
        /// A node or a region
        target: String,
    },
    /// Start the target's nodes that are down
    Start {
        /// A node or a region
        target: String,
        /// Run this `liana` program on the target from now on, to try an upgrade or a rollback
        #[arg(long, value_name = "FILE", value_parser = parse_path)]
        program: Option<PathBuf>,
    },
    /// Freeze the target with SIGSTOP
    Pause {
        /// A node or a region
        target: String,
    },
    /// Resume a paused target with SIGCONT
    Resume {
        /// A node or a region
        target: String,
    },
    /// Silently drop the target's traffic with all other nodes. Clients still reach it
    Isolate {
        /// A node or a region
        target: String,
    },
    /// Silently drop the traffic from one target to another, in that direction only
    Cut {
        /// The sending node or region
        from: String,
        /// The receiving node or region
        to: String,
    },
    /// Add jitter and packet loss between regions
    #[command(arg_required_else_help = true)]
    Degrade {
        /// A random extra delay of up to this much, each way
        #[arg(long, value_name = "N", default_value_t = 0)]
        jitter_ms: u32,
        /// The fraction of packets that are lost. A lost packet arrives late, after a retransmission
        #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
        loss: f64,
    },
    /// Pause the target's nodes briefly and repeatedly, one at a time
    Stall {
        /// A node or a region
        target: String,
        /// Stall only the nodes with this role
        #[arg(long, value_name = "leader|follower")]
        role: Option<Role>,
        /// How long each stall lasts
        #[arg(long, value_name = "N", default_value_t = 200)]
        ms: u32,
        /// The time from the start of one stall to the start of the next
        #[arg(long, value_name = "N", default_value_t = 2000)]
        every_ms: u32,
    },
    /// Limit each of the target's nodes to a CPU quota
    Starve {
        /// A node or a region
        target: String,
        /// The share of one core that a node may use
        #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
        cores: f64,
        /// A node that has used its quota stops until the next period of this length
        #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        period_ms: u32,
    },
    /// Make each disk read and sync of the target's leaders take longer. It needs `liana dev --disk-faults`
    SlowDisk {
        /// A node or a region
        target: String,
        /// The extra time for each read and sync
        #[arg(long, value_name = "N", default_value_t = 50)]
        ms: u16,
    },
    /// Pause a region's nodes according to a recording of real machines' stalls
    Replay {
        /// The region whose nodes stand for the recorded machines
        region: String,
        /// CSV with the columns machine,start_ms,length_ms. The machine follower-3 is the region's third follower
        #[arg(value_parser = parse_path)]
        file: PathBuf,
        /// Start this far into the recording
        #[arg(long, value_name = "N", default_value_t = 0)]
        from_second: u32,
    },
    /// End every isolate, cut, degrade, stall, starve, slow-disk and replay
    Heal,
    /// Add a leader or a follower to a region, and start it. Run `liana reconfigure resume` to move replicas to it
    Add {
        /// The new node's region
        region: String,
        /// The new node's role
        #[arg(value_name = "leader|follower")]
        role: Role,
        /// Remove this node in the same step
        #[arg(long, value_name = "NODE")]
        replace: Option<String>,
    },
    /// Add a region, and start its nodes. Run `liana reconfigure resume` to give it its copies and its homes
    AddRegion {
        /// The region's name. Its round trips are realistic ones
        region: String,
        /// Its leaders [default: as many as the cluster's survive and copies need]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
        leaders: Option<u8>,
        /// Its followers
        #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
        followers: u8,
    },
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

/// `liana dev` opens the file, and may have another working directory.
fn parse_path(text: &str) -> io::Result<PathBuf> {
    fs::canonicalize(text)
}

/// Where one run of `liana dev` listens. The random key keeps a stale file from sending faults to a later cluster on
/// the same port.
#[derive(Serialize, Deserialize)]
struct ControlEndpoint {
    address: SocketAddr,
    key: u64,
}

/// An action, and the connection that waits for its outcome.
pub struct Request {
    pub action: Action,
    client: TcpStream,
}

impl Request {
    pub fn answer(self, outcome: Result<()>) {
        // The client may have left, and then it needs no answer.
        let _ = send(&self.client, &outcome.map_err(|error| format!("{error:#}")));
    }
}

/// Listens for the requests that [`send_action`] sends to `dir`, and delivers them one at a time.
pub fn listen(dir: &Path, address: SocketAddr) -> io::Result<mpsc::Receiver<Request>> {
    let listener = TcpListener::bind(address)?;
    let key = rand::random();
    // Whoever has the key can run any program as this user. An earlier file may have a wider mode, or be open elsewhere.
    let path = dir.join(ENDPOINT_FILE);
    _ = fs::remove_file(&path);
    let file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    serde_json::to_writer(file, &ControlEndpoint { address, key })?;
    let (requests, receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            if let Ok((given, action)) = receive::<(u64, Action)>(&client, REQUEST_TIMEOUT)
                && given == key
                && requests.blocking_send(Request { action, client }).is_err()
            {
                return;
            }
        }
    });
    Ok(receiver)
}

/// Returns once the `liana dev` of `dir` has put the action in force.
pub fn send_action(dir: &Path, action: Action) -> Result<()> {
    let exchange = || -> io::Result<Result<(), String>> {
        let ControlEndpoint { address, key } = serde_json::from_slice(&fs::read(dir.join(ENDPOINT_FILE))?)?;
        let dev = TcpStream::connect(address)?;
        send(&dev, &(key, action))?;
        receive(&dev, ANSWER_TIMEOUT)
    };
    let not_running =
        || format!("no liana dev answers in {0}; start one with: liana dev --dir {0}", dir.display());
    exchange().ok().with_context(not_running)?.map_err(|refusal| anyhow!(refusal))
}

fn send(mut stream: &TcpStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

fn receive<T: DeserializeOwned>(stream: &TcpStream, timeout: Duration) -> io::Result<T> {
    stream.set_read_timeout(Some(timeout))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
