"""Gives each write of a stateful scenario a new once key, and no request a timeout that could pass.

Scenarios repeat each other's requests. With the same key, a repeated DELETE rightly does nothing, and an object that was
written meanwhile would look as if it had survived its deletion.
"""

import re
import uuid

import schemathesis


@schemathesis.hook
def before_call(ctx, case, kwargs):
    if re.fullmatch("[0-9]{1,19}", str(timeout := (case.query or {}).get("timeout_ms"))) and int(timeout) < 5000:
        case.query["timeout_ms"] = "5000"
    once = (case.query or {}).get("once")
    is_valid = isinstance(once, str) and 1 <= len(once.encode(errors="replace")) <= 64
    if is_valid and case.meta and case.meta.phase.name == "stateful" and case.meta.generation.mode.is_positive:
        case.query["once"] = uuid.uuid4().hex
