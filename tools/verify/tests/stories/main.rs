//! Hand-made histories. Each shows that a check can fail, or that it lets pass what the contract allows.

mod faults;
mod files;
mod model;
mod order;
mod sessions;
mod story;
mod writes;
