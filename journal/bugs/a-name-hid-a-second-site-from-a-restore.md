# A name hid a second site from a restore

2027-01-10

**How it showed.** A tester of [the fix for names](a-name-led-only-to-its-first-address.md) gave `restore --replace --dir south` one name that listed north and then south. It replaced the living north, and exited 0. No release had this.

**Cause.** The check took one answer for each endpoint, and its dialer now went to the next address at each call. It asked twice, and so saw north for one question and south for the other. The client began with north.

**Fix.** The check looks each name up, and asks every address. A silent one is a stranger, unless it is a member's, or is the other family's address of a machine that has answered. `--dir` is judged by the same answers.

**Test.** `TestARestoreSeesEveryHostOfAName`.

**Cost.** A look-up for each member. A group's name that also has addresses which cannot be reached, as of IPv6, is refused, with the advice to list the replicas. A name that is changed while the command runs, or whose server gives one address at a time, can still hide a site.
