"""A controller of some feeders: python3 feeders.py FIRST LAST. docs/CONTROLLERS.md explains it."""

import sys
import threading

import keelhaul

mine = {f"setpoints/{number}": f"acks/{number}" for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1)}


def say(text: str) -> None:
    print(f"{text}\n", end="", flush=True)  # in one write, since two threads speak


def report_leaders(kh: keelhaul.Client) -> None:
    for leader in kh.watch_leader("dispatch"):
        say(f"leader {leader.value.decode() if leader else 'none'}")


with keelhaul.Client() as kh:
    threading.Thread(target=report_leaders, args=[kh], daemon=True).start()
    for change in kh.watch("setpoints/", prefix=True):
        if acks := {mine[entry.key]: entry.value for entry in change.entries if entry.key in mine}:
            say(f"applying {len(acks)} setpoints, from {next(iter(acks.values())).decode()}")
            try:
                kh.put_many(acks)
            except keelhaul.Error as error:  # The dispatcher sees that these are silent.
                say(f"trouble: {error}")
