#!/usr/bin/env bash
# Installs and runs what `make dist` built. Arguments go to pytest, as in `scripts/test/dist.sh -k compose`.
# The containers get a store and a network namespace of their own, so they use none of this machine's images or ports.
source "$(dirname "$0")/../dist/common.sh"
source scripts/lib/venv.sh
[ "$(id -u)" = 0 ] || fail "these tests run systemd in a container, which needs root"

for purpose in image containers shells go node; do scripts/install.sh $purpose; done
use_venv dist-test-venv scripts/test/dist/requirements.txt
export GOBIN=$target/dist-tools
export PATH=$(realpath "$venv")/bin:$GOBIN:$PATH DIST=$dist VERSION=$version PYTHONDONTWRITEBYTECODE=1
[ -x "$GOBIN/helm" ] || go install helm.sh/helm/v4/cmd/helm@v4.3.2
[ -x "$GOBIN/actionlint" ] || go install github.com/rhysd/actionlint/cmd/actionlint@v1.7.12

export CONTAINERS_STORAGE_CONF=$scratch/storage.conf CONTAINERS_CONF=$scratch/containers.conf
cat >"$CONTAINERS_STORAGE_CONF" <<END
[storage]
driver = "overlay"
graphroot = "$scratch/images"
runroot = "$scratch/run"
[storage.options.overlay]
skip_mount_home = "true"
END
# Podman's default limits may exceed this process's own, and crun refuses a machine with both versions of cgroups.
cat >"$CONTAINERS_CONF" <<END
[containers]
default_ulimits = ["nofile=$(ulimit -Hn):$(ulimit -Hn)", "nproc=4096:4096"]
[network]
network_backend = "netavark"
network_config_dir = "$scratch/networks"
[engine]
runtime = "runc"
cgroup_manager = "cgroupfs"
events_logger = "file"
pull_policy = "never"
tmp_dir = "$scratch/tmp"
END

# One image of Debian is both the machine that the package is installed on, and the compose file's Prometheus.
mmdebstrap --quiet --variant=apt --include=systemd-sysv,dbus,adduser,procps,libstdc++6,prometheus,redis-tools \
    "${DEBIAN_SUITE:-$(. /etc/os-release && echo "$VERSION_CODENAME")}" "$scratch/debian.tar"
podman import --quiet --change 'CMD ["/sbin/init"]' "$scratch/debian.tar" localhost/debian >/dev/null
podman import --quiet --change 'USER nobody' --change 'WORKDIR /prometheus' --change 'CMD ["prometheus", "--config.file=/etc/prometheus/prometheus.yml", "--storage.tsdb.path=/prometheus"]' \
    "$scratch/debian.tar" localhost/prometheus >/dev/null
gunzip <"$dist/liana-$version-image-$(uname -m).tar.gz" | podman load --quiet >/dev/null

# pytest exits with 5 if the arguments select no test of a folder.
run_tests() { "$@" -p no:cacheprovider --basetemp "$scratch/tests" || [ $? = 5 ]; }
run_tests pytest scripts/test/dist/on_this_machine "$@"
run_tests unshare --net sh -c 'ip link set lo up && exec "$@"' - pytest scripts/test/dist/in_containers "$@"
