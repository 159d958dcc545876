"""Runs the commands of ../../doc.go."""

import math
import os
import sys
import threading
import warnings
from urllib.parse import quote, unquote_to_bytes

import keelhaul

printing = threading.Lock()


def say(*words):
    with printing:
        print(*words, flush=True)


def shown(value):
    return "missing" if value is None else quote(value, safe="")


def pairs(entries):
    return [f"{entry.key}={shown(entry.value)}" for entry in entries]


def named(leader):
    return f"{leader.token} {shown(leader.value)}" if leader else "none"


class Driver:
    def __init__(self, producer, timeout_ms):
        chosen = {"heartbeat": int(os.environ["HEARTBEAT_MS"]) / 1000} if "HEARTBEAT_MS" in os.environ else {}
        chosen["endpoints"] = os.environ.get("GIVEN_ENDPOINTS")
        self.kh = keelhaul.Client(producer=producer, timeout=int(timeout_ms) / 1000, on_epoch=self.on_epoch, **chosen)
        os.chdir(os.environ.get("THEN_GO_TO", "."))
        self.held = self.follower = self.producer = None
        self.written = "", keelhaul.Stamp()

    def on_epoch(self, change):
        self.kh.get("a callback may use the client")
        say("! epoch", "lost" if change.may_have_lost(*self.written) else "kept")

    def watch(self, prefix):
        changes = self.kh.watch(prefix, prefix=True)
        self.report(["snapshot" if one.snapshot else "change", *pairs(one.entries), *one.deleted] for one in changes)

    def observe(self, name):
        self.report(["leader", named(leader)] for leader in self.kh.watch_leader(name))

    def report(self, notices):
        try:
            for words in notices:
                say("!", *words)
        except keelhaul.Refused as refusal:
            say("! refused", refusal.code)
        except keelhaul.Unavailable:
            pass  # closed

    def write(self, method, key, *arguments, option):
        match option:
            case ["leased"]:
                result = method(key, *arguments, lease=self.held)
            case ["fenced", *number]:
                result = method(key, *arguments, fence=self.held, sequence=int(number[0]) if number else None)
            case _:
                result = method(key, *arguments, sequence=int(option[0]) if option else None, producer=self.producer)
        self.written = key, result.stamp
        answer = result.counter if method == self.kh.add else "ok" if result.succeeded else "no"
        return f"{answer} duplicate" if result.duplicate else answer

    def put_many(self, steps, **options):
        values, deletions, conditions = {}, [], {}
        for step in filter(None, steps.split(",")):
            if "=" in step:
                values[step.partition("=")[0]] = unquote_to_bytes(step.partition("=")[2])
            elif "@" in step:
                conditions[step.partition("@")[0]] = int(step.partition("@")[2])
            else:
                deletions.append(step)
        return self.kh.put_many(values, delete=deletions, if_modified=conditions, **options)

    def run(self, words):
        kh = self.kh
        match words:
            case ["get", key]:
                return shown((entry := kh.get(key)) and entry.value)
            case ["modified", key]:
                return kh.get(key).modified
            case ["list", prefix]:
                return " ".join(["entries", *pairs(kh.list(prefix))])
            case ["put", key, value, *option]:
                return self.write(kh.put, key, unquote_to_bytes(value), option=option)
            case ["swap", key, value, index, *option]:
                return self.write(kh.compare_and_set, key, int(index), unquote_to_bytes(value), option=option)
            case ["delete", key, *option]:
                return self.write(kh.delete, key, option=option)
            case ["add", key, delta, *option]:
                return self.write(kh.add, key, int(delta), option=option)
            case ["many", steps, *option]:
                return self.write(self.put_many, steps, option=option)
            case ["sequence"]:
                return kh.last_sequence(self.producer)
            case ["as", producer]:
                self.producer = producer
            case ["stamp"]:
                return f"{kh.stamp.epoch} {kh.stamp.index}"
            case ["lease", ttl]:
                self.held = kh.lease(int(ttl), on_lost=lambda: say("! lost"))
            case ["lock", name, ttl, how]:
                wait = math.inf if how == "wait" else 0 if how == "try" else int(how) / 1000
                self.held = kh.lock(name, int(ttl), wait=wait, on_lost=lambda: say("! lost"))
                return self.held.token
            case ["lead", name, ttl, value]:
                self.held = kh.lock(name, int(ttl), value=unquote_to_bytes(value), on_lost=lambda: say("! lost"))
                return self.held.token
            case ["leader", name]:
                return named(kh.leader(name))
            case ["observe", name]:
                threading.Thread(target=self.observe, args=[name]).start()
            case ["remaining"]:
                return int(self.held.remaining * 1000)
            case ["release"]:
                self.held.release()
            case ["watch", prefix]:
                threading.Thread(target=self.watch, args=[prefix]).start()
            case ["follow", key, file]:
                self.follower = kh.follow(key, lambda value: say("! value", shown(value)), file=file, refresh=3600)
            case ["known"]:
                if not (known := self.follower.last_known()):
                    return "nothing"
                age = "undated" if known.age == math.inf else int(known.age * 1000)
                return f"{'lost ' if known.lost else ''}{shown(known.value)} {age}"
            case ["fork"]:
                with printing, warnings.catch_warnings():
                    warnings.simplefilter("ignore", DeprecationWarning)  # of a fork beside threads
                    child = os.fork()
                if child and os.waitpid(child, 0)[1]:
                    sys.exit("the child failed")
            case ["exit"]:
                if self.held:
                    self.held.release()
                kh.close()
                os._exit(0)
            case _:
                raise ValueError(words)
        return "ok"


driver = Driver(*sys.argv[1:])
with driver.kh:
    for line in sys.stdin:
        try:
            say("=", driver.run(line.removesuffix("\n").split(" ")))
        except keelhaul.Refused as refusal:
            say("= refused", refusal.code)
        except keelhaul.Error as error:
            print(error, file=sys.stderr)
            say("=", "unknown" if isinstance(error, keelhaul.UnknownOutcome) else "unavailable")
