package process

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ByteSize is a number of bytes that parses and prints with a binary unit. It
// implements pflag.Value.
type ByteSize int64

// Binary units.
const (
	KiB ByteSize = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var byteUnits = []struct {
	suffix string
	size   ByteSize
}{{"TiB", TiB}, {"GiB", GiB}, {"MiB", MiB}, {"KiB", KiB}, {"B", 1}}

// RoundDown returns s in whole MiB.
func (s ByteSize) RoundDown() ByteSize { return s / MiB * MiB }

func (s ByteSize) String() string {
	for _, unit := range byteUnits {
		if s != 0 && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.suffix
		}
	}
	return "0B"
}

// Set parses a positive integer with a unit. It requires the unit, because a
// bare 512 would be taken for bytes and meant as MiB.
func (s *ByteSize) Set(text string) error {
	for _, unit := range byteUnits {
		digits, hasSuffix := strings.CutSuffix(text, unit.suffix)
		count, err := strconv.ParseInt(digits, 10, 64)
		if hasSuffix && err == nil && count > 0 && count <= math.MaxInt64/int64(unit.size) {
			*s = ByteSize(count) * unit.size
			return nil
		}
	}
	return fmt.Errorf("%q is not a positive integer followed by B, KiB, MiB, GiB or TiB", text)
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }
