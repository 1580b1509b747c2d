"""The HTTP interface of one `liana serve`."""

import base64
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import KEYS, least_role

LARGEST = str(2**63 - 1)


def ids(reply):
    return [link["id2"] for link in reply.json()["links"]]


def test_an_object_is_made_read_changed_and_deleted(server):
    made = server("POST", "/v1/objects", {"type": "post", "data": '{"title":"a","views":1}'})
    assert made.status_code == 201
    path, version = made.headers["location"], made.json()["version"]
    assert server("PATCH", path, {"views": 2**70}, if_version=version).status_code == 200
    stale = server("PUT", path + "/data", {"data": "lost"}, if_version=version)
    assert (stale.status_code, stale.json()["code"]) == (409, "CONFLICT")
    read = server("GET", path, session=made.json()["token"]).json()
    assert (read["id"], read["data"]) == (made.json()["id"], '{"title":"a","views":%d}' % 2**70)
    assert server("DELETE", path).status_code == 200
    assert server("GET", path, fresh="true").status_code == 404
    again = server("DELETE", path)
    assert again.status_code == 404 and again.json()["token"]


def test_the_largest_id_and_the_largest_binary_data_come_back_unchanged(server):
    data = base64.b64encode(bytes(range(256)) * 4096).decode()
    path = f"/v1/objects/{LARGEST}"
    assert server("PUT", path, {"type": "photo", "data_base64": data}).status_code == 201
    read = server("GET", path).json()
    assert (read["id"], read["data_base64"]) == (LARGEST, data)
    assert server("PUT", path, {"type": "photo", "data": "\0" * 2**20}).status_code == 200
    assert server("PUT", path, {"type": "photo", "data": "x" * (2**20 + 1)}).status_code == 422


def test_a_list_is_cleared_and_an_object_is_purged(server):
    server("PUT", "/v1/objects/900", {"type": "user", "data": "{}"})
    for id1, id2 in [(900, 1), (901, 1), (901, 2)]:
        server("PUT", f"/v1/links/{id1}/likes/{id2}", {})
    assert server("DELETE", "/v1/lists/901/likes").json()["count"] == 2
    assert [server("POST", "/v1/objects/900/purge").json()["existed"] for _ in range(2)] == [True, False]
    deadline = time.monotonic() + 30
    while any(ids(server("GET", f"/v1/lists/{id1}/likes")) for id1 in (900, 901)):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_list_is_replaced(server):
    server("PUT", "/v1/link-types/replaced", {})
    links = [{"id2": LARGEST, "time": "2", "data_base64": "/w=="}, {"id2": "1", "time": "1", "data": ""}]
    assert server("PUT", "/v1/lists/960/replaced", {"links": [{"id2": "5", "time": "0"}]}).json()["count"] == 0
    assert server("PUT", "/v1/lists/960/replaced", {"links": links[::-1]}).json()["count"] == 1
    assert server("GET", "/v1/lists/960/replaced").json()["links"] == links
    assert server("PUT", "/v1/lists/960/replaced", {"links": links * 2}).status_code == 422


def scan(server, path, **options):
    items, page = [], {"cursor": "0"}
    while page["cursor"] is not None:
        page = server("GET", path, cursor=page["cursor"], **options).json()
        items += page["items"]
    return items


def test_the_objects_and_the_links_of_a_type_are_scanned(server):
    server("PUT", "/v1/link-types/scanned", {})
    versions = {}
    for id in ("950", "951", str(2**63 - 2)):
        versions[id] = server("PUT", f"/v1/objects/{id}", {"type": "scanned", "data": id}).json()["version"]
    server("PUT", f"/v1/links/950/scanned/{LARGEST}", {"time": "5", "data_base64": "/w=="})
    found = [it for part in (0, 1) for it in scan(server, "/v1/scan/objects/scanned", count=1, part=part, parts=2)]
    assert sorted(found, key=str) == [{"id": id, "version": versions[id], "data": id} for id in sorted(versions)]
    assert scan(server, "/v1/scan/links/scanned") == [{"id1": "950", "id2": LARGEST, "time": "5", "data_base64": "/w=="}]
    assert server("GET", "/v1/scan/links/scanned", cursor="junk").json()["code"] == "ERR"


def test_a_block_is_saved_whole_or_not_at_all(server):
    post = server("POST", "/v1/ids").json()["id"]
    writes = [
        {"write": "put", "id": post, "type": "post", "data": "{}", "if_version": "0"},
        {"write": "merge", "id": post, "patch": {"views": 2**70}},
        {"write": "link", "id1": "70", "type": "likes", "id2": post},
        {"write": "unlink", "id1": "71", "type": "likes", "id2": post},
    ]
    saved = server("POST", "/v1/write", {"writes": writes}, once="first").json()
    assert [write["result"] for write in saved["writes"]] == ["1", "1", "1", "0"]
    assert server("GET", f"/v1/objects/{post}", session=saved["token"]).json()["data"] == '{"views":%d}' % 2**70
    assert server("POST", "/v1/write", {"writes": writes}, once="first").json()["writes"] == saved["writes"]

    unlink = {"write": "unlink", "id1": "70", "type": "likes", "id2": post}
    assert server("POST", "/v1/write", {"writes": [unlink, writes[0]]}).status_code == 409
    undefined = server("POST", "/v1/write", {"writes": [unlink, {**unlink, "type": "undefined"}]})
    assert undefined.status_code == 422 and "not defined" in undefined.json()["message"]
    assert ids(server("GET", f"/v1/lists/{post}/liked-by", fresh="true")) == ["70"]


def test_a_link_is_added_once_counted_checked_and_capped(server):
    server("PUT", "/v1/link-types/scores", {})
    path, link = "/v1/links/8/scores/1", {"id1": "8", "type": "scores", "id2": "1"}
    assert [server("PUT", path, {"time": time, "if_absent": True}).status_code for time in "59"] == [201, 200]
    assert server("POST", f"{path}/increment", {"delta": "-2"}).json()["time"] == "3"
    assert server("POST", f"{path}/increment", {"delta": "ONCE"}).status_code == 400
    writes = [
        {"write": "check", **link, "exists": True},
        {"write": "increment", **link, "delta": "4"},
        {"write": "link", **link, "id2": "2", "keep": 1},
    ]
    results = server("POST", "/v1/write", {"writes": writes}).json()["writes"]
    assert [write["result"] for write in results] == ["1", "7", "1"]
    assert server("POST", "/v1/write", {"writes": writes}).status_code == 409
    assert server("PUT", path, {"time": "0", "keep": 1}).status_code == 201
    assert ids(server("GET", "/v1/lists/8/scores")) == ["2"]


def test_a_block_checks_objects_and_limits_a_list(server):
    version = server("PUT", "/v1/objects/91", {"type": "group", "data": ""}).json()["version"]
    link = {"write": "link", "id1": "91", "type": "friend", "limit": 1}
    checks = [
        {"write": "check_object", "id": "91", "exists": True},
        {"write": "check_version", "id": "91", "version": version},
        {"write": "check_object", "id": "92", "exists": False},
    ]
    saved = server("POST", "/v1/write", {"writes": [*checks, {**link, "id2": "93"}]}).json()["writes"]
    assert [write["result"] for write in saved] == ["1", "1", "0", "1"]
    unlink = {"write": "unlink", "id1": "91", "type": "friend", "id2": "93"}
    for wrong in ({"exists": False}, {"version": "1"}, {"exists": True}):
        check = next(it for it in checks if wrong.keys() <= it.keys() and it != it | wrong)
        assert server("POST", "/v1/write", {"writes": [unlink, check | wrong]}).status_code == 409
    assert server("POST", "/v1/write", {"writes": [{**link, "id2": "94"}]}).status_code == 409
    assert [server("PUT", f"/v1/links/91/friend/{id}", {"limit": 1}).status_code for id in (93, 94)] == [200, 409]
    assert server("PUT", "/v1/links/91/friend/94", {"limit": 0}).status_code == 422
    assert ids(server("GET", "/v1/lists/91/friend", fresh="true")) == ["93"]


def test_isolated_blocks_that_race_leave_no_mixture(server):
    def put_all(data, objects):
        writes = [{"write": "put", "id": str(id), "type": "post", "data": data} for id in objects]
        return server("POST", "/v1/write", {"writes": writes, "isolated": True}).status_code

    with ThreadPoolExecutor(4) as pool:
        for first in range(9000, 9400, 8):
            objects = range(first, first + 8)
            assert 200 in list(pool.map(put_all, "abcd", [objects, objects[::-1]] * 2))
            assert len({server("GET", f"/v1/objects/{id}", fresh="true").json()["data"] for id in objects}) == 1


def test_objects_expire(server):
    story = {"type": "story", "data": "", "ttl_ms": 1}
    added = server("POST", "/v1/objects", story).json()["id"]
    assert server("PUT", "/v1/objects/81", story).status_code == 201
    writes = [{"write": "add", **story}, {"write": "put", "id": "82", **story}]
    in_block = server("POST", "/v1/write", {"writes": writes}).json()["writes"][0]["result"]
    deadline = time.monotonic() + 30
    while any(server("GET", f"/v1/objects/{id}").status_code != 404 for id in (added, 81, in_block, 82)):
        assert time.monotonic() < deadline


def test_a_list_is_read_in_every_way(server):
    for post in range(11, 16):
        assert server("PUT", f"/v1/links/7/likes/{post}", {"time": str(post * 10)}).status_code == 201
    assert ids(server("GET", "/v1/lists/7/likes", offset=1, limit=2)) == ["14", "13"]
    assert ids(server("GET", "/v1/lists/7/likes/timerange", high=130, low=120)) == ["13", "12"]
    assert ids(server("GET", "/v1/lists/7/likes/page", time=120, id2=12)) == ["11"]
    assert ids(server("GET", "/v1/lists/7/likes/to/11,99,15")) == ["15", "11"]
    assert server("POST", "/v1/links/7/likes/11/retype", {"type": "friend"}).status_code == 200
    assert server("DELETE", "/v1/links/7/likes/12").status_code == 200
    assert server("GET", "/v1/lists/7/likes/count").json()["count"] == 3

    items = [
        {"read": "object", "id": "7"},
        {"read": "count", "id1": "13", "type": "liked-by"},
        {"read": "link", "id1": "11", "type": "friend", "id2": "7"},
    ]
    absent, count, link = server("POST", "/v1/read", {"items": items}).json()["items"]
    assert (absent, count["count"], link["links"]) == (None, 1, [{"id2": "7", "time": "110", "data": ""}])


def test_a_list_is_read_from_its_end_and_its_new_links_are_counted(server):
    server("PUT", "/v1/link-types/replies", {})
    for id2 in 1, 2, 3:
        server("PUT", f"/v1/links/790/replies/{id2}", {"time": str(10 * id2)})
    asked = {"revrange": {"offset": 1}, "revpage": {"time": "10", "id2": "1", "limit": 1}, "since": {"time": "10"}}
    alone = [server("GET", f"/v1/lists/790/replies/{read}", **fields) for read, fields in asked.items()]
    assert [ids(alone[0]), ids(alone[1]), alone[2].json()["newer"]] == [["2", "3"], ["2"], 2]
    items = [{"read": read, "id1": "790", "type": "replies"} | fields for read, fields in asked.items()]
    assert server("POST", "/v1/read", {"items": items}).json()["items"] == [reply.json() for reply in alone]
    assert server("POST", "/v1/plan", {"steps": items}).json()["steps"] == [reply.json() for reply in alone]


def test_a_plan_follows_links(server):
    server("PUT", "/v1/link-types/wrote", {})
    for id1, id2, at in (801, 802, 2), (801, 803, 1), (802, 804, 5), (803, 805, 6):
        server("PUT", f"/v1/links/{id1}/wrote/{id2}", {"time": str(at)})
    server("PUT", "/v1/objects/805", {"type": "post", "data": "Hello"})
    steps = [
        {"read": "range", "id1": "801", "type": "wrote", "quiet": True},
        {"read": "merge", "id1": "@1", "type": "wrote"},
        {"read": "object", "id": "@2"},
        {"read": "link", "id1": "802", "type": "wrote", "id2": "@2"},
        {"read": "count", "id1": "@1:1:5", "type": "wrote"},
        {"read": "object", "id": "805"},
    ]
    quiet, merge, posts, mine, counts, post = server("POST", "/v1/plan", {"steps": steps}).json()["steps"]
    assert quiet is None and post["data"] == "Hello"
    assert [(it["id1"], it["id2"], it["time"]) for it in merge["links"]] == [("803", "805", "6"), ("802", "804", "5")]
    assert posts == {"each": [{"id": "805", "answer": post}, {"id": "804", "answer": None}]}
    assert [link["id2"] for link in mine["links"]] == ["804"]
    assert counts == {"each": [{"id": "803", "answer": {"version": merge["links"][0]["version"], "count": 1}}]}


def test_a_batch_or_a_plan_may_be_atomic(server):
    writes = [{"write": "put", "id": id, "type": "post", "data": "whole"} for id in ("811", "812")]
    server("POST", "/v1/write", {"writes": writes, "isolated": True})
    items = [{"read": "object", "id": id} for id in ("811", "812", "813")]
    answers = server("POST", "/v1/read", {"items": items}, atomic="true").json()["items"]
    assert [answer and answer["data"] for answer in answers] == ["whole", "whole", None]
    assert server("POST", "/v1/plan", {"steps": items}, atomic="true", fresh="true").json()["steps"] == answers
    assert server("GET", "/v1/objects/811", atomic="true").status_code == 400


def test_a_bad_plan_is_refused(server):
    first = {"read": "range", "id1": "7", "type": "likes"}
    for steps, status in (
        ([], 400),
        ([first] * 33, 400),
        ([first | {"quite": True}], 400),
        ([{"read": 0, "id": "1"}], 400),
        ([first, {"read": "object", "id": "@1:2"}], 400),
        ([first, {"read": "object", "id": "@2"}], 422),
        ([first | {"read": "merge"}], 422),
    ):
        assert server("POST", "/v1/plan", {"steps": steps}).status_code == status, steps
    for item in {"read": "object", "id": "@1"}, first | {"read": "merge"}:
        assert server("POST", "/v1/read", {"items": [first, item]}).status_code == 400


def test_a_write_whose_timeout_has_passed_never_takes_effect(server):
    body, block = {"type": "post", "data": ""}, {"writes": [{"write": "put", "id": "78", "type": "post", "data": ""}]}
    for late in server("PUT", "/v1/objects/78", body, timeout_ms=0), server("POST", "/v1/write", block, timeout_ms=0):
        assert late.status_code == 503 and "timeout passed" in late.json()["message"]
    assert server("GET", "/v1/objects/78", fresh="true", timeout_ms=4000).status_code == 404
    assert server("PUT", "/v1/objects/78", body, timeout_ms=4000).status_code == 201


def test_a_write_sent_again_with_its_key_takes_effect_once(server):
    first, second = (server("POST", "/v1/objects", {"type": "post", "data": ""}, once="k") for _ in range(2))
    assert first.json()["id"] == second.json()["id"]


def test_a_read_or_a_write_may_name_a_priority_that_the_follower_accepts(server):
    for priority, statuses in (99, [201, 200]), (100, [422, 422]):
        write = server("PUT", "/v1/objects/77", {"type": "post", "data": ""}, priority=priority)
        assert [write.status_code, server("GET", "/v1/objects/77", priority=priority).status_code] == statuses


def test_a_misspelt_option_or_a_keyword_in_place_of_an_id_is_refused(server):
    assert server("GET", "/v1/objects/1", frsh="true").status_code == 400
    assert server("GET", "/v1/lists/7/likes/to/11,FRESH").status_code == 400
    assert server("GET", "/v1/lists/7/undefined").status_code == 422


def test_concurrent_requests_each_get_their_own_answer(server):
    def write_and_read(number):
        server("PUT", f"/v1/objects/{1000 + number}", {"type": "n", "data": str(number)})
        return server("GET", f"/v1/objects/{1000 + number}").json()["data"]

    with ThreadPoolExecutor(32) as pool:
        assert list(pool.map(write_and_read, range(300))) == [str(number) for number in range(300)]


def test_a_form_cannot_write_even_from_a_browser_that_names_no_origin(server):
    body, headers = '{"type":"post","data":""}', {"content-type": "text/plain"}
    assert server.send("POST", "/v1/objects", data=body, headers=headers).status_code == 415


def test_the_change_feed_is_read_from_saved_positions(server):
    shards = range(server("GET", "/v1/changes").json()["shards"])
    after = {str(n): server("GET", f"/v1/changes/{n}/info").json()["latest_position"] for n in shards}
    written = server("PUT", "/v1/objects/4242", {"type": "photo", "data_base64": "/w=="}).json()
    shard = server("GET", "/v1/locate/4242").json()["shard"]
    position = server("GET", f"/v1/changes/{shard}/info").json()["latest_position"]
    assert position.startswith(written["version"] + "-")
    change = {"shard": shard, "position": position, "op": "put", "id": "4242", "type": "photo", "data_base64": "/w=="}
    assert server("POST", "/v1/changes/read", {"after": after, "wait_ms": 1000}).json() == {"changes": [change]}
    assert server("GET", f"/v1/changes/{shard}", start=position).json() == {"changes": [change]}
    assert server("POST", "/v1/changes/read", {"after": {str(shard): position}}).json() == {"changes": []}
    assert server("POST", "/v1/changes/read", {"after": {"5000": "0"}}).status_code == 422


@pytest.mark.skipif(not KEYS, reason="scripts/test/secure.sh runs it")
def test_each_operation_takes_its_least_role_and_no_lower_one(server):
    roles, paths = ["read", "write", "admin"], server("GET", "/openapi.json").json()["paths"]
    operations = [(key.upper(), re.sub(r"{\w+}", "x", path)) for path in paths for key in paths[path] if key != "parameters"]
    assert len(operations) > 30
    for method, path in operations:
        allowed = [role for role in roles if server.send(method, path, role).status_code not in (401, 403)]
        assert allowed == roles[roles.index(least_role(method, path)) :], (method, path)


def test_the_server_keeps_to_its_openapi_document(server, tmp_path):
    """This comes last, since its objects go on expiring, which the tests of the feed would see."""
    program, settings = Path(sys.executable).with_name("schemathesis"), Path(__file__).with_name("schemathesis.toml")
    command = [program, "--config-file", settings, "run", server.url + "/openapi.json", "--checks", "all"]
    environment = os.environ | {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("schemathesis_hooks.py"))}
    assert subprocess.run([*command, "--max-examples", "40"], cwd=tmp_path, env=environment).returncode == 0
