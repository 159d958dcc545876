# A Go client kept the members of a lost site

2027-01-10

**How it showed.** An independent tester ran controllers with files of members, changed the old site's members, and let a reserve take over. The old site came back, and the controllers were restarted.
Those in Python and C went to the reserve. The one in Go went to the old site, and took 52 tokens that were lower than its earlier ones.

**Cause.** There were two. A replica told a Go client the members only once they had changed, and a reserve's had not, so the file still named the old site.
And the client took a list before it looked at the stamps that came with it. So the old site, whose answers it refused, could still rewrite its file.

**Fix.** A reserve always names its members. The Go client holds a list back until that connection has given an answer that it accepts, or a watch has shown a current epoch. Python and C did so already.
The file has no stamp, so a restarted client still takes the old site's answers if the reserve is slow or down. [LIMITS](../../test/CASES.md#a-site-that-a-reserve-has-succeeded) says so.

**Test.** `TestAClientsFileKeepsTheReservesMembers` in `test/controllers`.
