"""Runs the recipes of `use/live-changes.md` while other threads write the same items."""

import sys

from test_cookbook import INTRODUCTION
from test_examples import ROOT, examples, output_of

RECIPES = (ROOT / "docs/use/live-changes.md").read_text()
WHILE_WRITING = """
import contextlib, itertools, threading

@contextlib.contextmanager
def writing(write):
    done = threading.Event()
    def loop():
        for turn in itertools.count():
            write(turn)
            if done.is_set():
                return
    thread = threading.Thread(target=loop)
    thread.start()
    yield
    done.set()
    thread.join()
"""


def run(trial, folder):
    code = "\n".join([*examples(INTRODUCTION + RECIPES, "python"), WHILE_WRITING, trial])
    return output_of(sys.executable, "-c", code, folder=folder)


def test_a_backfill_reaches_every_object_and_loses_no_write(tmp_path):
    trial = """
ids, last = range(77_000, 77_200), {}
for id in ids:
    session.put_object(id, "backfilled", "{}")

def edit(turn):
    id = ids[turn % len(ids)]
    graph.session().merge_object(id, json.dumps({"turn": turn}))
    last[id] = turn

def change(data):
    # Each object of the first page is written between its scan and its update.
    if not raced:
        raced.extend(session.merge_object(id, '{"raced": true}') for id in ids)
    return add_language(data)

raced = []
with writing(edit):
    backfill(graph, "backfilled", change)
found = {id: json.loads(session.get(query.obj(id), fresh=True).data) for id in ids}
print(all(it["language"] and it["raced"] and it.get("turn") == last.get(id) for id, it in found.items()))
"""
    assert run(trial, tmp_path) == "True\n"


def test_every_unwanted_link_is_deleted_while_others_move_in_their_list(tmp_path):
    trial = """
graph.define_link("pruned")
batch = session.batch()
for id2 in range(3000):
    batch.add_link(77_000, "pruned", id2, time=id2)
batch.send()
with writing(lambda turn: graph.session().add_link(77_000, "pruned", turn * 2 % 3000)):
    delete_links(graph, "pruned", lambda _, id2: id2 % 2)
print(sorted(link.id2 for link in session.links(77_000, "pruned", fresh=True)) == list(range(0, 3000, 2)))
"""
    assert run(trial, tmp_path) == "True\n"
