package cli

import "swarmboot/internal/diskfile"

// fileArguments are those of both processes.
type fileArguments struct {
	dataFlag
	EndsWith int             `env:"-" placeholder:"PID" help:"Remove the files when this process ends."`
	VM       string          `arg:"" name:"vm" help:"The VM's name."`
	Files    []diskfile.File `arg:"" help:"Its files."`
}

// holdFilesCommand is the process that diskfile.Mounts starts.
type holdFilesCommand struct{ fileArguments }

func (c *holdFilesCommand) Run(e *env) error { return diskfile.RunHolder(e.ctx, c.Data, c.VM, c.Files) }

// serveFilesCommand is the child of holdFilesCommand.
type serveFilesCommand struct{ fileArguments }

func (c *serveFilesCommand) Run(e *env) error {
	return diskfile.RunServer(e.ctx, c.Data, c.VM, c.EndsWith, c.Files)
}

// holdShareCommand is the process that diskfile.Share starts.
type holdShareCommand struct {
	Share string `arg:"" help:"The share, as JSON."`
}

func (c *holdShareCommand) Run(e *env) error { return diskfile.RunShareHolder(e.ctx, c.Share) }
