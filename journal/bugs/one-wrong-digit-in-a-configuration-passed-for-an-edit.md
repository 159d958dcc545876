# One wrong digit in a configuration passed for an edit

2027-01-08

**How it showed.** It was a known bug: about 1 corrupted byte in 500 turned `"8GiB"` into `"1GiB"` or the like, and took effect with no alarm.

**Cause.** [The rule](../process/a-few-changed-bytes-are-damage-unless-they-are-a-number.md) guessed which changes of the same length a person would make. The bytes cannot tell.

**Fix.** A change that keeps the length is damage, and the alarm says to add an empty line at the end. The other option, a checksum that a command renews, would have made every edit need that command on the replica's machine.
The plain rule was wrong in three places:

- `"256MiB"` to `"64MiB"`, with the empty line, keeps the length too. So a file that ends in more line breaks than before is confirmed.
- Two groups' configurations have one length. Beside another group's keys the file passed for damage, and the replica took that group's configuration from the spare copy among the keys. A test caught this. A `group` that differs in five digits is refused, as before.
- `cert renew` would have signed the address from before an unconfirmed edit. It refuses.

**Test.** `TestAChangeThatKeepsTheLengthIsDamageAndSaysHowToConfirmIt`, `TestScatteredFlipsDoNotPassForAnEdit`, `TestDisagreementWithTheKeysIsRefused` and `TestARenewalDoesNotPassOverAnUnconfirmedEdit` in `internal/config`.

**Cost.** A search and replace that keeps the length, such as of a port, needs the empty line as well. Until then the replica serves on its old settings, with the alarm.
