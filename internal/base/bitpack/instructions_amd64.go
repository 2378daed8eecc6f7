package bitpack

import "golang.org/x/sys/cpu"

// hasBitInstructions asks for a recent extension too, because AMD's processors before
// Zen 3 take hundreds of cycles for PEXT. Only tests change it.
var hasBitInstructions = cpu.X86.HasBMI2 && cpu.X86.HasAVX2 && (cpu.X86.HasAVX512F || cpu.X86.HasAVXVNNI)

//go:noescape
func packWindows(packed *byte, record *Record, windows []window)

//go:noescape
func unpackWindows(record *Record, packed *byte, windows []window)

//go:noescape
func matchVectors(record *Record, vectors []maskedVector, vectorCount int) int
