"""Turns the change feed into notifications, so that the code that writes need not know about them.

Each person's notifications are a capped list. They begin when the app starts. To miss none across a restart,
save the feed's cursor, as the search index of docs/use/cookbook.md does.
"""

import json
import logging
import threading
import time
from hashlib import sha256
from typing import NamedTuple

from feed import Json, field, read_rows, summary
from liana import Change, Client, LianaError, Session, Trimmed, query

KEPT = 50
SHOWN = 8
RETRY_SECONDS = 1


class Notification(NamedTuple):
    """It holds ids and no names or texts, so a deleted account leaves nothing of itself to show."""

    recipient: int
    actor: int
    action: str
    # The post or comment to quote, or the follower.
    subject: int


class Notifier:
    """Follows the changes of all shards from one region, on a thread of its own."""

    def __init__(self, graph: Client) -> None:
        self._graph = graph
        self._changes = graph.changes()
        threading.Thread(target=self._follow, daemon=True).start()

    def render(self, session: Session, me: int) -> list[Json]:
        """Reads a person's newest notifications in two round trips."""
        links = session.get(query.newest(me, "notified", SHOWN)).links
        newest = [Notification(*json.loads(link.data)) for link in links]
        rows = read_rows(session, [[query.obj(each.subject), query.obj(each.actor)] for each in newest])
        return [
            summary(each.subject, subject, actor)
            | {"id": f"{each.actor}-{each.subject}", "action": each.action, "text": field(subject, "text")}
            for each, (subject, actor) in zip(newest, rows, strict=True)
            if subject and actor
        ]

    def _follow(self) -> None:
        while True:
            try:
                self._follow_until_trimmed()
                self._changes = self._graph.changes()
            except LianaError as error:
                logging.warning("Notifications were interrupted: %s", error)
                time.sleep(RETRY_SECONDS)

    def _follow_until_trimmed(self) -> None:
        try:
            for change in self._changes:
                notification = _notification_of(self._graph.session(), change)
                if notification and notification.actor != notification.recipient:
                    _deliver(self._graph.session(), notification)
        except Trimmed as error:
            logging.warning("Some notifications were skipped: %s", error)


def _deliver(session: Session, notification: Notification) -> None:
    """The id is a hash, so neither a repeated like nor another region's notifier delivers it again."""
    data = json.dumps(notification).encode()
    id = int.from_bytes(sha256(data).digest()[:7])
    session.add_link(notification.recipient, "notified", id, data=data, if_absent=True, keep=KEPT)


def _notification_of(session: Session, change: Change) -> Notification | None:
    # Both sides of a link are in the feed. Only one side of each pair is matched here.
    match change:
        case Change(op="link", type="followed_by", id=person, id2=int(follower)):
            return Notification(person, follower, "followed you", follower)
        case Change(op="link", type="liked_by", id=post, id2=int(fan)):
            return _notify_author(session, post, fan, "liked your post", post)
        case Change(op="link", type="comments", id=post, id2=int(comment), data=bytes(commenter)):
            return _notify_author(session, post, int(commenter), "commented on your post", comment)
    return None


def _notify_author(session: Session, post: int, actor: int, action: str, subject: int) -> Notification | None:
    # A post that is deleted, or that has not reached this region yet, causes no notification.
    author = field(session.get(query.obj(post)), "author")
    if author is None:
        return None
    return Notification(int(author), actor, action, subject)
