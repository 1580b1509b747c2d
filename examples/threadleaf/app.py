"""A small Threadleaf: one feed, seen from two regions. It has no login, so it stays on localhost."""

import argparse
import logging
import subprocess
import sys
import time

from flask import Flask, Response, abort, g, jsonify, request
from werkzeug.serving import make_server

import accounts
import feed
import liana
import sample
from notifications import Notifier

MAX_TEXT = 280
# Long enough for a write in a region that is cut off to land when you reconnect it.
RETRY_SECONDS = 120


def create_app(graphs: dict[str, liana.Client], people: list[int], fault: list[str] | None) -> Flask:
    """A real app has one client, for the region that it runs in. This one has two, for two regions."""
    app = Flask(__name__)
    app.config.update(TRUSTED_HOSTS=["localhost", "127.0.0.1"], MAX_CONTENT_LENGTH=4096)
    home = next(iter(graphs))
    region_of = {node.name: node.region for node in graphs[home].topology()}
    viewers = dict(zip(graphs, people, strict=True))
    notifiers = {region: Notifier(graph) for region, graph in graphs.items()}
    network = {"canCut": fault is not None, "cut": False}

    def session(region: str, me: int) -> liana.Session:
        graph = graphs.get(region) or abort(404)
        g.cookie = _cookie_name(region, me)
        g.session = graph.session(request.cookies.get(g.cookie))
        return g.session  # type: ignore[no-any-return]

    @app.after_request
    def keep_token(response: Response) -> Response:
        if request.method != "GET" and "session" in g:
            response.set_cookie(g.cookie, g.session.token, httponly=True, samesite="Strict")
        return response

    @app.errorhandler(liana.LianaError)
    def explain(error: liana.LianaError) -> Response:
        response = jsonify(error=f"{error.code}: {error}")
        response.status_code = 400 if isinstance(error, liana.InvalidCommand) else 503
        if isinstance(error, liana.InvalidToken):
            response.delete_cookie(g.cookie)
            del g.session
        return response

    @app.errorhandler(liana.Conflict)
    def explain_blocking(_: liana.Conflict) -> tuple[feed.Json, int]:
        return {"error": "The author has blocked you."}, 403

    @app.get("/")
    def index() -> Response:
        return app.send_static_file("index.html")

    @app.get("/api/setup")
    def setup() -> feed.Json:
        panes = [{"region": region, "person": str(id)} for region, id in viewers.items()]
        return {"panes": panes, **network}

    @app.get("/api/<region>/<int:me>/feed")
    def show(region: str, me: int) -> feed.Json:
        started = time.perf_counter()
        page = feed.render(session(region, me), me)
        page["ms"] = (time.perf_counter() - started) * 1000
        page["notifications"] = notifiers[region].render(g.session, me)
        if page["deleted"]:
            page["linksLeft"] = accounts.links_left(g.session, me)
        # Only for show: an app need not know where its posts live.
        for post in page["posts"]:
            place = graphs[region].locate(int(post["id"]))
            post.update(home=place.home, primaryRegion=region_of.get(place.leader or ""))
        return page

    @app.post("/api/<region>/<int:me>/posts")
    def publish(region: str, me: int) -> feed.Json:
        return {"id": str(feed.publish(session(region, me), me, _text()))}

    @app.post("/api/<region>/<int:me>/posts/<int:post>/comments")
    def comment(region: str, me: int, post: int) -> feed.Json:
        feed.comment(session(region, me), me, post, _text())
        return {}

    @app.route("/api/<region>/<int:me>/posts/<int:post>/like", methods=["PUT", "DELETE"])
    def like(region: str, me: int, post: int) -> feed.Json:
        feed.like(session(region, me), me, post, liked=request.method == "PUT")
        return {}

    @app.route("/api/<region>/<int:me>/blocks/<int:other>", methods=["PUT", "DELETE"])
    def block(region: str, me: int, other: int) -> feed.Json:
        action = feed.block_person if request.method == "PUT" else feed.unblock_and_follow
        action(session(region, me), me, other)
        return {}

    @app.post("/api/<region>/views")
    def count_views(region: str) -> feed.Json:
        # Nobody needs to see their own view at once, so it stays out of the cookie.
        graph = graphs.get(region) or abort(404)
        feed.count_views(graph.session(), request.args.getlist("post", int)[: feed.POSTS])
        return {}

    @app.delete("/api/<region>/<int:me>/account")
    def delete_account(region: str, me: int) -> feed.Json:
        accounts.delete(session(region, me), me)
        return {}

    @app.post("/api/<region>/<int:me>/sign-up")
    def sign_up(region: str, me: int) -> feed.Json:
        """Gives this side of the page a new person, who is invited by the person on the other side."""
        inviter = next(id for other, id in viewers.items() if other != region)
        viewers[region] = accounts.sign_up(session(region, me), _text(), inviter)
        g.cookie = _cookie_name(region, viewers[region])
        return {"id": str(viewers[region])}

    @app.route("/api/cut", methods=["PUT", "DELETE"])
    def cut() -> feed.Json:
        action = ["isolate", home] if request.method == "PUT" else ["heal"]
        subprocess.run((fault or abort(404)) + action, check=True)
        network["cut"] = request.method == "PUT"
        return network

    return app


def _cookie_name(region: str, person: int) -> str:
    return f"liana-{region}-{person}"


def _text() -> str:
    text = request.get_json().get("text")
    return text if isinstance(text, str) and 0 < len(text) <= MAX_TEXT else abort(400)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connect", default="127.0.0.1:7379", metavar="HOST:PORT", help="any follower")
    parser.add_argument("--port", type=int, default=8500, help="the page's port (default: 8500)")
    parser.add_argument("--regions", nargs=2, default=["virginia", "frankfurt"], metavar=("HOME", "OTHER"))
    parser.add_argument(
        "--people", nargs=2, type=int, metavar="ID", help="whose feeds to show (default: add sample people)"
    )
    parser.add_argument(
        "--dir", help="the folder of `liana dev`, for the button that cuts off the home region"
    )
    parser.add_argument("--liana", default="liana", metavar="PATH", help="the program, for the same button")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    graphs = {name: liana.Client(args.connect, region=name, retry_for=RETRY_SECONDS) for name in args.regions}
    try:
        with liana.Client(args.connect, region=args.regions[0]) as graph:
            feed.define_links(graph)
            people = args.people or sample.load(graph)
    except liana.LianaError as error:
        sys.exit(f"error: {error}\nIs a cluster running, with both regions? docs/use/tutorial.md starts one.")
    fault = [args.liana, "fault", "--dir", args.dir] if args.dir else None
    logging.getLogger("werkzeug").setLevel(logging.WARNING)
    server = make_server("127.0.0.1", args.port, create_app(graphs, people, fault), threaded=True)
    print(f"ready: Threadleaf is at http://127.0.0.1:{server.port}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
