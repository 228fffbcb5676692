package keys

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/must"
)

func TestARotationsLastStepCutsOffOldKeysWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, fresh := must.Get(Generate()), must.Get(Generate())
		host := loaded(t, must.Get(nodeKey(fresh, "host").Trusting(old)))
		straggler := must.Get(nodeKey(old, "straggler").Trusting(fresh))
		closed := watchedBy(t, host, straggler)
		if closed() {
			t.Fatal("the old key is cut off before the last step")
		}
		must.Pass(t, os.Remove(host.path), nodeKey(fresh, "host").Save(host.path))
		time.Sleep(2 * time.Second)
		if !closed() || admits(host, straggler) {
			t.Error("the old key still works")
		}
	})
}
