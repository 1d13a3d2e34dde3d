"""The exact check of counters and bags: a search for one order that explains a round.

A move is a list of steps, each `[verb, key, operand]`. The contents of a counter or bag depend only
on which moves have been made, so the search visits each set of moves once.
"""

from collections import defaultdict


def allows(state, steps):
    """The state after some steps, or None if they cannot be taken. It has sizes, and items."""
    state = dict(state)
    for verb, key, operand in steps:
        size = state.get(key, 0)
        if verb == "is" and size != operand or verb == "under" and size >= operand:
            return None
        if verb == "put":
            state[key, operand] = True
        elif verb == "take" and not state.pop((key, operand), False):
            return None
        state[key] = size + {"add": operand, "put": 1, "take": -1}.get(verb, 0)
        if state[key] < 0:
            return None
    return state


def first_unexplained(calls):
    """The call at which the longest order that agrees with real time is stuck, if any is."""
    calls = sorted(calls, key=lambda call: call.began)
    stack, visited, furthest = [(tuple(range(len(calls))), {})], set(), range(len(calls))
    while stack:
        left, state = stack.pop()
        if not left:
            return None
        furthest = min(furthest, left, key=len)
        due = min(calls[n].ended for n in left)
        ready = [n for n in left if calls[n].began <= due]
        for n in sorted(ready, key=lambda n: -calls[n].ended):
            rest = tuple(it for it in left if it != n)
            if rest not in visited and (after := allows(state, calls[n].last["moves"])) is not None:
                visited.add(rest)
                # What a body saw before it raised must be true, but what it did is undone.
                stack.append((rest, after if calls[n].outcome == "ok" else state))
    return min((calls[n] for n in furthest), key=lambda call: call.ended)


def rounds(record):
    """P1, P2: each count, length, item, "short" and "empty" of a finished round fits one order."""
    played = defaultdict(list)
    for call in record.calls.values():
        if "moves" in call.last and call.outcome in ("ok", "raised"):
            played[call.last["round"]].append(call)
    for note in record.notes["round"]:
        if call := first_unexplained(played[note["name"]]):
            yield f"no order of round {note['name']} gets past {call.id}: {call.last['moves']}"
