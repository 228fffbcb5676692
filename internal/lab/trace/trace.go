// Package trace holds the disk requests of one boot, and reads and writes them as CSV.
package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"swarmboot/internal/lab/table"
)

const (
	header     = "think_us,op,offset,length"
	maxThinkUs = 3600e6
	maxOffset  = 1 << 60
	maxOps     = 2_000_000
	// MaxLength is the most that an NBD client may ask for at once.
	MaxLength = 32 << 20
)

// The kinds of Op.
const (
	Read  = 'R'
	Write = 'W'
	Flush = 'F'
)

// Op is one request, issued Think after the one before it.
type Op struct {
	Think  time.Duration
	Offset int64
	Length int32 // 0 for a flush, otherwise 1 to MaxLength
	Kind   byte
}

// End is the offset just past the request.
func (op Op) End() int64 { return op.Offset + int64(op.Length) }

// Trace is the requests of one boot.
type Trace []Op

// Think is how long the boot takes on an infinitely fast disk.
func (t Trace) Think() (sum time.Duration) {
	for _, op := range t {
		sum += op.Think
	}
	return sum
}

// BytesRead is the length of all reads.
func (t Trace) BytesRead() (sum int64) {
	for _, op := range t {
		if op.Kind == Read {
			sum += int64(op.Length)
		}
	}
	return sum
}

// ScaleThink multiplies every think time, in place.
func (t Trace) ScaleThink(factor float64) {
	for i := range t {
		t[i].Think = time.Duration(float64(t[i].Think) * factor)
	}
}

// Fits reports the first request that lies outside a disk of this size.
func (t Trace) Fits(size int64) error {
	for i, op := range t {
		if op.End() > size {
			return fmt.Errorf("request %d ends at byte %d, but the image has only %d bytes", i+1, op.End(), size)
		}
	}
	return nil
}

// Load reads a trace file.
func Load(path string) (Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	t, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return t, nil
}

// Parse reads a trace as CSV, gzipped or not.
func Parse(r io.Reader) (t Trace, err error) {
	err = table.Read(r, header, func(fields []string) error {
		if len(t) == maxOps {
			return fmt.Errorf("a trace may hold %d requests", maxOps)
		}
		op, err := parseOp(fields)
		t = append(t, op)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(t) == 0 {
		return nil, errors.New("it holds no request")
	}
	return t, nil
}

func parseOp(fields []string) (Op, error) {
	think, err := table.Number("think_us", fields[0], maxThinkUs)
	if err != nil {
		return Op{}, err
	}
	op := Op{Think: time.Duration(think) * time.Microsecond, Kind: Flush}
	switch kind := strings.ToUpper(fields[1]); kind {
	case "F":
		return op, nil
	case "R", "W":
		op.Kind = kind[0]
	default:
		return op, fmt.Errorf("op is %.20q: want R, W or F", fields[1])
	}
	op.Offset, err = table.Number("offset", fields[2], maxOffset)
	if err != nil {
		return op, err
	}
	length, err := table.Number("length", fields[3], MaxLength)
	if err == nil && length == 0 {
		err = errors.New("length is 0: only a flush may be empty")
	}
	op.Length = int32(length)
	return op, err
}

// WriteCSV writes the form that Parse reads.
func (t Trace) WriteCSV(w io.Writer) error {
	out := bufio.NewWriter(w)
	fmt.Fprintln(out, header)
	for _, op := range t {
		fmt.Fprintf(out, "%d,%c,%d,%d\n", op.Think.Microseconds(), op.Kind, op.Offset, op.Length)
	}
	return out.Flush()
}
