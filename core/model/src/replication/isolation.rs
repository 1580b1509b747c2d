//! Isolated blocks.
