"""The console in a real browser, on a cluster of three regions. CHROMIUM names one that is not on the PATH."""

import os
import shutil

import pytest
from conftest import eventually, repeating
from playwright.sync_api import expect, sync_playwright

# JavaScript would round these.
ALICE, POST = str(2**63 - 1), str(2**53 + 1)

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    path = os.environ.get("CHROMIUM") or shutil.which("chromium") or shutil.which("chromium-browser")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=["--host-resolver-rules=MAP *.example 127.0.0.1"])


@pytest.fixture
def page(browser, cluster):
    """The console, which must throw nothing, break no policy and fetch nothing from elsewhere."""
    page, errors = browser.new_page(), []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: request.url.startswith(cluster.url) or errors.append(request.url))
    page.goto(cluster.url)
    expect(page.locator("#health")).to_have_text("The cluster is healthy")
    yield page
    page.close()
    assert errors == []


def test_traffic_shows_and_its_hottest_item_opens_in_the_explorer(page, cluster):
    expect(page.locator("#regions .node.good")).to_have_count(6)
    expect(page.locator("#shards .shard.healthy")).to_have_count(13)
    items = [{"read": "count", "id1": "42", "type": "likes"}] * 100
    hottest = page.locator("#hot a", has_text="42 likes")
    eventually(lambda: cluster("POST", "/v1/read", {"items": items}).ok and hottest.is_visible())
    expect(page.locator("#reads b")).not_to_have_text("0")
    hottest.click()
    expect(page.locator("#object")).to_contain_text("There is no object with this id")


def test_links_are_followed_and_paged_and_data_is_never_markup(page, cluster):
    markup = "<img src=x onerror=alert(1)>"
    cluster("PUT", f"/v1/objects/{ALICE}", {"type": "user", "data": "Alice"})
    cluster("PUT", f"/v1/objects/{POST}", {"type": "post", "data": markup})
    for time, post in enumerate([POST, *range(100, 111)]):
        assert cluster("PUT", f"/v1/links/{ALICE}/likes/{post}", {"time": str(time)}).ok

    page.get_by_role("link", name="Explorer").click()
    page.get_by_label("An object’s id").fill(ALICE)
    page.keyboard.press("Enter")
    expect(page.locator("#list-likes tbody tr")).to_have_count(10)
    page.get_by_role("button", name="More").click()
    page.locator("#list-likes").get_by_role("link", name=POST).click()
    expect(page.locator("#object pre")).to_have_text(markup)
    expect(page.locator("#list-liked-by")).to_contain_text("Alice")


def test_a_region_that_is_cut_off_is_seen_to_fall_behind_and_to_catch_up(page, cluster):
    path = cluster("POST", "/v1/objects", {"type": "post", "data": "first"}).headers["location"]
    page.goto(f"{cluster.url}/#explore/{path.split('/')[-1]}")
    south = page.locator("#versions tr", has_text="south")
    expect(south).to_contain_text("newest")
    with cluster.with_fault("isolate", "south"):
        eventually(lambda: cluster("PUT", path + "/data", {"data": "second"}).ok)
        expect(south).to_contain_text("older by")
        expect(page.locator("#problems")).to_contain_text("node south-follower-1: cannot write")
        expect(page.locator("#lag td.bad")).to_have_count(3)
        expect(page.locator("#shards tr", has_text="south").locator(".shard")).to_have_count(0)
    expect(south).to_contain_text("newest")
    expect(page.locator("#health")).to_have_text("The cluster is healthy")


def test_late_reads_are_a_problem_for_as_long_as_they_last(page, cluster):
    db = cluster.redis()
    with cluster.with_fault("stall", "east-follower-1", "--ms", "400", "--every-ms", "600"):
        with repeating(lambda _: db.execute_command("LINK.COUNT", 1, "likes")):
            expect(page.locator("#problems")).to_contain_text("node east-follower-1: reads are late")
            expect(page.locator("#regions tr", has_text="east").locator(".pill.bad")).to_contain_text("ms")
    expect(page.locator("#health")).to_have_text("The cluster is healthy")


def test_a_thousand_nodes_fit_on_the_page_and_the_unhealthy_one_comes_first(page, cluster):
    status = cluster("GET", "/v1/status").json()
    status["nodes"] = [{**status["nodes"][n % 6], "name": f"node-{n}"} for n in range(1000)]
    status["nodes"][777].update(figures=None, problem="no answer")
    status["shards"] = [{**status["shards"][n % 12], "shard": n} for n in range(4096)]
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#regions .node")).to_have_count(1000)
    expect(page.locator("#nodes tbody tr").first).to_contain_text("node-777")
    assert page.evaluate("document.body.scrollHeight") < 4000
    page.get_by_label("Filter the nodes").fill("node-999")
    expect(page.locator("#nodes tbody tr")).to_have_count(1)


def test_another_site_can_neither_write_nor_read(browser, cluster):
    page = browser.new_page()
    # As after DNS rebinding: to the browser, the node is the attacker's own origin.
    assert page.goto(cluster.url.replace("127.0.0.1", "evil.example")).status == 403
    # This page has no content security policy, so the browser lets it try anything.
    page.goto(cluster.url.replace("127.0.0.1", "evil.example") + "/health")
    attack = """([url, method, mode]) => fetch(url, {method, mode, headers: {"content-type": "application/json"},
        body: method == "GET" ? undefined : '{"type": "close-friend"}'}).then(reply => reply.ok, () => false)"""
    assert cluster("PUT", "/v1/links/1/friend/2", {}).ok
    for origin in ["", cluster.url]:
        assert not page.evaluate(attack, [origin + "/v1/lists/1/friend", "GET", "cors"])
        for mode in ["cors", "no-cors"]:
            assert not page.evaluate(attack, [origin + "/v1/links/1/friend/2/retype", "POST", mode])
    assert cluster("GET", "/v1/lists/1/friend/count", fresh="true").json()["count"] == 1
