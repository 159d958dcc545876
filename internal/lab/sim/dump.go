package sim

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// dump adds the state of each consensus.Node to the trace of a failure, one line for each part.
func (g *Group) dump() {
	for _, n := range g.nodes {
		if g.trace == nil || !n.up() {
			continue
		}
		state := reflect.ValueOf(find[consensus.Node](n.replica)).Elem()
		for i := range state.NumField() {
			if field := state.Type().Field(i); !spared(field.Type) && !state.Field(i).IsZero() {
				g.trace(fmt.Sprintf("state of %v %s: %s", n, field.Name, brief(expose(state.Field(i)))))
			}
		}
	}
}

// brief leaves out zeros and signatures, and the middle of anything long.
func brief(v reflect.Value) string {
	switch value := v.Interface().(type) {
	case protocol.Entry:
		return fmt.Sprintf("%v#%.4v(base %d#%.4v)", value.Point(), value.Hash, value.Base.Position, value.Base.Root)
	case protocol.Seal, protocol.AppliedState, protocol.Signature, protocol.Signatures, []byte, [][protocol.MaxSeats]protocol.Confirmation:
		if stringer, ok := value.(fmt.Stringer); ok {
			return stringer.String()
		}
		return "…"
	case fmt.Stringer:
		return fmt.Sprintf("%.40v", value)
	}
	var texts []string
	i := -1
	parts(v, nil, func(part reflect.Value) {
		switch i++; {
		case part.IsZero():
		case v.Kind() == reflect.Struct:
			texts = append(texts, v.Type().Field(i).Name+":"+brief(part))
		case v.Kind() != reflect.Slice || i < 2 || i >= v.Len()-2:
			texts = append(texts, brief(part))
		}
	})
	switch v.Kind() {
	case reflect.Slice:
		return fmt.Sprintf("%d[%s]", v.Len(), strings.Join(texts, " "))
	case reflect.Struct, reflect.Array, reflect.Pointer:
		return "{" + strings.Join(texts, " ") + "}"
	}
	return fmt.Sprint(v)
}
