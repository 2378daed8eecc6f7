//go:build !race

package sim

const quickSeedCount = coverageSeedCount
