package config

import (
	"regexp"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

var (
	flagsComment = regexp.MustCompile(`(?m)(^|\s)#.*$`)
	flagsQuoting = regexp.MustCompile(`(?m)["']|\\\s*$`)
	lastComma    = regexp.MustCompile(`,\s*(\s-|$)`)
	spacedComma  = regexp.MustCompile(`\s*,\s*`)
)

// wordsOfFlags reads a file of flags as people write one: with comments, quotes, continued lines, and spaces in lists.
func wordsOfFlags(content []byte) []string {
	text := flagsQuoting.ReplaceAllString(flagsComment.ReplaceAllString(string(userfile.Text(content)), ""), "")
	return strings.Fields(spacedComma.ReplaceAllString(lastComma.ReplaceAllString(text, "$1"), ","))
}
