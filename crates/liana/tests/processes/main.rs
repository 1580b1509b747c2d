//! The program as its users meet it: real processes, sockets and disks, and a stock Redis client.

mod alone;
mod bad_input;
mod bench;
mod dev;
mod faults;
mod harness;
mod init;
