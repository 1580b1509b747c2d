# Sourced after compare.sh. It makes and starts a tuned PostgreSQL, on the port $port + 900.

database=$scratch/postgres
PATH=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH

as_owner() {
    if [ "$(id -u)" = 0 ]; then (cd / && runuser -u postgres -- "$@"); else "$@"; fi
}

# start_postgres CORES SYNCHRONOUS_COMMIT
start_postgres() {
    as_owner taskset -c "$1" pg_ctl start --silent -D "$database" -l "$database/log" -o "-c synchronous_commit=$2"
    other_servers+=("$(head -1 "$database/postmaster.pid")")
}

# create_postgres SHARED_BUFFERS_KIB
create_postgres() {
    mkdir "$database"
    [ "$(id -u)" != 0 ] || { chmod 711 "$scratch" && chown postgres "$database"; }
    as_owner initdb --username postgres --auth trust --no-locale --no-sync -D "$database" >/dev/null
    cat >>"$database/postgresql.conf" <<SETTINGS
listen_addresses = '127.0.0.1'
port = $((port + 900))
unix_socket_directories = ''
max_connections = 300
shared_buffers = ${1}kB
maintenance_work_mem = 256MB
max_wal_size = 16GB
checkpoint_timeout = 30min
wal_level = minimal
max_wal_senders = 0
random_page_cost = 1.1
enable_seqscan = off
enable_bitmapscan = off
enable_sort = off
plan_cache_mode = force_generic_plan
jit = off
SETTINGS
}
