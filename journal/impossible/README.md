# Faults that have no fix

Each page gives two runs that nobody involved can tell apart, and whose right answers differ. It then says why waiting or refusing does not help,
and names the expected failure. [LIMITS.md](../../docs/LIMITS.md) says what to do about each.
