package process

import "testing"

func TestAChildThatIsHalfwayThroughExecHasNotDied(t *testing.T) {
	for flags, want := range map[uint]bool{0x400000: false, 0x400040: false, 0x40000c: false, 0x40044c: true} {
		if DiedBeforeExec(flags) != want {
			t.Errorf("with the flags %#x, that is %v", flags, !want)
		}
	}
}
