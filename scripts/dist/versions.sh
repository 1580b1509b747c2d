#!/usr/bin/env bash
# Checks that every package has the workspace's version, and that a release's tag, if one is given, names it too.
source "$(dirname "$0")/common.sh"

expect() { grep -qF -- "$2" "$1" || fail "$1 must have the version of Cargo.toml, as in: $2"; }

expect clients/python/pyproject.toml "version = \"$version\""
expect clients/typescript/package.json "\"version\": \"$version\""
expect deploy/compose/compose.yaml "localhost/liana:$version}"
expect deploy/helm/liana/Chart.yaml "version: $version"
expect deploy/helm/liana/Chart.yaml "appVersion: \"$version\""
[ "${1:-v$version}" = "v$version" ] || fail "the tag is $1, but the version is $version"
