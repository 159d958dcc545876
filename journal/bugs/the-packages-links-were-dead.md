# The links in the package's manual were dead

2027-01-10

**How it showed.** A newcomer opened `/usr/share/doc/keelhaul/README.md`. No link into `docs/` led anywhere.

**Cause.** The package has the pages side by side, and lacks the journal and the code.

**Fix.** The build rewrites links between pages, and turns the others into their text.

**Test.** The step `deploy` of `./check` follows every link in the package.

**Cost.** None.
