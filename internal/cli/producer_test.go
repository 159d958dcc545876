package cli

import "testing"

func TestProducers(t *testing.T) {
	startGroup(t)
	empty := t.TempDir() + "/empty"
	expect(t, "backup "+empty, ".*0 keys.*")
	expect(t, "add n 5 --producer rtu --sequence 7", "5")
	expect(t, "add n 5 --producer rtu --sequence 7 --json", `{"epoch":1,"index":2,"duplicate":true,"value":5}`)
	expect(t, "add n 5 --producer rtu --sequence 6", "error: sequence is below .*producer list.*")
	expect(t, "put n 1 --producer rtu --sequence 7", "error: .*different request.*")
	expect(t, "add n --producer rtu", "error: .*missing .sequence.*")
	expect(t, "add n --producer  --sequence 8", "error: .*")
	expect(t, "put n 1 --ttl 5s --producer rtu --sequence 8", "error: .*ttl.*")
	expect(t, "del n --producer rtu --sequence 8", "1")
	expect(t, "del n --producer rtu --sequence 8", "1")
	expect(t, "restore "+empty, "error: the group has producers.*--replace.*")
	expect(t, "producer list", "rtu\t8")
	expect(t, "producer list rtu --json", `{"name":"rtu","sequence":8}`)
	expect(t, "producer retire rtu", "OK.*")
	expect(t, "producer retire rtu", "error: there is no producer.*")
}
