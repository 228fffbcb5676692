package offsite

import (
	"bytes"
	"compress/gzip"
	"errors"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/platform/bucket"
	"swarmboot/test/must"
)

const day = 24 * time.Hour

var noon = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)

// aged returns backups that were written so many days before noon. A negative age is one that is not whole.
func aged(ages ...int) (backups []Backup) {
	for _, age := range ages {
		backups = append(backups, Backup{Whole: age >= 0, Object: bucket.Object{Modified: noon.Add(-time.Duration(max(age, -age)) * day)}})
	}
	return backups
}

func TestABackupExpiresOnlyOnceALaterWholeOneIsOld(t *testing.T) {
	for name, c := range map[string]struct {
		backups []Backup
		keep    time.Duration
		gone    int
	}{
		"the only one":                {aged(400), 14 * day, 0},
		"after a long pause":          {aged(400, 0), 14 * day, 0},
		"several":                     {aged(40, 30, 15, 13, 0), 14 * day, 2},
		"a later one is not whole":    {aged(40, -30, 0), 14 * day, 0},
		"an earlier one is not whole": {aged(-40, 30, 0), 14 * day, 1},
		"an earlier one ended later":  {aged(30, 1, 0), 14 * day, 0},
		"too short a time":            {aged(9, 1, 0), time.Second, 0},
	} {
		if gone, stay := expired(c.backups, noon, c.keep); len(gone) != c.gone || len(gone)+len(stay) != len(c.backups) {
			t.Errorf("%s: %d go and %d stay, and %d should go", name, len(gone), len(stay), c.gone)
		}
	}
}

func TestAnAttemptReliesOnNothingThatPruningMayDelete(t *testing.T) {
	object := func(digit string, age time.Duration) bucket.Object {
		return bucket.Object{Name: objectsPrefix + strings.Repeat(digit, 64) + "-aaaaaaaa", Size: 9, Modified: noon.Add(-age)}
	}
	listed, stray, fresh, short := object("1", 30*day), object("2", 6*day), object("3", 4*day), object("4", 30*day)
	last := manifest{Files: []file{{Path: "packs/a", Size: 9, Object: listed.Name}, {Path: "packs/b", Size: 10, Object: short.Name}}}
	var a attempt
	a.learn(aged(5, 7), last, []bucket.Object{listed, stray, fresh, short}, false)
	for o, want := range map[bucket.Object]bool{listed: true, stray: false, fresh: true, short: false} {
		if got := a.spare[stemOf(o.Name)] != ""; got != want {
			t.Errorf("it relies on %s: %t", o.Name, got)
		}
	}
	if !a.Reuse("a", 9) || a.Reuse("a", 8) || a.Reuse("b", 10) || a.Vouches("a") {
		t.Error("it should reuse only the pack that is there with its length, and read that back")
	}
}

func TestAStoreGoesOnFromItsOwnBackupOnlyWhileThatCannotExpire(t *testing.T) {
	for want, ages := range map[bool][]int{true: {30, 1, 0}, false: {30, 2, 0}} {
		backups := aged(ages...)
		backups[0].source = "own"
		if base, exists := ownBase(backups, "own", noon); exists != want || exists && base != backups[0] {
			t.Errorf("among %v it takes %v", ages, base)
		}
		if gone, _ := expired(backups, noon.Add(longestBeside), MinKeep); want && len(gone) > 0 {
			t.Errorf("among %v its base expires meanwhile", ages)
		}
	}
}

func packed(text string) *bytes.Buffer {
	buffer := new(bytes.Buffer)
	packer := gzip.NewWriter(buffer)
	must.Get(packer.Write([]byte(text)))
	must.Do(packer.Close())
	return buffer
}

func TestAManifestOfVersion1Opens(t *testing.T) {
	object := objectsPrefix + strings.Repeat("0f", 32) + "-abcdefgh"
	m, err := decode(packed(`{"version":1,"farm":"f","checked":"2027-01-10T12:00:00Z","files":[{"path":"log.json","mode":384,"size":2,"data":"e30="},` +
		`{"path":"packs/a.pack","mode":420,"size":7,"object":"` + object + `"}]}`))
	must.Pass(t, err)
	if m.Farm != "f" || !m.Checked.Equal(noon) || string(m.Files[0].Data) != "{}" || m.Files[0].Mode != 0o600 || m.Files[1].Object != object || m.Files[1].Size != 7 {
		t.Errorf("got %+v", m)
	}
	if !manifestForm().MatchString("backups/0000000001-20270110T120753.414Z-0a1b2c3d-t5udfadi") {
		t.Error("its name is not known")
	}
}

func TestAManifestCannotLeadOutOfTheStore(t *testing.T) {
	for _, f := range []string{`"path":"../x.json"`, `"path":"/etc/x.json"`, `"path":"packs/../../x"`, `"path":"witness"`, `"path":"packs/a","object":"../other"`} {
		if _, err := decode(packed(`{"version":1,"files":[{` + f + `}]}`)); !errors.Is(err, errDamaged) {
			t.Errorf("%s gave %v", f, err)
		}
	}
}

func TestALaterVersionIsNotTakenForDamage(t *testing.T) {
	if _, err := decode(packed(`{"version":2,"files":7}`)); err == nil || errors.Is(err, errDamaged) || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("got %v", err)
	}
}
