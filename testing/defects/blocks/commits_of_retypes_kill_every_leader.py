"""Isolated blocks of retypes take every replica of their shard past its memory, and again at each restart.

24 clients each send one, which retypes a link of 64 KiB 998 times and adds a link on another shard. That
shard's primary is paused for a second, so their commits return together. CONTROL=1 sends the same blocks
without ISOLATED.
"""

import threading

from harness import enc, fault, os
from retypes import BLOCKS, execute, judge, queue, retypes, start

ids = start()
other, flag = ids["b"][-1], [] if os.environ.get("CONTROL") else ["ISOLATED"]
clients = [
    queue(retypes(owner) + enc("LINK.ADD", other, "archive", owner, *flag), 999)
    for owner in ids["a"][:BLOCKS]
]
fault("pause", "b-leader-1")
threading.Timer(1, fault, ("resume", "b-leader-1")).start()
execute(clients)
judge(clients, other, 15)
