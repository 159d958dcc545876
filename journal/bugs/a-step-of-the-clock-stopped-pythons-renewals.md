# A step of the clock stopped Python's renewals

2027-01-09

**How it showed.** A tester set the wall clock back by 30 s under Python 3.10. Renewals stopped, and `on_lost` came 28 s after a rival had the lock.

**Cause.** Python's timed waits for a lock or an event go by the wall clock, unless it was built with `sem_clockwait`, which came in 3.11.

**Fix.** Every timed wait goes through `wait` in `_background.py`. Where Python's own cannot be trusted, that sleeps 10 ms at a time.

**Test.** `TestALeaseOutlivesAStepOfTheClock`, for which `clients/fetch-tools` now fetches Python 3.10.

**Cost.** On such a Python, each waiting thread wakes a hundred times a second.
