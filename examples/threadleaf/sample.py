"""A few people and posts, so that the feed is not empty."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import feed
from liana import Client, query

ADA, BO, CHIARA, DEV, EMEKA, FREYA = range(1, 7)
PEOPLE = {
    ADA: "Ada Moreno",
    BO: "Bo Lindqvist",
    CHIARA: "Chiara Russo",
    DEV: "Dev Patel",
    EMEKA: "Emeka Obi",
    FREYA: "Freya Walsh",
}
# Author, minutes ago, text, who likes it, and its comments.
POSTS = [
    (
        CHIARA,
        4,
        "Three years on the windowsill, and the lemon tree has made exactly one lemon. We are very proud.",
        [DEV, EMEKA, FREYA],
        [(EMEKA, "Frame it."), (FREYA, "What will you make with it? Choose wisely.")],
    ),
    (
        DEV,
        37,
        "Walked the ridge before sunrise. Fog in every valley, and not one bar of signal. Recommended.",
        [CHIARA, BO],
        [(BO, "Take me next time!")],
    ),
    (FREYA, 170, "Seed swap at the library on Saturday. I have far too many tomatoes.", [ADA], []),
]


def load(graph: Client) -> list[int]:
    """Writes the sample, unless one of its ids is taken. Returns two people whose feeds to show."""
    if not any(graph.session().read(*map(query.obj, PEOPLE), fresh=True)):
        with ThreadPoolExecutor(len(PEOPLE) + len(POSTS)) as threads:
            jobs = [threads.submit(_add_person, graph, id) for id in PEOPLE]
            jobs += [threads.submit(_add_post, graph, *post) for post in POSTS]
        for job in jobs:
            job.result()
    return [ADA, BO]


def _add_person(graph: Client, id: int) -> None:
    block = graph.session().block()
    block.put_object(id, "person", json.dumps({"name": PEOPLE[id]}))
    for other in PEOPLE.keys() - {id}:
        block.add_link(id, "follows", other)
    block.commit()


def _add_post(
    graph: Client, author: int, minutes: int, text: str, fans: list[int], comments: list[tuple[int, str]]
) -> None:
    session = graph.session()
    post = feed.publish(session, author, text, time=int(time.time() - minutes * 60) * 1000)
    for fan in fans:
        feed.like(session, fan, post)
    for commenter, words in comments:
        feed.comment(session, commenter, post, words)
