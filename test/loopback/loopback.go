// Package loopback gives a test's server a port that it can close and open again.
package loopback

import (
	"fmt"
	"math/rand/v2"
)

// Own returns port 0 on a random loopback address. On 127.0.0.1, any other test could take the port while it is closed.
func Own() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}
