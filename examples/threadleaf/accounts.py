"""Creates accounts, and deletes them for good."""

import json
from collections.abc import Iterable

from liana import LianaError, Session, query

# Every type of list that a person has.
PERSON_LISTS = ["follows", "followed_by", "likes", "posted", "commented", "blocks", "blocked_by", "notified"]
SUGGESTED_FOLLOWS = 20


def sign_up(session: Session, name: str, inviter: int) -> int:
    """Creates a person who follows the inviter and whom the inviter follows, in one block."""
    me = session.new_id()
    found, suggested = session.read(query.obj(inviter), query.newest(inviter, "follows", SUGGESTED_FOLLOWS))

    block = session.block()
    block.put_object(me, "person", json.dumps({"name": name}))
    if found:
        block.add_link(inviter, "follows", me)
        for other in [inviter, *(link.id2 for link in suggested.links)]:
            block.add_link(me, "follows", other)
    block.commit()
    return me


def delete(session: Session, me: int) -> None:
    """Purges a person, their posts and comments, and the comments on their posts.

    A purge deletes one object and its links, in both directions. It does not delete the objects at the other
    ends, since only the app knows which of them belong to the person. Each object is purged before the list
    that leads to it, so if this function fails halfway, calling it again finishes the job.
    """
    posts = _listed_ids(session, me, "posted")
    replies = [reply for post in posts for reply in _listed_ids(session, post, "comments")]
    _purge_all(session, {*replies, *_listed_ids(session, me, "commented")})
    _purge_all(session, posts)
    session.purge_object(me)


def links_left(session: Session, me: int) -> int:
    """Counts the links of a deleted person that the purge has not reached yet."""
    return sum(found.count for found in session.read(*(query.count(me, type) for type in PERSON_LISTS)))


def _listed_ids(session: Session, id1: int, type: str) -> list[int]:
    # A cached list could lack something that was written a moment ago in another region.
    return [link.id2 for link in session.links(id1, type, fresh=True)]


def _purge_all(session: Session, ids: Iterable[int]) -> None:
    batch = session.batch()
    for id in ids:
        batch.purge_object(id)
    for result in batch.send():
        if isinstance(result, LianaError):
            raise result
