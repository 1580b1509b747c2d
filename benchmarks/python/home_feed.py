"""Times the home feed of docs/use/cookbook.md, and checks every page. Usage: home_feed.py ADDRESS READERS

Each reader follows 1,000 authors of their own, so a reader's first render with the recipe misses the followers' caches.
"""

import heapq
import random
import re
import statistics
import sys
import time
from pathlib import Path

import liana
from liana import query

FOLLOWS = 1000
POSTS_EACH = 20
PAGE_SIZE = 20


def load_recipe(address):
    """Runs the cookbook's introduction and its first recipe's definitions, so that the published code is timed."""
    cookbook = (Path(__file__).parents[2] / "docs/use/cookbook.md").read_text()
    introduction, recipe, *_ = re.findall(r"```python\n(.*?)```", cookbook, re.S)
    names = {}
    exec(introduction.replace("127.0.0.1:7379", address) + recipe, names)
    return names["graph"], names["home_feed"]


def naive_feed(session, me, size):
    """Reads a whole page of every author, for comparison."""
    authors = [follow.id2 for follow in session.links(me, "follows", page_size=10_000)]
    lists = session.read(*(query.newest(author, "posted", size) for author in authors))
    links = heapq.nlargest(size, (link for found in lists for link in found.links), key=lambda link: link.time)
    return list(zip(links, session.read(*(query.obj(link.id2) for link in links))))


def new_id():
    return random.getrandbits(48)


def add_reader(graph):
    """Returns a new reader, and the ids of the posts that belong on their first page."""
    reader, posts = new_id(), []
    batch = graph.session().batch()
    for _ in range(FOLLOWS):
        author = new_id()
        batch.add_link(reader, "follows", author)
        for _ in range(POSTS_EACH):
            posted_at, post = random.getrandbits(40), new_id()
            batch.put_object(post, "post", "x" * 200)
            batch.add_link(author, "posted", post, time=posted_at)
            posts.append((posted_at, post))
    assert not any(isinstance(result, liana.LianaError) for result in batch.send())
    return reader, [post for _, post in sorted(posts, reverse=True)[:PAGE_SIZE]]


def time_render(graph, home_feed, reader, expected):
    began = time.perf_counter()
    page = home_feed(graph.session(), reader, PAGE_SIZE)
    took = 1000 * (time.perf_counter() - began)
    assert [post.id for _, post in page] == expected
    return took


def main():
    graph, home_feed = load_recipe(sys.argv[1])
    readers = [add_reader(graph) for _ in range(int(sys.argv[2]))]
    for name, feed in (("the recipe", home_feed), ("a page of every author", naive_feed)):
        for kind in ("first render", "second render"):
            times = [time_render(graph, feed, *reader) for reader in readers]
            print(f"{name:22} {kind:13} median {statistics.median(times):4.0f} ms, slowest {max(times):4.0f} ms")


main()
