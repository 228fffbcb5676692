// Package loopback gives a test's server a port that it can close and open again.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

// Own returns port 0 on a random loopback address. On 127.0.0.1, any other test could take the port while it is closed.
func Own() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}

// Reserve returns a port on 127.0.0.1 that the kernel gives to no other socket until the test ends. A server can still ask for it by number.
func Reserve(t testing.TB) int {
	socket := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { must.Do(unix.Close(socket)) })
	must.Pass(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	return must.Get(unix.Getsockname(socket)).(*unix.SockaddrInet4).Port
}
