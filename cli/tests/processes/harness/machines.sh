# Machines on one network, for a script that runs as root in namespaces of its own. Machine N has the addresses 10.9.0.N and
# fd00::N, and its /etc/hosts is the file hosts-N. The script itself runs on machine 1.
set -euo pipefail
mount -t tmpfs none /run
ip link set lo up
ip link add lan type bridge

join() {
    ip "${@:2}" address add "10.9.0.$1/24" dev lan
    ip "${@:2}" address add "fd00::$1/64" dev lan nodad
    ip "${@:2}" link set lan up
    touch "hosts-$1"
}

join 1
mount --bind hosts-1 /etc/hosts
for machine in 2 3; do
    ip netns add "m$machine"
    ip link add "to$machine" up master lan type veth peer name lan netns "m$machine"
    ip -n "m$machine" link set lo up
    join $machine -n "m$machine"
done

# Runs a command on a machine.
on() {
    ip netns exec "m$1" sh -c 'mount --bind "hosts-$0" /etc/hosts && exec "$@"' "$@"
}

# Prints the reply to a command, with a space between its parts.
ask() {
    { printf '%s\r\nQUIT\r\n' "$2" >&3 && tr -s '\r\n' ' ' <&3; } 3<>"/dev/tcp/$1/7379"
}

eventually() {
    until "$@"; do sleep 0.1; done
}
