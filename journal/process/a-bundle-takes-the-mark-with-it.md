# A seat's first bundle takes the mark with it

2027-01-08

**Problem.** Installing a replica took nine commands as root, and a tenth on the operator's machine to delete the marks. One command
should do it. But a tar file invites being kept and used again, and the mark that `init` wrote is the one file that must not be:
nine disks that all go back to it are a new group at epoch 1, and no rule can announce that.

**How we knew.** An independent tester, installing as a new operator would, named the nine commands among the reasons not to adopt.

**Options.** (1) No mark in any bundle. Every new group would then begin with a reset, an epoch that announces a loss, and an alert. (2) Always
the mark, with a flag to leave it out for a replacement. The unsafe case would be the default. (3) Ask the group whether it has begun, and add
the mark if nobody answers. Nobody answers either when all nine machines are lost, which is the very case. (4) Move the mark into the first bundle.

**Choice.** (4), with three more guards, each of which can only leave a mark out, which is always safe. `bundle` takes a mark only if it equals what
`init` would write now, so it never takes one from a replica that has run in that directory. `join` uses it only within a week of `bundle`, and only on a
machine that has neither a mark nor a log. The cost: if the first bundles of a majority are lost or late, the group begins as in (1), with no data yet to lose.

The package is made by nfpm, run as a Go tool, so `deploy/build` still needs only Go. The unit names `keelhaul` without a path, and systemd looks in
`/usr/local/bin` and `/usr/bin`. So one unit serves the package and a program that was copied by hand, and `join` carries it for the latter. An upgrade of the
package restarts nothing, since a change of format needs all replicas stopped at once.

**Wrong guesses.** None cost anything. The package, `bundle`, `join` and three replicas under their own account were run from the deb in a private mount
namespace. `join`'s two calls of `systemctl` have not met a running systemd, and the arm64 and armhf packages were built and linted but not run.
