"""Sends what Lettuce sends, with `autoReconnect`, if its connection breaks after `MULTI` was answered: the
rest of the block, on a new connection. The write is made, although the block's check cannot pass.
"""

from harness import C, Err, serve, verdict

assert serve().ok
first = C()
assert first("MULTI") == "OK"
assert first("OBJ.CHECK", 1, "EXISTS") == "QUEUED"
first.f.close()
first.s.close()

second = C()
second("OBJ.PUT", 2, "post", "x", "ISOLATED", "ONCE", "key")
reply = second("EXEC")
assert isinstance(reply, Err), reply
made = C()("OBJ.GET", 2, "FRESH")
verdict(made is not None, f"EXEC got '{reply}', and the object is {made}")
