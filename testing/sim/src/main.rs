//! The `liana-sim` program. It is not part of the server's binary, and it builds without RocksDB.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole clusters in virtual time, from seeds, and checks every promise through every fault.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    sim: liana_sim::Args,
}

fn main() -> anyhow::Result<()> {
    // Otherwise `liana-sim --trace | head` would end in a panic.
    sigpipe::reset();
    liana_sim::run(Arguments::parse().sim)
}
