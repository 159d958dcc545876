package etcdapi

import (
	"bytes"
	"fmt"
)

// refuseRounded keeps a revision or a lease that has lost its last digits from passing for another.
func refuseRounded(request []byte) error {
	if number := findRounded(request); number != nil {
		return fmt.Errorf("the number %.64s may have been rounded; send all its digits, as the string in which it came", number)
	}
	return nil
}

// findRounded returns a number of over 14 digits in the form in which Lua prints it, having kept 14. It looks
// within strings too, where Lua's tostring puts it. Keys and values are base64, which has no dot.
// It is no regular expression, since one of those can rot.
func findRounded(text []byte) []byte {
	for start := 0; ; {
		dot := bytes.IndexByte(text[start:], '.')
		if dot < 0 {
			return nil
		}
		start += dot + 1
		end := len(text) - len(bytes.TrimLeft(text[start:], "0123456789eE+"))
		if dot == 0 || text[start-2]-'0' > 9 {
			continue
		}
		if e := bytes.IndexAny(text[start:end], "eE"); e > 0 {
			if power := bytes.TrimLeft(text[start+e+1:end], "+0"); len(power) == 2 && power[0] == '1' && '4' <= power[1] && power[1] <= '8' {
				return text[start-2 : end]
			}
		}
	}
}
