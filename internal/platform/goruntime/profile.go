package goruntime

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // registers with http.DefaultServeMux, which nothing else serves
	"os"
	"path/filepath"
	"runtime/pprof"

	"swarmboot/internal/platform/gate"
)

// Profile serves Go's profiles on addr, and writes PID.cpu and PID.allocs into dir at stop. Either may be "".
func Profile(addr, dir string) (stop func() error, err error) {
	var server http.Server
	if addr != "" {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return nil, err
		}
		go server.Serve(gate.ListenPlain(listener)) //nolint:errcheck // it ends with Close
	}
	if dir == "" {
		return server.Close, nil
	}
	_ = os.MkdirAll(dir, 0o700) // Create reports a failure
	stem := filepath.Join(dir, fmt.Sprint(os.Getpid()))
	cpu, err := os.Create(stem + ".cpu")
	if err == nil {
		err = pprof.StartCPUProfile(cpu)
	}
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		allocs, err := os.Create(stem + ".allocs")
		if err == nil {
			err = errors.Join(pprof.Lookup("allocs").WriteTo(allocs, 0), allocs.Close())
		}
		return errors.Join(err, cpu.Close(), server.Close())
	}, nil
}
