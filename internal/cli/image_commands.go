package cli

type imageCommands struct {
	Publish publishCommand `cmd:"" help:"Turn a disk image into pieces, and give it a name for good."`
}
