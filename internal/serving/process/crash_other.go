//go:build !unix

package process

// AbortOnCrash does nothing on a system without signals.
func AbortOnCrash() {}
