// Package supervisor runs a job's command in the stead of this process: it passes signals on, and ends whatever the command leaves.
package supervisor
