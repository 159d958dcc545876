# Import called a large value a damaged backup

2027-01-06

**How it showed.** An independent tester imported an etcd that held a value of 2 MB. `import` rightly refused, but spoke of a damaged backup and advised another copy.

**Cause.** It checks its scratch file as any backup is checked, and passed that error on.

**Fix.** The check names the key that is too large, and `import` says only that, and what to do in etcd.

**Test.** `TestKeyThatIsTooLargeIsNamed`.
