//! The boundary with `compression.cc`.
#![allow(unsafe_code)]

use std::sync::Once;

use rocksdb::{Error, Options};

unsafe extern "C" {
    safe fn liana_register_compression();
}

/// Stops compressing wherever most blocks do not shrink. The options must name a kind of compression.
pub fn without_futile_compression(mut options: Options) -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_compression());
    options.get_options_from_string("compression_manager=LianaCompression")
}
