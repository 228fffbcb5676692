#!/bin/bash
# N1131 where the command can still act. Usage and exit codes are those of the other script.
ENDS="TERM PIPE" exec bash "$(dirname "$0")/../n1131-killed-resume-unkeeps-disk.sh" "$@"
