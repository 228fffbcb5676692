# N3801: an emulated guest's first processor stops ticking as it boots

## How it showed

`TestALinuxGuestLosesNoByteWhenItsNodeIsKilled` failed once in a whole run of CI, under QEMU 10. Its guest never became ready. The second processor reported that the first had been idle since 2.3 s, with no timer interrupt.

## Cause

**It is inferred, and was not reproduced.** The same kernel booted 1,559 times with no disk, on quiet cores, on crowded ones and with random stops, and never hung.

It is not Swarmboot's. The node had seen only the firmware's reads, so the kernel had not come to its disks, and QEMU still printed, so it was not waiting for the node. Users of other programs report the same lines from QEMU's guests at the same point of a boot.

The processor had handled 32 of RCU's soft interrupts, where a ready guest has about 160. That is roughly when the kernel changes its timer from periodic to one-shot. From then on, each timer interrupt arms the next, so one that is lost stops them for good.

A guest with one processor would have printed nothing. That fits [N2235](N2235-script-waits-for-a-prompt.md), whose guest was silent for 90 s, and may be its cause too.

## Fix

The guests of `test/e2e` and the disk of `test/linuxguest/build-disk` boot with `nohz=off highres=off`. `/proc/timer_list` shows that their timers then stay periodic, and QEMU arms those itself.
No limit, load or check has changed. 220 boots and three runs of the ten tests that use these guests passed, which is too few to show a cure of so rare a fault.

The guests of `test/files` count their own instructions, and those of two open bugs' scripts have three tries, so they are unchanged.
