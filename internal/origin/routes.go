package origin

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/origin/teams"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

func (o *Origin) routes() http.Handler {
	everyone := []keys.Role{keys.Node, keys.Origin, keys.Publisher, keys.Contributor, keys.Reader}
	adders := []keys.Role{keys.Publisher, keys.Contributor}
	mux := http.NewServeMux()
	always := func(path string, h serve.Handler, roles ...keys.Role) { mux.Handle("POST "+path, o.guard(h, roles)) }
	member := func(path string, h serve.Handler, roles ...keys.Role) { always(path, o.unlessRestored(h), roles...) }
	route := func(path string, h serve.Handler, roles ...keys.Role) {
		member(path, o.asOrigin(o.unlessHung(h)), roles...)
	}
	always(originapi.PathRaft, o.serveRaft, keys.Origin)
	always(originapi.PathIdentify, o.unlessHung(serve.Answer(o.identify)), everyone...)
	always(originapi.PathWatch, serve.Compressed(serve.Answer(o.giveViewUnlessRestored)), everyone...)
	always(originapi.PathRevocations, serve.Answer(o.exchangeRevocations), everyone...)
	always(originapi.PathCheckIn, o.asOrigin(o.unlessHung(o.fleet.CheckIn)), keys.Node)
	member(originapi.PathConfirm, serve.Answer(o.confirmForPeer), keys.Origin)
	member(originapi.PathReplace, serve.Answer(o.replace), keys.Publisher)
	member(originapi.PathMoment, serve.Answer(o.giveMoment), everyone...)
	member(originapi.PathKeyUse, serve.Answer(o.describeKeyUse), everyone...)
	route(originapi.PathResolve, aboutWord(o, queried, o.resolve), everyone...)
	route(originapi.PathAwait, o.await, everyone...)
	route(originapi.PathHold, o.hold, everyone...)
	route(originapi.PathGone, serve.Answer(o.replica.Gone), keys.Node)
	route(originapi.PathHandIn, serve.Answer(o.replica.HandIn), keys.Node, keys.Origin, keys.Publisher)
	route(originapi.PathLearn, serve.Answer(o.learn), keys.Node)
	route(originapi.PathList, serve.Answer(o.listOwn), everyone...)
	route(originapi.PathUsage, aboutWord(o, itself, o.replica.Usage), everyone...)
	route(originapi.PathProveStore, o.replica.ProveStore, everyone...)
	route(originapi.PathStock, serve.Answer(o.giveStock), keys.Origin)
	route(originapi.PathPieces, o.giveOwnPieces, keys.Origin, keys.Publisher, keys.Contributor)
	route(originapi.PathBoots, serve.Answer(o.replica.ListBoots), keys.Origin)
	route(originapi.PathBoot, serve.Answer(o.replica.GiveBoot), keys.Origin)
	route(originapi.PathMeet, serve.Answer(o.meet), adders...)
	route(originapi.PathLookUp, o.lookUpOwn, adders...)
	route(originapi.PathLease, o.uploads.Lease, adders...)
	route(originapi.PathFind, o.uploads.FindContents, adders...)
	route(originapi.PathFindUnread, o.uploads.FindContents, adders...)
	route(originapi.PathReadAhead, serve.Answer(o.uploads.ReadAhead), adders...)
	route(originapi.PathReadings, o.uploads.GiveReadings, keys.Origin)
	route(originapi.PathOffer, serve.Answer(o.uploads.Offer), adders...)
	route(originapi.PathPlans, serve.Answer(o.uploads.GivePlans), keys.Publisher)
	route(originapi.PathDonors, serve.Answer(o.uploads.KeepDonors), keys.Publisher)
	route(originapi.PathUpload, o.uploads.Upload, keys.Publisher, keys.Contributor, keys.Origin)
	route(originapi.PathRelay, o.uploads.Relay, adders...)
	route(originapi.PathLend, o.uploads.Borrow, keys.Publisher)
	route(originapi.PathGather, serve.Answer(o.uploads.GatherLent), keys.Publisher)
	route(originapi.PathReady, serve.Answer(o.readyOwn), adders...)
	route(originapi.PathChange, serve.Answer(o.change), adders...)
	route(originapi.PathShelve, serve.Answer(o.uploads.OfferImage), adders...)
	route(originapi.PathRoll, serve.Answer(o.giveRoll), keys.Publisher)
	route(originapi.PathTry, serve.Answer(o.try), keys.Publisher)
	route(originapi.PathCollect, serve.Answer(o.collect), keys.Publisher)
	route(originapi.PathHosts, serve.Answer(o.fleet.ListHosts), everyone...)
	route(originapi.PathNamed, serve.Answer(o.fleet.Named), keys.Publisher)
	route(originapi.PathDrain, serve.Answer(o.fleet.Drain), keys.Publisher)
	route(originapi.PathLeave, serve.Answer(o.fleet.LetLeave), keys.Node)
	route(originapi.PathWho, serve.Answer(o.who), keys.Publisher)
	route(originapi.PathMayForget, serve.Answer(o.mayForget), keys.Publisher)
	route(originapi.PathForget, serve.Answer(o.forget), keys.Publisher)
	route(originapi.PathWarm, aboutWord(o, ordered, o.uploads.Warm), keys.Publisher, keys.Origin)
	mux.Handle("/", o.guard(func(_ http.ResponseWriter, r *http.Request) error {
		return serve.Refused("this origin does not know the request %.80q", r.URL.Path)
	}, everyone))
	return mux
}

// asOrigin refuses a request that needs a store of this farm's images.
func (o *Origin) asOrigin(h serve.Handler) serve.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if o.witness {
			return serve.Refused("it is a witness, which belongs only in --peers")
		} else if err := o.estranged(); err != nil {
			return retry.Later(err)
		}
		return h(w, r)
	}
}

// guard admits callers of this version in one of the roles.
func (o *Origin) guard(h serve.Handler, roles []keys.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		from := serve.Caller{Holder: keys.Peer(*r.TLS), Addr: r.RemoteAddr}
		switch version, role := r.Header.Get(originapi.HeaderVersion), from.Role; {
		case version != originapi.Version:
			err = serve.Refused("it speaks version %s of the control protocol, and this program version %.20s: upgrade the older one",
				originapi.Version, cmp.Or(version, "none"))
		case !slices.Contains(roles, role):
			err = serve.Refused("a caller in the %s role may not use %s", role, r.URL.Path)
		case !teams.Admits(from.Holder, r.URL.Path):
			err = teams.ErrFarmWide
		case !o.tasks.Enter():
			err = retry.Later(errors.New("the origin is stopping"))
		default:
			defer o.tasks.Done()
			o.keyBook.see(from.Holder)
			o.keyBook.due.note(role, keys.PeerStanding(r.TLS))
			err = h(w, r.WithContext(serve.WithCaller(r.Context(), from)))
		}
		if err != nil {
			originapi.WriteError(w, err)
		}
	}
}
