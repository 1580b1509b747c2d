#!/bin/sh
# Cargo runs the compiler through this script, which adds the recorded profile. README.md in this folder explains why.
folder=${0%/*}
case " $* " in
*" opt-level=3 "*" metadata="*) ;;
*) exec "$@" ;;
esac

# Cargo derives this from the compiler's version and the crate's dependencies, features and settings. It is part of every
# function's name, so a profile is of no use to a crate with another one, and an older compiler could not even read it.
arguments=$*
metadata=${arguments##* metadata=}
metadata=${metadata%% *}

if [ -n "${LIANA_PGO_RECORD:-}" ]; then
    echo "$metadata $CARGO_CRATE_NAME" >>"$LIANA_PGO_RECORD/crates.txt"
    exec "$@" "-Cprofile-generate=$LIANA_PGO_RECORD/counts"
elif grep -qs "^$metadata " "$folder/crates.txt"; then
    # Every function that has changed since the recording would get a warning.
    exec "$@" "-Cprofile-use=$folder/liana.profdata" -Cllvm-args=-no-pgo-warn-mismatch
fi
exec "$@"
