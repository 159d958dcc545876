# Files that were saved on Windows were refused or ignored

2027-01-08

**How it showed.** An independent tester changed the quota, and saved the configuration as Notepad does. With a byte order mark the replica exited. As UTF-16 the file counted as damage, and the replica served on its old settings. A PEM file with a mark held "no PEM certificate".

**Cause.** Every reader took the bytes for plain UTF-8. A replica's keys also had to be exactly as the authority wrote them, so other line ends made them damaged.

**Fix.** `userfile.Text` is one call of `golang.org/x/text`, and the configuration, the keys, the authority's files and `client.LoadTLS` go through it. The spare copy keeps a configuration's bytes as they are on disk, and lengths are compared there.
So to save in another encoding is an edit, and a flipped bit in UTF-16 is still damage. Keys are brought back to the authority's line ends before they are checked. A file in a code page is not guessed at: the alarm says to save it as UTF-8.

**Test.** `TestAnEditThatIsSavedOnWindowsTakesEffect`, `TestKeysThatAreSavedOnWindowsAreTheSameKeys` and `TestAConfigurationInACodePageNamesTheEncoding` in `internal/config`, and `TestCertificatesThatAreSavedOnWindowsAreTheSame` in `client`.
