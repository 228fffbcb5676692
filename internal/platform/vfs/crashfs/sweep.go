package crashfs

import "sync/atomic"

// CrashEach calls run on one copy of f after another. In the nth, the power goes just before the
// nth operation that changes the disk: that one and all later ones fail with ErrPowerLost. run
// does its work until it fails, then checks disk.Crash() or disk.Kill(). The last run is the
// first that finishes with the power on. CrashEach returns the number of runs.
func (f *FS) CrashEach(run func(disk *FS)) int {
	return f.sweep(run, Op.Changes, func(past int64) error {
		if past >= 0 {
			return ErrPowerLost
		}
		return nil
	})
}

// FailEach is like CrashEach, but only the nth operation fails, with err, and reads count too.
func (f *FS) FailEach(err error, run func(disk *FS)) int {
	return f.sweep(run, func(Op) bool { return true }, func(past int64) error {
		if past == 0 {
			return err
		}
		return nil
	})
}

// sweep tells fault how many counted operations have followed the chosen one.
func (f *FS) sweep(run func(*FS), counts func(Op) bool, fault func(past int64) error) int {
	for runs := 1; ; runs++ {
		var past atomic.Int64
		past.Store(int64(-runs))
		disk := f.Kill()
		disk.SetHook(func(op Op) error {
			if counts(op) {
				return fault(past.Add(1))
			}
			return fault(past.Load())
		})
		run(disk)
		if past.Load() < 0 {
			return runs
		}
	}
}
