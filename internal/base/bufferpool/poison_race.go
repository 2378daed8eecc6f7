//go:build race

package bufferpool

// poisonsOnPut is set with the race detector, which then also reports a concurrent use after Put.
const poisonsOnPut = true
