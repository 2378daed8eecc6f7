//go:build race

package recoverymodel

// A search has one thread, so the race detector can find only state that parallel searches share.
const quickStateCount = 4_000
