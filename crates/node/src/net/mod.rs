//! Sockets.

mod addresses;
mod mesh;
mod socket;

pub use addresses::listen;
pub use mesh::Mesh;
pub use socket::{SCRATCH, Socket};
