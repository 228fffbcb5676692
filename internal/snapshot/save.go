package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Save makes a snapshot's parts from a job's guest, and then ends that guest.
type Save struct {
	Ready string // a shell command, which is repeated until it succeeds
	Parts string // the folder with the parts of the image that boots, or ""
	Disks []Disk
	// CheckUnwritten is as in Resume.
	CheckUnwritten func(context.Context) error
	// Stopped is called once the guest has stopped for good. The disk belongs with the parts for as long as it stays as it is then.
	Stopped func(context.Context) error
	Log     *slog.Logger

	// The parts are in memory, so no secret of the guest's is left on this host's disk, even if this process is killed.
	parts map[string]*os.File
	begun atomic.Bool
	done  bool
	wait  readiness
	// OnConsole reports whether the guest may have left a line of the standard output unfinished.
	OnConsole bool
}

// Escort returns what carries the save out. Call Close afterwards, whatever the result.
func (s *Save) Escort() (*Escort, error) {
	s.parts = map[string]*os.File{}
	for _, name := range []string{MemoryPart, StatePart, DescriptionPart} {
		fd, err := unix.MemfdCreate(prefix+name, unix.MFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("memfd_create", err)
		}
		s.parts[name] = os.NewFile(uintptr(fd), name)
	}
	return &Escort{driver: s, disks: s.Disks}, nil
}

// Close frees the parts.
func (s *Save) Close() {
	for _, file := range s.parts {
		file.Close()
	}
}

// Paths returns each part's path, for this process, or why there are none. Call it once the Escort has ended.
func (s *Save) Paths() (map[string]string, error) {
	switch {
	case !s.begun.Load():
		return nil, errors.New("the command has started no QEMU on the job's disk; a script must find QEMU on the PATH, and give it $SWARMBOOT_DRIVE")
	case !s.done:
		return nil, fmt.Errorf("the guest ended before it was saved%s", s.LastTry())
	}
	paths := map[string]string{}
	for name, file := range s.parts {
		paths[name] = pathOf(file)
	}
	return paths, nil
}

// LastTry completes a message with how Ready last failed, if it has. Call it once the Escort has ended.
func (s *Save) LastTry() string { return s.wait.lastTry() }

func (s *Save) files() []*os.File { return []*os.File{s.parts[MemoryPart]} }

func (s *Save) prepare(ctx context.Context, g *guest) ([]string, error) {
	size, err := g.checkOptions()
	if err != nil {
		return nil, err
	} else if s.begun.Swap(true) {
		return nil, Refusal{errors.New("the command starts a second QEMU on the job's disk")}
	} else if err := s.parts[MemoryPart].Truncate(size); err != nil {
		return nil, err
	}
	if len(s.Disks) > 1 { // QEMU counts only its own writes to them
		if err := s.CheckUnwritten(ctx); errors.Is(err, ErrWritten) {
			return nil, Refusal{errors.New("a VM with further disks must be unwritten when QEMU starts")}
		} else if err != nil {
			return nil, err
		}
	}
	s.OnConsole = g.options.has("nographic") || slices.ContainsFunc(g.options, option.usesStdio)
	return g.options.with(additions{memoryPath: descriptorPath(g.Files[1]), memorySize: size, memoryAccess: "share=on", monitor: g.Monitor, agent: g.Files[0]}), nil
}

func (s *Save) drive(ctx context.Context, g *guest) error {
	survey := &survey{guest: g, disks: s.Disks, parts: s.Parts}
	booted, err := survey.machine()
	if err != nil {
		return err
	} else if err := s.wait.until(ctx, s.Ready, g); err != nil {
		return err
	}
	d, err := s.describe(survey, booted)
	if err != nil {
		return err
	} else if err := s.stop(g); err != nil {
		return err
	} else if err := survey.checkFurtherDisks(); err != nil {
		return err
	} else if err := s.Stopped(ctx); err != nil {
		return err
	}
	_ = g.monitor.call("quit", nil, nil) // QEMU may end before it answers
	<-g.monitor.ended
	if err := checkUndisturbed(g.monitor.takeEvents()); err != nil {
		return err
	}
	if !d.Agent {
		s.Log.Warn("no QEMU guest agent answers in the guest, so each clone's system clock starts at the snapshot's time: install qemu-guest-agent, or begin each job with hwclock --hctosys")
	}
	err = json.NewEncoder(s.parts[DescriptionPart]).Encode(d)
	s.done = err == nil
	return err
}

// describe refuses a guest that is ready, but that the command alone would not lead to again.
func (s *Save) describe(survey *survey, booted machine) (d description, err error) {
	var state struct{ Status string }
	var version struct {
		QEMU struct{ Major, Minor, Micro int }
	}
	survey.ask("query-status", nil, &state)
	survey.ask("query-version", nil, &version)
	now, err := survey.machine()
	if err != nil {
		return d, err
	} else if state.Status != "running" {
		return d, fmt.Errorf("the guest is not running: QEMU calls it %s", state.Status)
	} else if err := now.differsFrom(booted); err != nil {
		return d, fmt.Errorf("the machine or one of its files has changed since QEMU started: %w", err)
	}
	d = description{Version: descriptionVersion, QEMU: fmt.Sprintf("%d.%d.%d", version.QEMU.Major, version.QEMU.Minor, version.QEMU.Micro), Machine: now}
	d.Agent, err = survey.hasAgent()
	return d, err
}

// stop saves the devices' state, after which the guest stands still.
func (s *Save) stop(g *guest) error {
	if err := g.monitor.call("migrate-set-parameters", object{"max-bandwidth": int64(1) << 40}, nil); err != nil {
		return err
	}
	return g.monitor.migrate("migrate", func(stream net.Conn) error {
		_, err := io.Copy(s.parts[StatePart], stream)
		return err
	})
}

// checkUndisturbed judges the events from the start of the successful --ready on.
func checkUndisturbed(events []message) error {
	saving := false
	for _, e := range events {
		switch {
		case e.Event == "MIGRATION":
			saving = true
		case e.Event == "RESET" || e.Event == "GUEST_PANICKED":
			return errors.New("the guest was reset or panicked after --ready had last begun")
		case e.Event == "RESUME" && saving:
			return errors.New("another monitor let the guest go on while it was being saved")
		}
	}
	return nil
}

// checkFurtherDisks refuses a guest that has changed one, since each clone gets it as it was attached.
func (s *survey) checkFurtherDisks() error {
	var counts []struct {
		Device string `json:"qdev"`
		Stats  struct {
			Writes   int64 `json:"wr_operations"`
			Discards int64 `json:"unmap_operations"`
		}
	}
	s.ask("query-blockstats", nil, &counts)
	for _, d := range s.loadedDrives() {
		for _, c := range counts {
			if disk := s.diskOf(d); disk > 0 && c.Device == d.Device && c.Stats.Writes+c.Stats.Discards > 0 {
				s.refuse("the guest has written to its disk %s, and a snapshot holds only the first: leave the others unwritten until the job begins", s.disks[disk].Name)
			}
		}
	}
	return s.err
}

func (s *Save) explain(err error) error {
	if errors.Is(err, errEnded) { // Paths says so, and the command's exit code may say why.
		return nil
	}
	return err
}
