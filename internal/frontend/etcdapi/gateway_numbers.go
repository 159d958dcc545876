package etcdapi

import (
	"bytes"
	"fmt"
	"regexp"
)

// rounded matches a number of over 14 digits in the form in which Lua prints it, having kept 14. It does
// so within strings too, where Lua's tostring puts it. Keys and values are base64, which has no dot.
var rounded = regexp.MustCompile(`\d\.\d{1,30}[eE]\+?0*1[4-8]\b`)

// refuseRounded keeps a revision or a lease that has lost its last digits from passing for another.
func refuseRounded(request []byte) error {
	if bytes.IndexByte(request, '.') < 0 {
		return nil // far faster than the search
	}
	if number := rounded.Find(request); number != nil {
		return fmt.Errorf("the number %s may have been rounded; send all its digits, as the string in which it came", number)
	}
	return nil
}
