# A graceful stop lost the receipts that the leader was forwarding

**Who found it.** An independent test of the write path.

**How it showed.** With `survive = "node"`, nine leaders and 60 ms between regions, about 15 graceful stops ended 4 to 25 blocks and pipelined links in `UNKNOWN`. In the simulator, each such write was sent in the last 160 ms before a leader exited.

**Cause.** A leader that has no copy of a shard delivers to it through one that has. A part's receipt follows the delivery's outcome along the same way, a round trip or two later, and is sent only once.
A stopping leader waited for the outcomes that it was forwarding, but not for those receipts. It also forwarded new deliveries until it exited. With `survive = "region"`, watches usually bring a second receipt, which hid this.

**Fix.** A leader that has closed its streams refuses to forward deliveries, as it already refused to relay them. It stays for 1.5 s after the last one that it has forwarded or relayed, as a courier did.

**Test.** The story `no_write_fails_while_the_leaders_that_forward_its_parts_restart`, which failed without the fix.

**Cost.** Under such load, a stop takes about 2 s instead of 1.3.
