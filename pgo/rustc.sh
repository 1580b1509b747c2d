#!/bin/sh
# Cargo runs the compiler through this script, which adds the recorded profile. README.md in this folder explains why.
folder=${0%/*}
case " $* " in
*" debug-assertions=on "*) exec "$@" ;;
*" opt-level=3 "*" metadata="*) ;;
*) exec "$@" ;;
esac

if [ -n "${LIANA_PGO_RECORD:-}" ]; then
    set -- "$@" "-Cprofile-generate=$LIANA_PGO_RECORD/counts"
elif "$1" -vV | cmp -s - "$folder/compiler.txt"; then
    # Every function that has changed since the recording would get a warning.
    set -- "$@" "-Cprofile-use=$folder/liana.profdata" -Cllvm-args=-no-pgo-warn-mismatch
else
    exec "$@"
fi

# The metadata is part of every function's name, by which the compiler finds its counts. Cargo's is a hash of all of the
# crate's dependencies, so one new dependency would rename everything above it. It need only tell apart the crates of one
# program, which can hold two versions of a library but not of Liana.
case $CARGO_PKG_NAME in
liana*) pinned=$CARGO_PKG_NAME ;;
*) pinned=$CARGO_PKG_NAME@$CARGO_PKG_VERSION ;;
esac
for argument; do
    shift
    case $argument in metadata=*) argument=metadata=$pinned ;; esac
    set -- "$@" "$argument"
done
exec "$@"
