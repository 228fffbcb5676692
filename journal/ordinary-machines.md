# Stores, exit codes and files on ordinary machines

None of these choices was timed. Each fault was first shown with the first release.

## A private store

| Option | Verdict |
|---|---|
| Files of mode 0600 | An origin could not read what root publishes beside it, and old stores need a walk over every file |
| Close the store's folder | Taken. One `chmod` also covers old stores, and hard-linked copies share no folder |
| Close the folder whatever it holds | `--store /srv` would break other programs. There, only the store's subfolders are closed |

Two origins on one store each replace `holds.json` with their own view. The second is refused by a lock on the folder.
A lock file would have been shared by hard-linked copies, which must go on working.

## Exit code 2

The units restart a daemon after any exit but 2. Values are checked after parsing, from one table keyed by the flag's
name, since a config file already relies on a name meaning the same to every command. Marking the errors where they
arise would also have blamed the flags for a bad address from a peer. A taken port and an address that the machine lacks
still exit 1: a node that stays down because DHCP was late is worse than one that restarts.

## Numbers in the config file

`rack = 1.10` became "1.1", and `rack = 1_2` became "12", so two racks could merge unnoticed. Refusing numbers would
have stopped nodes with `rack = 1.5` or `rack = 7` at an upgrade. BurntSushi/toml does not keep a number's text, so
pelletier/go-toml replaced it, and numbers reach the flags' parsers as they were written.

## Keys on exFAT

`keygen` wrote a temporary file and hard-linked it into place, which exFAT refuses. `RENAME_NOREPLACE` is missing on
NFS. It now creates the file exclusively. A crash can leave a short file, but that key was never reported as made.
