# Sourced by scripts that need the checked build of the simulator. It has debug assertions, overflow checks and the fail
# points of the planted defects, which do nothing until one is turned on. The simulator does not use RocksDB.

# build_checked_sim sets $sim to that build of liana-sim, and $stories to the executable of its stories.
build_checked_sim() {
    # A folder of its own keeps the fail points out of the ordinary build.
    local -x CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-target}/planted-defects CARGO_PROFILE_RELEASE_LTO=off
    local -x CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS=true CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true
    # Cargo builds a package's programs along with its integration tests.
    stories=$(cargo test --quiet --release --locked -p liana-sim --features planted-defects --test stories --no-run \
        --message-format json-render-diagnostics | grep -oP '"executable":"\K[^"]*/stories-[^"]*')
    sim=$CARGO_TARGET_DIR/release/liana-sim
}
