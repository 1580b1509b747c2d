//! End-to-end tests of the `liana` binary, with real processes, sockets and disks, and a stock Redis client.
//!
//! They cover what the simulator cannot reach: the command line, the network code, threads, RocksDB and memory limits.
//! Each module tests one command or one kind of fault. [`harness`] explains how a test is put together.

mod absent_leaders;
mod backup;
mod backup_cut;
mod backup_random;
mod bad_input;
mod bench;
mod blocks;
mod bootstrap;
mod bulk;
mod changes;
mod check;
mod clocks;
mod cluster_clients;
mod cluster_fixtures;
mod controller;
mod dev;
mod disk_damage;
mod disk_failures;
mod fallback;
mod faults;
mod feed;
mod fixtures;
mod follow;
mod freezes;
mod growth;
mod harness;
mod http_memory;
mod import;
mod init;
mod large_answers;
mod large_entries;
mod limits;
mod lost_majority;
mod machines;
mod neighbours;
mod outdated_configs;
mod peer_connections;
mod promises;
mod proxy;
mod purges;
mod reconfigure;
mod recover;
mod rust_client;
mod rust_client_writes;
mod security;
mod standalone;
mod tickets;
mod tokens;
mod tools_beside_writers;
mod tools_under_faults;
mod unapplied_writes;
mod upgrade;
