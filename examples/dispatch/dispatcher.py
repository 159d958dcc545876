"""A dispatcher: python3 dispatcher.py NAME. Run several, and one leads. docs/CONTROLLERS.md explains it."""

import itertools
import sys
import threading
import time

import keelhaul

FEEDERS = [str(number) for number in range(200)]
name = sys.argv[1]
acknowledged: dict[str, bytes] = {}  # the plan that each feeder has applied
news = threading.Condition()


def note_acknowledgements(kh: keelhaul.Client) -> None:
    for change in kh.watch("acks/", prefix=True):
        with news:
            if change.snapshot:
                acknowledged.clear()
            for key in change.deleted:
                acknowledged.pop(key.removeprefix("acks/"), None)
            acknowledged.update({entry.key.removeprefix("acks/"): entry.value for entry in change.entries})
            news.notify_all()


def dispatch(kh: keelhaul.Client, lock: keelhaul.Lock, plan: str) -> None:
    """Change all the setpoints or none. If this program has been paused and another leads, the fence refuses them."""
    kh.put_many({f"setpoints/{feeder}": plan for feeder in FEEDERS}, fence=lock)

    def silent() -> list[str]:
        return [feeder for feeder in FEEDERS if acknowledged.get(feeder) != plan.encode()]

    with news:
        news.wait_for(lambda: not silent(), timeout=2)
        print(f"plan {plan} lacks {','.join(silent()) or 'nobody'}", flush=True)


with keelhaul.Client() as kh:
    threading.Thread(target=note_acknowledgements, args=[kh], daemon=True).start()
    while True:
        try:
            with kh.lock("dispatch", ttl=5, value=name) as lock:
                for number in itertools.count(1):
                    dispatch(kh, lock, f"{lock.token}.{number}")
                    time.sleep(0.2)
        except keelhaul.Error as error:
            print(f"standing by: {error}", flush=True)
            time.sleep(1)
