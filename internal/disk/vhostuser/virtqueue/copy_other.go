//go:build !amd64

package virtqueue

func copyOut(to, from []byte) int { return copy(to, from) }
