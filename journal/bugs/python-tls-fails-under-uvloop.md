# Under uvloop, the asyncio client failed every TLS connection

**Who found it.** An independent test on real processes.

**How it showed.** With uvloop as the event loop, `liana.asyncio` could not reach a cluster that has keys.

**The cause.** To [keep a forked child off its parent's sockets](python-fork-shares-socket.md), the client kept its transports in a weak set. uvloop's transport for TLS allows no weak reference.

**The fix.** The set holds a guard, which refers to the transport and belongs to its protocol.

**The test.** `test_a_transport_need_not_allow_weak_references` uses a stand-in for that transport. `test_security.py` was also run once under uvloop itself.

**The cost.** None.
