package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one word's order. A sound record takes milliseconds.
const searchTimeout = time.Minute

// step is what one command did to a name or a tag, or saw of it.
type step[State comparable] struct {
	Command
	// apply returns the state after the step, and whether the step can happen in this state.
	apply func(State) (State, bool)
	// until is the last moment at which it may have happened.
	until time.Duration
	// optional means that it may also never have happened.
	optional bool
}

// sees is the step of a command that changed nothing, and whose answer is right only in some states.
func sees[State comparable](cmd Command, right func(State) bool) step[State] {
	return step[State]{Command: cmd, until: cmd.End, apply: func(s State) (State, bool) { return s, right(s) }}
}

// linearize reports a word whose steps have no order that agrees both with their answers and with the clock. It starts from the zero State.
func linearize[State comparable](c *checker, word string, steps []step[State]) {
	slices.SortStableFunc(steps, func(a, b step[State]) int { return cmp.Compare(a.until, b.until) })
	var history []porcupine.Operation
	for i, s := range steps {
		history = append(history, porcupine.Operation{Input: i, Call: int64(s.Start), Return: int64(s.until)})
	}
	model := (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{*new(State)} },
		Step: func(state, input, _ any) (next []any) {
			s := steps[input.(int)]
			if after, possible := s.apply(state.(State)); possible {
				next = append(next, after)
			}
			if s.optional {
				next = append(next, state)
			}
			return next
		},
		Equal: func(a, b any) bool { return a == b },
	}).ToModel()
	result, info := porcupine.CheckOperationsVerbose(model, history, searchTimeout)
	if result == porcupine.Ok {
		return
	}
	ordered := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	for i, s := range steps {
		if !slices.Contains(ordered, i) {
			c.violate(FixedNames, "no order of the commands on %s explains %v (%s); faults: %v", word, s.Command, result, c.faultsIn(s.Span))
			return
		}
	}
}
