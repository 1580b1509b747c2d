# Puts Prometheus on the PATH. It is sourced after use_venv.

# Debian's package of Prometheus would start a server at once, so it is only unpacked. Without it, the tests of the
# alerts and of the dashboard are skipped, or fail if CI is set.
tools=$(realpath "$venv")/prometheus
export PATH=$PATH:$tools/usr/bin
if ! command -v prometheus >/dev/null && command -v apt-get >/dev/null; then
    download() { apt-get download -qq prometheus || { apt-get update -qq || true; apt-get download -qq prometheus; }; }
    (mkdir -p "$tools" && cd "$tools" && download && dpkg -x prometheus_*.deb .) || true
fi
