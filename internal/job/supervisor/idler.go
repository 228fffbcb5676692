package supervisor

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

var catPath = "/bin/cat"

// idleLoops has, for each architecture, machine code that sleeps for ever.
var idleLoops = map[string]struct {
	machine elf.Machine
	code    []byte
}{
	"amd64": {elf.EM_X86_64, []byte{
		0xb8, 34, 0, 0, 0, // mov $SYS_pause, %eax
		0x0f, 0x05, // syscall
		0xeb, 0xf7, // jmp to the start
	}},
	"arm64": {elf.EM_AARCH64, []byte{
		0x00, 0x00, 0x80, 0xd2, // mov x0, #0; the other arguments are 0 from the start
		0x28, 0x09, 0x80, 0xd2, // mov x8, #SYS_ppoll
		0x01, 0x00, 0x00, 0xd4, // svc #0
		0xfd, 0xff, 0xff, 0x17, // b to the start
	}},
}

// startIdler starts a process of another program that does nothing, with our signals blocked, or returns nil.
// It prefers cat, since a host's security tools may object to a program that has no file.
func startIdler(leadsGroup bool) *exec.Cmd {
	if idler := startBlocked(catPath, leadsGroup); idler != nil {
		return idler
	}
	program, err := idleProgram()
	if err != nil {
		return nil
	}
	defer program.Close()
	return startBlocked("/proc/self/fd/3", leadsGroup, program)
}

func startBlocked(path string, leadsGroup bool, files ...*os.File) *exec.Cmd {
	idler := &exec.Cmd{Path: path, Args: []string{"cat"}, Dir: "/", Env: []string{}, ExtraFiles: files}
	idler.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: leadsGroup}
	_, err := idler.StdinPipe()
	if err == nil {
		whileBlocked(setOf(passedOn...), func() { err = idler.Start() }) // a child inherits its thread's mask
	}
	if err != nil {
		return nil
	}
	return idler
}

// idleProgram makes an executable file in memory. A copy of this program would not do, since Go unblocks the signals.
func idleProgram() (*os.File, error) {
	loop, known := idleLoops[runtime.GOARCH]
	if !known {
		return nil, errors.ErrUnsupported
	}
	const base, headerSize, segmentSize = 0x400000, 64, 56
	size := uint64(headerSize + segmentSize + len(loop.code))
	header := elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(loop.machine), Version: uint32(elf.EV_CURRENT), Entry: base + headerSize + segmentSize,
		Phoff: headerSize, Ehsize: headerSize, Phentsize: segmentSize, Phnum: 1,
	}
	segment := elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: base, Filesz: size, Memsz: size}
	fd, err := unix.MemfdCreate("job-witness", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "job-witness")
	for _, part := range []any{header, segment, loop.code} {
		if err := binary.Write(file, binary.LittleEndian, part); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}
