"""In a cluster with keys, `POST /v1/plan` is refused to the roles `read` and `write`, so only an admin can
use it.

Promise: `read` allows "reading the graph" (docs/operate/security.md), and the HTTP API has the Redis
protocol's operations and rules (docs/reference/http.md). The same user may send `PLAN`. An application
that wants plans over HTTP must be given an admin's password.

Trigger: any plan over HTTP, with a password that is not an admin's. CONTROL=1 reads the same object with
`POST /v1/read`.

Cause: `required_access` in server/http/src/origin_check.rs lists the paths on which a `POST` is a read.
It lacks `/v1/plan`, which so falls to `Access::Admin`.
"""

import json

from harness import https, login, secure, verdict
from proxies import CONTROL, errors_in

passwords, _, _ = secure()
assert not errors_in(login(passwords["write"])("OBJ.PUT", 1, "t", "x"))
assert not errors_in(login(passwords["read"])("PLAN", "OBJ", 1))
path, field = ("/v1/read", "items") if CONTROL else ("/v1/plan", "steps")
answers = {
    role: https("POST", path, it, body=json.dumps({field: [{"read": "object", "id": "1"}]}))
    for role, it in passwords.items()
}
assert answers["admin"][0] == 200, answers
verdict(
    any(status != 200 for status, _ in answers.values()),
    f"POST {path}: " + str({role: it[0] if it[0] == 200 else it for role, it in answers.items()}),
)
