# Where the time goes

2027-01-10

**The question.** On separate cheap machines, where does the main job's time go: when calm, past its limit, after a power cut, and with 200,000 controllers behind gateways?
One machine of 32 cores cannot say. It gives a replica one core when there are gateways, leaves the clients' links uncapped, shares one disk, and keeps unsynced writes in a power cut.
The least that answers it is nine replicas of three cores, eight machines of four for the load, and, for the fleet only, twelve gateways of three.
