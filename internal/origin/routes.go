package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// handler serves one path. Its error becomes the reply, unless it has begun one.
type handler func(http.ResponseWriter, *http.Request) error

func (o *Origin) routes() http.Handler {
	everyone := []keys.Role{keys.Node, keys.Origin, keys.Publisher, keys.Contributor, keys.Reader}
	adders := []keys.Role{keys.Publisher, keys.Contributor}
	mux := http.NewServeMux()
	route := func(path string, h handler, roles ...keys.Role) {
		mux.Handle("POST "+path, o.guard(o.unlessHung(h), roles))
	}
	route(originapi.PathCheckIn, o.checkIn, keys.Node)
	route(originapi.PathResolve, answer(o.resolve), everyone...)
	route(originapi.PathHandIn, answer(o.handIn), keys.Node, keys.Origin, keys.Publisher)
	route(originapi.PathList, answer(o.list), everyone...)
	route(originapi.PathProveStore, o.proveStore, everyone...)
	route(originapi.PathProveImage, answer(o.proveImage), adders...)
	route(originapi.PathExchange, answer(o.exchange), keys.Origin)
	route(originapi.PathRoll, answer(o.giveRoll), keys.Origin)
	route(originapi.PathStock, answer(o.giveStock), keys.Origin)
	route(originapi.PathPieces, o.givePieces, keys.Origin, keys.Publisher)
	route(originapi.PathBoots, answer(o.listBoots), keys.Origin)
	route(originapi.PathBoot, answer(o.giveBoot), keys.Origin)
	route(originapi.PathLease, o.lease, adders...)
	route(originapi.PathFind, o.findContents, adders...)
	route(originapi.PathRecall, o.findContents, adders...)
	route(originapi.PathOffer, answer(o.offer), adders...)
	route(originapi.PathUpload, o.upload, keys.Publisher, keys.Contributor, keys.Origin)
	route(originapi.PathRelay, o.relay, adders...)
	route(originapi.PathRun, answer(o.giveRun), adders...)
	route(originapi.PathRules, answer(func(*http.Request, struct{}) (int, error) { return catalog.Rules, nil }), adders...)
	route(originapi.PathChanges, answer(func(*http.Request, struct{}) (uint64, error) { return o.catalog.Changes(), nil }), keys.Publisher)
	route(originapi.PathLookUp, answer(o.lookUp), everyone...)
	route(originapi.PathWho, answer(o.who), keys.Publisher)
	route(originapi.PathMeet, obey(o.meet), adders...)
	route(originapi.PathBind, obey(o.bindRelease), adders...)
	route(originapi.PathBegin, obey(o.beginCommit), adders...)
	route(originapi.PathFinish, obey(o.finishCommit), adders...)
	route(originapi.PathShelve, answer(o.offerImage), adders...)
	route(originapi.PathTag, obey(o.tag), keys.Publisher)
	route(originapi.PathRemove, freeing(o, o.remove), keys.Publisher)
	route(originapi.PathRetire, freeing(o, o.retireUnused), keys.Publisher)
	route(originapi.PathCollect, freeing(o, o.collect), keys.Publisher)
	route(originapi.PathForget, freeing(o, o.forget), keys.Publisher)
	route(originapi.PathWarm, answer(o.warm), keys.Publisher)
	route(originapi.PathWatch, answer(o.giveView), everyone...)
	mux.Handle("/", o.guard(func(_ http.ResponseWriter, r *http.Request) error {
		return refused("this origin does not know the request %.80q: upgrade it", r.URL.Path)
	}, everyone))
	return mux
}

// caller is who sent a request.
type caller struct {
	keys.Holder
	addr string
}

type callerKey struct{}

// callerOf takes the context of a request that guard has admitted.
func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// audit logs a change, with the key that made it.
func (o *Origin) audit(ctx context.Context, change string, details ...any) {
	from := callerOf(ctx)
	o.log.Info(change, append(details, "key", from.String(), "from", from.addr)...)
}

// ownVerdicts are the paths that an origin serves even if its store may be another farm's: they say so themselves.
var ownVerdicts = []string{originapi.PathExchange, originapi.PathResolve, originapi.PathWatch}

// guard admits callers of this version in one of the roles.
func (o *Origin) guard(h handler, roles []keys.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		from := caller{keys.Peer(*r.TLS), r.RemoteAddr}
		estranged := o.catalog.Estranged()
		switch version, role := r.Header.Get(originapi.HeaderVersion), from.Role; {
		case version != originapi.Version:
			err = refused("it speaks version %s of the control protocol, and this program version %.20s: upgrade the older one",
				originapi.Version, cmp.Or(version, "none"))
		case !slices.Contains(roles, role):
			err = refused("a caller in the %s role may not use %s", role, r.URL.Path)
		case estranged != nil && !slices.Contains(ownVerdicts, r.URL.Path):
			err = estranged
		case !o.enter():
			err = retry.Later(errors.New("the origin is stopping"))
		default:
			defer o.tasks.Done()
			err = h(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, from)))
		}
		if err != nil {
			originapi.WriteError(w, err)
		}
	}
}

// answer makes a handler of a function from one JSON value to another.
func answer[Request, Reply any](f func(*http.Request, Request) (Reply, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		request, err := decode[Request](w, r)
		if err != nil {
			return err
		}
		reply, err := f(r, request)
		if err != nil {
			return err
		}
		_ = json.NewEncoder(w).Encode(reply) // fails only if the caller has gone
		return nil
	}
}

func decode[Request any](w http.ResponseWriter, r *http.Request) (request Request, err error) {
	err = readRequest(w, r, func(body io.Reader) error { return json.NewDecoder(body).Decode(&request) })
	return request, err
}

// readRequest bounds a request's size, and the wait for it.
func readRequest(w http.ResponseWriter, r *http.Request, parse func(io.Reader) error) error {
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return err
	}
	limit := int64(originapi.MaxMessage)
	if r.URL.Path == originapi.PathExchange {
		limit = originapi.MaxReply
	}
	err := parse(http.MaxBytesReader(w, r.Body, limit))
	if errors.Is(err, os.ErrDeadlineExceeded) { // as when an upload that waits for the disk fills the connection's window
		return retry.Later(fmt.Errorf("the request did not arrive in time: %w", err))
	} else if err != nil {
		return refused("unreadable request: %w", err)
	}
	return nil
}

// refused blames the request.
func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %w", originapi.ErrRefused, fmt.Errorf(format, args...))
}
