//! Compiles the C++ file system that RocksDB reads its tables through, its listener for errors, its partitioner, its
//! policy for filters, and the access to its memtables.

use std::env::var;

const SOURCES: [&str; 10] = [
    "src/compression.cc",
    "src/segments.cc",
    "src/database_options.cc",
    "src/filters.cc",
    "src/file_system.cc",
    "src/memtable.cc",
    "src/compaction_errors.cc",
    "src/super_version.cc",
    "src/gaps.cc",
    "src/levels.cc",
];
/// What librocksdb-sys defines on Linux. The layout of RocksDB's internal classes depends on these.
const DEFINITIONS: [&str; 10] = [
    "NDEBUG",
    "HAVE_ALIGNED_NEW",
    "HAVE_UINT128_EXTENSION",
    "OS_LINUX",
    "ROCKSDB_PLATFORM_POSIX",
    "ROCKSDB_LIB_IO_POSIX",
    "ROCKSDB_SCHED_GETCPU_PRESENT",
    "ROCKSDB_AUXV_GETAUXVAL_PRESENT",
    "ROCKSDB_FALLOCATE_PRESENT",
    "ROCKSDB_RANGESYNC_PRESENT",
];

fn main() {
    for source in SOURCES.into_iter().chain(["src/commit_guard.h"]) {
        println!("cargo:rerun-if-changed={source}");
    }
    if var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        let sources = var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys names its folder");
        let mut build = cc::Build::new();
        for name in DEFINITIONS {
            build.define(name, "1");
        }
        build
            .cpp(true)
            .std("c++20")
            .flag("-fno-access-control")
            .flag(format!("-isystem{sources}/rocksdb/include"))
            .flag(format!("-isystem{sources}/rocksdb"))
            .files(SOURCES)
            .compile("liana_file_system");
    }
}
