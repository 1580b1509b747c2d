"""What the scripts about proxies and clients share."""

from harness import PORT, Err, os, ready, spawn

CONTROL = bool(os.environ.get("CONTROL"))
PROXY = PORT + 1100


def proxy(*ports, port=PROXY, flags=(), **kw):
    seeds = ",".join(f"127.0.0.1:{it}" for it in ports)
    process = ready(spawn(["proxy", "--connect", seeds, "--port", port, *flags], f"proxy-{port}.log", **kw))
    assert process.ok, process.log()
    return process


def errors_in(reply):
    if isinstance(reply, Err):
        return [reply]
    return [error for part in reply for error in errors_in(part)] if isinstance(reply, list) else []
