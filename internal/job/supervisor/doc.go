// Package supervisor runs a job's command in the stead of this process: it passes signals on, and ends whatever the command leaves.
//
// # Processes
//
//	Run -> guard -> keeper -> command
//	    -> bystander
//
// The guard and the keeper are this program under other names, and either ends the job if the other or Run is killed. The bystander is
// an idle cat in Run's process group.
//
// # Signals
//
// The command gets HUP, INT, QUIT, TERM, USR1 and USR2, of which the first four cancel the job. It is in Run's process group, so a signal to
// that group, such as Ctrl-C, reaches it directly. The kernel does not say whether a signal went to the group, so the keeper holds back one
// that Run, the keeper and the bystander have all had within a second, and passes on any other. A command that outlives a cancel which
// was held back gets it after 5 s, since its sender may have left the command out. On a host with no cat, nothing is held back.
//
// If HUP is ignored, as under nohup, the command gets its own process group, so that a HUP to Run's group cannot end its guest.
// That group gets the terminal if it asks on it, and a signal from the terminal then cancels the job.
//
// # Timeouts
//
// The keeper times the command, since it alone knows whether that has ended. A command that runs out of time gets TERM, and if it
// still runs 5 s later, the whole job gets KILL.
//
// # Leftovers
//
// Everything that the command started ends with the job. Leftovers get TERM, and KILL 5 s later, or at once if Run's process is killed.
// Without root, a process that has become another user can be ended only in a delegated cgroup.
package supervisor
