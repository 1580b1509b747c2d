# Sourced by the scripts that build or test a release. It moves to the repository's root, and gives them $version,
# the binary $liana, the output folder $dist, and a folder $scratch that is removed at the end.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
umask 022

version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
target=$(mkdir -p "${CARGO_TARGET_DIR:-target}" && cd "${CARGO_TARGET_DIR:-target}" && pwd)
liana=$target/release/liana
dist=$target/dist
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir -p "$dist"

# Archives get the commit's time, so that packing the same files again gives the same bytes.
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH

fail() {
    echo "error: $*" >&2
    exit 1
}

# pack ARCHIVE PARENT FOLDER writes PARENT/FOLDER to a gzipped tar archive.
pack() {
    tar --sort=name --mtime="@$SOURCE_DATE_EPOCH" --owner=0 --group=0 --numeric-owner -C "$2" -c "$3" | gzip -n >"$1"
}
