# Python needed a name for its clock

2027-01-10

**How it showed.** A tester of the clients found it. On a Linux build of Python without `time.CLOCK_BOOTTIME`, such as conda-forge's 3.12.3, every call failed with an `AttributeError`.

**Cause.** That build was made with old headers. The kernel has the clock all the same.

**Fix.** The client falls back on the clock's number, which is 7 on every Linux.

**Test.** `TestPythonNeedsNoNameForItsClock` in test/controllers.
