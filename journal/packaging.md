# Packages, the compose file and the Helm chart

There was nothing to install. A first user had to compile RocksDB, the container file had never been run, and systemd had never run the unit.
Packaging is mostly routine, but the usual conventions are unsafe for Liana in two places: they start a cluster by themselves, and they restart nodes by themselves.

## Who may bootstrap

`liana bootstrap` refuses if any node has a history. That does not protect a cluster whose disks are all gone and whose followers have restarted, since nothing there shows a history.
Promise 9 then rests on the fact that only a person runs the command. Any automation that runs it at each start takes that away.

| Option | Verdict |
|---|---|
| Run it at every start, and ignore the refusal | Rejected. We tried it in the compose file: after the nodes' volumes were deleted, the cluster came back empty, with its old passwords, and `liana status` called it healthy. The compose test fails on that variant. |
| A Helm `post-install` hook, perhaps behind a value | Rejected. The hook runs again after a reinstallation, GitOps tools run it at every sync, and the value stays in the repository. With a release in each region, no one release can own the step. |
| A marker that says "bootstrapped" | Rejected. Losing the marker together with the disks is the very case that matters. |
| A marker that says "new", written together with the cluster's id | **Chosen for the compose file.** Losing it is harmless. If every volume is lost, the next cluster has another id, CA and passwords, so no old client takes it for the old one. |
| The operator runs one command | **Chosen for the chart and the Debian package**, where `liana init` runs on another machine. |

The compose file removes its marker *before* the attempt. If it did so afterwards, a crash between the two steps would leave a marker beside a serving cluster. The price is that an interrupted first start needs the command by hand.

## One StatefulSet for each node

Our first design was the usual one, a StatefulSet for each region and role. It failed on paper in three ways.

- A StatefulSet numbers its pods without gaps, and Liana never reuses a name. After removing leader 3, the next leader could be neither 3 nor 4.
- Its pods mount the same Secret. `subPathExpr` can pick one file, but such a mount never sees an update, so keys could not rotate.
- Each StatefulSet rolls on its own. With one leader in each region, `helm upgrade` would restart all three voters of every shard at once.

So the chart parses the cluster file, and makes a StatefulSet of one pod for each node, with the update strategy `OnDelete`. The cluster file stays the only list of nodes. The cost is that a rolling restart is the operator's work.
The Debian package restarts nothing either, because unattended upgrades run on many machines at about the same time.

Leaders are ready by `/ready`, so that the disruption budget waits until a restarted voter counts again. Followers are ready by `/serving`, because none passes `/ready` while any region is lost.

## Names

On PyPI `liana` is a bioinformatics package, and on crates.io it is a Bitcoin wallet. `liana-client` was not found on PyPI, npm or crates.io in January 2027, though only publishing shows that a name is free.
Debian 12 has no package with `liana` in its name, and ours is `liana-server` to stay clear of the wallet. The Python module is still `liana`. That clashes with the bioinformatics package in one environment, which we judged too rare to rename every example for.

## The image

`make dist` makes the base with mmdebstrap, and passes it and the binary to the same Containerfile that builds from source. So the image has one definition, and a release needs no container registry.
The base keeps bash, which the compose file's scripts and `kubectl exec` use. The image has 151 MB, and 48 MB compressed. The default command listens on every address and has no keys, so it refuses to start. `LIANA_INSECURE`
exists because the service containers of some CI systems take variables and no arguments.

## What running it found

- Podman 4.3 cannot load a gzipped image with `--input`, but can from a pipe, so the documents use a pipe.
- A symbolic link to the licence broke the Python source package. The packages are now built from copies.
- Naming a service does not turn on its profile in podman-compose, as it does in Docker Compose.
- The first build script used Buildah's ordinary store, and its clean-up would have deleted the user's own image of the same name.

Under Docker Compose on Podman, `liana bench run --users 2000 --rate 500 --seconds 15` had all 7,611 renders on time and no wrong answer while one leader's container restarted. One of 139 writes was refused with `UNAVAILABLE`.
That shows only that the setup works, since the regions had no delay between them.

No Kubernetes and no Grafana were at hand. The chart's test therefore does the kubelet's work with Podman, from the rendered resources. That catches a wrong flag, path, file mode, port or probe, and nothing about scheduling.
