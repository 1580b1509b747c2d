#!/usr/bin/env bash
# Installs what this machine lacks for one purpose (see the cases below), and prints what it installs. It asks before it uses sudo.
set -euo pipefail

has() { command -v "$1" >/dev/null; }

fail() {
    echo "error: $*" >&2
    exit 1
}

# may_use_sudo WHAT asks at the terminal. With no terminal, only CI counts as consent.
may_use_sudo() {
    local answer
    [ -n "${CI:-}" ] || { [ -t 0 ] && read -rp "Install $1 with sudo? [y/N] " answer && [[ $answer == [yY]* ]]; }
}

# install WHAT APT_PACKAGE DNF_PACKAGE BREW_PACKAGE
install() {
    local root=env
    if [ "$(id -u)" != 0 ] && { has apt-get || has dnf; }; then
        may_use_sudo "$1" || fail "$1 is missing; install it (on Debian it is $2), and try again"
        root=sudo
    fi
    echo "Installing $1, which is missing."
    if has apt-get; then
        # One unreachable source fails the update, though the package may come from another.
        $root apt-get update -qq || true
        $root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$2" >/dev/null
    elif has dnf; then
        $root dnf install -q -y "$3"
    elif has brew; then
        brew install "$4"
    else
        false
    fi || fail "cannot install $1; install it by hand (on Debian it is $2), and try again"
}

has_libclang() {
    [ -n "${LIBCLANG_PATH:-}" ] || [ "$(uname)" = Darwin ] ||
        compgen -G '/usr/lib/llvm-*/lib/libclang.so' >/dev/null ||
        compgen -G '/usr/lib*/libclang.so' >/dev/null
}

# component CARGO_COMMAND RUSTUP_COMPONENT
component() {
    cargo "$1" --version >/dev/null 2>&1 && return
    echo "Installing $2, which is missing."
    rustup component add "$2" || fail "cannot install $2; install it by hand, and try again"
}

case "${1:-}" in
build)
    has cargo || fail "Rust is missing; install it as https://rustup.rs says, and try again"
    has c++ || install "a C++ compiler (for RocksDB)" g++ gcc-c++ gcc
    has_libclang || install "libclang (for RocksDB)" libclang-dev clang-devel llvm
    ;;
demo)
    has redis-cli || install redis-cli redis-tools redis redis
    ;;
test)
    component fmt rustfmt
    component clippy clippy
    ;;
nextest)
    if ! cargo nextest --version >/dev/null 2>&1; then
        echo "Installing cargo-nextest, which is missing."
        # This release builds with the oldest Rust that Liana does. It only starts processes, so it need not be optimized.
        cargo install --quiet --locked --debug cargo-nextest@0.9.114 || fail "cannot install cargo-nextest; see https://nexte.st"
    fi
    ;;
venv)
    python3 -c 'import ensurepip, venv' 2>/dev/null || install "Python with venv" python3-venv python3 python
    ;;
node)
    has npm || install "Node.js with npm" npm npm node
    [ "$(node -p 'parseInt(process.versions.node)')" -ge 20 ] || fail "the TypeScript client needs Node.js 20"
    ;;
go)
    has go || install Go golang-go golang go
    ;;
java)
    has javac || install "a Java 17 development kit" default-jdk-headless java-latest-openjdk-devel openjdk
    has mvn || install Maven maven maven maven
    ;;
browser)
    [ -n "${CHROMIUM:-}" ] || has chromium || has chromium-browser || install Chromium chromium chromium chromium
    ;;
disk)
    has fio || install "fio (to measure the disk)" fio fio fio
    ;;
http)
    has wrk || install "wrk (to send HTTP requests)" wrk wrk wrk
    has curl || install curl curl curl curl
    ;;
fleet)
    has ss || install iproute2 iproute2 iproute iproute2mac
    ;;
stalls)
    has curl || install curl curl curl curl
    ;;
compare)
    has redis-server || install Redis redis-server redis redis
    "$0" postgres
    ;;
postgres)
    has initdb || compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null ||
        install PostgreSQL postgresql postgresql-server postgresql
    ;;
s3)
    for server in seaweedfs:weed:seaweedfs minio:minio:minio-server; do
        IFS=: read -r name program package <<<"$server"
        folder=$HOME/.cache/liana/$name
        if ! has "$program" && [ ! -x "$folder/bin/$program" ]; then
            echo "Installing $package in $folder."
            conda=$(command -v micromamba || command -v conda) || fail "$program is missing; put it on the PATH, or install micromamba"
            "$conda" create --yes --quiet --prefix "$folder" --override-channels --channel conda-forge "$package" >/dev/null
        fi
    done
    ;;
defects)
    has ip || install iproute2 iproute2 iproute iproute2mac
    has redis-cli || install redis-cli redis-tools redis redis
    "$0" postgres
    "$0" node
    "$0" go
    ;;
deb)
    has dpkg-shlibdeps || install "Debian's packaging tools" dpkg-dev dpkg-dev dpkg
    ;;
image)
    has mmdebstrap || install "mmdebstrap (for the image's base)" mmdebstrap mmdebstrap mmdebstrap
    has buildah || install Buildah buildah buildah buildah
    ;;
containers)
    has podman || install Podman podman podman podman
    [ -x /usr/lib/podman/aardvark-dns ] || [ -x /usr/libexec/podman/aardvark-dns ] ||
        install "Podman's name server" aardvark-dns aardvark-dns podman
    has runc || install runc runc runc runc
    has curl || install curl curl curl curl
    has ip || install iproute2 iproute2 iproute iproute2mac
    has iptables || install iptables iptables iptables iptables
    ;;
shells)
    has zsh || install zsh zsh zsh zsh
    has fish || install fish fish fish fish
    ;;
*)
    fail "usage: $0 build|demo|test|nextest|venv|node|go|java|browser|disk|http|fleet|stalls|compare|postgres|s3|defects|deb|image|containers|shells"
    ;;
esac
