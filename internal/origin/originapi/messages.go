package originapi

import (
	"bufio"
	"cmp"
	"io"

	"swarmboot/internal/platform/fastjson"
)

// Messages reads a stream of JSON values, one a line.
type Messages struct{ lines *bufio.Scanner }

// ReadMessages reads values of at most limit bytes each from r.
func ReadMessages(r io.Reader, limit int) Messages {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, limit)
	return Messages{lines}
}

// Next decodes one value. It returns io.EOF at the stream's end.
func (m Messages) Next(value any) error {
	if !m.lines.Scan() {
		return cmp.Or(m.lines.Err(), io.EOF)
	}
	return fastjson.Unmarshal(m.lines.Bytes(), value)
}
