package device

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// batchingDisk refuses writes at offsets 6 and 8, and fails its third and fourth Acknowledge.
type batchingDisk struct {
	Disk
	events  []string
	batches int
}

func (*batchingDisk) Size() int64 { return 1 << 20 }

func (d *batchingDisk) StageAt(_ []byte, off int64) error {
	d.events = append(d.events, fmt.Sprint("stage", off))
	if off == 6 || off == 8 {
		return errors.New("refused")
	}
	return nil
}

func (d *batchingDisk) Acknowledge() error {
	d.events = append(d.events, "acknowledge")
	d.batches++
	if d.batches == 3 || d.batches == 4 {
		return errors.New("lost")
	}
	return nil
}

func TestQueuedWritesAreAnsweredOnlyAfterTheirBatchIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, release := new(batchingDisk), make(chan struct{})
		s := New(Config{Disk: disk}).newSession(t.Context())
		s.pass = freePass{}
		for i, length := range []uint64{1, batchBytes / 2, batchBytes / 2, 1, 1, 2 * batchBytes, 1, 1, batchBytes} {
			s.QueueWrite(QueuedWrite{Length: length, Do: func() bool {
				<-release
				return s.Do(Request{Op: Write, Staged: true, Offset: uint64(i), Length: length}, nil) == nil
			}, Reply: func(err error, last bool) {
				disk.events = append(disk.events, fmt.Sprintf("reply%d(%v,%v)", i, err, last))
			}})
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		const want = "stage0 acknowledge reply0(<nil>,true) stage1 stage2 acknowledge reply1(<nil>,false) reply2(<nil>,true) " +
			"stage3 stage4 acknowledge reply3(lost,false) acknowledge reply4(lost,true) stage5 acknowledge reply5(<nil>,true) " +
			"stage6 stage7 reply6(<nil>,false) acknowledge reply7(<nil>,true) stage8 reply8(<nil>,true)" // a refused write fails only once
		if got := strings.Join(disk.events, " "); got != want || s.HasQueuedWrites() {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	})
}

func TestAWritesWaitBehindOthersIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := make(chan time.Duration, 4)
		d := New(Config{Disk: new(batchingDisk), OnTurn: func(took time.Duration) { turns <- took }})
		s, departed := d.newSession(t.Context()), d.newSession(t.Context())
		s.pass, departed.pass = freePass{}, freePass{}
		for range 3 {
			s.QueueWrite(QueuedWrite{Length: batchBytes, Do: func() bool { time.Sleep(time.Second); return false }, Reply: func(error, bool) {}})
		}
		if got := fmt.Sprint(<-turns, <-turns, <-turns); got != "1s 2s 3s" {
			t.Errorf("queued writes took %s", got)
		}
		d.writers.follow(departed, func() Presence { return Closed })
		time.AfterFunc(time.Minute, departed.DoneWriting)
		if err := s.Do(Request{Op: Write, Staged: true, Length: 1}, nil); err != nil || <-turns != time.Minute {
			t.Errorf("the wait for a departed client is missing (error: %v)", err)
		}
	})
}
