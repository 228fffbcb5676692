package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Resume starts a job's guest from a snapshot.
type Resume struct {
	Name  string // the image's, for messages
	Parts string // the folder with its parts, or "" if they have no files
	Disks []Disk
	// CheckUnwritten fails with ErrWritten unless the disks are as they were made. It is called once QEMU has them open.
	CheckUnwritten func(context.Context) error
	Log            *slog.Logger

	resumed atomic.Bool
	offered atomic.Bool // a QEMU has come by
}

// Escort returns what carries the resume out.
func (r *Resume) Escort() *Escort { return &Escort{driver: r, disks: r.Disks} }

// Resumed reports whether a guest has got the snapshot's state.
func (r *Resume) Resumed() bool { return r.resumed.Load() }

// SawQEMU reports whether the command has started a QEMU on the disk, by a way that leads to the Escort.
func (r *Resume) SawQEMU() bool { return r.offered.Load() }

func (*Resume) files() []*os.File { return nil }

func (r *Resume) prepare(ctx context.Context, g *guest) ([]string, error) {
	r.offered.Store(true)
	switch {
	case g.options.has("incoming"): // its user resumes it
		return nil, nil
	case r.Resumed():
		r.Log.Info("this job has resumed a guest already, so its next QEMU boots the disk")
		return nil, nil
	case r.Parts == "":
		return nil, errors.New("its parts have no files on this host")
	}
	size, err := g.checkOptions()
	if err != nil {
		return nil, err
	}
	g.state = startReading(filepath.Join(r.Parts, StatePart))
	g.saved, err = readDescription(ctx, r.Parts)
	if err != nil {
		return nil, err
	}
	saved := g.saved.Machine
	if size != saved.Memory {
		return nil, Refusal{fmt.Errorf("its memory needs -m %gM, and this command gives %gM", float64(saved.Memory)/(1<<20), float64(size)/(1<<20))}
	}
	// QEMU opens even private memory for writing unless it is told otherwise, which only 8.2 and later understand.
	memory, access := filepath.Join(r.Parts, MemoryPart), "share=off"
	if unix.Access(memory, unix.W_OK) != nil {
		access += ",readonly=on,rom=off"
	}
	arguments := g.options.with(additions{memoryPath: memory, memorySize: size, memoryAccess: access, monitor: g.Monitor, agent: g.Files[0]})
	if g.options.standsFor(saved.Type) { // so a later QEMU builds the machine that the earlier one did
		arguments = append(arguments, "-machine", "type="+saved.Type)
	}
	return append(arguments, "-incoming", "defer"), nil
}

func (r *Resume) drive(ctx context.Context, g *guest) error {
	for _, disk := range r.Disks {
		if err := disk.writeBack(); err != nil {
			return err
		}
	}
	if err := r.CheckUnwritten(ctx); err != nil {
		return err
	}
	here, err := (&survey{guest: g, disks: r.Disks, parts: r.Parts}).machine()
	if err != nil {
		return err
	} else if err := here.differsFrom(g.saved.Machine); err != nil {
		return Refusal{err}
	}
	state, err := g.state(ctx)
	if err != nil {
		return err
	}
	err = g.monitor.migrate("migrate-incoming", func(stream net.Conn) error {
		_, err := stream.Write(state)
		return err
	})
	if err != nil {
		return err
	}
	r.resumed.Store(true) // No command may follow, since one about migration crashes a QEMU 10 that has begun to exit.
	if g.saved.Agent {
		if err := g.setClock(ctx); err != nil && !errors.Is(err, errEnded) && ctx.Err() == nil {
			r.Log.Warn("the guest's clock may still show the snapshot's time", "err", err)
		}
	}
	return nil
}

func (r *Resume) explain(err error) error {
	if errors.Is(err, errEnded) { // The command's exit code tells whether that is a failure.
		r.Log.Warn("QEMU ended before it had resumed the snapshot", "image", r.Name)
		return nil
	}
	return fmt.Errorf("the snapshot %s cannot resume: %w; --boot boots its disk instead", r.Name, err)
}

// ErrWritten is the cause for a disk that no longer belongs with the snapshot's memory.
var ErrWritten error = Refusal{errors.New("the disk has been written to, and the saved memory would corrupt it")}
