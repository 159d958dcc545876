"""A field controller: python3 controller.py NAME DIRECTORY. docs/CONTROLLERS.md explains it."""

import sys
import time
from pathlib import Path

import keelhaul

name, directory = sys.argv[1], Path(sys.argv[2])


def say(text: str) -> None:
    print(f"{text}\n", end="", flush=True)  # in one write, since callbacks have their own threads


def apply_setpoint(value: bytes | None) -> None:
    say(f"setpoint {(value or b'none').decode()}")


def report_readings(kh: keelhaul.Client) -> None:
    """Count each line of the meter's log once. A line's number is its sequence, so the group knows where to go on."""
    readings = (directory / "readings").read_text().split("\n")[:-1]  # The last line may be half written.
    counted = kh.last_sequence()
    for sequence, reading in enumerate(readings[counted : counted + 100], start=counted + 1):
        kh.add("region/energy", int(reading), sequence=sequence)


def operate_switch(kh: keelhaul.Client) -> None:
    """Take a turn at the switch that all controllers share."""
    with kh.lock("locks/switch", ttl=3) as lock:
        kh.put("region/switched-by", name, fence=lock)
        now = time.time()
        if (remaining := lock.remaining) > 0.2:
            say(f"switching with token {lock.token} at {now:.6f}, safe for {remaining:.3f} s")
            time.sleep(0.1)
            say(f"done with token {lock.token} at {time.time():.6f}")


with keelhaul.Client(producer=name, on_epoch=lambda change: say(f"epoch {change.after.epoch}")) as kh:
    setpoint = kh.follow(f"setpoints/{name}", apply_setpoint, file=directory / "setpoint")
    while True:
        if (known := setpoint.last_known()) and known.value is not None:
            say(f"the setpoint was {known.value.decode()} at most {known.age:.0f} s ago")
        try:
            with kh.lease(ttl=10) as online:
                kh.put(f"online/{name}", "", lease=online)
                while online.held:
                    report_readings(kh)
                    operate_switch(kh)
                    time.sleep(0.1)
        except keelhaul.Error as error:
            say(f"trouble: {error}")
            time.sleep(1)
