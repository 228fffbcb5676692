package link

const (
	// VouchProtocol is the ALPN name of a connection on which an origin asks a host to read pieces.
	VouchProtocol = "swarmboot-vouch"
	// MaxVouched is the most pieces in one question.
	MaxVouched = 1024
)
