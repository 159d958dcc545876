#!/usr/bin/env python3
"""Lets the recorder use the Python client. See ../libraries.go."""

import json
import sys
import time
from typing import Any

import keelhaul

Json = dict[str, Any]


def stamp(at: keelhaul.Stamp) -> Json:
    return {"epoch": str(at.epoch), "index": str(at.index)}


def entry(found: keelhaul.Entry) -> Json:
    return {"key": found.key, "value": found.value.decode(), "modified": str(found.modified)}


def written(result: keelhaul.Result) -> Json:
    at = {"first": stamp(result.stamp)} if result.duplicate else stamp(result.stamp)
    return at | {"succeeded": result.succeeded, "value": str(result.counter)}


def run(kh: keelhaul.Client, locks: list[keelhaul.Lock], line: str) -> Json:
    call, key, a, b, value = line.rstrip("\n").split(" ", 4)
    match call:
        case "get":
            return {"entries": [entry(found)] if (found := kh.get(key)) else []}
        case "list":
            return {"entries": [entry(found) for found in kh.list(key)]}
        case "put":
            return written(kh.put(key, value))
        case "compare-and-set":
            return written(kh.compare_and_set(key, int(b), value))
        case "add":
            return written(kh.add(key, 1, sequence=int(a) or None))
        case "delete":
            result = kh.delete(key)
            return written(result) | {"deleted": str(int(result.succeeded))}
        case "lock":
            locks.append(kh.lock(key, int(a), wait=10))
            return {"token": str(locks[0].token)}
        case "held":
            time.sleep(0.02)
            return {"held": locks[0].held}
        case "unlock":
            locks.pop().release()
        case "watch":
            for change in kh.watch(key, prefix=True, after=keelhaul.Stamp(int(a), int(b))):
                events = [entry(put) for put in change.entries] + [{"type": "delete", "key": k} for k in change.deleted]
                kind = "state" if change.snapshot else "change"
                print(json.dumps(stamp(change.stamp) | {"type": kind, "events": events}), flush=True)
    return {}


def main() -> None:
    locks: list[keelhaul.Lock] = []
    with keelhaul.Client(producer=sys.argv[1]) as kh:
        for line in sys.stdin:
            try:
                reply = run(kh, locks, line)
            except keelhaul.UnknownOutcome:
                reply = {"error": "unknown"}
            except keelhaul.Error as error:
                reply = {"error": str(error)}
            print(json.dumps(stamp(kh.stamp) | reply), flush=True)


if __name__ == "__main__":
    main()
