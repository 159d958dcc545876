# Many watches that open while their keys change are late

2027-01-06

**How it showed.** An independent tester of the promises had one Go client open 20,000 watches while their keys were being changed. In one run of three, on an overloaded machine, 180 had no event and no error after 40 s. None had a wrong one.

**Cause.** Not known. Such watches are served from history, at a rate that fell as the run went on. With a second's head start all came within 3 s.

**Fix.** None, and none has been tried.

**Test.** None.
