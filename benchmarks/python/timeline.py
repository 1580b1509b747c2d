"""Times a hydrated timeline, and checks every page. Usage: timeline.py ADDRESS WAY...

The page has the newest 50 posts of 1,000 follows, as a Bluesky-like app shows them: with quoted posts,
counts, labels, the viewer's own likes, the authors, and the blocks between them and the viewer.
A way is `reads` or `plan`.
"""

import gc
import heapq
import json
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from probes import metrics

import liana
from liana import query

ACTORS, POSTS_EACH, FOLLOWS, LIKES, PAGE_SIZE, PAGES = 6000, 8, 1000, 40_000, 50, 200
INVERSES = {
    "follows": "followed_by",
    "likes": "liked_by",
    "reposts": "reposted_by",
    "quotes": "quoted_by",
    "bookmarks": "bookmarked_by",
    "blocks": "blocked_by",
} | dict.fromkeys(
    ["feed", "replies", "labels", "mutes", "thread_mute", "list_block", "list_mute", "list_item"]
)
POST_COUNTS = "liked_by", "reposted_by", "replies", "quoted_by", "bookmarked_by"
POST_MARKS = "likes", "reposts", "bookmarks", "thread_mute"
RELATIONS = "follows", "followed_by", "blocks", "blocked_by", "mutes"
# Posts that quote each other are followed this deep.
LAYERS = 3
METRICS = "process_cpu_seconds_total", 'liana_reads_total{result="hit"}', 'liana_reads_total{result="miss"}'

# A post's body, its number of likes, and whether the viewer has liked it.
Post = tuple[dict[str, Any], int, bool]
# The timeline's ids, its posts with those that they quote, and the authors that the viewer's lists block.
Page = tuple[list[int], dict[int, Post], set[int]]


class Graph:
    """The same graph in every run. It is kept here too, to check the pages against."""

    def __init__(self) -> None:
        self.random = rng = random.Random(1)
        self.bodies: dict[int, dict[str, Any]] = {}
        self.lists: defaultdict[tuple[int, str], dict[int, int]] = defaultdict(dict)
        self.actors = [rng.getrandbits(63) for _ in range(ACTORS)]
        self.posts: list[int] = []
        for actor in self.actors:
            self.bodies[actor] = {"handle": f"u{actor}.test"}
            for _ in range(POSTS_EACH):
                quote = {"quote": rng.choice(self.posts)} if self.posts and rng.random() < 0.15 else {}
                self.posts.append(post := rng.getrandbits(63))
                self.bodies[post] = {"author": actor, "text": "x" * 180, **quote}
                self.link(actor, "feed", [post])
        for _ in range(LIKES):
            self.link(rng.choice(self.actors), "likes", [rng.choice(self.posts)])
        block_lists = [rng.getrandbits(63) for _ in range(10)]
        for block_list in block_lists:
            self.link(block_list, "list_item", rng.sample(self.actors, 60))
        self.viewers = {"a new viewer": self.actors[0], "a viewer with 3,000 likes": self.actors[1]}
        for viewer in self.viewers.values():
            self.link(viewer, "follows", rng.sample(self.actors[2:], FOLLOWS))
            self.link(viewer, "blocks", rng.sample(self.actors[2:], 20))
            self.link(viewer, "list_block", block_lists)
        self.link(self.actors[1], "likes", rng.sample(self.posts, 3000))
        self.link(self.actors[1], "reposts", rng.sample(self.posts, 300))
        for fan in rng.sample(self.actors[2:], 500):
            self.link(fan, "follows", [self.actors[1]])

    def link(self, id1: int, type: str, id2s: Iterable[int]) -> None:
        self.lists[id1, type].update((id2, self.random.getrandbits(40)) for id2 in id2s)

    def load(self, client: liana.Client) -> None:
        for type, inverse in INVERSES.items():
            client.define_link(type, inverse)
        batch = client.session().batch()
        for id, body in self.bodies.items():
            batch.put_object(id, "post" if "text" in body else "actor", json.dumps(body))
        for (id1, type), links in self.lists.items():
            for id2, at in links.items():
                # Each such link keeps the address of the record that made it.
                has_record = type not in ("feed", "list_block")
                batch.add_link(
                    id1, type, id2, time=at, data=f"at://{id1:032}/{type}/{id2}" if has_record else ""
                )
        assert not any(isinstance(result, liana.LianaError) for result in batch.send())

    def page(self, viewer: int) -> Page:
        feeds = [self.lists[author, "feed"] for author in [*self.lists[viewer, "follows"], viewer]]
        newest = heapq.nlargest(PAGE_SIZE, ((at, post) for feed in feeds for post, at in feed.items()))
        layer = timeline = [post for _, post in newest]
        likes = [links for (_, type), links in self.lists.items() if type == "likes"]
        posts: dict[int, Post] = {}
        for _ in range(LAYERS):
            for id in layer:
                posts[id] = self.bodies[id], sum(id in it for it in likes), id in self.lists[viewer, "likes"]
            layer = quoted(posts, layer)
        blocked = {id for it in self.lists[viewer, "list_block"] for id in self.lists[it, "list_item"]}
        return timeline, posts, blocked & authors_of(posts)


def quoted(posts: dict[int, Post], ids: Iterable[int]) -> list[int]:
    return [posts[id][0]["quote"] for id in ids if "quote" in posts[id][0]]


def authors_of(posts: dict[int, Post]) -> set[int]:
    return {body["author"] for body, _, _ in posts.values()}


def order(link: Any) -> tuple[int, int]:
    return link.time, link.id2


def read_posts(session: liana.Session, viewer: int, ids: list[int]) -> dict[int, Post]:
    queries: list[query.Query[Any]] = []
    for id in ids:
        queries += query.obj(id), query.newest(id, "labels", 100)
        queries += [query.count(id, type) for type in POST_COUNTS]
        queries += [query.link(viewer, type, id) for type in POST_MARKS]
    answers, width = session.read(*queries), 2 + len(POST_COUNTS) + len(POST_MARKS)
    columns = zip(
        ids, answers[::width], answers[2::width], answers[2 + len(POST_COUNTS) :: width], strict=True
    )
    return {id: (json.loads(post.data), likes.count, mine is not None) for id, post, likes, mine in columns}


def read_rest(session: liana.Session, viewer: int, timeline: list[int], posts: dict[int, Post]) -> Page:
    """These ids are in the posts' bodies, where no plan can follow them. `posts` may lack some."""
    layer = timeline
    for _ in range(LAYERS):
        if missing := [id for id in layer if id not in posts]:
            posts |= read_posts(session, viewer, missing)
        layer = quoted(posts, layer)
    authors = authors_of(posts)
    queries: list[query.Query[Any]] = [
        query.newest(viewer, type, 1000) for type in ("list_block", "list_mute")
    ]
    for author in authors:
        queries += (
            query.newest(author, "list_block", 1000),
            query.obj(author),
            query.newest(author, "labels", 100),
        )
        queries += [query.link(viewer, type, author) for type in RELATIONS]
    blocks, mutes, *answers = session.read(*queries)
    mine = [
        query.link(it.id2, "list_item", author) for it in blocks.links + mutes.links for author in authors
    ]
    theirs = [
        query.link(it.id2, "list_item", viewer)
        for lists in answers[:: 3 + len(RELATIONS)]
        for it in lists.links
    ]
    return timeline, posts, {link.id2 for link in session.read(*mine, *theirs)[: len(mine)] if link}


def with_reads(session: liana.Session, viewer: int) -> Page:
    authors = [*(link.id2 for link in session.get(query.newest(viewer, "follows", FOLLOWS)).links), viewer]
    firsts = session.read(*[query.newest(author, "feed", 1) for author in authors])
    heads = {author: order(it.links[0]) for author, it in zip(authors, firsts, strict=True) if it.links}
    feeds = session.read(
        *[query.newest(it, "feed", PAGE_SIZE) for it in heapq.nlargest(PAGE_SIZE, heads, heads.__getitem__)]
    )
    newest = heapq.nlargest(PAGE_SIZE, (link for feed in feeds for link in feed.links), order)
    return read_rest(session, viewer, [link.id2 for link in newest], {})


def with_plan(session: liana.Session, viewer: int) -> Page:
    merge = liana.each(query.newest(viewer, "follows", FOLLOWS)).merge("feed", PAGE_SIZE)
    own, ids = query.newest(viewer, "feed", PAGE_SIZE), liana.each(merge)
    bodies, counts = ids.obj(), [ids.count(type) for type in POST_COUNTS]
    marks = [ids.linked_from(viewer, type) for type in POST_MARKS]
    page = session.plan(merge, own, bodies, ids.newest("labels", 100), *counts, *marks)
    links: list[Any] = [*page[merge], *page[own].links]
    timeline = [link.id2 for link in heapq.nlargest(PAGE_SIZE, links, order)]
    found, likes, mine = page[bodies], page[counts[0]], page[marks[0]]
    posts = {
        id: (json.loads(it.data), likes[id].count, id in mine) for id in timeline if (it := found.get(id))
    }
    return read_rest(session, viewer, timeline, posts)


def totals(client: liana.Client) -> list[float]:
    pages = [metrics(node.http) for node in client.topology() if node.role == "follower"]
    return [sum(page[name] for page in pages) for name in METRICS]


def measure(
    client: liana.Client, way: Callable[[liana.Session, int], Page], viewer: int, expected: Page
) -> str:
    def render() -> float:
        began = time.perf_counter()
        page = way(client.session(), viewer)
        took = 1000 * (time.perf_counter() - began)
        assert page == expected
        return took

    for _ in range(5):
        render()
    time.sleep(1)
    before = totals(client)
    times = sorted(render() for _ in range(PAGES))
    time.sleep(1)
    cpu, hits, misses = [(after - was) / PAGES for was, after in zip(before, totals(client), strict=True)]
    return (
        f"median {statistics.median(times):.1f} ms, p99 {times[PAGES * 99 // 100]:.1f} ms; "
        f"the followers: {1000 * cpu:.2f} ms of CPU, {hits + misses:.0f} items, {misses:.0f} misses"
    )


def main(address: str, *ways: str) -> None:
    graph = Graph()
    # An application has no such copy of the graph for the collector to walk.
    gc.freeze()
    with liana.Client(address) as client:
        if "feed" not in client.link_types():
            graph.load(client)
        for name, viewer in graph.viewers.items():
            for way in ways:
                figures = measure(
                    client, {"reads": with_reads, "plan": with_plan}[way], viewer, graph.page(viewer)
                )
                print(f"{name}, {way}: {figures}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
