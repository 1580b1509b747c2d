#!/usr/bin/env bash
# Builds the named parts of a release, by default all of them, into target/dist. docs/operate/install.md describes each part.
source "$(dirname "$0")/common.sh"

base_image=localhost/liana-base:$version
image=localhost/liana:$version

# stage PREFIX installs the program, its completions and its licences under a prefix such as /usr.
stage() {
    local share=$1/share
    install -D --strip "$liana" "$1/bin/liana"
    mkdir -p "$share"/{bash-completion/completions,zsh/site-functions,fish/vendor_completions.d}
    "$liana" completions bash >"$share/bash-completion/completions/liana"
    "$liana" completions zsh >"$share/zsh/site-functions/_liana"
    "$liana" completions fish >"$share/fish/vendor_completions.d/liana.fish"
    install -D -m 644 -t "$share/doc/liana-server" LICENSE
    scripts/dist/licenses.py >"$share/doc/liana-server/THIRD-PARTY-LICENSES"
    install -D -m 644 -t "$share/liana" deploy/{,backup-}alerts.yml deploy/grafana/liana.json
}

build_archive() {
    local name=liana-$version-linux-$(uname -m)
    stage "$scratch/$name"
    install -D -m 644 -t "$scratch/$name/lib/systemd/system" deploy/liana{,-backup}@.service
    install -D -m 644 deploy/liana.sysusers "$scratch/$name/lib/sysusers.d/liana.conf"
    install -D -m 644 deploy/liana.tmpfiles "$scratch/$name/lib/tmpfiles.d/liana.conf"
    pack "$dist/$name.tar.gz" "$scratch" "$name"
}

# Prints the Debian packages of the shared libraries that a binary needs. The tool insists on a file debian/control.
library_packages() {
    install -D /dev/null "$scratch/source/debian/control"
    (cd "$scratch/source" && dpkg-shlibdeps -O "$1") | sed 's/^shlibs:Depends=//'
}

# Buildah gets a store of its own, so that the build leaves the user's images alone.
buildah() { command buildah --root "$scratch/images" --runroot "$scratch/run" --storage-driver vfs --log-level error "$@"; }

build_deb() {
    scripts/install.sh deb
    local root=$scratch/deb libraries
    local documents=$root/usr/share/doc/liana-server
    stage "$root/usr"
    mv "$root"/usr/share/zsh/{site-functions,vendor-completions}
    install -D -m 644 -t "$root/lib/systemd/system" deploy/liana{,-backup}@.service
    install -D -m 644 deploy/liana.tmpfiles "$root/usr/lib/tmpfiles.d/liana.conf"
    install -d "$root/etc/liana"
    rm "$documents/LICENSE"
    install -m 644 deploy/debian/copyright "$documents"
    gzip -9n <CHANGELOG.md >"$documents/changelog.gz"
    install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
    libraries=$(library_packages "$root/usr/bin/liana")
    # A tilde sorts 1.0.0~rc.1 before 1.0.0.
    sed -e "s/@VERSION@/${version/-/\~}/" -e "s/@ARCHITECTURE@/$(dpkg --print-architecture)/" \
        -e "s/@LIBRARIES@/$libraries/" -e "s/@SIZE@/$(du -sk --apparent-size "$root" | cut -f 1)/" \
        deploy/debian/control >"$root/DEBIAN/control"
    dpkg-deb --root-owner-group -Zxz --build "$root" "$dist" >/dev/null
}

# The image's base is made from Debian's packages, so that the build needs no container registry. It is this machine's
# release of Debian, because the binary was linked against that release's C library.
build_image() {
    scripts/install.sh image
    local suite container
    suite=${DEBIAN_SUITE:-$(. /etc/os-release && [ "$ID" = debian ] && echo "$VERSION_CODENAME")} ||
        fail "this is not Debian; set DEBIAN_SUITE to a release of Debian whose C library is no older than this machine's"
    mmdebstrap --quiet --variant=essential --include=libstdc++6,passwd,ca-certificates \
        --dpkgopt='path-exclude=/usr/share/'{man,info,locale,doc}'/*' --dpkgopt='path-include=/usr/share/doc/*/copyright' \
        --customize-hook='rm "$1/etc/hostname" "$1/etc/resolv.conf"' "$suite" "$scratch/base.tar"
    container=$(buildah from scratch)
    buildah add --quiet "$container" "$scratch/base.tar" / >/dev/null
    buildah commit --quiet --rm "$container" "$base_image" >/dev/null

    stage "$scratch/program"
    buildah build --quiet --pull-never --isolation chroot --file deploy/Containerfile --tag "$image" \
        --build-arg "BASE=$base_image" --build-context "program=$scratch/program" \
        --label "org.opencontainers.image.version=$version" deploy >/dev/null
    buildah push --quiet "$image" "docker-archive:$scratch/image.tar:$image"
    gzip -n <"$scratch/image.tar" >"$dist/liana-$version-image-$(uname -m).tar.gz"
    buildah rmi --all >/dev/null
}

# Two of the packages are built from copies, which get the licence and hold no output of an earlier build.
build_clients() {
    source scripts/lib/venv.sh
    use_venv dist-venv scripts/dist/requirements.txt
    mkdir "$scratch/python"
    cp -r LICENSE clients/python/{README.md,pyproject.toml,src} "$scratch/python"
    "$venv/bin/python" -m build --outdir "$dist" "$scratch/python" &>"$scratch/log" || fail "$(cat "$scratch/log")"

    scripts/install.sh node
    mkdir "$scratch/npm"
    cp -r LICENSE clients/typescript/{.npmrc,README.md,*.json,src} "$scratch/npm"
    (cd "$scratch/npm" && npm ci --silent && npm pack --silent --pack-destination "$dist" >/dev/null)

    cargo package --quiet --locked --allow-dirty --no-verify --package liana-client --target-dir "$scratch/cargo"
    cp "$scratch"/cargo/package/*.crate "$dist"
}

# The compose file's archive keeps the layout of deploy/, because the compose file mounts the files beside its folder.
build_deploy() {
    mkdir "$scratch/liana-compose"
    cp -r deploy/{compose,grafana,alerts.yml} "$scratch/liana-compose"
    pack "$dist/liana-$version-compose.tar.gz" "$scratch" liana-compose
    pack "$dist/liana-$version-chart.tgz" deploy/helm liana
}

scripts/dist/versions.sh
if [ $# = 0 ]; then
    rm -f "$dist"/*
    set -- archive deb image clients deploy
fi
for part; do
    declare -F "build_$part" >/dev/null || fail "usage: $0 [archive|deb|image|clients|deploy]..."
    echo "Building the $part."
    "build_$part"
done
(cd "$dist" && sha256sum liana* >SHA256SUMS && du -h "$dist"/*)
