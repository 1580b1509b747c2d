"""A plain block writes two links of one list, behind a block that another shard decides.

Isolated blocks keep locking the second link. No read may show one link of the plain block without the other.
"""

import threading
import time

from cluster import C, healthy, ids_by_shard, pipeline, start, verdict

start("--shards", 3, rtt=100)
healthy()
c = C()
c("LINK.DEFINE", "saw")
near, far, other = (id for id, _ in sorted(ids_by_shard(c).values(), key=lambda pair: pair[1]))
end, lists = time.time() + 20, []


def block(*writes):
    return [("MULTI",), *writes, ("EXEC",)]


def add(id2, data):
    return "LINK.ADD", near, "saw", id2, "DATA", data


def lock():
    c = C()
    while time.time() < end:
        check = "LINK.CHECK", near, "saw", 2, "EXISTS"
        pipeline(c, block(check, ("OBJ.PUT", other, "note", "", "ISOLATED"), ("OBJ.PUT", far, "note", "")))
        time.sleep(0.1)


def read():
    c = C()
    while time.time() < end:
        lists.append({link[2] for link in c("LINK.GET", near, "saw", 1, 2, "SESSION", "")[2]})
        time.sleep(0.01)


threads = [threading.Thread(target=work) for work in (lock, read)]
for thread in threads:
    thread.start()
number = 0
while time.time() < end:
    number += 1
    time.sleep(number % 7 * 0.03)
    earlier = block(("LINK.ADD", far, "saw", 1), add(3, ""))
    pipeline(c, earlier + block(add(1, number), add(2, number), add(3, "")))
for thread in threads:
    thread.join()
assert len({data for found in lists for data in found}) > 5, "too few blocks were made"
halves = sum(len(found) > 1 for found in lists)
verdict(halves > 0, f"{halves} of {len(lists)} reads saw half of a block on one shard")
