# A revoked intermediate was left out of the chain

2027-01-10

**How it showed.** A tester of certificates trusted an issuing authority, and revoked the intermediate above it by its number. The command said `Revoked`, and devices that did not send that intermediate were served.

**Cause.** The group has never seen that certificate, and a number does not say what it has signed.

**Fix.** The command looks for trusted intermediates whose ancestors are unknown, and prints the `trust remove` for each. It fails if `--issuer` may lie above one, unless `--unrecorded` is given.
Without `--issuer` it only says so, since the number is then nearly always a device's.

To remove them unasked would shut a fleet out on a guess.

**Test.** `TestRevokingWhatMayLieAboveATrustedIntermediateNamesThat`. `TestKnownBugARevokedIntermediateThatWasNeverTrustedCanBeLeftOut` still shows that the list alone does not do it.

**Cost.** A needless failure if `--issuer` lies below a trusted intermediate, and is not trusted itself.
