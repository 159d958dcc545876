package rights

import (
	"bytes"
	"cmp"
	"slices"
)

// A bar shuts out every certificate of an outside authority's client. Its line is a hash of a name such as rtu-7@outside,
// so bars cannot be listed, nor copied when an authority's certificate is trusted under another name. Instead the new
// name inherits them: of a client's lines under all the names that its authority has had, the highest number decides.

// BarLine names the line of a client, such as rtu-7@outside, under one name of its authority.
func BarLine(name string) string { return hashedLine("bar", name) }

// lineage returns an authority's name, and those under which its clients may have been served before.
func (r *Revocations) lineage(authority string) []string {
	names, roots := []string{authority}, slices.Concat(r.policy.Roots, r.formerRoots)
	for i := 0; i < len(names); i++ {
		for _, root := range roots {
			for _, earlier := range roots {
				if root.Authority == names[i] && !slices.Contains(names, earlier.Authority) && r.takesOver(root, earlier) {
					names = append(names, earlier.Authority)
				}
			}
		}
	}
	return names
}

// takesOver reports whether a root got clients of another: it was trusted in its place, or is an intermediate of it.
func (r *Revocations) takesOver(root, earlier Root) bool {
	if root.SignsAs(earlier.Certificate) {
		return r.IsOn(root.Line) || !r.IsOn(earlier.Line) && r.Below[root.Line] >= r.Below[earlier.Line]
	}
	return !bytes.Equal(root.RawIssuer, root.RawSubject) && bytes.Equal(root.RawIssuer, earlier.RawSubject)
}

// barLines returns the lines that decide whether a client is barred, that of the present name first.
func (r *Revocations) barLines(client, authority string) (lines []string) {
	for _, name := range r.lineage(authority) {
		lines = append(lines, BarLine(client+"@"+name))
	}
	return lines
}

func highest(numbers map[string]uint64, lines []string) (number uint64) {
	for _, line := range lines {
		number = max(number, numbers[line])
	}
	return number
}

// barred heeds a bar under the present name in any case, since its signer may not have known of the other names.
func (r *Revocations) barred(lines []string) bool {
	return len(lines) > 0 && r.IsOn(lines[0]) || highest(r.Below, lines)%2 == 1
}

// Bar returns the lines that shut a client of an authority out, or let it in again. Its namesakes stay as they are.
// The numbers do not follow the clock, which would lengthen each line.
func (r *Revocations) Bar(client, authority string, on bool) map[string]uint64 {
	changed := map[string]uint64{}
	set := func(lines []string, on bool) {
		number := max(highest(r.Below, lines), highest(changed, lines))
		if on != (number%2 == 1) {
			number++
		}
		changed[lines[0]] = number
	}
	own := r.barLines(client, authority)
	set(own, on)
	var heirs [][]string
	for _, root := range slices.Concat(r.policy.Roots, r.formerRoots) {
		if lines := r.barLines(client, root.Authority); slices.Contains(lines, own[0]) && !slices.Contains(own, lines[0]) {
			heirs = append(heirs, lines)
		}
	}
	slices.SortFunc(heirs, func(a, b []string) int { return cmp.Compare(len(a), len(b)) }) // each before its own heirs
	for _, lines := range heirs {
		set(lines, r.barred(lines))
	}
	return changed
}
