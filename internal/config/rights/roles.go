package rights

import (
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const (
	// Own stands for the group's authority among the names of authorities.
	Own = "own"
	// Outside is an outside authority's name, unless it is given another.
	Outside = "outside"
	// placeholder stands for a client's name in a prefix.
	placeholder = "{name}"
)

// A placeholder must end with a character that no name has, or rtu-7's prefix would cover rtu-70's.
var openPlaceholder = regexp.MustCompile(`\{name\}([A-Za-z0-9_.{-]|$)`)

// isName uses no compiled pattern, in which a flipped bit would shut clients out of a replica for good.
func isName(name string) bool {
	for i, c := range []byte(name) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9':
		case i > 0 && (c == '_' || c == '.' || c == '-'):
		default:
			return false
		}
	}
	return name != "" && len(name) <= 64
}

// CheckName refuses a name that could be taken for another, or could leave its place in a prefix.
func CheckName(name string) error {
	if !isName(name) {
		return fmt.Errorf("%.80q cannot be a name: use up to 64 letters, digits, dots, dashes and underscores, and begin with a letter or digit", name)
	}
	return nil
}

// A Grant is rights for any name. Its prefixes are as an [Identity]'s, and may have "{name}" in them.
type Grant struct {
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
}

// Check refuses a grant by which one name could reach another's keys by mistake.
func (g Grant) Check() error {
	for _, prefix := range slices.Concat(g.Read, g.Write) {
		if strings.ContainsAny(strings.ReplaceAll(prefix, placeholder, ""), "{}") {
			return fmt.Errorf("%q has braces that are not %s", prefix, placeholder)
		}
		if openPlaceholder.MatchString(prefix) {
			return fmt.Errorf("%q needs a slash after %s, or the prefix of rtu-7 could cover the keys of a longer name", prefix, placeholder)
		}
	}
	return nil
}

// Give adds the rights to an identity, for a name that has passed [CheckName].
func (g Grant) Give(to *Identity, name string) {
	for _, prefix := range g.Read {
		to.Read = append(to.Read, strings.ReplaceAll(prefix, placeholder, name))
	}
	for _, prefix := range g.Write {
		to.Write = append(to.Write, strings.ReplaceAll(prefix, placeholder, name))
	}
}

// A Role gives rights to the clients whose names match a pattern, and whose certificates carry no rights that count.
type Role struct {
	Name string `json:"name"`
	// Match is a pattern of [path.Match].
	Match string `json:"match"`
	// Authorities names those whose clients may have the role.
	Authorities []string `json:"authorities"`
	Grant

	checksum uint64
}

// Line names the role's line in the list.
func (r *Role) Line() string {
	text, _ := json.Marshal(r) // these types cannot fail
	return roleLine + string(text)
}

func (r *Role) matches(authority, name string) bool {
	matched, _ := path.Match(r.Match, name) // a malformed pattern matches nothing
	return matched && slices.Contains(r.Authorities, authority)
}

func (r *Role) sum() uint64 { return sumOf(0, []string{r.Match}, r.Authorities, r.Read, r.Write) }

// Sum is a checksum that is quick enough to check at each use.
func (id *Identity) Sum() uint64 {
	sum := checksum.OfNumbers(xxh3.HashString(id.Name), id.Generation)
	if id.All {
		sum = ^sum
	}
	return sumOf(sum, id.Read, id.Write, id.For)
}

func sumOf(sum uint64, lists ...[]string) uint64 {
	for i, texts := range lists {
		for _, text := range texts {
			sum = checksum.OfNumbers(sum+uint64(i), xxh3.HashString(text))
		}
	}
	return sum
}

// HasRights reports whether the identity may do more than ask for the status.
func (id *Identity) HasRights() bool { return id.All || len(id.Read)+len(id.Write) > 0 }

// Includes reports whether the identity has each of another's rights, as that has them.
func (id *Identity) Includes(other *Identity) bool {
	lacks := func(ours, theirs []string) bool {
		return !slices.Equal(ours, theirs) && slices.ContainsFunc(theirs, func(prefix string) bool { return !slices.Contains(ours, prefix) })
	}
	return id.All == other.All && !lacks(id.Read, other.Read) && !lacks(id.Write, other.Write)
}
