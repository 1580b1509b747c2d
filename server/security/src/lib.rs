//! A cluster's certificates and passwords.
//!
//! Each cluster has a private certificate authority, which `liana init` creates. The authority signs one certificate
//! for each node. Nodes connect to each other with mutual TLS, so each end knows which node the other is. Clients check
//! the node's certificate, and then log in with a password, which gives them the role `read`, `write` or `admin`.
//!
//! All the files are in one [`KeyFolder`]:
//!
//! ```text
//! ca.key       signs certificates. Only `liana keys` and `liana bootstrap` read it; keep it off the nodes
//! issued.toml  the record of every node's certificates, which stays with ca.key
//! ca.pem       for every node and every client: the authority's certificate, or two during a rotation
//! ca.crl       for every node: the certificates that are revoked. ca.pem repeats its lists, for the clients
//! users.toml   for every node: the users' names and roles, and the hashes of their passwords
//! NODE.node    for that node alone: its certificate and private key
//! ```
//!
//! A node loads its files as an [`Identity`], which its [`Keyring`] replaces on each reload. Everything rotates in the
//! same three steps, so that no request fails: accept the new beside the old, use the new, and stop accepting the old.
//!
//! The `liana` program's own commands connect with [`Credentials`].

pub mod cli;

mod certificate;
mod credentials;
mod identity;
mod key_folder;
mod keyring;
mod proof;
mod single_certificate;
mod trust;
mod unauthenticated;

pub use credentials::{AsyncStream, Credentials, Stream};
pub use identity::{Clock, Identity};
pub use key_folder::{DEFAULT_VALIDITY, KeyFolder, Revoke};
pub use keyring::{KeyWatch, Keyring};
pub use proof::check_proof;
pub use trust::{is_certificate_of, is_leader, is_operator, tls_name_of};
pub use unauthenticated::{Arrival, Unauthenticated};
