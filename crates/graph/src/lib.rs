//! The words that every other crate speaks: ids, objects, links, versions, tokens and placement.

pub mod cluster;
pub mod name;
