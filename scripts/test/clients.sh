#!/usr/bin/env bash
# Tests the clients, the examples and the tutorial against real clusters. Name suites to run only those.
# PORT moves the ports that they use, which reach to 3,210 above it.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
. scripts/lib/venv.sh

port=${PORT:-14000}

# The suites mostly wait, so three lanes run at once, each with ports and clusters of its own.
if [ $# = 0 ]; then
    use_venv clients scripts/test/requirements.txt
    for purpose in node go browser; do scripts/install.sh $purpose; done
    lanes=()
    for lane in python "typescript cases examples" "go threadleaf tutorial cluster"; do
        (PORT=$((port + 1100 * ${#lanes[@]})) scripts/test/clients.sh $lane 2>&1 | sed -u "s/^/${lane%% *}: /") &
        lanes+=($!)
    done
    status=0
    for lane in "${lanes[@]}"; do wait "$lane" || status=1; done
    exit $status
fi

suites=$*
export LIANA_BIN LIANA_ADDR=127.0.0.1:$port LIANA_PROXY_ADDR=127.0.0.1:$((port + 999)) LIANA_DIR=$scratch/dev
LIANA_BIN=$(realpath "$liana")

need_cluster() {
    [ -n "$server" ] || start_server dev --dir "$LIANA_DIR" --port "$port" --regions virginia,oregon,frankfurt
}

need_proxy() {
    need_cluster
    [ -n "$proxy" ] || start_proxy --connect "$LIANA_ADDR" --port "${LIANA_PROXY_ADDR##*:}"
}

# check_python FOLDER TYPED_SOURCE
check_python() {
    use_venv clients scripts/test/requirements.txt
    "$venv/bin/ruff" format --quiet --no-cache --diff "$1"
    "$venv/bin/ruff" check --quiet --no-cache "$1"
    "$venv/bin/mypy" --strict --cache-dir "$venv/mypy" "$2"
    need_cluster
    "$venv/bin/pytest" -q -p no:cacheprovider "$1"
}

test_python() {
    check_python clients/python clients/python/src
}

test_typescript() {
    scripts/install.sh node
    need_cluster
    (cd clients/typescript && npm ci --ignore-scripts --no-audit --no-fund && npm test)
}

test_go() {
    scripts/install.sh go
    need_proxy
    export CGO_ENABLED=0
    ! gofmt -l clients/go | grep . || { echo "error: run gofmt -w clients/go" >&2 && exit 1; }
    (cd clients/go && go vet ./... && go test -count=1 .)
    (cd examples/go && go test -count=1 . ./proxy)
}

# The cases that every client must pass, and each README's examples. They start servers of their own.
test_cases() {
    local examples
    examples=$(dirname "$LIANA_BIN")/examples
    use_venv clients scripts/test/requirements.txt
    scripts/install.sh node
    scripts/install.sh go
    stop_server
    # `make test` has built these, and another of its steps may hold Cargo's lock for minutes.
    [ -n "${MAKELEVEL:-}" ] && [ -x "$examples/cases" ] ||
        cargo build --quiet --release --workspace --locked --example cases --example readme
    (cd clients/typescript && npm ci --no-audit --no-fund)
    (cd clients/go && CGO_ENABLED=0 go build -o "$scratch/go-driver" ./internal/driver)
    RUST_EXAMPLES=$examples GO_DRIVER=$scratch/go-driver "$venv/bin/pytest" -q -p no:cacheprovider clients/cases
}

# fetch_jars FOLDER
fetch_jars() {
    scripts/install.sh java
    mvn --batch-mode --quiet --file examples/cluster-clients/java dependency:copy-dependencies -DoutputDirectory="$1"
}

# `make test-cluster-clients` runs this, with the other tests that need Java.
test_java() {
    fetch_jars "$scratch/jars"
    need_proxy
    java -cp "$scratch/jars/*" examples/java/ProxyExample.java "$LIANA_PROXY_ADDR" | grep -Fx '"Hello from Java" has 1 author and 50 likes'
}

test_threadleaf() {
    scripts/install.sh browser
    check_python examples/threadleaf examples/threadleaf/app.py
}

# The tutorial starts a cluster of its own, as its reader would.
test_tutorial() {
    use_venv clients scripts/test/requirements.txt
    stop_server
    PORT=$port "$venv/bin/pytest" -q -p no:cacheprovider docs/test_tutorial.py
}

# The documents' examples run one after another on one standalone server.
test_examples() {
    use_venv clients scripts/test/requirements.txt
    scripts/install.sh node
    (cd clients/typescript && npm ci --no-audit --no-fund)
    stop_server
    start_server serve --data "$scratch/examples" --port "$port" --http-port $((port + 1)) --cluster-port $((port + 2))
    PORT=$port "$venv/bin/pytest" -q -p no:cacheprovider docs/test_examples.py docs/test_cookbook.py docs/test_live_changes.py
    stop_server
}

# Stock Redis Cluster clients, each against a cluster of its own. CLIENTS names them; `make test-cluster-clients` has all.
test_cluster() {
    local clients=${CLIENTS:-redis_py ioredis go_redis} here=examples/cluster-clients libraries
    use_venv clients scripts/test/requirements.txt
    libraries=$(realpath "$venv")/cluster-clients
    mkdir -p "$libraries"
    if [[ $clients == *ioredis* ]]; then
        scripts/install.sh node
        (cd $here/node && npm ci --ignore-scripts --no-audit --no-fund)
    fi
    if [[ $clients == *go_redis* ]]; then
        scripts/install.sh go
        (cd examples/go && CGO_ENABLED=0 go build -o "$libraries/go-example" ./cluster)
    fi
    if [[ $clients =~ jedis|lettuce ]]; then
        fetch_jars "$libraries/java"
    fi
    "$venv/bin/ruff" format --quiet --no-cache --diff $here
    "$venv/bin/ruff" check --quiet --no-cache $here
    stop_server
    LIBRARIES=$libraries PORT=$port "$venv/bin/pytest" -v -s -p no:cacheprovider $here -k "${clients// / or } or document"
}

for suite in $suites; do
    declare -F "test_$suite" >/dev/null || { echo "error: there is no suite called $suite" >&2 && exit 2; }
    echo "Testing $suite:"
    began=$SECONDS
    "test_$suite"
    echo "$suite took $((SECONDS - began)) s."
done
