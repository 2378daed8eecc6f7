package bitpack

import "golang.org/x/sys/cpu"

// hasBitInstructions asks for ERMS too, because AMD's processors before Zen 3 lack it and take
// hundreds of cycles for PEXT. Only tests change it.
var hasBitInstructions = cpu.X86.HasBMI2 && cpu.X86.HasAVX2 && cpu.X86.HasERMS

//go:noescape
func packWindows(packed *byte, record *Record, windows []window)

//go:noescape
func unpackWindows(record *Record, packed *byte, windows []window)

//go:noescape
func matchVectors(record *Record, vectors []maskedVector, vectorCount int) int
