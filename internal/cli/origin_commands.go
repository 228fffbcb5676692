package cli

type originCommands struct {
	Keygen keygenCommand `cmd:"" help:"Make a farm's key, or a narrower key from it."`
	Origin originCommand `cmd:"" help:"Serve a store of images, and the roster of hosts."`
}
