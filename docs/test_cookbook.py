"""Runs each recipe of the cookbook, and compares what it prints with the recipe's `text` block.

A recipe is a section's `python` blocks, after those of the introduction. `scripts/test/clients.sh examples` starts
the server that the recipes share with the other documents' examples, so their link types must agree.
"""

import os
import re
import sys
from pathlib import Path

import pytest
from test_examples import ROOT, examples, output_of

INTRODUCTION, *SECTIONS = re.split(r"^## ", (ROOT / "docs/use/cookbook.md").read_text(), flags=re.M)
RECIPES = {section.splitlines()[0]: section for section in SECTIONS}
FIXTURE_RECIPE = RECIPES.pop("A throw-away server for your tests")


@pytest.mark.parametrize("title", RECIPES)
def test_a_recipe_prints_what_the_cookbook_shows(title, tmp_path):
    code = "\n".join(examples(INTRODUCTION + RECIPES[title], "python"))
    [expected] = examples(RECIPES[title], "text")
    assert output_of(sys.executable, "-c", code, folder=tmp_path) == expected


def test_the_fixture_gives_each_test_a_server_of_its_own(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(os.environ["LIANA_BIN"]).parent), prepend=os.pathsep)
    (tmp_path / "test_app.py").write_text("\n".join(examples(FIXTURE_RECIPE, "python")))
    report = output_of(sys.executable, "-m", "pytest", "--basetemp", tmp_path / "servers", folder=tmp_path)
    assert "2 passed" in report


def test_the_search_index_skips_no_change_after_an_error(tmp_path):
    recipe = examples(RECIPES["A search index, kept in step"], "python")[0]
    trial = r"""
session.put_object(291, "post", r'{"text": "unbroken \ud83d"}')
index = SearchIndex(graph, "search.db")
index.apply = None
try:
    index.catch_up()
except TypeError:
    del index.apply
index.catch_up()
print(index.search("unbroken"))
"""
    code = "\n".join([*examples(INTRODUCTION, "python"), recipe, trial])
    assert output_of(sys.executable, "-c", code, folder=tmp_path) == "[291]\n"


def test_names_that_crowd_one_shard_stay_taken_and_can_be_changed(tmp_path):
    recipe, _, with_crowded_ids = examples(RECIPES["Unique handles"], "python")
    trial = """
person = session.new_id()
crowded = lambda *name: name_ids(*name)[-1]
session.put_object(crowded("names", person), "names", json.dumps({"of": person, "handle": "Ines"}))
session.put_object(crowded("handle", "Ines"), "claim", json.dumps({"name": "ines", "person": person}))
print(find_person(session, "handle", "INES") == person, sign_up(session, "ines", "ines@example.com"))
print(set_names(session, person, handle="Inès"), find_person(session, "handle", "inès") == person)
print(session.read(query.obj(crowded("names", person)), query.obj(crowded("handle", "Ines"))))
print(bool(sign_up(session, "ines", "ines@example.com")))
"""
    code = "\n".join([*examples(INTRODUCTION, "python"), recipe, with_crowded_ids, trial])
    assert output_of(sys.executable, "-c", code, folder=tmp_path) == "True None\nTrue True\n(None, None)\nTrue\n"
