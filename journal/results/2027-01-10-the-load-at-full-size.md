# The load at full size

2027-01-10

**The question.** At `bebeb338`, on separate cheap machines whose program is not pinned, where does the time of `grid` go when calm and after a power cut, on young files and on aged ones?
One machine cannot say: it keeps unsynced writes in a power cut, shares one disk, and has served this load without a refusal where separate machines did not.
The least that answers it is nine replicas of three cores, and six machines of four for the load.

**The second question.** At which stages does a calm batch wait there, and what holds up a wave of 90,000 controllers when four replicas die? The same machines answer both.

**The third question.** With the measured queue in place of the old rule for overload, and cold requests parked, does the load return after a power cut there, and is a calm one still refused? The load gets eight machines, since a host starved one of six.

**The last question.** How does the result compare with `b4ced4d7` on each target that is for separate machines, three times each? Three groups side by side each run both programs in turn, so that a pair shares its machines. That takes the core-hours of one group that runs six times. Gateways are added only for the fleet of 200,000.
