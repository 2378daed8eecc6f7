//go:build race

package sim

// A run has one thread, so the race detector can find only state that parallel runs share.
const quickSeedCount = 8
