package shelf

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/format"
	"github.com/keelhaul/keelhaul/internal/format/golden"
	"github.com/keelhaul/keelhaul/internal/sum"
)

func TestGoldenMessages(t *testing.T) {
	a, b := sum.Of([]byte("a")), sum.Of([]byte("b"))
	ask := encodeAsk(7, a, []want{{hash: b}, {hash: a}})
	give := appendLacking(appendGiven(begin(giveKind, 7), []byte("piece")), b)
	golden.Same(t, fmt.Sprintf("wire-%d.txt", format.Wire), fmt.Appendf(nil, "ask %x\ngive %x\n", ask, give))
}
