"""Threadleaf's use of the graph: what it stores, and how it reads a feed.

person --follows--> person --posted--> post --comments--> comment
person --likes--> post

Objects hold JSON: a person has a `name`, and a post or a comment a `text`.
"""

import json
from typing import Any

from liana import Client, Object, Session, query

FOLLOWED = 100
POSTS = 6
COMMENTS = 2

Json = dict[str, Any]


def define_links(graph: Client) -> None:
    graph.define_link("follows", inverse="followed_by")
    graph.define_link("likes", inverse="liked_by")
    graph.define_link("posted")
    graph.define_link("comments")


def render(session: Session, me: int) -> Json:
    """Reads a whole page in four round trips, however many posts it has."""
    viewer, follows = session.read(query.obj(me), query.newest(me, "follows", FOLLOWED))

    authors = list({me, *(link.id2 for link in follows.links)})
    timelines = session.read(*(query.newest(author, "posted", POSTS) for author in authors))
    posts = {
        link.id2: (link.time, author)
        for author, timeline in zip(authors, timelines, strict=True)
        for link in timeline.links
    }
    newest = sorted(posts, key=lambda post: (posts[post], post), reverse=True)[:POSTS]

    details = _read_rows(
        session,
        [
            [
                query.obj(post),
                query.obj(posts[post][1]),
                query.count(post, "liked_by"),
                # The viewer's own list is short, where a famous post's is long and busy.
                query.link(me, "likes", post),
                query.newest(post, "comments", COMMENTS),
            ]
            for post in newest
        ],
    )

    # A comment's link carries its author, so that both come in the same round.
    links = [link for *_, comments in details for link in comments.links]
    comment_rows = _read_rows(session, [[query.obj(link.id2), query.obj(int(link.data))] for link in links])
    shown = {link.id2: _summary(link.id2, *row) for link, row in zip(links, comment_rows, strict=True)}

    return {
        "name": _field(viewer, "name") or f"Person {me}",
        "posts": [
            _summary(post, body, author)
            | {
                "time": posts[post][0],
                "likes": likes.count,
                "liked": mine is not None,
                "commentCount": comments.count,
                "comments": [shown[link.id2] for link in reversed(comments.links)],
            }
            for post, (body, author, likes, mine, comments) in zip(newest, details, strict=True)
        ],
    }


def publish(session: Session, me: int, text: str, time: int | None = None) -> int:
    post = session.add_object("post", json.dumps({"text": text})).id
    session.add_link(me, "posted", post, time=time)
    return post


def comment(session: Session, me: int, post: int, text: str) -> None:
    added = session.add_object("comment", json.dumps({"text": text}), near=post)
    session.add_link(post, "comments", added.id, data=str(me))


def like(session: Session, me: int, post: int, liked: bool = True) -> None:
    if liked:
        session.add_link(me, "likes", post)
    else:
        session.delete_link(me, "likes", post)


def _read_rows(session: Session, rows: list[list[query.Query[Any]]]) -> list[list[Any]]:
    """Reads all the rows as one batch, and returns the answers in the same rows."""
    answers = iter(session.read(*(item for row in rows for item in row)))
    return [[next(answers) for _ in row] for row in rows]


def _summary(id: int, body: Object | None, author: Object | None) -> Json:
    # As a JSON number, a 63-bit id would be rounded by the browser.
    return {"id": str(id), "author": _field(author, "name") or "Someone", "text": _field(body, "text") or "…"}


def _field(found: Object | None, name: str) -> Any:
    """A link can reach a region a moment before the object at its end, so None is no error."""
    try:
        return json.loads(found.data)[name] if found else None
    except (ValueError, KeyError, TypeError):
        return None
