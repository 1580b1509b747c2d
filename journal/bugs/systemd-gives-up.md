# The systemd unit gave up on a node after five seconds

- **How it showed.** A node whose address or host name is not there yet exits at once, and would stay down after the fault had healed (`systemd_gives_up_on_node_after_five_seconds.py`, which imitates systemd's rule).
- **Cause.** The unit kept systemd's default of five starts in ten seconds.
- **Fix.** `StartLimitIntervalSec=0`.
- **Test.** `systemd_never_gives_up_on_a_node_whose_address_is_not_up_yet` reads the unit. No test runs systemd itself through this.
- **Cost.** A node with a wrong setting is started every second until someone stops it.

**Review.** A reviewer started a leader and a follower with a name that does not resolve, a port in use and a missing cluster file. Each exited with 1, which `Restart=on-failure` needs, and the same folders then served. `systemd-analyze verify` accepts the unit, but systemd itself was not run.
