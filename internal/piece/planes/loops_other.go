//go:build !amd64

package planes

func fastest() loops { return portable }
