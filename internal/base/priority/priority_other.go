//go:build !linux

package priority

// RunLow runs work. Only Linux has a priority for each thread.
func RunLow(work func()) { work() }
