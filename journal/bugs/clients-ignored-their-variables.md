# Clients ignored their variables

2027-01-10

**How it showed.** A tester who followed the manual as a newcomer found it. With another group's id in `KEELHAUL_GROUP`, the README's `Client([...])` wrote to the wrong group, where `keelhaul put --endpoints` refused. The three variables for TLS were ignored too, so that client spoke plain text.

**Cause.** Python and C read the environment only if they were given no endpoints. Go's `New` never read it. The manual said that the variable keeps a client from any other group.

**Fix.** In all three, each setting that is left out comes from its own variable. The commands already did that. They, `bench` and the lab set `Config.NoEnvironment`, since they have flags or groups of their own.

A tester then found that a program's second client overwrote the first one's file of members, and that Python could not turn a variable off. That file now goes with `KEELHAUL_ENDPOINTS`, if that is set, and `""` means none in Python, as in C.

**Test.** `TestASecondClientLeavesTheFirstOnesFileOfMembers` and `TestAClientThatIsGivenItsEndpointsHeedsTheOtherVariables` in test/controllers, and `TestEachSettingFallsBackOnItsOwnVariable`.

**Cost.** A program that names the endpoints of a second group now gets the first group's variables for what it leaves out. Its calls then fail with `other_group` or `certificate`, and change nothing.
