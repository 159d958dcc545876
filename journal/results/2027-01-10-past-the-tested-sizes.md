# Past the tested sizes

2027-01-10

These questions need separate machines, and were written down before any were started. One machine cannot hold nine replicas at full size for an hour beside other work, and its power cuts keep unsynced writes.

1. Does a group of 2 GB give a wrong answer, or fail to heal, in an hour of load and faults on aged files?
2. Does a mirror that ran through that hour hold exactly the group's data?
3. Does a restore of 2 GB end well while a fleet knocks and a replica dies?
4. Does a power cut under 200,000 controllers still end leases?
5. Why do gateways change their replica again and again after that power cut?
6. What do the link's slices cost `grid` behind gateways, against `b4ced4d7`?
7. Does a replica keep within a control group's cap at the manual's size, and what does one with too low a cap cost the rest?
