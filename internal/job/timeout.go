package job

import (
	"fmt"
	"time"
)

// TimeoutError says of a job that has timed out how much of its time the farm took, so that its user knows where to look.
func (j *Job) TimeoutError(end Ending) error {
	guest := end.Disk.Activity
	waited := guest.WaitPeer + guest.WaitOrigin + guest.WaitDisk + max(guest.WaitNode, guest.WaitPaused)
	var cause string
	switch {
	case len(end.Trouble) > 0:
		cause = "its disk was in trouble, so the farm may be the cause"
	case guest.Reads == 0:
		cause = "nothing has read its disk"
	default:
		cause = fmt.Sprintf("its guest waited %v for its disk", waited.Round(time.Millisecond))
	}
	return fmt.Errorf("the job has timed out after %v; %s", j.Timeout, cause)
}
