package source

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"swarmboot/test/imagetest"
)

func TestATokenThatIsCutShortIsAskedForAgain(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 1<<20)
	r.push("v1", tarOf(member{"disk/a", data}))
	var asked atomic.Int32
	host := r.front(func(w http.ResponseWriter, request *http.Request) bool {
		const reply = `{"token": "secret-token"}`
		switch {
		case request.URL.Path == "/token":
			w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
			_, _ = io.WriteString(w, reply[:min(len(reply), 10*int(asked.Add(1)-1))]) // each reply gets further
		case request.Header.Get("Authorization") == "Bearer secret-token":
			return false
		default:
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="https://%s/token"`, request.Host))
			w.WriteHeader(http.StatusUnauthorized)
		}
		return true
	})
	mustDownload(t, Request{Path: "oci://" + host + "/farm/disks:v1"}, data)
}
