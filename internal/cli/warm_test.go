package cli

import (
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

func TestAWarmingThatFailsOnlyForAbsentHostsIsWorthRepeating(t *testing.T) {
	for other, want := range map[string]bool{originapi.WarmCrowded: true, "its disk has failed": false} {
		if err := judgeWarming(originclient.Warming{Failed: map[string]string{"a": originapi.WarmCrowded, "b": other}}); err == nil || retry.Worthwhile(err) != want {
			t.Errorf("beside %q, got %v", other, err)
		}
	}
}
