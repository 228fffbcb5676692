package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
)

// Service is how much a member has lately found itself able to do. It is empty if that is not known.
type Service string

// Each service includes those after it.
const (
	Changes Service = "changes"
	Tags    Service = "tags"
	Stale   Service = "names" // only to a lookup that may be stale
)

// Sentence spells what works.
func (s Service) Sentence() string {
	return map[Service]string{
		Changes: "Changes and tags work.",
		Tags:    "Changes are refused. Tags and names still boot.",
		Stale:   "Changes, tags and names are refused. A job starts only with @DIGEST or --stale-ok.",
	}[s]
}

// Service is the best that any origin gives, since commands and hosts try them all. One that cannot say may give any.
func (v View) Service() Service {
	for _, s := range []Service{Changes, "", Tags, Stale} {
		if slices.ContainsFunc(v.Origins, func(o Origin) bool { return o.Up && o.Works == s }) {
			return s
		}
	}
	return ""
}

// Works says what the farm can do, or nothing if that is not known.
func (v View) Works() string {
	service := v.Service()
	if service == Changes && slices.ContainsFunc(v.Origins, func(o Origin) bool { return !o.Up }) {
		return service.Sentence() + " While an origin is away, a publish needs --min-origins, and gc is refused."
	}
	return service.Sentence()
}

// OriginList is what hosts and publishers give as --origins. A lone origin does not know by which address it is reached.
func (v View) OriginList() string {
	addrs := []string{cmp.Or(v.Health.Self, "ORIGIN:PORT")}
	var unknown string
	for _, other := range v.Origins[min(1, len(v.Origins)):] {
		if other.MayBeWitness {
			unknown = ",OTHER_ORIGINS"
		} else {
			addrs = append(addrs, other.Addr)
		}
	}
	slices.Sort(addrs)
	return strings.Join(addrs, ",") + unknown
}

// Witness is one witness, as an origin finds it.
type Witness struct {
	Addr    string `json:"addr"`
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
}

// AsProblem is how the witness's problem stands among an origin's, on which the alerts hang.
func (w Witness) AsProblem() string { return fmt.Sprintf("witness %s: %s", w.Addr, w.Problem) }

// State says what is wrong with the witness.
func (w Witness) State() string {
	return Origin{Up: w.Up, Health: Health{Problems: w.problems()}}.State()
}

func (w Witness) problems() []string {
	if w.Problem == "" {
		return nil
	}
	return []string{w.Problem}
}

// OwnProblems leaves out those of the witnesses.
func (h Health) OwnProblems() []string {
	return slices.DeleteFunc(slices.Clone(h.Problems), func(problem string) bool {
		return slices.ContainsFunc(h.Witnesses, func(w Witness) bool { return w.AsProblem() == problem })
	})
}

// State says what is wrong with an origin, or else how far it has got with copying.
func (o Origin) State() string {
	switch own := o.OwnProblems(); {
	case !o.Up:
		return strings.Join(append([]string{"no answer"}, own...), ": ")
	case len(own) > 0:
		return strings.Join(own, "; ")
	case o.Slow:
		return "slow: boots on most hosts wait for the origins"
	case o.Lacking > o.Unfinished:
		return fmt.Sprintf("copying %s, %v behind", english.Plural(o.Lacking-o.Unfinished, "image", ""), o.CopyLag.Round(time.Second))
	case o.Unfinished > 0:
		return "awaits the rest of " + english.Plural(o.Unfinished, "upload", "")
	default:
		return "ok"
	}
}
