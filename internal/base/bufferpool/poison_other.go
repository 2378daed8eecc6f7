//go:build !race

package bufferpool

const poisonsOnPut = false
