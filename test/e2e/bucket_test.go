package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/offsite"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/s3test"
)

// A bucketUser is an operator with a prefix of its own in a bucket, behind a proxy of its own.
type bucketUser struct {
	operator
	s3         *s3test.Proxy
	prefix, to string
	files      map[string]imageFiles // of each image that has been put in the folder "store"
}

var (
	busy    = s3test.Refuse(http.StatusServiceUnavailable, "SlowDown")
	refused = s3test.Refuse(http.StatusForbidden, "AccessDenied")
)

// TestBuckets has subtests, so that one server does for all.
func TestBuckets(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	lone, pair := rig.Config{Hosts: 1, Origins: 1}, rig.Config{Hosts: 1, Witnesses: 1}
	for name, c := range map[string]struct {
		farm rig.Config
		test func(bucketUser)
	}{
		"publish reads an object through cuts and 503s":         {lone, bucketUser.publishesThroughFaults},
		"publish refuses what it cannot prove":                  {lone, bucketUser.refusesUnproven},
		"bad settings are refused":                              {lone, bucketUser.refusesBadSettings},
		"a backup sends only what is new through cuts and 503s": {lone, bucketUser.sendsOnlyWhatIsNew},
		"a backup mends damaged objects":                        {lone, bucketUser.mendsObjects},
		"damage never passes":                                   {lone, bucketUser.neverHidesDamage},
		"an origin vouches only for what has been read back":    {lone, bucketUser.vouchesOnlyForWhatWasRead},
		"another farm cannot bury an incomplete backup":         {lone, bucketUser.sparesIncompleteBackup},
		"an older copy cannot bury a later backup":              {lone, bucketUser.sparesLaterBackup},
		"a killed backup or restore spoils nothing":             {lone, bucketUser.survivesKills},
		"two backups at once spoil nothing":                     {lone, bucketUser.backsUpTwiceAtOnce},
		"pruning spares what later backups need":                {lone, bucketUser.prunes},
		"backups beside gc restore a lone origin":               {lone, bucketUser.restoresFarm},
		"backups beside gc restore a pair and a witness":        {pair, bucketUser.restoresFarm},
		"an origin keeps its backup current":                    {lone, bucketUser.keepsCurrent},
		"one of a pair keeps its backup current":                {pair, bucketUser.keepsCurrent},
		"an upgraded origin goes on from the last release":      {lone, bucketUser.upgrades},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := bucketUser{s3: server.Proxy(t), prefix: rand.Text(), files: map[string]imageFiles{}}
			b.operator, b.to = operatorOf(t, c.farm), "s3://"+s3test.Bucket+"/"+b.prefix
			for _, m := range b.All() {
				m.Env = slices.Concat(m.Env, b.s3.Env, []string{"TMPDIR=" + b.path("tmp")})
			}
			must.Pass(t, os.Mkdir(b.path("tmp"), 0o700))
			c.test(b)
		})
	}
}

// with runs commands with other variables for a while.
func (b bucketUser) with(env string, do func()) {
	host := b.Hosts[0]
	defer func(before []string) { host.Env = before }(host.Env)
	host.Env = slices.Concat(host.Env, strings.Fields(env))
	do()
}

func randomDisk(size int) []byte {
	data := make([]byte, size)
	must.Get(rand.Read(data[4096:]))
	return data
}

// add publishes an image with a part into the folder "store".
func (b bucketUser) add(name string) {
	b.files[name] = imageFiles{"": randomDisk(3 * mib), "state": randomDisk(5001)}
	b.run(b.publishLine(name, b.files[name]) + " --store store --origins none")
}

func (b bucketUser) backupLine() string { return "backup --store store --out " + b.to }

func (b bucketUser) backUp() offsite.BackedUp {
	return runJSON[offsite.BackedUp](b.operator, b.backupLine())
}

func (b bucketUser) backups() []offsite.Backup {
	return runJSON[[]offsite.Backup](b.operator, "restore --list --from "+b.to)
}

// restores checks that a backup gives an origin exactly these images.
func (b bucketUser) restores(flags string, names ...string) {
	b.t.Helper()
	origin := b.Origins[0]
	must.Pass(b.t, origin.Only().Stop(), os.RemoveAll(origin.Data))
	b.run(fmt.Sprint("restore --from ", b.to, " --store ", origin.Data, " ", flags), fmt.Sprint(" has ", len(names), " image"), "checked")
	must.Pass(b.t, origin.Only().Start())
	b.comesToSay("images", names...)
	for _, name := range names {
		b.exports(name, b.files[name])
	}
}

// largestObject is one that has pieces of an image.
func (b bucketUser) largestObject() string {
	return slices.MaxFunc(b.s3.Written("/objects/"), func(x, y string) int { return len(b.s3.Get(x)) - len(b.s3.Get(y)) })
}

func flipped(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)/2] ^= 1
	return data
}

func (b bucketUser) publishesThroughFaults() {
	b.up()
	data, packed := randomDisk(3*mib), new(bytes.Buffer)
	packer := gzip.NewWriter(packed)
	must.Get(packer.Write(data))
	must.Do(packer.Close())
	const key = "/a+b%20c/ü=1?.raw.gz"
	b.s3.Put(b.prefix+key, packed.Bytes())
	b.write("state", []byte("a part"))
	b.s3.SetFault(s3test.InTurn(busy, s3test.Cut))
	b.run("publish " + b.to + key + " --name twice --part state=state")
	b.exports("twice", imageFiles{"": data, "state": []byte("a part")})

	b.s3.SetFault(nil)
	before := b.s3.BytesRead()
	b.run(fmt.Sprintf("publish %s%s --name once --sha256 %x", b.to, key, sha256.Sum256(packed.Bytes())))
	b.exports("once", imageFiles{"": data})
	if read := b.s3.BytesRead() - before; read != int64(packed.Len()) {
		b.t.Errorf("with a checksum, it read %d bytes of %d", read, packed.Len())
	}
}

func (b bucketUser) refusesUnproven() {
	b.up()
	data := randomDisk(3 * mib)
	b.s3.Put(b.prefix+"/disk", data)
	line := "publish " + b.to + "/disk --name rc"
	b.s3.SetFault(s3test.InTurn(s3test.Flip))
	b.fails(line, 1, "changed on the server")
	b.s3.SetFault(s3test.Flip)
	b.fails(fmt.Sprintf("%s --sha256 %x", line, sha256.Sum256(data)), 1, "SHA-256")
	b.s3.SetFault(s3test.InTurn(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		defer b.s3.SetFault(nil)
		defer b.s3.Put(b.prefix+"/disk", randomDisk(3*mib)) // before the connection breaks
		s3test.Cut(w, r, pass)
	}))
	b.fails(line, 1, "changed on the server")
	for _, query := range []string{"", "?secret"} { // N3584: the message named another key
		b.fails("publish "+b.to+"/r&d#12:00@x"+query+" --name rc", 1, "/r&d#12:00@x: the bucket has no such object")
	}
	b.fails("publish "+b.to+"/ --name rc", 1, "not an object")
	b.with("AWS_SECRET_ACCESS_KEY=wrong", func() { b.fails(line, 1, "SignatureDoesNotMatch") })
	if names := b.names(); names != "" {
		b.t.Errorf("the farm has %s", names)
	}
}

func (b bucketUser) refusesBadSettings() {
	b.add("rc")
	for _, command := range []string{"publish rc.raw --name rc", "origin", "verify", "backup --out " + b.to, "restore --from " + b.to} {
		b.fails(command+" --store "+b.to, 2, "a bucket can hold a store's backups")
	}
	b.fails(b.backupLine()+" --reuse old", 2, "only for a folder")
	b.fails(b.backupLine()+" --keep-backups 1d", 2, "at least 2d")
	b.fails(b.backupLine()+"/../other", 2, "in its prefix")
	b.fails("origin --store store --backup /srv/backups", 2, "s3://BUCKET/KEY")
	b.fails("backup --store store --out s3://absent/x", 1, "no such bucket")
	b.fails("restore --store new --from "+b.to, 1, "has no backup")
	b.with("AWS_SECRET_ACCESS_KEY=", func() { b.fails(b.backupLine(), 2, "AWS_SECRET_ACCESS_KEY") })
	b.backUp()
	b.fails("restore --store store --from "+b.to, 1, "is not empty")
	b.fails("restore --store new --id 7 --from "+b.to, 1, "--list")
	for _, folder := range []string{"s3:", "new"} {
		if _, err := os.Stat(b.path(folder)); err == nil {
			b.t.Errorf("there is a folder %s", folder)
		}
	}
}

func (b bucketUser) sendsOnlyWhatIsNew() {
	b.add("rc1")
	b.s3.SetFault(s3test.InTurn(busy, s3test.Cut))
	first := b.backUp()
	b.s3.SetFault(nil)
	sent, read := len(b.s3.Written("/objects/")), b.s3.BytesRead()
	if same := b.backUp(); first.Copied < 2*mib || same.Copied > 4096 || len(b.s3.Written("/objects/")) != sent || b.s3.BytesRead()-read < same.Reused {
		b.t.Errorf("the first backup is %+v, and the next %+v, which read %d bytes back", first, same, b.s3.BytesRead()-read)
	}
	b.add("rc2")
	b.run("publish rc1.raw --name rc1 --store other --origins none") // as another origin of the farm would have it
	b.run("backup --store other --out " + b.to)
	if next := b.backUp(); next.Images != 2 || next.Copied > 4*mib || next.Reused < 2*mib {
		b.t.Errorf("after a release: %+v", next)
	}
	b.s3.SetFault(s3test.Only(http.MethodGet, b.prefix, s3test.InTurn(busy, s3test.Cut, s3test.Flip)))
	b.restores("", "rc1", "rc2")
	b.restores("--id "+first.ID, "rc1")
}

func (b bucketUser) mendsObjects() {
	b.add("rc")
	first := b.backUp()
	key := b.largestObject()
	good := b.s3.Get(key)
	for name, harm := range map[string]func(){
		"flipped":       func() { b.s3.Put(key, flipped(good)) },
		"cut short":     func() { b.s3.Put(key, good[:len(good)/2]) },
		"without table": func() { b.s3.Put(key, slices.Concat(good[:len(good)-8], make([]byte, 8))) },
		"deleted":       func() { b.s3.Delete(key) },
	} {
		harm()
		if done := b.backUp(); done.Copied < int64(len(good)) || done.Copied > int64(len(good))+4096 {
			b.t.Errorf("an object of %d bytes is %s: %+v", len(good), name, done)
		}
		sent := b.s3.Written("/objects/")
		key = sent[len(sent)-1]
	}
	b.restores("", "rc")
	b.restores("--id "+first.ID, "rc") // the new copy serves the old backup too
}

func (b bucketUser) neverHidesDamage() {
	b.add("rc1")
	first, key := b.backUp(), b.largestObject()
	good := b.s3.Get(key)
	b.s3.Put(key, flipped(good))
	b.fails("restore --store damaged --from "+b.to, 1, "all but these images: rc1")
	b.s3.Put(key, good)

	b.s3.SetFault(s3test.Only(http.MethodGet, "/objects/", s3test.Flip))
	b.fails(b.backupLine(), 75, "not whole")
	b.s3.SetFault(s3test.Only(http.MethodGet, "/objects/", refused))
	b.fails(b.backupLine(), 1, "AccessDenied") // and not damage
	b.s3.SetFault(nil)

	// Rot in the store never replaces a good copy, and what has no good copy is saved apart.
	rot := func(pack string) { must.Pass(b.t, os.WriteFile(pack, flipped(must.Get(os.ReadFile(pack))), 0o644)) }
	old := must.Get(filepath.Glob(b.path("store/packs/*")))
	b.add("rc2")
	for _, pack := range old {
		rot(pack)
	}
	second := b.backUp()
	old = must.Get(filepath.Glob(b.path("store/packs/*")))
	b.add("rc3")
	for _, pack := range must.Get(filepath.Glob(b.path("store/packs/*"))) {
		if !slices.Contains(old, pack) {
			rot(pack)
		}
	}
	b.fails(b.backupLine(), 75, "all but these images: rc3")
	b.restores("", "rc1", "rc2")
	all := b.backups()
	b.fails("restore --store saved --from "+b.to+" --id "+all[len(all)-1].ID, 1, "all but these images: rc3")

	key = b.prefix + "/backups/" + second.ID
	b.s3.Put(key, flipped(b.s3.Get(key)))
	b.fails("restore --store new --from "+b.to, 1, "is damaged")
	b.restores("--id "+first.ID, "rc1")
}

// N3581: a pack that no image needed yet, as during a publish, was not read back, and the origin's next backup took it for checked.
func (b bucketUser) vouchesOnlyForWhatWasRead() {
	b.add("rc2")
	must.Pass(b.t, os.Rename(b.path("store/images/rc2.json"), b.path("rc2.json")))
	b.backUpDamaged()
	must.Pass(b.t, os.Rename(b.path("rc2.json"), b.path("store/images/rc2.json")))
	must.Pass(b.t, os.RemoveAll(b.Origins[0].Data), os.Rename(b.path("store"), b.Origins[0].Data))
	await := b.keepBackup()
	b.up()
	b.logs(b.Origins[0], "images=2")
	await(false)
	must.Pass(b.t, b.Origins[0].Only().Stop())
	b.run("restore --store copy --from "+b.to, "has 2 images")
}

// backUpDamaged adds an image to the store, and takes a backup in which one of the store's earlier packs is damaged.
func (b bucketUser) backUpDamaged() {
	packs := must.Get(filepath.Glob(b.path("store/packs/*")))
	largest := slices.MaxFunc(packs, func(x, y string) int { return int(must.Get(os.Stat(x)).Size() - must.Get(os.Stat(y)).Size()) })
	content := must.Get(os.ReadFile(largest))
	b.add("rc1")
	key := fmt.Sprintf("%s/objects/%x-aaaaaaaa", b.prefix, sha256.Sum256(content))
	b.s3.Put(key, flipped(content)) // as if a killed backup had sent it
	if b.backUp(); len(b.s3.Written(strings.TrimSuffix(key, "aaaaaaaa"))) > 0 {
		b.t.Fatal("the backup has not taken the damaged object")
	}
}

// N3580: only whole backups told whose a prefix is, so an origin that had lost its disk would have had the others pruned.
func (b bucketUser) sparesIncompleteBackup() {
	b.up()
	b.publish("rc1", smallImage+"1")
	line := fmt.Sprint("backup --store ", b.Origins[0].Data, " --out ", b.to)
	b.eventually(line)
	key := b.prefix + "/backups/" + b.backups()[0].ID
	b.s3.Put(key+".incomplete", b.s3.Get(key))
	b.s3.Delete(key)
	b.add("stray")
	b.fails(b.backupLine(), 1, "a farm that this store is not of")
	b.eventually(line)
}

// N3582: an old disk that came back, or a new store before any farm began, became the last backup, and so had the better ones pruned.
func (b bucketUser) sparesLaterBackup() {
	b.add("rc0")
	b.backUp()
	b.run("publish rc0.raw --name stray --store other --origins none")
	b.fails("backup --store other --out "+b.to, 1, "with the image rc0, which this store does not know")

	b.to += "/farm"
	origin := b.Origins[0]
	line := fmt.Sprint("backup --store ", origin.Data, " --out ", b.to)
	b.up()
	b.publish("rc1", smallImage+"1")
	b.eventually("backup --out old --store " + origin.Data)
	b.eventually("tag rc1 latest")
	b.eventually(line)
	b.fails("backup --store old --out "+b.to, 75, "with changes that this store lacks")

	// Once the loss is accepted, it is the lost history that may not come back.
	must.Pass(b.t, origin.Only().Stop(), os.Rename(origin.Data, b.path("lost")), os.Rename(b.path("old"), origin.Data), origin.Only().Start())
	b.comesToSay("farm", "restored from the backup of")
	b.eventually("forget --lost-history")
	b.eventually(line)
	b.fails("backup --store lost --out "+b.to, 75, "with changes that this store lacks")
}

// killAt runs a command until it makes a request, and calls meanwhile before it kills the command.
func (b bucketUser) killAt(method, path, line string, meanwhile func()) {
	hold, holding, _ := s3test.Hold()
	b.s3.SetFault(s3test.Only(method, path, hold))
	defer b.s3.SetFault(nil)
	cmd := b.command(b.t.Context(), line)
	must.Pass(b.t, cmd.Start())
	b.until("it makes the request", func() bool { return isClosed(holding) })
	meanwhile()
	must.Pass(b.t, cmd.Process.Kill())
	_ = cmd.Wait() // it has been killed
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func (b bucketUser) survivesKills() {
	b.add("rc1")
	b.backUp()
	b.add("rc2")
	b.killAt(http.MethodPut, "/objects/", b.backupLine(), func() {})
	b.killAt(http.MethodPut, "/backups/", b.backupLine(), func() {})
	b.restores("", "rc1")
	if done := b.backUp(); done.Copied > 4096 {
		b.t.Errorf("it sent again what the killed backup had sent: %+v", done)
	} else if left := must.Get(os.ReadDir(b.path("tmp"))); len(left) > 0 {
		b.t.Errorf("the killed backups have left %v", left)
	}

	line := "restore --store part --from " + b.to
	b.killAt(http.MethodGet, b.largestObject(), line, func() { b.fails(line, 1, "in use by another restore") })
	for _, command := range []string{"origin --listen 127.0.0.1:0", "publish rc1.raw --name rc9 --origins none", "backup --out " + b.to} {
		b.fails(command+" --store part", 1, "has not ended")
	}
	b.run(line, "has 2 images")
	b.run("verify --origins none --store part", "checked 2 images: 0 damaged")
}

func (b bucketUser) backsUpTwiceAtOnce() {
	b.add("rc1")
	hold, holding, release := s3test.Hold()
	defer release()
	b.s3.SetFault(s3test.Only(http.MethodPut, "/backups/", hold))
	var all sync.WaitGroup
	backUp := func() {
		if _, err := b.try(b.backupLine()); err != nil {
			b.t.Error(err)
		}
	}
	all.Go(backUp)
	b.until("the first has all but its manifest", func() bool { return isClosed(holding) })
	b.s3.SetFault(nil)
	b.add("rc2")
	all.Go(backUp)
	all.Go(backUp)
	backUp()
	release()
	all.Wait()
	b.restores("", "rc1", "rc2") // the one that ended last has less
	for i, backup := range b.backups() {
		b.run(fmt.Sprint("restore --from ", b.to, " --store copy", i, " --id ", backup.ID), fmt.Sprint("has ", min(i+1, 2), " image"))
	}
}

func (b bucketUser) prunes() {
	const day = 24 * time.Hour
	b.s3.Put(b.prefix+"/objects/notes", []byte("another's"))
	b.add("gone")
	first, freed := b.backUp(), b.s3.Written("/objects/")
	b.s3.Age(100 * day)
	must.Pass(b.t, os.RemoveAll(b.path("store")))
	b.add("rc1")
	b.write("store/removed/gone", nil)
	second := b.backUp()
	b.s3.Age(13 * day)
	b.backUp()
	if len(b.backups()) != 3 {
		b.t.Fatal("a backup is gone that was the last until 13 days ago")
	}
	b.restores("--id "+first.ID, "gone")
	b.s3.Age(3 * day)

	// One backup has sent its objects, and has yet to write its manifest, when another prunes.
	b.add("rc2")
	b.killAt(http.MethodPut, "/backups/", b.backupLine(), func() {
		b.s3.SetFault(s3test.Only(http.MethodDelete, "", refused))
		b.run("publish rc1.raw --part state=rc1.state --name rc1 --store other --origins none")
		b.write("other/removed/gone", nil)
		b.run("backup --store other --out " + b.to) // it need not be able to delete
		b.s3.SetFault(nil)
		if done := runJSON[offsite.BackedUp](b.operator, "backup --store other --out "+b.to); done.Pruned != 1 {
			b.t.Errorf("pruning gave %+v", done)
		}
	})
	for _, key := range append(b.s3.Written("/objects/"), b.prefix+"/objects/notes") {
		if isGone := b.s3.Get(key) == nil; isGone != slices.Contains(freed, key) {
			b.t.Errorf("%s is gone: %t", key, isGone)
		}
	}
	b.restores("--id "+second.ID, "rc1")
}

// restoreFarmFromBucket starts the first origin on the last backup, and the other members on nothing.
func (b bucketUser) restoreFarmFromBucket(flags string) {
	must.Pass(b.t, b.Members().Wipe(), b.Hosts.Kill(), os.RemoveAll(b.Hosts[0].Data))
	b.run(fmt.Sprint("restore --from ", b.to, " --store ", b.Origins[0].Data, " ", flags))
	b.up()
	b.comesToSay("farm", "restored from the backup of")
	b.fails("attach latest --vm new --confirmed", 75, "--lost-history")
	b.eventually("forget --lost-history")
	if len(b.Origins) > 1 {
		b.eventually("images --check")
	}
	b.eventually("tags")
}

func (b bucketUser) restoresFarm() {
	b.up()
	b.issue("node", "leaked")
	b.eventually("revoke leaked --force")
	b.saves(b.Origins[0], "keys.json", "leaked")
	released, stop := b.releaseNonstop()
	var before, after int64 // the tag's image at the last backup is among these
	for range 4 {
		b.until("another release is out", func() bool { return released.Load() > after })
		before = released.Load()
		b.eventually(fmt.Sprint("backup --store ", b.Origins[0].Data, " --out ", b.to)) // one of three members may be behind
		after = released.Load() + 1
	}
	stop()
	b.restoreFarmFromBucket("")
	var latest int64
	must.Get(fmt.Sscanf(runJSON[struct{ Image string }](b.operator, "attach latest --vm new").Image, "rc%d", &latest))
	if latest < before || latest > after {
		b.t.Errorf("latest is rc%d, and was from rc%d to rc%d during the backup", latest, before, after)
	}
	for name := range strings.FieldsSeq(b.names()) {
		b.exports(name, imageFiles{"": must.Get(os.ReadFile(b.path(name + ".raw")))})
	}
	b.refuseLeakedKey(b.All())
}

var lagLine = regexp.MustCompile(`(?m)^swarmboot_origin_backup_lag_seconds (.*)$`)

// keepBackup gives the first origin the bucket. It returns a function that waits until the origin's metrics show it behind, or current.
func (b bucketUser) keepBackup() (await func(behind bool)) {
	monitor := fmt.Sprint("127.0.0.1:", loopback.Reserve(b.t))
	b.Origins[0].Flags = slices.Concat(b.Origins[0].Flags, []string{"--backup", b.to, "--backup-every", "1s", "--monitor", monitor})
	return func(behind bool) {
		b.t.Helper()
		b.until(fmt.Sprint("the backup is behind: ", behind), func() bool {
			reply, err := http.Get("http://" + monitor + "/metrics")
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body) // a part has no such line, or the right one
			lag := lagLine.FindSubmatch(text)
			return lag != nil && (string(lag[1]) != "0") == behind
		})
	}
}

func (b bucketUser) keepsCurrent() {
	await := b.keepBackup()
	b.up()
	files := someFiles()
	b.run(b.publishLine("rc1", files) + " --tag latest")
	b.publish("gone", smallImage+"2")
	b.logs(b.Origins[0], "images=2")
	await(false)

	// While the bucket fails, the farm works and the lag shows. A change of a tag reads no old pack back.
	var asked atomic.Bool
	b.s3.SetFault(func(w http.ResponseWriter, r *http.Request, pass http.Handler) { asked.Store(true); busy(w, r, pass) })
	b.eventually("tag gone stable")
	b.until("the origin asks the bucket", asked.Load)
	await(true)
	read := b.s3.BytesRead()
	b.s3.SetFault(nil)
	await(false)
	if read := b.s3.BytesRead() - read; read > mib {
		b.t.Errorf("a change of a tag has read %d bytes back", read)
	}

	// A refusal is a problem, and what it has held up is saved after a restart.
	b.s3.SetFault(refused)
	b.eventually("untag stable")
	b.eventually("rm gone")
	b.eventually("gc --grace 0")
	data := b.publish("rc2", smallImage+"3")
	b.comesToSay("farm", "its backup is behind", "AccessDenied")
	must.Pass(b.t, b.Origins[0].Only().Kill())
	b.s3.SetFault(nil)
	b.up()
	await(false)

	// An origin that has lost its store leaves the backups alone.
	must.Pass(b.t, b.Members().Wipe(), b.Hosts.Kill(), os.RemoveAll(b.Hosts[0].Data))
	backups := b.backups()
	b.up()
	b.publish("stray", smallImage+"4")
	b.comesToSay("farm", "run `swarmboot restore` on an empty folder")
	if now := b.backups(); !slices.Equal(now, backups) {
		b.t.Errorf("the backups were %v, and are %v", backups, now)
	}

	b.restoreFarmFromBucket("")
	b.exports("latest", files)
	b.exports("rc2", imageFiles{"": data})
	if names := b.names(); strings.Contains(names, "gone") {
		b.t.Errorf("the restored farm has %s", names)
	}
	sent := len(b.s3.Written("/objects/"))
	await(false)
	for _, key := range b.s3.Written("/objects/")[sent:] {
		if len(b.s3.Get(key)) > 64<<10 {
			b.t.Errorf("the restored origin has sent a pack again, as %s", key)
		}
	}
}

func (b bucketUser) upgrades() {
	origin, host := b.Origins[0], b.Hosts[0]
	origin.Bin, host.Bin = rigtest.Release(b.t, lastRelease), rigtest.Release(b.t, lastRelease)
	must.Pass(b.t, origin.Only().Start())
	b.eventually("tags")
	old := b.publish("old", smallImage+"1")
	b.run("tag old latest")
	host.Bin = rigtest.Binary(b.t)
	first := runJSON[offsite.BackedUp](b.operator, "backup --store "+origin.Data+" --out "+b.to)

	must.Pass(b.t, origin.Only().Stop())
	origin.Bin = rigtest.Binary(b.t)
	await := b.keepBackup()
	b.up()
	data := b.publish("new", smallImage+"2")
	b.logs(origin, "images=2")
	await(false)
	b.restoreFarmFromBucket("")
	b.exports("latest", imageFiles{"": old})
	b.exports("new", imageFiles{"": data})
	b.restoreFarmFromBucket("--id " + first.ID)
	b.exports("latest", imageFiles{"": old})
}
