"""The package is installed on a Debian machine, which is a container that runs systemd."""

from harness import DIST, documented, eventually, inside, passwords, run

LEADER, FOLLOWER = "liana@local-leader-1", "liana@local-follower-1"


def machine(command):
    return run(inside("debian", f"mkdir -p /root/cluster; cd /root/cluster; {command}"))


def process_of(unit):
    return int(machine(f"systemctl show --value --property MainPID {unit}"))


def test_the_package_installs_runs_a_cluster_under_systemd_and_is_removed():
    # systemd needs the capability to give a unit its read-only view of the file system.
    run(f"podman run -d --name debian --systemd always --cap-add SYS_ADMIN -v {DIST}:/dist:ro localhost/debian")
    eventually(inside("debian", "systemctl is-system-running"))
    machine("apt-get install -y /dist/*.deb")
    assert "liana@" not in machine("systemctl list-units")

    admin = passwords(machine("liana init --survive nothing --leader local=localhost --follower local=localhost"))["admin"]
    for node in ["local-leader-1", "local-follower-1"]:
        machine(f"echo 'LIANA_FLAGS=--memory 256MiB --threads 1' >/etc/liana/{node}.env")
        machine(f"NODE={node}\n" + documented("systemctl enable").replace("sudo ", ""))
    machine("liana bootstrap")
    client = "redis-cli -e -p 7379 --tls --cacert /etc/liana/cluster.keys/ca.pem"
    machine(f"REDISCLI_AUTH={admin} {client} OBJ.PUT 7 post hello")
    assert machine(f"ps -o user= -p {process_of(LEADER)}") == "liana\n"

    # The leader records a change, although it cannot write to /etc.
    machine(f"LIANA_CA=cluster.keys/ca.pem LIANA_PASSWORD={admin} liana reconfigure zone one local-leader-1 --connect localhost:7379")
    eventually(inside("debian", "ls /var/lib/liana-records/local-leader-1/*.latest"))

    # Neither a reload nor an upgrade restarts a node, and a reload makes it accept a new user.
    before = process_of(LEADER), process_of(FOLLOWER)
    reader = machine("liana keys user reader --role read 2>/dev/null").split()[0]
    machine(f"install -m 640 -g liana cluster.keys/users.toml /etc/liana/cluster.keys; systemctl reload {LEADER} {FOLLOWER}")
    read = inside("debian", f"REDISCLI_AUTH={reader} {client} OBJ.GET 7 FRESH")
    eventually(read, "hello")
    machine("apt-get install -y --reinstall /dist/*.deb")
    assert (process_of(LEADER), process_of(FOLLOWER)) == before

    machine(f"kill -KILL {process_of(LEADER)}")
    eventually(read, "hello")

    machine("apt-get purge -y liana-server && ! pgrep -x liana")
    machine(f"apt-get install -y /dist/*.deb; systemctl start {LEADER} {FOLLOWER}")
    eventually(read, "hello")
