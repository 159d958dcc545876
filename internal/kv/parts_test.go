package kv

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

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// owners says which types may write each table. Several keep a row of their own beside the meta, and a salvage leaves traces for lost records.
var owners = map[string][]string{
	"accountKeeper":  {"accounts"},
	"spellKeeper":    {"cohorts"},
	"cohortKeeper":   {"cohorts"},
	"graceKeeper":    {"forgotten", "metadata"},
	"epochKeeper":    {"epochs", "metadata"},
	"historyKeeper":  {"pages"},
	"endingKeeper":   {"metadata"},
	"auditor":        {"auditRecords", "metadata"},
	"leaseKeeper":    {"leases"},
	"recordKeeper":   {"records", "tombstones", "attachments"},
	"ticketKeeper":   {"tickets"},
	"sessionKeeper":  {"sessions", "buckets"},
	"producerKeeper": {"producers", "producerShares", "retirement"},
	"groupKeeper":    {"proposals", "nextManifest", "revocations"},
	"restoreKeeper":  {"restoration", "stagedAttachments", "stagedLeases", "stagedRecords", "stagedProducers"},
	"salvage":        {"metadata", "records"},
	"transaction":    {"metadata"},
}

// source is the type-checked package.
type source struct {
	files *token.FileSet
	info  *types.Info
	funcs []*ast.FuncDecl
	// origins has what each variable is made of, what each function returns, and what each parameter is given.
	origins map[types.Object][]ast.Expr
	// parts has the names of their types, in order.
	parts []string
	found []string
}

func loadSource(t *testing.T, extra string) *source {
	s := &source{
		files: token.NewFileSet(), origins: map[types.Object][]ast.Expr{},
		info: &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}},
	}
	names, _ := filepath.Glob("*.go")
	var files []*ast.File
	for _, name := range append(slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }), "extra.go") {
		file, err := parser.ParseFile(s.files, name, map[string]any{"extra.go": "package kv\n" + extra}[name], 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	pkg, err := (&types.Config{Importer: importer.ForCompiler(s.files, "source", nil)}).Check("kv", s.files, files, s.info)
	if err != nil {
		t.Fatal(err)
	}
	for field := range pkg.Scope().Lookup("parts").Type().Underlying().(*types.Struct).Fields() {
		s.parts = append(s.parts, typeName(field.Type()))
	}
	for _, file := range files {
		s.collect(file)
	}
	return s
}

func typeName(t types.Type) string {
	return strings.TrimPrefix(strings.TrimPrefix(fmt.Sprint(t), "*"), "kv.")
}

func (s *source) collect(file *ast.File) {
	var function types.Object
	note := func(name ast.Expr, values ...ast.Expr) {
		if name, ok := name.(*ast.Ident); ok {
			s.origins[s.info.ObjectOf(name)] = append(s.origins[s.info.ObjectOf(name)], values...)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			s.funcs, function = append(s.funcs, node), s.info.Defs[node.Name]
		case *ast.ReturnStmt:
			s.origins[function] = append(s.origins[function], node.Results...)
		case *ast.ValueSpec:
			note(node.Names[0], node.Values...)
		case *ast.RangeStmt:
			note(node.Key, node.X)
			note(node.Value, node.X)
		case *ast.AssignStmt:
			for i, left := range node.Lhs {
				note(left, node.Rhs[min(i, len(node.Rhs)-1)])
			}
		case *ast.CallExpr:
			if f, ok := s.callee(node).(*types.Func); ok && len(node.Args) > 0 && slices.Contains(s.parts, receiverOf(f)) {
				first := f.Signature().Params().At(0)
				s.origins[first] = append(s.origins[first], node.Args[0])
			}
		}
		return true
	})
}

func (s *source) callee(call *ast.CallExpr) types.Object {
	if method, ok := call.Fun.(*ast.SelectorExpr); ok {
		return s.info.Uses[method.Sel]
	}
	name, _ := call.Fun.(*ast.Ident)
	return s.info.Uses[name]
}

func receiverOf(f *types.Func) string {
	if receiver := f.Signature().Recv(); receiver != nil {
		return typeName(receiver.Type())
	}
	return ""
}

// tableOf returns the table with which a key or a span of the store begins, or nothing if it cannot tell.
func (s *source) tableOf(e ast.Expr, depth int) (table string) {
	var from []ast.Expr
	switch e := e.(type) {
	case *ast.Ident:
		if _, constant := s.info.Uses[e].(*types.Const); constant && typeName(s.info.TypeOf(e)) == "table" {
			return e.Name
		}
		from = s.origins[s.info.Uses[e]]
	case *ast.SelectorExpr:
		from = []ast.Expr{e.X}
	case *ast.CompositeLit:
		from = e.Elts
	case *ast.CallExpr:
		from = slices.Concat(s.origins[s.callee(e)], e.Args[:min(len(e.Args), 1)], []ast.Expr{e.Fun})
	}
	for i := 0; i < len(from) && table == "" && depth < 10; i++ {
		table = s.tableOf(from[i], depth+1)
	}
	return table
}

// partOf returns the part in whose own fields an expression lies.
func (s *source) partOf(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.IndexExpr:
		return s.partOf(e.X)
	case *ast.SelectorExpr:
		if holder := s.info.TypeOf(e.X); slices.Contains(s.parts, typeName(holder)) {
			if _, path, _ := types.LookupFieldOrMethod(holder, true, s.info.Uses[e.Sel].Pkg(), e.Sel.Name); len(path) == 1 {
				return typeName(holder)
			}
			return "" // it is the transaction's
		}
		return s.partOf(e.X)
	}
	return ""
}

func (s *source) report(at ast.Node, format string, arguments ...any) {
	s.found = append(s.found, fmt.Sprintf("%v: %s", s.files.Position(at.Pos()), fmt.Sprintf(format, arguments...)))
}

var storeWrites = []string{"Put", "Delete", "DeleteRange", "drop", "drain", "discard"}

func (s *source) checkCall(call *ast.CallExpr, within *ast.FuncDecl, own string) {
	f, ok := s.callee(call).(*types.Func)
	if !ok {
		return
	}
	called := receiverOf(f)
	switch {
	case called != "" && slices.Contains(storeWrites, f.Name()) && !slices.Contains(storeWrites, within.Name.Name):
		if table := s.tableOf(call.Args[0], 0); !slices.Contains(owners[own], table) {
			s.report(call, "%s writes the table %q", own, table)
		}
	case f.Name() == "Guesses" && own != "salvage" && within.Name.Name != "aside":
		s.report(call, "%s looks at guesses", own)
	case called != "salvage" && slices.Contains(append(s.parts, "transaction"), own) && slices.Index(s.parts, called) > slices.Index(s.parts, own):
		s.report(call, "%s calls a later part", own)
	}
}

func (s *source) violations() []string {
	for _, f := range s.funcs {
		own := receiverOf(s.info.Defs[f.Name].(*types.Func))
		ast.Inspect(f, func(node ast.Node) bool {
			var written []ast.Expr
			switch node := node.(type) {
			case *ast.AssignStmt:
				written = node.Lhs
			case *ast.IncDecStmt:
				written = []ast.Expr{node.X}
			case *ast.CallExpr:
				s.checkCall(node, f, own)
			}
			for _, e := range written {
				if part := s.partOf(e); part != "" && part != own {
					s.report(e, "%s writes a field of %s", own, part)
				}
			}
			return true
		})
	}
	return s.found
}

func TestPartsWriteOnlyThemselves(t *testing.T) {
	slow.Test(t)
	trespasses := []string{
		"func (o *operations) puts() { o.store.Put(o.key(records, nil), nil) }",
		"func (k *leaseKeeper) drops() { rows := attachments.under(1); k.drop(span{rows.from, rows.to}) }",
		"func (b *budgeter) borrowsAKey() { b.store.Delete(b.sessions.bucketKey(0)) }",
		"func (k *leaseKeeper) hidesItsKey(key []byte) { k.store.Delete(key) }",
		"func (m *Machine) assigns() { m.history.page.items = nil }",
		"func (p *reaper) assignsInAMap() { p.budget.readDebts[0] = readDebt{} }",
		"func (k *historyKeeper) callsLater(keys *recordKeeper) { keys.rollBack() }",
		"func (tx *transaction) callsAPart() { tx.salvage.keys.rollBack() }",
		"func (k *recordKeeper) guesses() uint64 { return k.store.Guesses() }",
	}
	found := loadSource(t, strings.Join(trespasses, "\n")).violations()
	for i, trespass := range trespasses {
		if !strings.Contains(strings.Join(found, "\n"), fmt.Sprintf("extra.go:%d:", i+2)) {
			t.Errorf("not found: %s", trespass)
		}
	}
	for _, violation := range found {
		if !strings.HasPrefix(violation, "extra.go") {
			t.Error(violation)
		}
	}
}
