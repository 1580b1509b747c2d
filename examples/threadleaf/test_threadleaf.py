"""Threadleaf in a real browser, on the `liana dev` that scripts/test/clients.sh starts.

SCREENSHOT=FILE saves a picture of the page while the home region is cut off.
CHROMIUM names the browser, if it is not on the PATH.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

import feed
import liana
from sample import ADA, BO, FREYA

LIANA, DIR, ADDRESS = (os.environ[f"LIANA_{name}"] for name in ("BIN", "DIR", "ADDR"))
expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def url():
    flags = ["--connect", ADDRESS, "--port", "0", "--dir", DIR, "--liana", LIANA]
    command = [sys.executable, Path(__file__).with_name("app.py"), *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as app:
        try:
            yield app.stdout.readline().split()[-1]
        finally:
            app.terminate()
            subprocess.run([LIANA, "fault", "--dir", DIR, "heal"], check=True)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        path = os.environ.get("CHROMIUM") or shutil.which("chromium") or shutil.which("chromium-browser")
        yield playwright.chromium.launch(executable_path=path, args=["--disable-gpu"])


@pytest.fixture
def page(browser, url):
    page, errors = browser.new_page(viewport={"width": 1240, "height": 940}, device_scale_factor=1.5), []
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(url)
    yield page
    page.close()
    assert errors == []


def panes(page):
    return [page.locator(f"[data-region={region}]") for region in ("virginia", "frankfurt")]


def post(pane, words):
    return pane.locator("article", has_text=words)


def say(box, text):
    box.fill(text)
    box.press("Enter")


def linked_ids(session, id1, type):
    return [link.id2 for link in session.links(id1, type, fresh=True)]


def test_with_the_home_region_cut_off_both_feeds_stay_up_and_writes_resume(page):
    home, away = panes(page)
    at_home, abroad = (post(pane, "lemon").get_by_label("Like") for pane in (home, away))
    expect(abroad).to_have_text("3")
    expect(post(away, "lemon").locator(".home")).to_have_text("Home: Virginia")
    say(post(home, "tomatoes").get_by_label("Comment"), "Save me six.")
    expect(post(away, "tomatoes")).to_contain_text("Save me six.")
    expect(home.get_by_role("status")).to_contain_text("Comment saved")

    page.get_by_role("button", name="Cut off Virginia").click()
    expect(home.get_by_text("Cut off")).to_be_visible()
    page.reload()
    expect(post(home, "tomatoes")).to_contain_text("Save me six.")
    at_home.click()
    abroad.click()
    expect(abroad).to_have_text("4")
    expect(away.get_by_role("status")).to_contain_text("Like saved")
    expect(post(away, "lemon")).to_contain_text("stands in for Virginia")
    expect(home.get_by_role("status")).to_contain_text("waiting")
    expect(home.locator(".speed")).to_contain_text("Feed read")
    expect(at_home).to_have_text("3")
    if path := os.environ.get("SCREENSHOT"):
        page.screenshot(path=path, animations="disabled")

    page.get_by_role("button", name="Reconnect Virginia").click()
    for like in (at_home, abroad):
        expect(like).to_have_text("5")
        expect(like).to_have_attribute("aria-pressed", "true")


def test_a_post_a_like_and_a_comment_each_arrive_in_the_other_region(page):
    home, away = panes(page)
    say(home.get_by_label("New post"), "<i>First</i> frost")
    here, there = (post(pane, "<i>First</i> frost") for pane in (home, away))

    there.get_by_label("Like").click()
    expect(here.get_by_label("Like")).to_have_text("1")
    expect(here.get_by_label("Like")).to_have_attribute("aria-pressed", "false")
    expect(there.get_by_label("Like")).to_have_attribute("aria-pressed", "true")
    there.get_by_label("Like").click()
    expect(here.get_by_label("Like")).to_have_text("0")

    say(there.get_by_label("Comment"), "Cover the basil!")
    expect(here.locator("li")).to_contain_text("Bo Lindqvist Cover the basil!")


def test_a_like_and_a_comment_notify_the_author_in_the_other_region(page):
    home, away = panes(page)
    say(home.get_by_label("New post"), "The garlic is up.")
    post(away, "garlic").get_by_label("Like").click()
    expect(home.locator(".toasts")).to_contain_text("Bo Lindqvist liked your postThe garlic is up.")

    # Ada's own like is no news to her. It comes before Bo's comment in the feed of the post's shard.
    post(home, "garlic").get_by_label("Like").click()
    expect(post(away, "garlic").get_by_label("Like")).to_have_text("2")
    say(post(away, "garlic").get_by_label("Comment"), "Already?")
    expect(home.locator(".toasts")).to_contain_text("Bo Lindqvist commented on your postAlready?")

    home.get_by_label("Notifications").click()
    expect(home.locator(".bell li").first).to_contain_text("Already?")
    expect(home.locator(".bell li", has_text="Ada Moreno")).to_have_count(0)
    expect(home.locator(".unread")).to_be_empty()


def test_views_are_counted_and_a_blocked_person_cannot_like_or_follow(page, url):
    home, _ = panes(page)
    views = post(home, "tomatoes").locator(".views")
    expect(views).to_have_text(re.compile("[1-9]"))
    say(home.get_by_label("New post"), "Slugs again.")
    expect(post(home, "Slugs").get_by_label("Block the author")).to_be_hidden()
    post(home, "tomatoes").get_by_label("Block the author").click()
    expect(post(home, "tomatoes")).to_have_count(0)

    with liana.Client(ADDRESS) as graph:
        slugs = linked_ids(graph.session(), ADA, "posted")[0]
        assert page.request.put(f"{url}/api/frankfurt/{FREYA}/posts/{slugs}/like").status == 403
        feed.follow(graph.session(), FREYA, ADA)
        assert FREYA not in linked_ids(graph.session(), ADA, "followed_by")

    home.get_by_label("Account").click()
    home.get_by_role("button", name="Undo the last block").click()
    expect(post(home, "tomatoes")).to_be_visible()


def test_a_cookie_from_another_cluster_is_dropped(page, url):
    page.context.add_cookies([{"name": "liana-virginia-1", "value": "stale", "url": url}])
    page.reload()
    expect(panes(page)[0].locator(".speed")).to_have_text(re.compile("Feed read"))
    assert page.context.cookies() == []


# This test comes last, because it deletes one of the sample's people.
def test_a_deleted_account_leaves_nothing_behind_and_a_new_person_signs_up(page):
    home, away = panes(page)
    say(away.get_by_label("New post"), "Moving to a flat with no garden.")
    say(post(home, "no garden").get_by_label("Comment"), "We will miss you.")
    expect(post(away, "no garden")).to_contain_text("We will miss you.")
    ridge = post(home, "the ridge")
    expect(ridge).to_contain_text("Take me next time!")
    expect(ridge.get_by_label("Like")).to_have_text("2")
    with liana.Client(ADDRESS) as graph:
        session = graph.session()
        posts = linked_ids(session, BO, "posted")
        comments = linked_ids(session, BO, "commented") + linked_ids(session, posts[0], "comments")

        away.get_by_label("Account").click()
        away.get_by_role("button", name="Delete account").click()
        expect(away).to_contain_text("Its posts, comments, likes and follows have been deleted.")
        expect(ridge.get_by_label("Like")).to_have_text("1")
        expect(ridge.locator(".replies")).to_have_text("0")
        expect(home).not_to_contain_text("Bo Lindqvist")
        expect(home).not_to_contain_text("no garden")
        assert not any(session.read(*map(liana.query.obj, [BO, *posts, *comments]), fresh=True))

    say(away.get_by_label("Your name"), "Gus Tanaka")
    expect(home.locator(".toasts")).to_contain_text("Gus Tanaka followed you")
    page.reload()
    expect(away.get_by_label("Account")).to_have_text("Gus Tanaka")
    expect(post(away, "lemon")).to_be_visible()
