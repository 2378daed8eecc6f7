package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/jorvik-market/jorvik/internal/durable"
	"github.com/jorvik-market/jorvik/internal/meta"
)

// loadClaims returns zero if there is no file.
func loadClaims(config *Config) (record meta.ClaimRecord, err error) {
	encoded, err := durable.ReadFile(config.FS, config.FS.PathJoin(config.Directory, meta.ClaimFile))
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return meta.ClaimRecord{}, fmt.Errorf("%w: %w", errUnreadableClaims, err)
	}
	return record, nil
}

// saveClaims deletes the file if record is zero. If a power loss undoes that, the claims end again.
func saveClaims(config *Config, record meta.ClaimRecord) error {
	path := config.FS.PathJoin(config.Directory, meta.ClaimFile)
	if record == (meta.ClaimRecord{}) {
		if err := config.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(config.FS, path, append(encoded, '\n'))
}
