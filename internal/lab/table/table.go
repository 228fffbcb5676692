// Package table reads the lab's CSV files: plain or gzipped, with or without a byte-order mark.
package table

import (
	"bufio"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const (
	maxBytes  = 256 << 20
	gzipMagic = "\x1f\x8b"
)

// Read finds the header's columns by name, then calls row with each row's trimmed fields in the
// header's order. Empty rows and other columns are skipped.
func Read(r io.Reader, header string, row func(fields []string) error) error {
	buffered := bufio.NewReader(r)
	r = buffered
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		var err error
		r, err = gzip.NewReader(buffered)
		if err != nil {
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
	var places []int // of the header's columns in the file; nil until its header is read
	var wanted []string
	var width int
	for {
		fields, err := rows.Read()
		switch {
		case limited.N == 0:
			return fmt.Errorf("the file holds more than %d MiB of text", maxBytes>>20)
		case errors.Is(err, io.EOF) && places == nil:
			return fmt.Errorf("the file is empty: want the header %q", header)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
		}
		switch {
		case slices.Max(fields) == "":
		case places == nil:
			places, err = findColumns(fields, header)
			width = len(fields)
		case len(fields) <= slices.Max(places) || len(fields) > width && slices.Max(fields[width:]) != "":
			err = fmt.Errorf("want the header's %d fields, not %d", width, len(fields))
		default:
			wanted = wanted[:0]
			for _, place := range places {
				wanted = append(wanted, fields[place])
			}
			err = row(wanted)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func findColumns(fields []string, header string) (places []int, err error) {
	for name := range strings.SplitSeq(header, ",") {
		named := func(field string) bool { return strings.EqualFold(field, name) }
		place := slices.IndexFunc(fields, named)
		if place < 0 || slices.ContainsFunc(fields[place+1:], named) {
			return nil, fmt.Errorf("want the header %q (UTF-8, separated by commas), not %.60q", header, strings.Join(fields, ","))
		}
		places = append(places, place)
	}
	return places, nil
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
