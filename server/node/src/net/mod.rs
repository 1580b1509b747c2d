//! Sockets.

mod addresses;
mod https;
mod mesh;
mod socket;
mod tls;

pub use addresses::{Ports, listen};
pub use https::serve_http;
pub use mesh::Mesh;
pub use socket::{SCRATCH, Socket};
pub use tls::Tls;
