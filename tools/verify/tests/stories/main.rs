//! Tests the checkers on handwritten histories. Each test shows that a checker catches a violation, or that
//! it accepts behaviour which the contract allows.

mod blocks;
mod faults;
mod feed;
mod files;
mod model;
mod order;
mod purges;
mod sessions;
mod story;
mod timing;
mod writes;
