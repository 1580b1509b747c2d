//! Compiles the C++ file system that RocksDB reads its tables through, and its listener for errors.

use std::env::var;

fn main() {
    println!("cargo:rerun-if-changed=src/file_system.cc");
    println!("cargo:rerun-if-changed=src/commit_guard.h");
    println!("cargo:rerun-if-changed=src/compaction_errors.cc");
    if var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        let sources = var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys names its folder");
        cc::Build::new()
            .cpp(true)
            .std("c++20")
            .define("NDEBUG", "1")
            .flag(format!("-isystem{sources}/rocksdb/include"))
            .files(["src/file_system.cc", "src/compaction_errors.cc"])
            .compile("liana_file_system");
    }
}
