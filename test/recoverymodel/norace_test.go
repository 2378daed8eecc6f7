//go:build !race

package recoverymodel

const quickStateCount = 25_000
