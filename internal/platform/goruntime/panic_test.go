package goruntime

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAHandlersPanicEndsTheProgram(t *testing.T) {
	if os.Getenv("PANIC_IN_HANDLER") != "" {
		server := httptest.NewServer(DieOnPanic(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("out of range") })))
		if reply, err := http.Get(server.URL); err == nil {
			reply.Body.Close()
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "PANIC_IN_HANDLER=1")
	said, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(said), "panic: out of range") {
		t.Errorf("the program ended with %v, and said %s", err, said)
	}
}
