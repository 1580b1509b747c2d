"""These commands are within every limit that the design's contract names, and get ERR."""

from harness import C, Err, enc, serve, verdict

serve()
c = C()
assert c("LINK.DEFINE", "photo") == "OK"
for first in range(0, 1100, 20):
    c.many(enc("LINK.ADD", 1, "photo", id2, "DATA", "x" * 65536) for id2 in range(first, first + 20))
c("OBJ.PUT", 2, "user", "{}")
assert c("LINK.COUNT", 1, "photo")[1] == 1100, "set-up: some links are missing"
replies = {
    "a range of 69 MiB": c("LINK.RANGE", 1, "photo", 0, 1100),
    "a patch that is 65 deep": c("OBJ.MERGE", 2, '{"a":' * 65 + "1" + "}" * 65),
    "a replacement of 4.1 MiB": c(
        "LINK.REPLACE", 3, "photo", 66, *[word for id2 in range(66) for word in (id2, 0, "x" * 65536)]
    ),
}
refused = [name for name, reply in replies.items() if isinstance(reply, Err)]
verdict(refused, f"refused: {refused}")
