//! A cluster's certificates and passwords. They are kept in one folder:
//!
//! ```text
//! ca.key      signs nodes' certificates. Only `liana keys` and `liana bootstrap` read it; keep it off the nodes
//! ca.pem      for every node and every client
//! users.toml  for every node: names, roles and the digests of passwords
//! NODE.node   for that node alone: its certificate and private key
//! ```

pub mod cli;

mod credentials;
mod identity;
mod key_folder;
mod trust;

pub use credentials::{AsyncStream, Credentials, Stream};
pub use identity::Identity;
pub use key_folder::KeyFolder;
pub use trust::{is_certificate_of, is_operator, tls_name_of};
