package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// claimFile is the content of meta.ClaimFile.
type claimFile struct {
	Claims json.RawMessage `json:"claims"`
	// Checksum is the CRC-32 of Claims.
	Checksum uint32 `json:"checksum"`
}

// loadClaims returns zero if there is no file. It ignores a damaged one, since every replaced disk
// has the file for a moment. A running cluster repeats its claim.
func loadClaims(config *Config) (record meta.ClaimRecord, err error) {
	encoded, err := durable.ReadFile(config.FS, config.FS.PathJoin(config.Directory, meta.ClaimFile))
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	} else if err != nil {
		return record, fmt.Errorf("read %s: %w", meta.ClaimFile, err)
	}
	var file claimFile
	if json.Unmarshal(encoded, &file) != nil || file.Checksum != crc32.ChecksumIEEE(file.Claims) || json.Unmarshal(file.Claims, &record) != nil {
		config.Logger.Warn("ignoring a corrupt file; check that no other cluster lists this server's address, and delete it", "file", meta.ClaimFile)
		return meta.ClaimRecord{}, nil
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
	claims, err := json.Marshal(record)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(claimFile{claims, crc32.ChecksumIEEE(claims)})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(config.FS, path, append(encoded, '\n'))
}
