# Forms that age takes were refused without their cause

2027-01-10

**How it showed.** A tester gave `restore` and `backup` a key file with a passphrase, a backup with a passphrase, and SSH keys. The errors spoke of an unknown type, or asked for a private key that did not exist.

**Cause.** Only the keys of `age-keygen` are read, and the library's error was passed on.

**Fix.** Each of these forms is recognised, and the error says how to get past it with `age -d`.

**Test.** `TestAFormOfAgeThatIsNotTakenIsNamed`.
