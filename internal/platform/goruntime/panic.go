package goruntime

import (
	"fmt"
	"net/http"
	"runtime/debug"
)

// DieOnPanic has a handler's panic end the program, as any other does. net/http would go on, with whatever locks the handler held,
// and a daemon that hangs is never restarted.
func DieOnPanic(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			switch cause := recover(); cause {
			case nil:
			case http.ErrAbortHandler:
				panic(cause)
			default:
				go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack())) // out of net/http's reach
				select {}
			}
		}()
		handler.ServeHTTP(w, r)
	})
}
