//! A cluster's certificates and passwords. They are kept in one folder:
//!
//! ```text
//! ca.key      signs nodes' certificates. Only `liana keys` and `liana bootstrap` read it; keep it off the nodes
//! ca.pem      for every node and every client
//! users.toml  for every node: names, roles and the digests of passwords
//! NODE.node   for that node alone: its certificate and private key
//! ```

pub mod cli;

mod folder;
mod identity;
mod pass;
mod trust;

pub use folder::Folder;
pub use identity::Identity;
pub use pass::{AsyncStream, Pass, Stream};
pub use trust::{is_operator, name_of, proves};
