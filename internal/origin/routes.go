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
	member := func(path string, h handler, roles ...keys.Role) { mux.Handle("POST "+path, o.guard(h, roles)) }
	route := func(path string, h handler, roles ...keys.Role) { member(path, o.asOrigin(o.unlessHung(h)), roles...) }
	member(originapi.PathRaft, o.serveRaft, keys.Origin)
	member(originapi.PathConfirm, answer(o.confirmForPeer), keys.Origin)
	member(originapi.PathIdentify, o.unlessHung(answer(o.identify)), everyone...)
	member(originapi.PathWatch, answer(o.giveView), everyone...)
	member(originapi.PathRevocations, answer(o.exchangeRevocations), everyone...)
	member(originapi.PathMoment, answer(o.giveMoment), everyone...)
	member(originapi.PathKeyUse, answer(o.describeKeyUse), everyone...)
	route(originapi.PathCheckIn, o.checkIn, keys.Node)
	route(originapi.PathResolve, answer(o.resolve), everyone...)
	route(originapi.PathAwait, o.await, everyone...)
	route(originapi.PathHold, o.hold, everyone...)
	route(originapi.PathGone, answer(o.gone), keys.Node)
	route(originapi.PathHandIn, answer(o.handIn), keys.Node, keys.Origin, keys.Publisher)
	route(originapi.PathLearn, answer(o.learn), keys.Node)
	route(originapi.PathList, answer(o.list), everyone...)
	route(originapi.PathUsage, answer(o.usage), everyone...)
	route(originapi.PathProveStore, o.proveStore, everyone...)
	route(originapi.PathStock, answer(o.giveStock), keys.Origin)
	route(originapi.PathPieces, o.givePieces, keys.Origin, keys.Publisher, keys.Contributor)
	route(originapi.PathBoots, answer(o.listBoots), keys.Origin)
	route(originapi.PathBoot, answer(o.giveBoot), keys.Origin)
	route(originapi.PathMeet, answer(o.meet), adders...)
	route(originapi.PathLookUp, answer(o.lookUp), adders...)
	route(originapi.PathLease, o.lease, adders...)
	route(originapi.PathFind, o.findContents, adders...)
	route(originapi.PathFindUnread, o.findContents, adders...)
	route(originapi.PathReadAhead, answer(o.readAhead), adders...)
	route(originapi.PathOffer, answer(o.offer), adders...)
	route(originapi.PathUpload, o.upload, keys.Publisher, keys.Contributor, keys.Origin)
	route(originapi.PathRelay, o.relay, adders...)
	route(originapi.PathLend, o.borrow, keys.Publisher)
	route(originapi.PathGather, answer(o.gatherLent), keys.Publisher)
	route(originapi.PathReady, answer(o.ready), adders...)
	route(originapi.PathChange, answer(o.change), adders...)
	route(originapi.PathShelve, answer(o.offerImage), adders...)
	route(originapi.PathRoll, answer(o.giveRoll), keys.Publisher)
	route(originapi.PathTry, answer(o.try), keys.Publisher)
	route(originapi.PathCollect, answer(o.collect), keys.Publisher)
	route(originapi.PathHosts, answer(o.listHosts), everyone...)
	route(originapi.PathNamed, answer(o.named), keys.Publisher)
	route(originapi.PathDrain, answer(o.drain), keys.Publisher)
	route(originapi.PathLeave, answer(o.letLeave), keys.Node)
	route(originapi.PathWho, answer(o.who), keys.Publisher)
	route(originapi.PathMayForget, answer(o.mayForget), keys.Publisher)
	route(originapi.PathForget, answer(o.forget), keys.Publisher)
	route(originapi.PathWarm, answer(o.warm), keys.Publisher, keys.Origin)
	mux.Handle("/", o.guard(func(_ http.ResponseWriter, r *http.Request) error {
		return refused("this origin does not know the request %.80q", r.URL.Path)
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

// asOrigin refuses a request that needs a store of this farm's images.
func (o *Origin) asOrigin(h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if o.witness {
			return refused("it is a witness, which belongs only in --peers")
		} else if err := o.estranged(); err != nil {
			return retry.Later(err)
		}
		return h(w, r)
	}
}

// guard admits callers of this version in one of the roles.
func (o *Origin) guard(h handler, roles []keys.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		from := caller{keys.Peer(*r.TLS), r.RemoteAddr}
		switch version, role := r.Header.Get(originapi.HeaderVersion), from.Role; {
		case version != originapi.Version:
			err = refused("it speaks version %s of the control protocol, and this program version %.20s: upgrade the older one",
				originapi.Version, cmp.Or(version, "none"))
		case !slices.Contains(roles, role):
			err = refused("a caller in the %s role may not use %s", role, r.URL.Path)
		case !o.enter():
			err = retry.Later(errors.New("the origin is stopping"))
		default:
			defer o.tasks.Done()
			o.keyBook.see(from.Holder)
			o.keyBook.due.note(role, keys.PeerStanding(r.TLS))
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
	if r.URL.Path == originapi.PathRaft {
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
