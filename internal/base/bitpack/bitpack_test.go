package bitpack

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// packBitByBit is the definition of the packed form.
func packBitByBit(record, mask []byte) []byte {
	packed, bitCount := []byte{}, 0
	for index := range 8 * len(record) {
		if mask[index/8]>>(index%8)&1 == 0 {
			if bitCount%8 == 0 {
				packed = append(packed, 0)
			}
			packed[bitCount/8] |= record[index/8] >> (index % 8) & 1 << (bitCount % 8)
			bitCount++
		}
	}
	return packed
}

func newRecord(contents []byte) *Record {
	record := Record(bytes.Repeat([]byte{0xa5}, len(Record{})))
	copy(record[:], contents)
	return &record
}

// checkTemplate runs the processor's implementation and the portable one.
func checkTemplate(t *testing.T, record, mask []byte) {
	defer func(former bool) { hasBitInstructions = former }(hasBitInstructions)
	for _, hasBitInstructions = range []bool{hasBitInstructions, false} {
		template, expected := NewTemplate(record, mask), packBitByBit(record, mask)
		buffer := bytes.Repeat([]byte{0xff}, len(expected)+Padding+1)
		packed := template.AppendPacked(buffer[:0:len(buffer)-1], newRecord(record))
		require.Equal(t, expected, packed)
		require.EqualValues(t, 0xff, buffer[len(buffer)-1])
		copy(buffer[len(packed):], bytes.Repeat([]byte{0xff}, Padding))
		require.Equal(t, record, template.Unpack(newRecord(nil), packed))

		var matcher Matcher
		require.Equal(t, -1, matcher.FindTemplate(newRecord(record)))
		matcher.AddTemplate(&template)
		for offset := range record {
			changed, bit := newRecord(record), byte(1)<<(offset%7)
			changed[offset] ^= bit
			require.Equal(t, mask[offset]&bit == 0, matcher.FindTemplate(changed) == 0, "offset %d", offset)
		}
		inverse := bytes.Clone(record)
		for offset := range inverse {
			inverse[offset] ^= 0xff
		}
		if second := NewTemplate(inverse, mask); !bytes.Equal(second.Pattern, template.Pattern) {
			matcher.AddTemplate(&second)
			require.Equal(t, 1, matcher.FindTemplate(newRecord(inverse)))
		}
	}
}

func TestEveryImplementationMatchesTheDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 4 * (MaxRecordSize + 1) {
		record, mask := make([]byte, trial/4), make([]byte, trial/4)
		for offset := range record {
			record[offset] = byte(random.Uint32())
			mask[offset] = []byte{0, byte(random.Uint32()), 0xff, 0xf0}[random.IntN(1+trial%4)]
		}
		checkTemplate(t, record, mask)
	}
}

func FuzzTemplate(f *testing.F) {
	f.Add([]byte("order-1234\xff\xff\xff\xff\xff\xff\xf0\xf0\xf0\xf0"))
	f.Fuzz(func(t *testing.T, data []byte) {
		size := min(len(data)/2, MaxRecordSize)
		checkTemplate(t, append([]byte{}, data[:size]...), data[size:2*size])
	})
}
