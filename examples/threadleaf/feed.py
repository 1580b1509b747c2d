"""Threadleaf's use of the graph: what it stores, and how it reads a feed.

person --follows--> person --posted--> post --comments--> comment
person --likes--> post
person --commented--> comment
person --blocks--> person
post --viewed--> post, whose time counts the views
person --notified--> notification

Objects hold JSON: a person has a `name`, a post has an `author` and a `text`, and a comment has a `text`.
"""

import json
from contextlib import suppress
from typing import Any

from liana import Block, Client, Conflict, Object, Session, query

FOLLOWED = 100
POSTS = 6
COMMENTS = 2

Json = dict[str, Any]


def define_links(graph: Client) -> None:
    graph.define_link("follows", inverse="followed_by")
    graph.define_link("likes", inverse="liked_by")
    graph.define_link("posted")
    graph.define_link("commented")
    graph.define_link("blocks", inverse="blocked_by")
    graph.define_link("viewed")
    graph.define_link("notified")
    # With this inverse, purging a comment also takes it out of its post's list.
    graph.define_link("comments", inverse="comment_on")


def render(session: Session, me: int) -> Json:
    """Reads a whole page in four round trips, however many posts it has."""
    viewer, follows, blocked = session.read(
        query.obj(me), query.newest(me, "follows", FOLLOWED), query.newest(me, "blocks", 1)
    )

    authors = list({me, *(link.id2 for link in follows.links)})
    timelines = session.read(*(query.newest(author, "posted", POSTS) for author in authors))
    posts = {
        link.id2: (link.time, author)
        for author, timeline in zip(authors, timelines, strict=True)
        for link in timeline.links
    }
    newest = sorted(posts, key=lambda post: (posts[post], post), reverse=True)[:POSTS]

    details = read_rows(
        session,
        [
            [
                query.obj(post),
                query.obj(posts[post][1]),
                query.count(post, "liked_by"),
                # The viewer's own list is short, where a famous post's is long and busy.
                query.link(me, "likes", post),
                query.link(post, "viewed", post),
                query.newest(post, "comments", COMMENTS),
            ]
            for post in newest
        ],
    )

    # A comment's link carries its author, so that both come in the same round.
    links = [link for *_, comments in details for link in comments.links]
    comment_rows = read_rows(session, [[query.obj(link.id2), query.obj(int(link.data))] for link in links])
    shown = {
        link.id2: summary(link.id2, *row) for link, row in zip(links, comment_rows, strict=True) if row[0]
    }

    # A link can arrive a moment before its object, or outlive a purged one. The page leaves such links out.
    return {
        "deleted": viewer is None,
        "name": field(viewer, "name") or f"Person {me}",
        "lastBlocked": str(blocked.links[0].id2) if blocked.links else None,
        "posts": [
            summary(post, body, author)
            | {
                "time": posts[post][0],
                "likes": likes.count,
                "liked": mine is not None,
                "views": views.time if views else 0,
                "authorId": str(posts[post][1]),
                "isMine": posts[post][1] == me,
                "commentCount": comments.count,
                "comments": [shown[link.id2] for link in reversed(comments.links) if link.id2 in shown],
            }
            for post, (body, author, likes, mine, views, comments) in zip(newest, details, strict=True)
            if body
        ],
    }


def publish(session: Session, me: int, text: str, time: int | None = None) -> int:
    """Saves the post and its link in one block, so that no failure can leave one without the other."""
    post = session.new_id()
    block = session.block()
    block.put_object(post, "post", json.dumps({"author": str(me), "text": text}))
    block.add_link(me, "posted", post, time=time)
    block.commit()
    return post


def comment(session: Session, me: int, post: int, text: str) -> None:
    comment = session.new_id(near=post)
    block = _unless_blocked(session, me, post)
    block.put_object(comment, "comment", json.dumps({"text": text}))
    block.add_link(post, "comments", comment, data=str(me))
    block.add_link(me, "commented", comment)
    block.commit()


def like(session: Session, me: int, post: int, liked: bool = True) -> None:
    if liked:
        block = _unless_blocked(session, me, post)
        # A second tap keeps the first one's time.
        block.add_link(me, "likes", post, if_absent=True)
        block.commit()
    else:
        session.delete_link(me, "likes", post)


def follow(session: Session, me: int, other: int) -> None:
    """Does nothing if either has blocked the other, even at this very moment in another region."""
    block = session.block()
    block.check_link(me, "blocked_by", other, exists=False)
    block.check_link(me, "blocks", other, exists=False)
    block.add_link(me, "follows", other, if_absent=True)
    with suppress(Conflict):
        block.commit()


def block_person(session: Session, me: int, other: int) -> None:
    block = session.block()
    block.add_link(me, "blocks", other)
    block.delete_link(me, "follows", other)
    block.delete_link(other, "follows", me)
    block.commit()


def unblock_and_follow(session: Session, me: int, other: int) -> None:
    session.delete_link(me, "blocks", other)
    follow(session, me, other)


def count_views(session: Session, posts: list[int]) -> None:
    """A view that fails is not worth an error."""
    batch = session.batch()
    for post in posts:
        batch.increment_link(post, "viewed", post)
    batch.send()


def _unless_blocked(session: Session, me: int, post: int) -> Block:
    """Starts a block of writes that raises Conflict if the post's author has blocked me."""
    block = session.block()
    if author := field(session.get(query.obj(post)), "author"):
        block.check_link(me, "blocked_by", int(author), exists=False)
    return block


def read_rows(session: Session, rows: list[list[query.Query[Any]]]) -> list[list[Any]]:
    """Reads all the rows as one batch, and returns the answers in the same rows."""
    answers = iter(session.read(*(item for row in rows for item in row)))
    return [[next(answers) for _ in row] for row in rows]


def summary(id: int, body: Object | None, author: Object | None) -> Json:
    # As a JSON number, a 63-bit id would be rounded by the browser.
    return {"id": str(id), "author": field(author, "name") or "Someone", "text": field(body, "text") or "…"}


def field(found: Object | None, name: str) -> Any:
    """Returns None if the object is missing, or if imported data lacks the field."""
    try:
        return json.loads(found.data)[name] if found else None
    except (ValueError, KeyError, TypeError):
        return None
