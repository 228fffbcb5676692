package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func back(from string) Command {
	return Command{Tag: &Tagging{Tag: "latest", Back: true, If: Ref{Name: from}}}
}

func moveIf(image, from string) Command {
	return Command{Tag: &Tagging{Tag: "latest", Image: Ref{Name: image}, If: Ref{Name: from}}}
}

func farmWithReleases(t *testing.T, count int) *farm {
	f := newFarm(t)
	for i := range count {
		f.do(binding(fmt.Sprint("rc", i+1), "latest"))
	}
	return f
}

// expectFinalRefusal takes a command that has begun. Its program must not begin it again.
func (f *farm) expectFinalRefusal(c Command, cause string) {
	f.t.Helper()
	if err := f.log(c).Err(); err == nil || errors.Is(err, ErrLate) || !strings.Contains(err.Error(), cause) {
		f.t.Errorf("got %v, want %q", err, cause)
	}
}

func TestNoRepeatUndoesASecondMove(t *testing.T) {
	f := farmWithReleases(t, 4)
	f.do(tagging("rc4", "latest")) // a move to the same image is none to undo
	for _, step := range []struct{ from, to string }{{"", "rc3"}, {"rc3", "rc2"}, {"rc2", "rc1"}} {
		first := f.begin(back(step.from))
		held := f.begin(back(step.from))
		f.log(first)
		f.restart()
		for _, repeat := range []Command{first, held, f.begin(back(step.from))} {
			if outcome := f.log(repeat); outcome.Err() != nil || outcome.Tagged[0].Image.Name != step.to {
				t.Errorf("a repeat gave %+v", outcome)
			}
		}
		f.expectTag("latest", step.to)
	}
	f.expectFinalRefusal(f.begin(back("rc1")), "no earlier image")
}

func TestGoingBackSkipsWhatWasRolledBack(t *testing.T) {
	f := farmWithReleases(t, 3)
	f.do(back(""))
	f.do(binding("rc3", "latest")) // its job is run again
	f.expectTag("latest", "rc2")
	f.do(binding("rc4", "latest"))
	f.do(back(""))
	f.expectTag("latest", "rc2")
	f.do(tagging("", "latest"))
	f.do(back(""))
	f.expectTag("latest", "rc2")
	f.do(removal("rc1"))
	f.expectFinalRefusal(f.begin(back("rc2")), "rc1 was removed")
}

func TestGoingBackUndoesNoMoveThatCameAfterItBegan(t *testing.T) {
	f := farmWithReleases(t, 2)
	slow := f.begin(back(""))
	f.do(binding("rc3", "latest"))
	f.expectFinalRefusal(slow, "nothing was undone")
	f.expectTag("latest", "rc3")
}

func TestGoingBackWorksOnAHistoryThatIsCutShort(t *testing.T) {
	moves := Tag{{Image: "rc5", Back: true}, {Image: "rc4", Back: true}}
	if moves.previous() != "" || moves.with(Move{Image: "rc7"}).previous() != "rc4" {
		t.Errorf("the history leads back to %q", moves.previous())
	}
}

func TestAConditionalMoveHasOneWinner(t *testing.T) {
	f := newFarm(t)
	for _, name := range []string{"rc1", "rc2", "rc3"} {
		f.do(binding(name))
	}
	f.expectFinalRefusal(f.begin(moveIf("rc2", "rc1")), "points at no image")
	f.do(moveIf("rc1", NoImage))
	f.do(moveIf("rc1", NoImage))
	f.expectFinalRefusal(f.begin(moveIf("rc2", NoImage)), "points at rc1")
	pinned := moveIf("rc2", "rc1")
	pinned.Tag.If.Digest = "000000000000"
	f.expectFinalRefusal(f.begin(pinned), "has digest")

	slow := f.begin(moveIf("rc2", "rc1"))
	f.do(moveIf("rc3", "rc1"))
	f.expectFinalRefusal(slow, "points at rc3")
	if again := f.do(moveIf("rc3", "rc1")).Tagged[0]; !again.Repeat || again.Was != "rc1" {
		t.Errorf("a repeat gave %+v", again)
	}
	f.expectFinalRefusal(f.begin(moveIf("rc3", "rc2")), "points at rc3")
	f.expectTag("latest", "rc3")
}

func TestARepeatThatNamesItsImageSettlesARollback(t *testing.T) {
	f := farmWithReleases(t, 2)
	f.do(Command{Tag: &Tagging{Tag: "latest", Back: true, Answers: true}})
	f.do(back("rc2"))
	f.do(binding("rc3", "latest"))
	f.do(back(""))
	f.expectTag("latest", "rc1")
}

func warmRelease(name string, tags ...string) Command {
	return Command{Bind: &Binding{Record: recordOf(name), Later: tags, Warm: true}}
}

func TestAVoidPromiseFailsNoRepeat(t *testing.T) {
	f := farmWithReleases(t, 2)
	f.do(warmRelease("rc3", "latest"))
	f.expectFinalRefusal(f.begin(moveIf("rc2", "rc1")), "the publish of rc3")
	f.do(binding("rc2", "latest"))
	f.do(moveIf("rc2", "rc1"))
}

func TestAReleaseIsOutdatedOnceSafeOnesAwaitAllItsTags(t *testing.T) {
	f := newFarm(t)
	unfinished := warmRelease("rc3", "stable")
	unfinished.Bind.Rereaders = 1
	for i, c := range []Command{warmRelease("rc1", "latest", "stable"), warmRelease("rc2", "latest"), unfinished, binding("rc3"), removal("rc2")} {
		f.do(c)
		if got := f.Outdated("rc1"); got != (i == 3) {
			t.Errorf("after command %d, it gives %v", i, got)
		}
	}
}
