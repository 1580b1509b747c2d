//! The program as its users meet it: real processes, sockets and disks, and a stock Redis client.

mod alone;
mod backup;
mod bad_input;
mod bench;
mod bootstrap;
mod check;
mod clocks;
mod cluster_clients;
mod dev;
mod disks;
mod fallback;
mod faults;
mod harness;
mod import;
mod init;
mod limits;
mod links;
mod neighbours;
mod promises;
mod reconfigure;
mod recover;
mod rescue;
mod rust_client;
mod security;
mod tickets;
mod tools_under_faults;
