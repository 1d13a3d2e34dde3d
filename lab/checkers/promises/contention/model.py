"""Each documented operation, implemented twice: on Tessel, and on plain Python values."""

import tessel

RETRY = "retry"
CAPACITY = 3
KEYS = "abcd"


def make(tx, host, prefix):
    """One variable of each kind, on the hosts that `host` returns."""
    return {
        "counter": tx.counter(host=host()),
        "sem": tx.sem(2, host=host()),
        "bag": tx.bag(host=host()),
        "queue": tx.queue(CAPACITY, host=host()),
        "map": tx.map(host=host()),
        "mvar": tx.mvar(host=host()),
        "chan": tx.chan(host=host()),
        "name": prefix,
    }


def empty():
    lists = {kind: [] for kind in ("bag", "queue", "mvar", "chan")}
    return {"counter": 0, "sem": 2, "map": {}, "name": {}, **lists}


def choose(rng, item):
    key, amount = rng.choice(KEYS), rng.randint(1, 3)
    # Operations that empty an unbounded kind are listed twice, so that it is often empty.
    kinds = {
        "counter": [("add", amount), ("take", amount), ("take", 1), ("get",)],
        "sem": [("signal", amount), ("wait", amount), ("wait", 1), ("available",)],
        "bag": [("put", item), ("take",), ("take",), ("len",)],
        "queue": [("push", item), ("pop",), ("peek",), ("len",)],
        "mvar": [("put", item), ("write", item), ("take",), ("read",), ("is_empty",)],
        "chan": [("write", item), ("read",), ("read",), ("peek",), ("is_empty",)],
        "map": [("insert", key, item), ("len",), ("items",)]
        + [(verb, key) for verb in ("remove", "get", "contains", "wait_for")],
        "name": [("register", key, item), ("replace", key, item), ("names",)]
        + [(verb, key) for verb in ("unregister", "lookup", "wait_for")],
    }
    kind = rng.choice([*kinds, "map", "name"])
    return [kind, *rng.choice(kinds[kind])]


def on_tessel(tx, things, kind, verb, *args):
    def operate(tx):
        if kind == "name":
            return on_names(tx, things[kind], verb, *args)
        result = getattr(things[kind], verb)(tx, *args)
        return dict(result) if verb == "items" else result

    return tx.or_else(operate, lambda tx: RETRY)


def on_names(tx, prefix, verb, key=None, *item):
    """A name stands for the value of its variable, which nothing else keeps."""

    def operate(tx):
        if verb == "names":
            return {name[len(prefix) :]: it.read(tx) for name, it in tx.names(prefix).items()}
        found = getattr(tx, verb)(prefix + key, *map(tx.var, item))
        return found and found.read(tx)

    refusals = (tessel.NotFound, tessel.NameTaken)
    return tx.catch(operate, lambda tx, error: type(error).__name__, refusals)


def on_model(state, got, kind, verb, *args):
    """What the operation must return. A bag may give any of its items, so it is told `got`."""
    it = state[kind]
    match kind, verb, *args:
        case "counter" | "sem", "add" | "signal", amount:
            state[kind] += amount
        case "counter" | "sem", "take" | "wait", amount:
            if it < amount:
                return RETRY
            state[kind] -= amount
        case _, "get" | "available":
            return it
        case _, "len":
            return len(it)
        case _, "is_empty":
            return not it
        case _, "items" | "names":
            return dict(it)
        case "map" | "name", _, key, *item:
            return on_dict(it, kind, verb, key, *item)
        case "mvar", "write", item:
            it[:] = [item]
        case _, "put" | "push" | "write", item:
            if len(it) == {"mvar": 1, "queue": CAPACITY}.get(kind):
                return RETRY
            it.append(item)
        case _ if not it:
            return RETRY
        case ("mvar", "read") | (_, "peek"):
            return it[0]
        case _:
            return it.pop(it.index(got) if kind == "bag" and got in it else 0)


def on_dict(entries, kind, verb, key, item=None):
    old = entries.get(key)
    if verb == "contains":
        return old is not None
    if verb == "wait_for":
        return old or RETRY
    if verb == "register" and old:
        return "NameTaken"
    if item:
        entries[key] = item
        return old
    if verb in ("remove", "unregister"):
        entries.pop(key, None)
    return old or ("NotFound" if kind == "name" else None)
