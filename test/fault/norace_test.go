//go:build !race

package fault

const hasRaceDetector = false
