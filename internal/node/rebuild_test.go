package node

import (
	"os"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestADiskFromBeforeARebuildIsNotPassedOffAsTheNamesImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		h.attach("vm", "rc")
		must.Do(h.node.Close())
		must.Do(os.Remove(h.node.path("host.json")))
		f.stopOrigin()
		f.store = t.TempDir()
		f.publish("rc", "", randomImage(2))
		f.startOrigin()
		h.start()
		_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc"})
		wantError(t, err, "--fresh replaces its disk")
		f.expect(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true})), randomImage(2))
	})
}
