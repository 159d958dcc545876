// Package upgrade tests that this program opens the files of an earlier release.
//
// Each archive in testdata is the directory of a group that the earlier program really ran, killed
// without warning: configurations, keys, marks, logs, checkpoints and run directories, and that
// program's answers to a list of questions. This program must start on them and give the same answers.
// Its keys protect nothing.
//
// If the test fails, mend the program. The archives stand for users' disks, so they never change.
// testdata/make.sh made them, with make_linux_test.go and midway_linux_test.go.
package upgrade
