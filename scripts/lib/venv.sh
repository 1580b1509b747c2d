# Sourced by scripts that run Python.

# use_venv NAME REQUIREMENTS sets $venv to an environment with those packages, and makes it if need be.
use_venv() {
    venv=${CARGO_TARGET_DIR:-target}/$1
    cmp -s "$2" "$venv/requirements.txt" && return
    scripts/install.sh venv
    echo "Installing the Python packages of $2 into $venv."
    python3 -m venv --clear "$venv"
    "$venv/bin/python" -m pip install --quiet --disable-pip-version-check -r "$2"
    cp "$2" "$venv/requirements.txt"
}
