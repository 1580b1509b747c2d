//! Turns on one of the defects of `planted-defects.txt`, in a build that has the `planted-defects` feature.

use std::sync::Once;

/// Turns on the fail point that `LIANA_PLANTED_DEFECT` names, for every cluster of this process.
pub(crate) fn enable_from_environment() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        if let Ok(name) = std::env::var("LIANA_PLANTED_DEFECT") {
            assert!(fail::has_failpoints(), "build with `--features planted-defects` to plant {name}");
            fail::cfg(name, "return").expect("`return` is a valid action");
        }
    });
}
