package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// formatVersion is that of the header, and covers everything in the archive.
const formatVersion = 1

// The names in an archive.
const (
	headerName        = "header"
	creatorPrefix     = "creator-"
	basesDirectory    = "bases"
	changesDirectory  = "changes"
	dataDirectory     = "data"
	progressDirectory = "progress"
)

// The errors of reading an archive, besides objectstore.ErrNotFound.
var (
	// ErrDamaged reports an object whose contents are not those that were written under its name.
	ErrDamaged = errors.New("the object is damaged, or belongs to another backup")
	// ErrNotRecoverable reports a time for which the archive has no snapshot.
	ErrNotRecoverable = errors.New("not recoverable")
	// ErrForked accompanies ErrNotRecoverable if two histories have written to the archive.
	ErrForked = errors.New("the backup forks")
	// ErrNoIdentity reports an encrypted object for which the caller has no key.
	ErrNoIdentity = errors.New("the object is encrypted, and no identity matches")
)

// ID identifies an archive. It is random.
type ID string

// Header is the first object of an archive.
type Header struct {
	FormatVersion int    `json:"format_version"`
	ID            ID     `json:"backup_id"`
	ClusterID     string `json:"cluster_id"`
}

// Window is the timestamps above AfterTS, up to UntilTS. That of a base has the AfterTS zero.
type Window struct {
	AfterTS keyspace.Timestamp `json:"after_ts,string"`
	UntilTS keyspace.Timestamp `json:"until_ts,string"`
}

// IsBase reports whether the window's changes are a whole snapshot.
func (w Window) IsBase() bool { return w.AfterTS == 0 }

const windowFormat = "%020d-%020d"

// getName returns a name in directory that sorts by UntilTS.
func (w Window) getName(directory string) string {
	return directory + "/" + fmt.Sprintf(windowFormat, uint64(w.UntilTS), uint64(w.AfterTS))
}

func (w Window) getManifestName() string {
	if w.IsBase() {
		return w.getName(basesDirectory)
	}
	return w.getName(changesDirectory)
}

// parseWindow returns the window with which a name in directory starts.
func parseWindow(directory, name string) (window Window, isValid bool) {
	_, err := fmt.Sscanf(name, directory+"/"+windowFormat, &window.UntilTS, &window.AfterTS)
	return window, err == nil && window.AfterTS < window.UntilTS
}

// Manifest lists the objects that hold the changes of one window.
type Manifest struct {
	ID ID `json:"backup_id"`
	Window
	// Recipient is the public key for which the objects are encrypted, if any.
	Recipient string `json:"recipient,omitzero"`
	// ClaimToken is that of the Claim that ends with the window, or zero.
	ClaimToken uint64 `json:"claim_token,string,omitzero"`
	// AwaitsBase marks a window that was written before the first base of its chain was complete.
	AwaitsBase bool     `json:"awaits_base,omitzero"`
	Objects    []Object `json:"objects"`
}

// WriteManifest completes a window.
func WriteManifest(ctx context.Context, store objectstore.Store, manifest *Manifest) error {
	return store.Put(ctx, manifest.getManifestName(), encodeDocument(manifest))
}

// HasManifest reports whether the store has the manifest of window.
func HasManifest(ctx context.Context, store objectstore.Store, window Window) (bool, error) {
	sizes, err := store.GetSizes(ctx, []string{window.getManifestName()})
	return len(sizes) > 0, err
}

// readManifests returns the manifest of each window.
func readManifests(ctx context.Context, store objectstore.Store, id ID, windows []Window) ([]Manifest, error) {
	names := make([]string, len(windows))
	for index, window := range windows {
		names[index] = window.getManifestName()
	}
	contents, err := store.Get(ctx, names...)
	if err != nil {
		return nil, err
	}
	manifests := make([]Manifest, len(windows))
	for index, name := range names {
		manifest := &manifests[index]
		if err := decodeDocument(name, contents[index], manifest); err != nil {
			return nil, err
		}
		if manifest.ID != id || manifest.Window != windows[index] {
			return nil, fmt.Errorf("%s: %w: it is %s of backup %s, and the header has the ID %s",
				name, ErrDamaged, manifest.getManifestName(), manifest.ID, id)
		}
	}
	return manifests, nil
}

// CheckEmpty fails unless the store can take the new archive id.
func CheckEmpty(ctx context.Context, store objectstore.Store, id ID) error {
	entries, err := store.List(ctx, "", "")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		isCreator := strings.HasPrefix(entry.Name, creatorPrefix)
		switch {
		case entry.Name == "lost+found", entry.Name == creatorPrefix+string(id): // The root of a volume has the first.
		case (isCreator || strings.HasPrefix(entry.Name, headerName+".")) && strings.HasSuffix(entry.Name, durable.TemporarySuffix):
		case isCreator:
			return fmt.Errorf("it holds %q, so another cluster has begun to create a backup there; name another URL", entry.Name)
		default:
			return fmt.Errorf("it holds %q, and no backup; name an empty directory or prefix", entry.Name)
		}
	}
	return nil
}

// Create starts an archive in an empty store. Its writes can take effect after it has failed, so a repeat needs the same id.
// As with a Claim, only one id gets as far as the header.
func Create(ctx context.Context, store objectstore.Store, id ID, clusterID string) error {
	err := CheckEmpty(ctx, store, id)
	if err == nil {
		err = store.Put(ctx, creatorPrefix+string(id), []byte("\n"))
	}
	if err == nil {
		err = CheckEmpty(ctx, store, id)
	}
	if err != nil {
		return err
	}
	return store.Put(ctx, headerName, encodeDocument(Header{FormatVersion: formatVersion, ID: id, ClusterID: clusterID}))
}

// ReadHeader fails with objectstore.ErrNotFound if the store holds no archive.
func ReadHeader(ctx context.Context, store objectstore.Store) (header Header, err error) {
	contents, err := store.Get(ctx, headerName)
	if err != nil {
		return header, err
	}
	if err = decodeDocument(headerName, contents[0], &header); err == nil && header.FormatVersion != formatVersion {
		err = fmt.Errorf("%w: the %s has format version %d, and this program reads version %d",
			ErrNotRecoverable, headerName, header.FormatVersion, formatVersion)
	}
	return header, err
}

// CheckID fails unless the store holds the archive id. It thus finds a directory that is not mounted, or not shared.
func CheckID(ctx context.Context, store objectstore.Store, id ID) error {
	header, err := ReadHeader(ctx, store)
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("%w; every server needs the same storage at the URL", err)
	}
	if err == nil && header.ID != id {
		return fmt.Errorf("%s: %w: it has the ID %s, expected %s", headerName, ErrDamaged, header.ID, id)
	}
	return err
}

// encodeDocument returns one line of JSON, and a line with its digest.
func encodeDocument(document any) []byte {
	line, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("archive: encode %T: %v", document, err))
	}
	return appendDigestLine(line)
}

func appendDigestLine(line []byte) []byte {
	return fmt.Appendf(line[:len(line):len(line)], "\n%x\n", sha256.Sum256(line))
}

func decodeDocument(name string, encoded []byte, document any) error {
	line, _, _ := bytes.Cut(encoded, []byte("\n"))
	if !bytes.Equal(encoded, appendDigestLine(line)) || json.Unmarshal(line, document) != nil {
		return fmt.Errorf("%s: %w: its checksum is wrong", name, ErrDamaged)
	}
	return nil
}

// FormatTime returns the time of a timestamp as the commands accept it.
func FormatTime(timestamp keyspace.Timestamp) string {
	return timestamp.Time().UTC().Format(time.RFC3339Nano)
}
