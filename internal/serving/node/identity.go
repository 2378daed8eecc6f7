package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	// formatVersion covers everything in a data directory.
	formatVersion = 5

	identityFile  = "identity.json"
	lockFile      = "LOCK"
	hostDirectory = "store"
)

// identity is the content of identityFile.
type identity struct {
	FormatVersion int             `json:"format_version"`
	NodeID        keyspace.NodeID `json:"node_id"`
	// Address is fixed once the node has joined, since descriptors hold it. Until then
	// version 1 has none.
	Address keyspace.Address `json:"address,omitzero"`
	meta.ClusterIdentity
	// Versions is read only for the checksum of formats 2 and 3.
	Versions json.RawMessage `json:"versions,omitzero"`
	// Checksum is the CRC-32 of the encoding in which Checksum is zero.
	Checksum uint32 `json:"checksum"`
}

func (i identity) encode() []byte {
	encoded, err := json.MarshalIndent(i, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("node: encode identity: %v", err))
	}
	return append(encoded, '\n')
}

func (i identity) computeChecksum() uint32 {
	i.Checksum = 0
	return crc32.ChecksumIEEE(i.encode())
}

// isEncodedAs reports whether encoded differs from i.encode() only in white space. The checksum misses damage
// that decoding hides: a key in another case, or an unknown key in place of one whose value is zero.
func (i identity) isEncodedAs(encoded []byte) bool {
	var actual, expected bytes.Buffer
	err := errors.Join(json.Compact(&actual, encoded), json.Compact(&expected, i.encode()))
	return err == nil && bytes.Equal(actual.Bytes(), expected.Bytes())
}

func decodeIdentity(encoded []byte) (identity, error) {
	var decoded identity
	// A field of another type still leaves the version decoded.
	err := json.Unmarshal(encoded, &decoded)
	switch {
	case decoded.FormatVersion > formatVersion:
		return identity{}, fmt.Errorf("%w: %s has format version %d, but this binary reads only up to %d", errNewerFormat, identityFile, decoded.FormatVersion, formatVersion)
	case err != nil || decoded.NodeID == 0 || decoded.Checksum != decoded.computeChecksum() || !decoded.isEncodedAs(encoded):
		return identity{}, fmt.Errorf("%s is corrupt", identityFile)
	}
	return decoded, nil
}

func saveIdentity(fileSystem vfs.FS, directory string, saved identity) error {
	saved.Checksum = saved.computeChecksum()
	return durable.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, identityFile), saved.encode())
}

// lockDirectory creates the data directory if necessary and excludes other processes.
func lockDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFile))
	if _, isPathError := errors.AsType[*fs.PathError](err); err != nil && !isPathError {
		return nil, fmt.Errorf("%w, which holds %s: %w", errInUse, lockFile, err)
	}
	return lock, err
}

// loadIdentity returns the directory's identity. An empty directory gets a new one (S14).
// An older directory is marked with formatVersion before anything else is written
// to it, so that an older binary never reads files that it would misinterpret.
func loadIdentity(config *Config) (identity, error) {
	encoded, err := durable.ReadFile(config.FS, config.FS.PathJoin(config.Directory, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := config.FS.Stat(config.FS.PathJoin(config.Directory, hostDirectory)); err == nil {
			return identity{}, fmt.Errorf("it holds %s but no %s", hostDirectory, identityFile)
		}
		return createIdentity(config)
	}
	if err != nil {
		return identity{}, fmt.Errorf("read %s: %w", identityFile, err)
	}
	loaded, err := decodeIdentity(encoded)
	if err != nil {
		return identity{}, err
	}
	if err := loaded.CheckConfiguredID(config.ClusterID); err != nil {
		return identity{}, err
	}
	if address := config.Network.LocalAddress(); loaded.Address != address {
		if loaded.ClusterID == 0 {
			return replaceIdentity(config, loaded)
		}
		return identity{}, fmt.Errorf("%w: %s belongs to the node at %s of cluster %s, but this process advertises %s",
			errWrongAddress, identityFile, loaded.Address, loaded.ClusterID, address)
	}
	if loaded.FormatVersion == formatVersion {
		return loaded, nil
	}
	loaded.FormatVersion, loaded.Versions = formatVersion, nil
	return loaded, saveIdentity(config.FS, config.Directory, loaded)
}

// replaceIdentity gives a new ID to a directory that has not joined, and has another address or none. It may be
// a copy, as in a machine image, and no two nodes may share an ID. Replicas would not open under the new ID.
func replaceIdentity(config *Config, former identity) (identity, error) {
	stores, err := config.FS.List(config.FS.PathJoin(config.Directory, hostDirectory, "stores"))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return identity{}, err
	case len(stores) == 0:
		return createIdentity(config)
	case former.Address == "":
		return identity{}, fmt.Errorf("%s has no cluster, but %w", identityFile, errUnjoinedReplica)
	}
	return identity{}, fmt.Errorf("%w: %s belongs to the node at %s, which has replicas, but this process advertises %s",
		errWrongAddress, identityFile, former.Address, config.Network.LocalAddress())
}

func createIdentity(config *Config) (identity, error) {
	created := identity{FormatVersion: formatVersion, NodeID: keyspace.NodeID(config.Runtime.Uint64() | 1), Address: config.Network.LocalAddress()}
	return created, saveIdentity(config.FS, config.Directory, created)
}

// ReadClusterIdentity returns the cluster of the data directory at path, which a server may be using.
func ReadClusterIdentity(path string) (meta.ClusterIdentity, error) {
	encoded, err := durable.ReadFile(vfs.Default, vfs.Default.PathJoin(path, identityFile))
	if err != nil {
		return meta.ClusterIdentity{}, err
	}
	decoded, err := decodeIdentity(encoded)
	return decoded.ClusterIdentity, err
}
