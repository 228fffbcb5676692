package diskfile

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestTheQuestionOfAGuestsAgeOutlastsTheGuestsPatience(t *testing.T) {
	t.Chdir(t.TempDir()) // the full path may be too long for a socket
	var server nodeClient
	server.Data, server.Files = ".", []File{{DelaySeconds: 0}}
	var asked atomic.Int32
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/too-old") && asked.Add(1) > 2 { // an empty reply counts as that of a node that is down
			_, _ = io.WriteString(w, "true")
		}
	}))
	must.Do(node.Listener.Close())
	node.Listener = must.Get(net.Listen("unix", nodeapi.Socket(server.Data)))
	node.Start()
	defer node.Close()
	if !server.TooOld(t.Context(), 1) {
		t.Error("no answer counts as a no")
	}
}
