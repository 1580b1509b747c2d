//! `liana sim` on its own. It builds without RocksDB, which suits a scratch copy with a planted defect.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    sim: liana_sim::Args,
}

fn main() -> anyhow::Result<()> {
    liana_sim::run(Arguments::parse().sim)
}
