// Package table reads the lab's CSV files: plain or gzipped, with or without a byte-order mark.
package table

import (
	"bufio"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

const (
	maxBytes  = 256 << 20
	gzipMagic = "\x1f\x8b"
)

// Read checks the header, then calls row with each row's trimmed fields. Empty rows are skipped.
func Read(r io.Reader, header string, row func(fields []string) error) error {
	buffered := bufio.NewReader(r)
	r = buffered
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		var err error
		if r, err = gzip.NewReader(buffered); err != nil {
			return err
		}
	}
	limited := &io.LimitedReader{R: r, N: maxBytes + 1}
	text := bufio.NewReader(limited)
	if first, _, err := text.ReadRune(); err == nil && first != '\uFEFF' {
		_ = text.UnreadRune() // cannot fail straight after ReadRune
	}
	rows := csv.NewReader(text)
	rows.ReuseRecord, rows.FieldsPerRecord, rows.TrimLeadingSpace = true, -1, true
	columns, seenHeader := strings.Count(header, ",")+1, false
	for {
		fields, err := rows.Read()
		switch {
		case limited.N == 0:
			return fmt.Errorf("the file holds more than %d MiB of text", maxBytes>>20)
		case err == io.EOF && !seenHeader:
			return fmt.Errorf("the file is empty: want the header %q", header)
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
		switch fields = trim(fields, columns); {
		case len(fields) == 0:
		case !seenHeader:
			seenHeader = true
			if got := strings.Join(fields, ","); !strings.EqualFold(got, header) {
				err = fmt.Errorf("want the header %q (UTF-8, separated by commas), not %.60q", header, got)
			}
		case len(fields) != columns:
			err = fmt.Errorf("want the %d fields %s, not %d", columns, header, len(fields))
		default:
			err = row(fields)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// trim drops spaces around fields and empty fields past the last column. An empty row becomes nil.
func trim(fields []string, columns int) []string {
	filled := 0
	for i := range fields {
		if fields[i] = strings.TrimSpace(fields[i]); fields[i] != "" {
			filled = i + 1
		}
	}
	if filled == 0 {
		return nil
	}
	return fields[:min(len(fields), max(filled, columns))]
}

// Number parses a field that holds a whole number from 0 to most.
func Number(column, field string, most int64) (int64, error) {
	n, err := strconv.ParseInt(field, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return 0, fmt.Errorf("%s is %.40q: want a whole number in plain digits", column, field)
	}
	if err != nil || n < 0 || n > most {
		return 0, fmt.Errorf("%s is %.40s: want 0 to %d", column, field, most)
	}
	return n, nil
}
