package archive

import (
	"context"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Capture holds all changes of a window in Keys.
type Capture struct {
	Keys    keyspace.Range `json:"keys"`
	Objects []Object       `json:"objects"`
}

func getProgressName(window Window, serial uint64) string {
	return fmt.Sprintf("%s-%016x", window.getName(progressDirectory), serial)
}

// WriteProgress stores captures of an unfinished window, from which another coordinator can resume. No other progress of window may have serial.
func WriteProgress(ctx context.Context, store objectstore.Store, window Window, serial uint64, captures []Capture) error {
	return store.Put(ctx, getProgressName(window, serial), encodeDocument(captures))
}

// ReadProgress returns the captures that WriteProgress has stored with serials.
func ReadProgress(ctx context.Context, store objectstore.Store, window Window, serials []uint64) (captures []Capture, err error) {
	names := make([]string, len(serials))
	for index, serial := range serials {
		names[index] = getProgressName(window, serial)
	}
	contents, err := store.Get(ctx, names...)
	for index := 0; err == nil && index < len(names); index++ {
		var stored []Capture
		err = decodeDocument(names[index], contents[index], &stored)
		captures = append(captures, stored...)
	}
	return captures, err
}
