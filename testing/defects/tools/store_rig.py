"""A MinIO server, which `scripts/install.sh s3` installs, and a proxy that can hold its requests up."""

import http.client
import http.server
import os
import shutil
import subprocess
import threading

import harness
from harness import PORT, TMP
from nodes import until

# The backup talks to the first, where a script may put a proxy.
FRONT, BACK = PORT + 1500, PORT + 1501
SECRET = "made-up-secret"
os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY=SECRET, AWS_REGION="us-east-1")
os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{FRONT}", AWS_EC2_METADATA_DISABLED="true")


def minio(port=BACK):
    "Its bucket is `backups`."
    program = shutil.which("minio") or os.path.expanduser("~/.cache/liana/minio/bin/minio")
    settings = dict(
        MINIO_ROOT_USER="tester", MINIO_ROOT_PASSWORD=SECRET, MINIO_BROWSER="off", MINIO_UPDATE="off"
    )
    command = [program, "server", f"{TMP}/minio", "--address", f"127.0.0.1:{port}", "--quiet"]
    with open(f"{TMP}/minio.log", "wb") as log:
        server = subprocess.Popen(
            command, stdout=log, stderr=log, env={**os.environ, **settings, "HOME": TMP}
        )
    harness._procs.append(server)
    create = [
        "curl",
        "-sf",
        "--noproxy",
        "*",
        "-X",
        "PUT",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "-u",
        f"tester:{SECRET}",
    ]
    create += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://127.0.0.1:{port}/backups"]
    until("the bucket is made", lambda: subprocess.run(create).returncode == 0)
    return server


def delaying_proxy(delay):
    "`delay(method, path)` runs before each request. A deletion's path is followed by its body."

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(s, *_):
            pass

        def relay(s):
            body = s.rfile.read(int(s.headers.get("content-length", 0)))
            delay(
                s.command, s.path + (" " + body.decode() if s.path.endswith(("?delete", "?delete=")) else "")
            )
            store = http.client.HTTPConnection("127.0.0.1", BACK, timeout=60)
            store.request(s.command, s.path, body, dict(s.headers))
            reply = store.getresponse()
            answer = reply.read()
            store.close()
            s.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name.lower() not in ("transfer-encoding", "connection", "content-length"):
                    s.send_header(name, value)
            s.send_header("Content-Length", reply.getheader("content-length", len(answer)))
            s.end_headers()
            s.wfile.write(answer)

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    threading.Thread(target=Server(("127.0.0.1", FRONT), Handler).serve_forever, daemon=True).start()
