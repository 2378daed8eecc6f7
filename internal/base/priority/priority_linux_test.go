package priority

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestOnlyTheWorkHasALowerPriority(t *testing.T) {
	const maxNice = 19
	assertNice := func(expected int) {
		actual, err := getNice(unix.Gettid())
		assert.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	usualNice, _ := getNice(unix.Gettid())
	for range 100 {
		RunLow(func() { assertNice(min(usualNice+niceIncrement, maxNice)) })
		assertNice(usualNice)
	}
}
