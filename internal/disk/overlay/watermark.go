package overlay

import "errors"

var errWentBack = errors.New("it lacks writes that were acknowledged to its guest, as after a crash of its file system or a return to an older copy. " +
	"Stop the guest, and run `attach --resume`")

// raiseWatermark comes before a guest hears that the log has reached a position.
func (d *Disk) raiseWatermark(to int64) {
	for was := d.watermark.Load(); was < to && !d.watermark.CompareAndSwap(was, to); {
		was = d.watermark.Load()
	}
}

// WentBack reports whether Open found the log shorter than Options.Watermark.
func (d *Disk) WentBack() bool { return d.wentBack }
