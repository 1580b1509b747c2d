"""Expands each recorded PLAN into one READ for each of its rounds, which the other checks then judge.

A step is `{"item": words, "quiet": bool}`, in which a ref is a string such as "@1:0:3". The answers that a
reply hides are rebuilt from the final feed, at the versions that `VERSIONS` gives for them.
"""

from collections import defaultdict

from wire import code


def ref_in(item):
    return next((word for word in item if str(word).startswith("@")), None)


def is_hidden(step):
    return step["quiet"] or step["item"][0] == "MERGE"


def first_links(answers, limit):
    """The merge of the answers, each of which is a query and its reply."""
    links = {}
    for query, (version, _, page) in answers:
        for id2, time, data in page:
            links.setdefault((-time, -id2), [query[1], version, id2, time, data])
    return [links[position] for position in sorted(links)[:limit]]


class Expansion:
    """The rounds of one plan, and its cases for the checks that only plans have."""

    def __init__(self, h, event):
        self.h, self.event = h, event
        # Each round's queries and replies.
        self.rounds = defaultdict(list)
        self.refs, self.merges, self.failures = [], [], []
        # For each step so far, its round and its id2s. Those are None after an error.
        self.earlier = []
        steps, reply = event["steps"], event["r"]
        has_versions = any(map(is_hidden, steps))
        if code(reply):
            self.rounds[1] = [(step["item"], reply) for step in steps if not ref_in(step["item"])]
        elif self.require(len(reply) == len(steps) + has_versions, "length", f"got {len(reply)} elements"):
            for at, step in enumerate(steps):
                self.take(step, reply[at], reply[-1][at] if has_versions else [])

    def require(self, holds, kind, text):
        self.refs.append(None if holds else self.violation(kind, text))
        return holds

    def violation(self, kind, text):
        return self.event, kind, f"{text}; the plan was {self.event['steps']}"

    def ids_of(self, ref):
        source, *part = map(int, ref[1:].split(":"))
        round, ids = self.earlier[source - 1]
        return round + 1, ids[part[0] : sum(part)] if part and ids else ids

    def take(self, step, element, versions):
        item, ref = step["item"], ref_in(step["item"])
        round, ids = self.ids_of(ref) if ref else (1, [])
        answers = None
        if ids is None:
            self.require(code(element), "error lost", f"{item} got {element} after its source had failed")
        elif item[1] == ref:
            kind = "PAGE" if item[0] == "MERGE" else item[0]
            answers = self.answers(step, [[kind, id, *item[2:]] for id in ids], element, versions)
        else:
            answers = self.answers(step, [[*item[:3], *ids] if ref else item], element, versions)
        self.rounds[round] += answers or []
        id2s = None
        if answers is not None and not any(code(reply) for _, reply in answers):
            id2s = self.id2s(step, element, answers)
        self.earlier.append((round, id2s))

    def answers(self, step, queries, element, versions):
        """Each query with its reply, or None if those are not known."""
        item = step["item"]
        is_for_each = item[1] == ref_in(item)
        if code(element) and is_for_each:
            # The reply does not say which of the reads failed.
            self.failures.append((self.event, item, element))
            self.require(is_hidden(step) and code(element) != "ERR", "step failed", f"{item} got {element}")
            return None
        if code(element) or not (is_for_each or is_hidden(step)):
            return [(queries[0], element)]
        if step["quiet"]:
            self.require(element is None, "not quiet", f"{item} got {element}")
        pairs = list(zip(versions[::2], versions[1::2], strict=True)) if is_hidden(step) else element
        got, want = [id for id, _ in pairs], [query[1] for query in queries]
        if not self.require(got == want, "ids", f"{item} read {got}, and not {want}"):
            return None
        if is_hidden(step):
            self.failures.append((self.event, item, None))
            return [(it, self.h.answer_at(it, pair[1])) for it, pair in zip(queries, pairs, strict=True)]
        return [(query, pair[1]) for query, pair in zip(queries, pairs, strict=True)]

    def id2s(self, step, element, answers):
        item = step["item"]
        if item[0] in ("OBJ", "COUNT", "SINCE"):
            return []
        if item[0] != "MERGE":
            return list(dict.fromkeys(link[0] for _, reply in answers for link in reply[2]))
        links = first_links(answers, item[5])
        if not step["quiet"]:
            text = f"{item} got {str(element)[:300]}, and not {str(links)[:300]}"
            self.merges.append(None if element == links else self.violation("merge", text))
        return list(dict.fromkeys(link[2] for link in links))

    def reads(self):
        common = {name: value for name, value in self.event.items() if name not in ("steps", "r")}
        for round, answers in sorted(self.rounds.items()):
            if answers:
                queries, replies = map(list, zip(*answers, strict=True))
                reply = self.event["r"] if code(self.event["r"]) else replies
                yield common | {"k": "read", "round": round, "items": queries, "r": reply}


def expand(h):
    """The release from which `upgrade` starts has no plans."""

    def is_too_early(event):
        return h.plan["profile"] == "upgrade" and "unknown command" in str(code(event["r"]) and event["r"])

    return [Expansion(h, event) for event in h.of["planned"] if not is_too_early(event)]
