#!/usr/bin/env bash
# In five regions: purges a person with a million followers while renders go on, and compares those renders with others
# just before. In one more round, the leader that drives the purge is killed twice.
#
#   LINKS     how many people follow the person                    1,000,000
#   PERCENT   the renders' rate, as a share of the highest rate    50
#   ROUNDS    without a failover                                   3
. "$(dirname "$0")/../lib/measure.sh"
links=${LINKS:-1000000} percent=${PERCENT:-50}
# Between these regions, a purge deletes about 5,000 links a second. The renders also cover the compactions after it.
length=$((links / 4500 + 1))

ask() {
    python3 - "$port" "$@" <<'END'
import socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.sendall(" ".join(sys.argv[2:]).encode() + b"\r\n")
print(*[line.lstrip(":") for line in connection.recv(4096).decode().split() if line[0] not in "*$"])
END
}

add_person() {
    person=$((10 ** 12 + $1))
    seq $((2 * 10 ** 12 + 1)) $((2 * 10 ** 12 + links)) | sed "s/\$/,$person/" |
        "$liana" import --connect "127.0.0.1:$port" --links admires --inverse admired-by --format csv --no-header - >/dev/null 2>&1
    # The import's compactions are no part of the measurement.
    offer "$percent" 15 >/dev/null
}

renders() {
    offer "$percent" "$2" --warm-up 2 | awk -v when="$1" '$1 == "all" { print when ": " $2 " renders/s, " $3 " on time, p99 " $6 " ms" }'
}

links_left() {
    ask LINK.COUNT "$person" admired-by FRESH | awk '{ print $2 }'
}

purge() {
    local began=$SECONDS
    ask OBJ.PURGE "$person" >/dev/null
    until [ "$(links_left)" = 0 ]; do sleep 1; done
    echo "The purge of $links links took $((SECONDS - began)) s."
}

start_and_load
find_peak
for round in $(seq "${ROUNDS:-3}"); do
    add_person "$round"
    renders "Before the purge" $((length / 2))
    renders "During the purge" "$length" &
    purge
    wait $!
done

add_person 0
purge &
for _ in 1 2; do
    sleep $((length / 5))
    "$liana" status --connect "127.0.0.1:$port" | grep -A1 'UNFINISHED PURGES' || true
    primary=$(ask LOCATE "$person" | awk '{ print $3 }')
    echo "Killing $primary for 10 s."
    fault kill "$primary" && sleep 10 && fault start "$primary"
done
wait $!
"$liana" check --connect "127.0.0.1:$port"
