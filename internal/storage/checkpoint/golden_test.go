package checkpoint

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/format/golden"
)

func TestGoldenMessages(t *testing.T) {
	a, b := checksum.Of([]byte("a")), checksum.Of([]byte("b"))
	request := encodeRequest(7, a, []want{{hash: b}, {hash: a}})
	response := appendLacking(appendBlob(begin(responseKind, 7), []byte("piece")), b)
	golden.Same(t, fmt.Sprintf("wire-%d.txt", format.Wire), fmt.Appendf(nil, "ask %x\ngive %x\n", request, response))
}
