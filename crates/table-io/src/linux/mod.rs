mod batch;
mod ffi;
mod ring;
mod table;
#[cfg(test)]
mod tests;

pub use batch::batched;
pub use ffi::environment;
pub use ring::check_io_uring;
pub use table::{bypass_page_cache, check_direct_io};
