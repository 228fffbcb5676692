package source

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"swarmboot/internal/platform/streams"

	"golang.org/x/sys/unix"
)

const xzMagic = "\xfd7zXZ\x00"

// xzProcess is XZ Utils at work. It is several times faster than any decoder in Go: see journal/sources.md.
type xzProcess struct {
	output *os.File
	wait   func() error
}

func startXZ(ctx context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	return runXZ(ctx, "xz", func(program io.Writer) error { return feedXZ(program, packed, after) })
}

func runXZ(ctx context.Context, format string, feed func(program io.Writer) error) (io.ReadCloser, error) {
	output, childsEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childsEnd.Close()
	widenPipe(output)
	var complaint strings.Builder
	xz := exec.CommandContext(ctx, "xz", "--decompress", "--format="+format, "--threads=0", fmt.Sprint("--memlimit-decompress=", int64(maxWindow)))
	xz.Stdout, xz.Stderr = childsEnd, &complaint
	xz.Env = append(os.Environ(), "XZ_OPT=", "XZ_DEFAULTS=", "LC_ALL=C") // the first two could turn its checks off
	xz.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}                 // or Ctrl-C would look like a damaged file
	input, err := xz.StdinPipe()
	if err == nil {
		err = xz.Start()
	}
	if err != nil {
		output.Close()
		return nil, fmt.Errorf("%w; install the package xz-utils", err)
	}
	fed := make(chan error, 1)
	go func() {
		defer input.Close()
		fed <- feed(input)
	}()
	return &xzProcess{output, sync.OnceValue(func() error {
		err := xz.Wait()
		switch {
		case err == nil:
			return <-fed
		case strings.Contains(complaint.String(), "Unexpected end of input"):
			return io.ErrUnexpectedEOF
		}
		return cmp.Or(ctx.Err(), fmt.Errorf("%s (%w)", strings.Join(strings.Fields(complaint.String()), " "), err))
	})}, nil
}

func (x *xzProcess) Read(p []byte) (int, error) {
	n, err := x.output.Read(p)
	if err == io.EOF {
		return n, cmp.Or(x.wait(), err)
	}
	return n, err
}

// Close ends the process, by breaking its pipe.
func (x *xzProcess) Close() error {
	x.output.Close()
	return x.wait()
}

// feedXZ copies an xz file to the program, except for a trailer, which that would take for damage.
func feedXZ(program io.Writer, packed io.Reader, after *trailer) error {
	held := make([]byte, 0, 4*maxTrailer)
	for ended := false; !ended; {
		n, err := streams.Fill(packed, held[len(held):cap(held)])
		if streams.Failed(err) {
			return err
		}
		held, ended = held[:len(held)+n], err != nil
		pass := len(held) - maxTrailer
		if ended {
			pass = endOfStreams(held)
		}
		// A stream ends in two letters, so the zeros at the end of what the program gets are padding.
		data := len(bytes.TrimRight(held[:pass], "\x00"))
		if data > 0 {
			after.size = 0
		}
		after.size += int64(pass - data)
		if _, err := program.Write(held[:pass]); err != nil {
			return err
		}
		held = append(held[:0], held[pass:]...)
	}
	_, err := after.Write(held)
	return err
}

// endOfStreams returns where the last stream ends in the end of an xz file. If it finds none, or another begins after
// it, the file is broken or has long padding, and all of it is left to the program.
func endOfStreams(end []byte) int {
	const footerBytes = 12 // a CRC-32, the six bytes that it covers, and "YZ"
	for at := len(end); at >= footerBytes; at-- {
		footer := end[at-footerBytes : at]
		if has(footer, 10, "YZ") && crc32.ChecksumIEEE(footer[4:10]) == binary.LittleEndian.Uint32(footer) {
			if next := bytes.TrimLeft(end[at:], "\x00"); !has(next, 0, xzMagic[:1]) {
				return at
			}
			break
		}
	}
	return len(end)
}

// widenPipe makes for fewer wake-ups, if that is allowed.
func widenPipe(pipe *os.File) { _, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, streams.ChunkBytes) }
