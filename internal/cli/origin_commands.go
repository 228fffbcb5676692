package cli

type originCommands struct{}
