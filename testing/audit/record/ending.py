"""What is recorded once the load has stopped: the whole feed, every item, and the restored backups."""

import json
import shutil
import time

from .clients import FANS, HOT_IDS, HOT_TYPES, read_item
from .cluster import serving
from .recorder import Recorder, failed


def events(cluster, clients, kind):
    for path in sorted((cluster.folder / "history").glob(f"{clients}*.jsonl")):
        yield from (event for event in map(json.loads, path.open()) if event["event"] == kind)


def reads_of_all_items(cluster):
    items = {(id, type) for id in HOT_IDS for type in [None, *HOT_TYPES]}
    items |= {(fan, "a_followed_by") for fan in FANS}
    for event in events(cluster, "[A-Z]", "write"):
        for name, *words in event["commands"]:
            if name == "OBJ.PUT":
                items.add((words[0], None))
            elif name == "LINK.ADD" and words[1] == "a_follows":
                items.add((words[0], "a_follows"))
    return [read_item(*item) for item in items]


def read_all(recorder, event, follower, reads, **fields):
    for first in range(0, len(reads), 500):
        recorder.call(event, follower, reads[first : first + 500], **fields)


def read_whole_feed(cluster, recorder):
    for stream in cluster.streams:
        position = "0"
        while reply := recorder.call(
            "whole feed", cluster.followers[-1], [["XREAD", "STREAMS", stream, position]]
        ):
            if failed(reply):
                raise RuntimeError(f"{stream} cannot be read after {position}: {reply}")
            position = reply[0][1][-1][0]


def read_end_state(cluster, recorder):
    # Purges may still be running, and promise 4 gives the followers five seconds.
    time.sleep(6)
    for follower in cluster.followers:
        recorder.disconnect(follower)
    read_whole_feed(cluster, recorder)
    reads = reads_of_all_items(cluster)
    for event in events(cluster, "Migration", "tables"):
        reads += [read_item(id1, "pg_pair" if id2 else None) for id1, id2, _ in event["rows"]]
    for follower in cluster.followers:
        read_all(recorder, "end state", follower, reads)


def restore_backups(cluster, most=5):
    """Restores backups into standalone servers, and reads every item there."""
    names = [event["name"] for event in events(cluster, "*BackupTaker", "backup") if event["status"] == 0]
    reads, port, data = reads_of_all_items(cluster), cluster.port + 280, cluster.folder / "restored"
    ports = ["--port", port, "--http-port", port + 1, "--cluster-port", port + 2, "--peer-port", port + 3]
    command = [cluster.program, "serve", "--data", data, "--memory", "128MiB", "--threads", 1, *ports]
    token = next(events(cluster, "TokenHolder", "read"))["commands"][0][-1]
    for name in names[:: -(len(names) // -most) or 1]:
        with serving(command, cluster.folder / "restored.log"):
            backup = cluster.folder / "backups" / name
            cluster.run("restore", "--connect", f"127.0.0.1:{port}", backup).check_returncode()
            recorder = Recorder(cluster.folder / "history", "restored", {"restored": port})
            read_all(recorder, "restored", "restored", reads, name=name)
            recorder.call("forgery", "restored", [[*reads[0], "SESSION", token]])
        shutil.rmtree(data)
