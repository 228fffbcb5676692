package origin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// handler serves one path. Its error becomes the reply, unless it has begun one.
type handler func(http.ResponseWriter, *http.Request) error

func (o *Origin) routes() http.Handler {
	everyone := []keys.Role{keys.Node, keys.Origin, keys.Publisher}
	mux := http.NewServeMux()
	route := func(path string, h handler, roles ...keys.Role) { mux.Handle("POST "+path, o.guard(h, roles)) }
	route(originapi.PathCheckIn, o.checkIn, keys.Node)
	route(originapi.PathResolve, answer(o.resolve), everyone...)
	route(originapi.PathHandIn, answer(o.handIn), everyone...)
	route(originapi.PathList, answer(o.list), everyone...)
	route(originapi.PathExchange, answer(o.exchange), keys.Origin)
	route(originapi.PathStock, answer(o.giveStock), keys.Origin)
	route(originapi.PathPieces, o.givePieces, keys.Origin, keys.Publisher)
	route(originapi.PathBoots, answer(o.listBoots), keys.Origin)
	route(originapi.PathBoot, answer(o.giveBoot), keys.Origin)
	route(originapi.PathLease, o.lease, keys.Publisher)
	route(originapi.PathFind, answer(o.findContents), keys.Publisher)
	route(originapi.PathOffer, answer(o.offer), keys.Publisher)
	route(originapi.PathUpload, o.upload, keys.Publisher)
	route(originapi.PathRun, answer(o.giveRun), keys.Publisher)
	route(originapi.PathLookUp, answer(o.lookUp), keys.Publisher)
	route(originapi.PathWho, answer(o.who), keys.Publisher)
	route(originapi.PathMeet, obey(o.meet), keys.Publisher)
	route(originapi.PathBind, obey(o.bind), keys.Publisher)
	route(originapi.PathShelve, answer(o.offerImage), keys.Publisher)
	route(originapi.PathTag, obey(o.tag), keys.Publisher)
	route(originapi.PathRemove, obey(o.remove), keys.Publisher)
	route(originapi.PathRetire, obey(o.retire), keys.Publisher)
	route(originapi.PathCollect, obey(o.collect), keys.Publisher)
	route(originapi.PathForget, obey(o.forget), keys.Publisher)
	route(originapi.PathWarm, answer(o.warm), keys.Publisher)
	route(originapi.PathWatch, answer(o.giveView), everyone...)
	mux.Handle("/", o.guard(func(_ http.ResponseWriter, r *http.Request) error {
		return refused("this origin does not know the request %.80q: upgrade it", r.URL.Path)
	}, everyone))
	return mux
}

// guard admits callers of this version in one of the roles.
func (o *Origin) guard(h handler, roles []keys.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch version, role := r.Header.Get(originapi.HeaderVersion), keys.PeerRole(*r.TLS); {
		case version != originapi.Version:
			err = refused("it speaks version %s of the control protocol, and this program version %.20s: upgrade the older one",
				originapi.Version, cmp.Or(version, "none"))
		case !slices.Contains(roles, role):
			err = refused("a caller in the %s role may not use %s", role, r.URL.Path)
		case !o.enter():
			err = retry.Later(errors.New("the origin is stopping"))
		default:
			defer o.tasks.Done()
			err = h(w, r)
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
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return request, err
	}
	limit := int64(originapi.MaxMessage)
	if r.URL.Path == originapi.PathExchange {
		limit = originapi.MaxReply
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit)).Decode(&request); err != nil {
		return request, refused("unreadable request: %w", err)
	}
	return request, nil
}

// refused blames the request.
func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %w", originapi.ErrRefused, fmt.Errorf(format, args...))
}
