package consensus

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// ownership is the type-checked package, and which part of Node each of its types belongs to.
type ownership struct {
	files *token.FileSet
	info  *types.Info
	funcs map[*types.Func]*ast.FuncDecl
	// part maps a type to its index among Node's fields.
	part map[*types.TypeName]int
	// mutators are the methods that write the part that they belong to.
	mutators map[*types.Func]bool
}

const noPart = -1

func loadOwnership(t *testing.T, extra string) *ownership {
	o := &ownership{
		files: token.NewFileSet(), funcs: map[*types.Func]*ast.FuncDecl{}, part: map[*types.TypeName]int{}, mutators: map[*types.Func]bool{},
		info: &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}},
	}
	sources := map[string]any{"extra.go": "package consensus\n" + extra}
	names, _ := filepath.Glob("*.go")
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			sources[name] = nil // read the file
		}
	}
	var files []*ast.File
	for name, source := range sources {
		file, err := parser.ParseFile(o.files, name, source, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(o.files, "source", nil)}
	pkg, err := config.Check("consensus", o.files, files, o.info)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok {
				o.funcs[o.info.Defs[f.Name].(*types.Func)] = f
			}
		}
	}
	node := pkg.Scope().Lookup("Node").Type().(*types.Named)
	for i, field := range slices.Collect(node.Underlying().(*types.Struct).Fields()) {
		o.claim(pkg, field.Type(), i)
	}
	return o
}

// claim gives a part the structs of this package that it is made of. Timers and
// pending batches, of which several parts have their own, belong to whatever holds them.
func (o *ownership) claim(pkg *types.Package, t types.Type, part int) {
	switch t := t.(type) {
	case *types.Named:
		if name := t.Obj(); name.Pkg() == pkg && name.Name() != "ticks" && name.Name() != "pendingBatch" && name.Name() != "Decision" {
			o.part[name] = part
			o.claim(pkg, t.Underlying(), part)
		}
	case *types.Struct:
		for field := range t.Fields() {
			o.claim(pkg, field.Type(), part)
		}
	case interface{ Elem() types.Type }:
		o.claim(pkg, t.Elem(), part)
	}
}

func (o *ownership) partOfType(t types.Type) int {
	if pointer, ok := t.(*types.Pointer); ok {
		t = pointer.Elem()
	}
	if named, ok := t.(*types.Named); ok {
		if part, ok := o.part[named.Obj()]; ok {
			return part
		}
	}
	return noPart
}

// partOf returns the part that an expression lies in. It follows local pointers, such as status := &p.status.
func (o *ownership) partOf(e ast.Expr, pointers map[types.Object]int) int {
	var outer ast.Expr
	switch e := e.(type) {
	case *ast.SelectorExpr:
		outer = e.X
	case *ast.IndexExpr:
		outer = e.X
	case *ast.SliceExpr:
		outer = e.X
	case *ast.StarExpr:
		outer = e.X
	case *ast.UnaryExpr:
		outer = e.X
	case *ast.ParenExpr:
		outer = e.X
	case *ast.CallExpr: // a getter such as log.tip()
		if method, ok := e.Fun.(*ast.SelectorExpr); ok && method.Sel.Name != "successor" && method.Sel.Name != "salvage" {
			outer = method.X
		}
	case *ast.Ident:
		if part, ok := pointers[o.info.ObjectOf(e)]; ok {
			return part
		}
	}
	if outer == nil {
		return noPart
	}
	if part := o.partOfType(o.info.TypeOf(outer)); part != noPart {
		return part
	}
	return o.partOf(outer, pointers)
}

// writes calls visit for each part that a function writes: directly, or by calling one of that part's mutators.
func (o *ownership) writes(f *ast.FuncDecl, visit func(at ast.Node, part int, direct bool)) {
	pointers := map[types.Object]int{}
	write := func(e ast.Expr) {
		if _, local := e.(*ast.Ident); !local {
			visit(e, o.partOf(e, pointers), true)
		}
	}
	ast.Inspect(f, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.AssignStmt:
			for i, left := range node.Lhs {
				write(left)
				if name, ok := left.(*ast.Ident); ok && len(node.Rhs) == len(node.Lhs) {
					if _, pointer := o.info.TypeOf(node.Rhs[i]).(*types.Pointer); pointer {
						pointers[o.info.ObjectOf(name)] = o.partOf(node.Rhs[i], pointers)
					}
				}
			}
		case *ast.IncDecStmt:
			write(node.X)
		case *ast.CallExpr:
			if name, ok := node.Fun.(*ast.Ident); ok && (name.Name == "clear" || name.Name == "copy") {
				write(node.Args[0])
			}
			if method, ok := node.Fun.(*ast.SelectorExpr); ok {
				if method.Sel.Name == "up" || method.Sel.Name == "down" {
					write(method.X)
				} else if callee, _ := o.info.Uses[method.Sel].(*types.Func); o.mutators[callee] {
					visit(node, o.partOfType(callee.Signature().Recv().Type()), false)
				}
			}
		}
		return true
	})
}

// violations lists every write to a part from outside it, and every part that is passed a later part.
func (o *ownership) violations() (found []string) {
	own := func(f *types.Func) int {
		if receiver := f.Signature().Recv(); receiver != nil {
			return o.partOfType(receiver.Type())
		}
		return noPart
	}
	// Any part may emit effects. And tip only zeroes its own spare entry.
	harmless := []string{"emit", "tip"}
	for before := -1; before != len(o.mutators); {
		before = len(o.mutators)
		for f, declaration := range o.funcs {
			o.writes(declaration, func(_ ast.Node, part int, _ bool) {
				if part != noPart && part == own(f) && !slices.Contains(harmless, f.Name()) {
					o.mutators[f] = true
				}
			})
		}
	}
	for f, declaration := range o.funcs {
		onNode := strings.Contains(f.FullName(), "consensus.Node)")
		o.writes(declaration, func(at ast.Node, part int, direct bool) {
			if part != noPart && part != own(f) && (direct || !onNode) && f.Name() != "newPeerTable" {
				found = append(found, fmt.Sprintf("%v: %s writes a part that is not its own", o.files.Position(at.Pos()), f.Name()))
			}
		})
		for parameter := range f.Signature().Params().Variables() {
			if own(f) != noPart && o.partOfType(parameter.Type()) > own(f) {
				found = append(found, fmt.Sprintf("%v: %s reads a later part", o.files.Position(parameter.Pos()), f.Name()))
			}
		}
	}
	slices.Sort(found)
	return found
}

func TestPartsWriteOnlyThemselves(t *testing.T) {
	t.Parallel()
	for _, violation := range loadOwnership(t, "").violations() {
		t.Error(violation)
	}
}

func TestEachKindOfTrespassIsFound(t *testing.T) {
	t.Parallel()
	trespasses := []string{
		"func (n *Node) assigns() { n.log.changed = true }",
		"func (n *Node) throughPointer() { status := &n.peers.seats[0].status; status.Busy = true }",
		"func (n *Node) throughGetter() { n.log.tip().Position++ }",
		"func (n *Node) timer() { n.leader.timer.up() }",
		"func (a *applier) callsMutator(log *chainLog) { log.unlinkFrom(0) }",
		"func (a *applier) writesItem(log *chainLog) { log.at(1).Bodies = nil }",
		"func (l *chainLog) readsLater(a *applier) {}",
		"func free(p *peer) { p.owed = true }",
	}
	found := strings.Join(loadOwnership(t, strings.Join(trespasses, "\n")).violations(), "\n")
	for i, trespass := range trespasses {
		if !strings.Contains(found, fmt.Sprintf("extra.go:%d:", i+2)) {
			t.Errorf("not found: %s", trespass)
		}
	}
}
