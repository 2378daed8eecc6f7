package order

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newLines(count int) (lines []*jorvikv1.OrderLine) {
	for index := range count {
		lines = append(lines, &jorvikv1.OrderLine{ItemId: fmt.Sprintf("catalog-item-%04d", index), Quantity: 1})
	}
	return lines
}

func TestRepeatedItemIsFoundInCartsOfEverySize(t *testing.T) {
	for count := 1; count < jorvikv1.MaxLineCount; count++ {
		lines := newLines(count)
		require.NoError(t, validateLines(lines))
		for index, repeated := range lines {
			require.ErrorContains(t, validateLines(append(lines, repeated)), fmt.Sprintf("repeats lines[%d]", index))
		}
	}
}

func BenchmarkValidateLargestCart(b *testing.B) {
	lines := newLines(jorvikv1.MaxLineCount)
	for b.Loop() {
		if err := validateLines(lines); err != nil {
			b.Fatal(err)
		}
	}
}
