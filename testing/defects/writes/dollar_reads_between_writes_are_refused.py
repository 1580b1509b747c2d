"""A pipeline alternates a write and an `XREAD` from `$`, with no fault. If each such read stops the connection until the write before it
is answered, most of the writes miss their deadlines. The same pipeline with reads from `0` is the control."""

from common import *

ports = cluster("a,b,c", 100, 3)
c = C(ports["b"], timeout=120)
id = ids_on(c, lambda shard, home, primary: home == b"a", 1)[0]
stream = f"changes:{c('LOCATE', id)[0]}"
WRITE = ("OBJ.PUT", id, "t", "x")
ok(c, *WRITE)


def writes_between_reads_from(position):
    return codes(pipeline(c, [WRITE, ("XREAD", "COUNT", 1, "STREAMS", stream, position)] * 100)[0::2])


assert (control := writes_between_reads_from(0)) == {"ok": 100}, f"the control failed: {control}"
got = writes_between_reads_from("$")
verdict(got != {"ok": 100}, f"the writes got {got}")
