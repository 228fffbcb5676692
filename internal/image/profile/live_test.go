package profile

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func atBlocks(blocks ...int64) (offsets Offsets) {
	for _, block := range blocks {
		offsets = append(offsets, block*piece.BlockSize)
	}
	return offsets
}

// hear reports the same reads for each of the guests, and returns the whole profile.
func (l *Live) hear(offsets Offsets, guests ...uint64) News {
	for _, guest := range guests {
		l.Exchange(Report{Reads: map[uint64]Offsets{guest: offsets}})
	}
	return l.Exchange(Report{})
}

func TestGuestsThatPartWaysLeaveSeparateRuns(t *testing.T) {
	var live Live
	live.hear(atBlocks(1, 2), 1, 2, 3, 4)
	live.hear(atBlocks(10), 1, 2)
	live.hear(atBlocks(20), 3, 4)
	live.hear(atBlocks(99), 2)
	live.hear(atBlocks(11), 1, 2)
	news := live.hear(atBlocks(21), 4, 3)
	if !slices.Equal(news.Listed, atBlocks(1, 2, 10, 20, 11, 21)) || !slices.Equal(news.Back, []uint32{0, 1, 1, 0, 2, 2}) {
		t.Errorf("%+v", news)
	}
	var decoded News
	if err := json.Unmarshal(must.Get(json.Marshal(news)), &decoded); err != nil || !reflect.DeepEqual(decoded, news) {
		t.Errorf("through JSON: %+v, %v", decoded, err)
	}
}

func TestAPieceIsHotOnceOverAQuarterOfTheGuestsHaveReadIt(t *testing.T) {
	var live Live
	live.hear(nil, 1, 2, 3, 4, 5, 6, 7, 8)
	if news := live.hear(atBlocks(5), 1, 2); len(news.Listed) != 1 || len(news.Hot) != 0 {
		t.Errorf("with two of eight: %+v", news)
	}
	if news := live.hear(atBlocks(5), 3, 4); !slices.Equal(news.Hot, atBlocks(5)) {
		t.Errorf("with four of eight: %+v", news)
	}
}

func TestPrivateReadsOfALargeFarmAreSeldomListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 50_000
		var live Live
		random := rand.New(rand.NewPCG(1, 1))
		for range pieces / 100 {
			for guest := range uint64(1000) {
				live.hear(atBlocks(random.Int64N(pieces)), guest)
			}
		}
		if news := live.hear(nil); len(news.Listed) > pieces/100 || len(news.Hot) > pieces/1000 {
			t.Errorf("%d are listed, and %d hot", len(news.Listed), len(news.Hot))
		}
	})
}

func TestAHostHearsOnlyWhatItLacksUntilTheProfileStartsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var live Live
		epoch := live.hear(atBlocks(1, 2, 3), 1, 2).Epoch
		if news := live.Exchange(Report{Known: Cursor{epoch, 2, 1 << 31}}); !slices.Equal(news.Listed, atBlocks(3)) || len(news.Hot) > 0 {
			t.Errorf("%+v", news)
		}
		time.Sleep(liveTime + time.Second)
		live.hear(atBlocks(7), 1, 2)
		if news := live.Exchange(Report{Known: Cursor{epoch, 3, 3}}); news.Epoch == epoch || !slices.Equal(news.Listed, atBlocks(7)) {
			t.Errorf("%+v", news)
		}
	})
}

func TestLiveProfilesAreBoundedAndAStormOutlastsSingleJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var live Live
		scan := make(Offsets, 2*maxCounted)
		for i := range scan {
			scan[i] = int64(i) * piece.BlockSize
		}
		live.hear(scan, 1, 2)
		for image := range byte(3 * maxLiveImages) {
			live.Exchange(Report{Digest: piece.Name{1, image}, Reads: map[uint64]Offsets{1: nil}})
		}
		if listed := len(live.hear(nil).Listed); listed != MaxBootPieces || len(live.images) != maxLiveImages || len(live.images[piece.Name{}].pieces) != maxCounted {
			t.Errorf("%d pieces are listed, beside %d images", listed, len(live.images))
		}
	})
}
