package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryByteIsCheckedAtEveryOffset(t *testing.T) {
	for _, filler := range []string{" ", "a", "~"} {
		for offset := range 19 {
			for character := range 256 {
				text := []byte(strings.Repeat(filler, 19))
				text[offset] = byte(character)
				require.Equal(t, ' ' <= character && character <= '~', isPrintableASCII(string(text)), "%q", text)
			}
		}
	}
}
