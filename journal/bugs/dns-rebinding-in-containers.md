# The container recipe lets a web page read the graph

**How it showed.** A page with a foreign `Host` read the change feed of a container that was published on 127.0.0.1 only
(`container_recipe_allows_dns_rebinding`).

**Cause.** The `Host` header was checked only if the node listened on loopback, and in a container it listens on 0.0.0.0.

**Fix.** A node without keys always checks it. `--http-host` names further hosts.

**Test.** `security::defaults::a_server_without_keys_refuses_foreign_host_names_on_every_address`.

**Cost.** Whoever reaches an `--insecure` node over HTTP by a name that the node does not know must now give that flag.

**Review.** The script held again. With the image's command, the probes and the metrics answered under any host name, and the graph only under `localhost`, an IP address and the name in `LIANA_HTTP_HOST`. The Helm chart was read and not run. Its values now mention `--http-host`.
