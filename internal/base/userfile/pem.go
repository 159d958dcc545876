package userfile

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
)

const begin, end = "-----BEGIN ", "-----END "

// PEMBlocks returns all the blocks in a file, and passes over the text around them. It returns none for a file that is
// not PEM at all. It cuts the file up itself, since [pem.Decode] would also pass over a block that it cannot read.
func PEMBlocks(content []byte) (blocks []*pem.Block, _ error) {
	text := Lines(content)
	pieces := bytes.Split(text, []byte(begin))[1:]
	if len(pieces) < bytes.Count(text, []byte(end)) {
		return nil, errors.New("a PEM block lacks its BEGIN line")
	}
	if len(pieces) > 0 && isMixed(content, text, len(pieces)) {
		return nil, errors.New("part of it is in another form than the rest, such as DER or UTF-16; save all of it as PEM in one encoding, or give each part as a file")
	}
	for i, piece := range pieces {
		block, _ := pem.Decode(append([]byte(begin), piece...))
		if block == nil {
			return nil, fmt.Errorf("PEM block %d is damaged or cut short", i+1)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// isMixed reports whether files of several forms were joined. Any bytes that follow UTF-16 decode as some text, so
// it also looks for what each form cannot be without.
func isMixed(content, text []byte, blocks int) bool {
	const beginInUTF16, nameInDER = "-\x00B\x00E\x00G\x00I\x00N\x00", "\x06\x03\x55\x04"
	isBinary := func(r rune) bool { return r < '\t' }
	return bytes.ContainsFunc(bytes.TrimRight(text, "\x00\n"), isBinary) || // a device may end its file as a string of C
		bytes.Count(content, []byte(begin))+bytes.Count(content, []byte(beginInUTF16)) > blocks ||
		bytes.Contains(content, []byte(nameInDER))
}
