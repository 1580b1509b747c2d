//! Divides this machine's memory and cores among the nodes.

use anyhow::Result;
use bytesize::ByteSize;
use liana_model::cluster::Role;

/// The flags that may change from one run of a cluster to the next.
#[derive(Debug, clap::Args)]
pub struct ResourceArgs {
    /// Each follower's cache, in KiB, MiB or GiB [default: fits the machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    follower_memory: Option<ByteSize>,
    /// Each leader's caches, in KiB, MiB or GiB [default: fits the machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    leader_memory: Option<ByteSize>,
    /// Each follower's serving threads, and each leader's workers [default: fits the machine]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// Each leader's workers, if they should differ from --threads
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    leader_threads: Option<u16>,
}

fn parse_size(text: &str) -> Result<ByteSize, &'static str> {
    text.parse().ok().filter(|size| *size >= ByteSize::kib(1)).ok_or("it must be a size such as 512MiB")
}

impl ResourceArgs {
    /// Returns a function that gives the `liana serve` flags for a role, when this machine runs that many nodes.
    pub fn flags(&self, nodes: usize) -> impl Fn(Role) -> [String; 2] {
        // A quarter of the memory for caches leaves room for the stores, and for a benchmark.
        let share = ByteSize((liana_node::available_memory() / 4 / nodes) as u64)
            .clamp(ByteSize::mib(8), ByteSize::gib(1));
        // A node is most efficient with one thread, so it gets more only if there are plenty of cores.
        let threads = self.threads.map_or((cores() / 2 / nodes).clamp(1, 4), usize::from);
        move |role| {
            let memory = if role == Role::Leader { self.leader_memory } else { self.follower_memory };
            let threads =
                if role == Role::Leader { self.leader_threads.map_or(threads, usize::from) } else { threads };
            let kib = memory.unwrap_or(share).as_u64() / bytesize::KIB;
            [format!("--memory={kib}KiB"), format!("--threads={threads}")]
        }
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
