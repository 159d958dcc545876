# A gateway ignored the reserve that had been added to its file of flags

2027-01-10

**How it showed.** A tester who followed the manual as a newcomer added the reserve's endpoints to a gateway's file, lost the first site, and restored at the reserve. The gateway tried only the first site until it was restarted.

**Cause.** It read the file only when it started.

**Fix.** It reads the file every second, and uses the endpoints for its later links. No client loses its connection. A file that has become damaged or wrong is reported, and changes nothing.
Other flags would need a new worker, which one flipped bit in an edited file must not cause. So it logs that they await a restart.

**Test.** `TestGatewaysAsProcesses`, in "it takes up edited endpoints".

**Cost.** It reads its file and its keys once more in each second.
