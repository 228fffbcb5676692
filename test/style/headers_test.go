// Package style checks the rules of this project's code that no linter has.
package style

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// hiddenEffects finds the statements in if and switch headers that do anything but declare variables.
func hiddenEffects(t *testing.T, path string, source any) (found []token.Position) {
	t.Helper()
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var first ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			first = node.Init
		case *ast.SwitchStmt:
			first = node.Init
		case *ast.TypeSwitchStmt:
			first = node.Init
		}
		if assignment, ok := first.(*ast.AssignStmt); first != nil && (!ok || assignment.Tok != token.DEFINE) {
			found = append(found, positions.Position(first.Pos()))
		}
	}
	return found
}

func TestNoHeaderHidesASideEffect(t *testing.T) {
	checked := 0
	for _, folder := range []string{"bench", "cmd", "internal", "test"} {
		err := filepath.WalkDir(filepath.Join("../..", folder), func(path string, _ fs.DirEntry, err error) error {
			switch {
			case filepath.Base(path) == "node_modules":
				return filepath.SkipDir
			case err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
				return err
			}
			checked++
			for _, at := range hiddenEffects(t, path, nil) {
				t.Errorf("%s: give this statement a line of its own; a header may only declare variables", at)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if checked == 0 {
		t.Error("found no code")
	}
}

func TestWhichHeadersHideSideEffects(t *testing.T) {
	for statement, want := range map[string]int{
		"if x {}":                     0,
		"if err := f(); x {}":         0,
		"switch v, ok := m[k]; {}":    0,
		"if f(); x {}":                1,
		"if s.n = 1; x {}":            1,
		"if n++; x {}":                1,
		"if c <- 1; x {}":             1,
		"if x {} else if n++; x {}":   1,
		"switch n += 2; {}":           1,
		"switch f(); v := x.(type){}": 1,
	} {
		if got := len(hiddenEffects(t, "", "package p; func _() {"+statement+"}")); got != want {
			t.Errorf("%s: found %d, want %d", statement, got, want)
		}
	}
}
