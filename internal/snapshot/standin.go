package snapshot

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/hypervisor"
)

// exitRefused is the stand-in's exit code if the Escort refuses its command. The Escort tells the user why.
const exitRefused = 2

// Any program that can make an Escort can be its stand-in, which then skips the rest of the program's start-up.
func init() {
	if len(os.Args) > 0 && hypervisor.IsQEMU(os.Args[0]) {
		fmt.Fprintln(os.Stderr, "swarmboot: starting QEMU:", standIn())
		syscall.Exit(1)
	}
}

// A launch is what a stand-in tells the Escort, once it has been sent its files.
type launch struct {
	Args    []string // the first is the stand-in's name
	Dir     string
	Monitor int   // its descriptor of the connection
	Files   []int // and those of the files
}

// An order is the Escort's answer.
type order struct {
	Args     []string // the first is the real QEMU; none means a refusal
	Escorted bool     // QEMU inherits the connection and the files
}

// standIn becomes QEMU, or returns why it could not.
func standIn() error {
	link, err := exec.LookPath(os.Args[0])
	if err != nil {
		return err
	}
	folder := filepath.Dir(filepath.Dir(link))
	var conn *net.UnixConn
	err = atSocket(folder, func(address *net.UnixAddr) (err error) {
		conn, err = net.DialUnix("unix", nil, address)
		return err
	})
	if err != nil {
		return fmt.Errorf("the job in %s does not answer: %w", folder, err)
	}
	monitor, err := conn.File()
	if err != nil {
		return err
	}
	defer monitor.Close()
	l := launch{Args: os.Args}
	l.Files, err = receiveFiles(conn)
	if err != nil {
		return err
	}
	l.Dir, _ = syscall.Getwd() // without it, only a relative path fails
	raw, err := monitor.SyscallConn()
	if err != nil {
		return err
	}
	var o order
	if err := errors.Join(raw.Control(func(fd uintptr) { l.Monitor = int(fd) }), gob.NewEncoder(conn).Encode(l), gob.NewDecoder(conn).Decode(&o)); err != nil {
		return err
	} else if len(o.Args) == 0 {
		syscall.Exit(exitRefused)
	}
	for _, fd := range append(l.Files, l.Monitor) {
		if o.Escorted {
			err = errors.Join(err, inherit(fd))
		}
	}
	if path, set := os.LookupEnv("PATH"); set {
		others := slices.DeleteFunc(filepath.SplitList(path), func(dir string) bool { return dir == filepath.Join(folder, onPath) })
		err = errors.Join(err, os.Setenv("PATH", strings.Join(others, ":")))
	}
	if err != nil {
		return err
	}
	program, err := exec.LookPath(o.Args[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return err
	}
	return fmt.Errorf("%s: %w", program, syscall.Exec(program, o.Args, os.Environ()))
}

func inherit(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFD, 0)
	return err
}

func receiveFiles(conn *net.UnixConn) ([]int, error) {
	control := make([]byte, syscall.CmsgSpace(2*4))
	_, length, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:length])
	if err != nil || len(messages) == 0 {
		return nil, errors.Join(errors.New("the job has sent no files"), err)
	}
	return syscall.ParseUnixRights(&messages[0])
}

// atSocket gives use an address for an Escort's socket, which is short enough however long the folder's path is.
func atSocket(folder string, use func(*net.UnixAddr) error) error {
	dir, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: pathOf(dir) + "/" + socketName})
}

func pathOf(file *os.File) string { return descriptorPath(int(file.Fd())) }

func descriptorPath(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }
