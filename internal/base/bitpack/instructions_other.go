//go:build !amd64

package bitpack

// hasBitInstructions is a variable as on amd64, and keeps the functions below from being called.
var hasBitInstructions = false

func packWindows(*byte, *Record, []window) {}

func unpackWindows(*Record, *byte, []window) {}

func matchVectors(*Record, []maskedVector, int) int { return -1 }
