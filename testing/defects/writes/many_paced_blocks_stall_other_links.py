"""As paced_ids_stall_other_links.py, with four times its clients. Their committed blocks then wait for five
seconds of the shard's new ids, so the links behind the last ones end in UNKNOWN."""

import threading
import time

from common import C, block, cluster, codes, ok, verdict

SHARDS, SENDERS, HOT = 1024, 64, 7
cluster("a", 0, SHARDS, "--survive", "nothing")
c = C()
ok(c, "LINK.DEFINE", "f", "INVERSE", "fb")


def replies_to_links():
    replies, finished = [], threading.Event()

    def send_blocks(id):
        c = C()
        while not finished.wait(0.5):
            block(c, [("OBJ.PUT", id, "t", "x"), *[("OBJ.NEWID", "NEAR", HOT)] * 999])

    def send_links(id):
        c = C()
        while not finished.wait(0.2):
            replies.append(c("LINK.ADD", id, "f", HOT))

    threads = [
        threading.Thread(target=send, args=(100 + n,))
        for n in range(SENDERS)
        for send in (send_blocks, send_links)
    ]
    [thread.start() for thread in threads]
    time.sleep(8)
    finished.set()
    [thread.join() for thread in threads]
    return codes(replies)


assert "UNKNOWN" not in (control := replies_to_links()), f"the control failed: {control}"
# As `liana restore` does. The ids' clock has run 16 times as fast since 2026.
now = int(time.time() * 1e6)
ok(c, "SHARD.RESERVE", c("LOCATE", HOT)[0], now + 15 * max(0, now - 1_767_225_600_000_000))
got = replies_to_links()
verdict("UNKNOWN" in got, f"the other clients' links got {got}, and in the control {control}")
