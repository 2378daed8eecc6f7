//go:build race

package testruntime

// HasRaceDetector reports a binary that was built with -race.
const HasRaceDetector = true
