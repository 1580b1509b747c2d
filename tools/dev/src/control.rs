//! How `liana fault` talks to `liana dev`: one line of JSON each way.
//!
//! It goes over TCP because the path of a Unix socket holds only about 100 bytes, and DIR may be longer.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use liana_model::cluster::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

/// The file in DIR that holds the [`Contact`].
const CONTACT_FILE: &str = "control";
const MAX_LINE: u64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

/// A TARGET is a node or a region.
#[derive(Debug, clap::Subcommand, Serialize, Deserialize)]
pub enum Action {
    /// End a node, or a region's nodes, with SIGKILL
    Kill { target: String },
    /// Start those of the target's nodes that are down
    Start { target: String },
    /// Freeze the target with SIGSTOP
    Pause { target: String },
    /// Let a paused target run again
    Resume { target: String },
    /// Silently drop the target's traffic with all other nodes. Clients still reach it
    Isolate { target: String },
    /// Silently drop the traffic from one target to another, in that direction only
    Cut { from: String, to: String },
    /// Make the links between regions worse
    #[command(arg_required_else_help = true)]
    Degrade {
        /// A random extra delay of up to this much, each way
        #[arg(long, value_name = "N", default_value_t = 0)]
        jitter_ms: u32,
        /// The share of packets that are lost, and so arrive a retransmission later
        #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
        loss: f64,
    },
    /// Stop the target's nodes for a moment, one at a time, again and again
    Stall {
        target: String,
        /// Only the nodes with this role
        #[arg(long, value_name = "leader|follower")]
        role: Option<Role>,
        /// How long each stall lasts
        #[arg(long, value_name = "N", default_value_t = 200)]
        ms: u32,
        /// The time from the start of one stall to the start of the next
        #[arg(long, value_name = "N", default_value_t = 2000)]
        every_ms: u32,
    },
    /// Hold each of the target's nodes to a CPU quota
    Starve {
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
        target: String,
        #[arg(long, value_name = "N", default_value_t = 50)]
        ms: u16,
    },
    /// Stop a region's nodes as real machines were once stopped
    Replay {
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
    /// Add the region's next leader or follower, and start it. `liana reconfigure resume` then moves the replicas
    Add {
        region: String,
        #[arg(value_name = "leader|follower")]
        role: Role,
        /// Remove this node in the same step
        #[arg(long, value_name = "NODE")]
        replace: Option<String>,
    },
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

/// `liana dev` opens the file, and may have another working directory.
fn parse_path(text: &str) -> io::Result<PathBuf> {
    fs::canonicalize(text)
}

/// Where one run of `liana dev` listens. The key keeps an old file from striking the port's next owner.
#[derive(Serialize, Deserialize)]
struct Contact {
    address: SocketAddr,
    key: u64,
}

/// An action, and the connection that waits for its outcome.
pub struct Request {
    pub action: Action,
    asker: TcpStream,
}

impl Request {
    pub fn answer(self, outcome: Result<()>) {
        // An asker that has left needs no answer.
        let _ = send(&self.asker, &outcome.map_err(|error| format!("{error:#}")));
    }
}

/// Takes the requests that [`ask`] makes of `dir`, one at a time.
pub fn listen(dir: &Path, address: SocketAddr) -> io::Result<mpsc::Receiver<Request>> {
    let listener = TcpListener::bind(address)?;
    let key = rand::random();
    fs::write(dir.join(CONTACT_FILE), serde_json::to_vec(&Contact { address, key })?)?;
    let (requests, receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        for asker in listener.incoming().flatten() {
            if let Ok((given, action)) = receive::<(u64, Action)>(&asker, REQUEST_TIMEOUT)
                && given == key
                && requests.blocking_send(Request { action, asker }).is_err()
            {
                return;
            }
        }
    });
    Ok(receiver)
}

/// Returns once the `liana dev` of `dir` has put the action in force.
pub fn ask(dir: &Path, action: Action) -> Result<()> {
    let exchange = || -> io::Result<Result<(), String>> {
        let Contact { address, key } = serde_json::from_slice(&fs::read(dir.join(CONTACT_FILE))?)?;
        let dev = TcpStream::connect(address)?;
        send(&dev, &(key, action))?;
        receive(&dev, ANSWER_TIMEOUT)
    };
    let absent =
        || format!("no liana dev answers in {0}; start one with: liana dev --dir {0}", dir.display());
    exchange().ok().with_context(absent)?.map_err(|refusal| anyhow!(refusal))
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
