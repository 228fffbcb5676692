package config

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decode reads TOML, with every number as the string that was written: rack 1.10 is not rack 1.1.
func decode(saved string) (table map[string]any, err error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), []byte(saved))
	if err != nil {
		return nil, err
	}
	err = toml.Unmarshal(quoteNumbers(text), &table)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		number, _ := syntax.Position()
		line, message := strings.Split(string(text), "\n")[number-1], err.Error()
		for i, r := range line { // the decoder takes a character's first byte for the character
			message = strings.Replace(message, fmt.Sprintf("%#U", line[i]), fmt.Sprintf("%#U", r), 1)
		}
		return nil, fmt.Errorf("line %d, %.60q: %s", number, line, message) // quoting shows invisible characters
	}
	return table, err
}

// quoteNumbers stops at a syntax error, and leaves that to the decoder.
func quoteNumbers(text []byte) (quoted []byte) {
	copied := uint32(0)
	var visit func(*unstable.Node)
	visit = func(node *unstable.Node) {
		if node.Kind == unstable.Integer || node.Kind == unstable.Float {
			start, end := node.Raw.Offset, node.Raw.Offset+node.Raw.Length
			quoted, copied = fmt.Appendf(quoted, "%s'%s'", text[copied:start], text[start:end]), end
		}
		for children := node.Children(); children.Next(); {
			visit(children.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		visit(parser.Expression())
	}
	return append(quoted, text[copied:]...)
}
