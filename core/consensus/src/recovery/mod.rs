//! Keeps a voter with an old or empty disk from doing harm.

pub mod quorum;
