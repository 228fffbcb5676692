package overlay

// Guesses are acted on while about three in four are right. A wrong one costs a device write, which the next sync may have to wait for.
const (
	mostTrust   = 8
	enoughTrust = 4
	wrongGuess  = 3
)

// flushGuesser foresees which writes the guest will flush at once, so that the device can work while the reply and the flush travel.
// Most are commits to a journal, and begin where such a write has lately ended. See journal/flushes.md. Disk.mu guards it.
type flushGuesser struct {
	journals  [2]int64 // where flushed writes ended, the latest first: the file system's, and a database's
	last      span     // the latest write, until it is flushed
	continues bool     // it began at one of the journals
	trust     int
}

// wrote reports whether a flush will probably follow.
func (g *flushGuesser) wrote(off, end int64) bool {
	if g.continues {
		g.trust = max(0, g.trust-wrongGuess)
	}
	g.last, g.continues = span{off, end}, off > 0 && (off == g.journals[0] || off == g.journals[1])
	return g.continues && g.trust >= enoughTrust
}

func (g *flushGuesser) flushed() {
	if g.last == (span{}) {
		return
	}
	if g.continues {
		g.trust = min(mostTrust, g.trust+1)
	}
	if g.last.off != g.journals[0] {
		g.journals[1] = g.journals[0]
	}
	g.journals[0], g.last, g.continues = g.last.end, span{}, false
}
