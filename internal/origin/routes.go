package origin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
	"swarmboot/internal/retry"
)

// handler serves one path. Its error becomes the reply, unless it has begun one.
type handler func(http.ResponseWriter, *http.Request) error

func (o *Origin) routes() http.Handler {
	everyone := []keys.Role{keys.Node, keys.Origin, keys.Publisher}
	mux := http.NewServeMux()
	route := func(path string, h handler, roles ...keys.Role) { mux.Handle("POST "+path, o.guard(h, roles)) }
	route(farm.PathCheckIn, o.checkIn, keys.Node)
	route(farm.PathResolve, answer(o.resolve), everyone...)
	route(farm.PathHandIn, answer(o.handIn), everyone...)
	route(farm.PathList, answer(o.list), everyone...)
	route(farm.PathExchange, answer(o.exchange), keys.Origin)
	route(farm.PathStock, answer(o.giveStock), keys.Origin)
	route(farm.PathPieces, o.givePieces, keys.Origin, keys.Publisher)
	route(farm.PathBoots, answer(o.listBoots), keys.Origin)
	route(farm.PathBoot, answer(o.giveBoot), keys.Origin)
	route(farm.PathLease, o.lease, keys.Publisher)
	route(farm.PathFind, answer(o.findContents), keys.Publisher)
	route(farm.PathOffer, answer(o.offer), keys.Publisher)
	route(farm.PathUpload, o.upload, keys.Publisher)
	route(farm.PathRun, answer(o.giveRun), keys.Publisher)
	route(farm.PathLookUp, answer(o.lookUp), keys.Publisher)
	route(farm.PathWho, answer(o.who), keys.Publisher)
	route(farm.PathMeet, obey(o.meet), keys.Publisher)
	route(farm.PathBind, obey(o.bind), keys.Publisher)
	route(farm.PathShelve, answer(o.offerImage), keys.Publisher)
	route(farm.PathTag, obey(o.tag), keys.Publisher)
	route(farm.PathRemove, obey(o.remove), keys.Publisher)
	route(farm.PathRetire, obey(o.retire), keys.Publisher)
	route(farm.PathCollect, obey(o.collect), keys.Publisher)
	route(farm.PathForget, obey(o.forget), keys.Publisher)
	route(farm.PathWarm, answer(o.warm), keys.Publisher)
	route(farm.PathWatch, answer(o.giveView), everyone...)
	mux.Handle("/", o.guard(func(_ http.ResponseWriter, r *http.Request) error {
		return refused("this origin does not know the request %.80q: upgrade it", r.URL.Path)
	}, everyone))
	return mux
}

// guard admits callers of this version in one of the roles.
func (o *Origin) guard(h handler, roles []keys.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch version, role := r.Header.Get(farm.HeaderVersion), keys.PeerRole(*r.TLS); {
		case version != farm.Version:
			err = refused("it speaks version %s of the control protocol, and this program version %.20s: upgrade the older one",
				farm.Version, cmp.Or(version, "none"))
		case !slices.Contains(roles, role):
			err = refused("a caller in the %s role may not use %s", role, r.URL.Path)
		case !o.enter():
			err = retry.Later(errors.New("the origin is stopping"))
		default:
			defer o.tasks.Done()
			err = h(w, r)
		}
		if err != nil {
			farm.WriteError(w, err)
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
	limit := int64(farm.MaxMessage)
	if r.URL.Path == farm.PathExchange {
		limit = farm.MaxReply
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit)).Decode(&request); err != nil {
		return request, refused("unreadable request: %w", err)
	}
	return request, nil
}

// refused blames the request.
func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %w", farm.ErrRefused, fmt.Errorf(format, args...))
}
