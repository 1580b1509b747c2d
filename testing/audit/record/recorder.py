"""Writes one client's events to its own file of JSON lines. All times are of one monotonic clock."""

import json
import time

from .resp import Connection

now = time.monotonic


class Recorder:
    def __init__(self, folder, name, ports):
        self.name, self.ports = name, ports
        self.file = open(folder / f"{name}.jsonl", "a", buffering=1)
        self.connections = {}

    def note(self, event, **fields):
        self.file.write(json.dumps({"event": event, "end": now(), **fields}) + "\n")

    def call(self, event, follower, commands, **fields):
        """Records a pipeline, and returns its last reply. A follower that is down was sent nothing."""
        try:
            if follower not in self.connections:
                self.connections[follower] = Connection(self.ports[follower]), f"{self.name}@{now()}"
        except OSError:
            time.sleep(0.02)
            return {"error": "DOWN"}
        connection, identity = self.connections[follower]
        start = now()
        try:
            replies = connection.send(commands)
        except OSError as error:
            replies = [{"error": "TIMEOUT" if isinstance(error, TimeoutError) else "BROKEN"}] * len(commands)
            self.disconnect(follower)
        fields.update(follower=follower, connection=identity, start=start)
        self.note(event, commands=commands, replies=replies, **fields)
        return replies[-1]

    def disconnect(self, follower):
        if follower in self.connections:
            self.connections.pop(follower)[0].close()


def failed(reply):
    return isinstance(reply, dict)
