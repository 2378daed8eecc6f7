package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Object describes one object of records.
type Object struct {
	Name string `json:"name"`
	// The positions of all keys lie in [Start, End).
	Start keyspace.Position `json:"start"`
	End   keyspace.Position `json:"end"`
	// IsSorted marks records that are sorted by key. Such objects do not overlap within a manifest.
	IsSorted bool `json:"is_sorted,omitzero"`
	// ContinuesShard marks an unsorted object whose Start is within a shard that was captured in several parts.
	ContinuesShard bool `json:"continues_shard,omitzero"`
	// Size and Digest are those of the stored bytes. RecordBytes is the size of the records.
	Size        int64  `json:"size"`
	Digest      string `json:"sha256"`
	RecordBytes int64  `json:"record_bytes"`
}

// GetKeys returns the object's range.
func (o *Object) GetKeys() keyspace.Range { return keyspace.Range{Start: o.Start, End: o.End} }

// GetObjectName returns the name of an object of window. No other may have serial.
func GetObjectName(window Window, serial uint64) string {
	return fmt.Sprintf("%s-%016x", window.getName(dataDirectory), serial)
}

// ParseRecipient parses one age public key. Its error does not repeat text, which may be the secret key.
func ParseRecipient(text string) (age.Recipient, error) {
	//nolint:staticcheck // Its replacement refuses the X25519 keys that operators already have. It accepts post-quantum ones too.
	recipients, err := age.ParseRecipients(strings.NewReader(text))
	if err != nil || len(recipients) != 1 || strings.ContainsAny(text, "\r\n") {
		return nil, errors.New("the recipient is not one age public key, which starts with age1")
	}
	return recipients[0], nil
}

// ParseIdentities parses the contents of an age identity file. Empty text has none.
func ParseIdentities(text string) ([]age.Identity, error) {
	if text == "" {
		return nil, nil
	}
	identities, err := age.ParseIdentities(strings.NewReader(strings.TrimPrefix(text, "\ufeff")))
	if err != nil {
		return nil, errors.New("the identity is not a file from age-keygen, with lines that start with AGE-SECRET-KEY-")
	}
	return identities, nil
}

// Buffer is the memory of one object on its way to a store. A fresh one would cost more in page faults than the encryption.
type Buffer struct {
	// Records is empty in a Buffer from GetBuffer.
	Records    []byte
	compressed []byte
	encrypted  bytes.Buffer
}

var bufferPool = sync.Pool{New: func() any { return new(Buffer) }}

// GetBuffer returns a Buffer that the caller releases.
func GetBuffer() *Buffer { return bufferPool.Get().(*Buffer) }

// Release ends the use of the Buffer.
func (b *Buffer) Release() {
	b.Records = b.Records[:0]
	bufferPool.Put(b)
}

// Encode returns the bytes to store for the records, and sets the sizes and the digest of object. recipient may be nil.
func (b *Buffer) Encode(object *Object, recipient age.Recipient) (stored []byte, err error) {
	b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], b.Records)
	if stored = b.compressed; recipient != nil {
		err = b.encrypt(recipient)
		stored = b.encrypted.Bytes()
	}
	object.Size, object.Digest, object.RecordBytes = int64(len(stored)), computeDigest(stored), int64(len(b.Records))
	return stored, err
}

func (b *Buffer) encrypt(recipient age.Recipient) error {
	b.encrypted.Reset()
	b.encrypted.Grow(len(b.compressed) + len(b.compressed)/16)
	writer, err := age.Encrypt(&b.encrypted, recipient)
	if err != nil {
		return err
	}
	_, err = writer.Write(b.compressed)
	return errors.Join(err, writer.Close())
}

func computeDigest(stored []byte) string {
	digest := sha256.Sum256(stored)
	return hex.EncodeToString(digest[:])
}

// ReadObjects verifies each object, and returns its records.
func ReadObjects(ctx context.Context, store objectstore.Store, objects []PlannedObject, identities []age.Identity) ([][]byte, error) {
	return readObjects(ctx, store, objects, func(object *PlannedObject, stored []byte) ([]byte, error) {
		return decodeObject(object, stored, identities)
	})
}

func readObjects(
	ctx context.Context, store objectstore.Store, objects []PlannedObject, decode func(*PlannedObject, []byte) ([]byte, error),
) ([][]byte, error) {
	names := make([]string, len(objects))
	for index := range objects {
		names[index] = objects[index].Name
	}
	contents, err := store.Get(ctx, names...)
	for index := 0; err == nil && index < len(objects); index++ {
		if contents[index], err = decode(&objects[index], contents[index]); err != nil {
			err = fmt.Errorf("%s: %w", names[index], err)
		}
	}
	return contents, err
}

func (o *Object) checkDigest(stored []byte) error {
	if computeDigest(stored) != o.Digest {
		return fmt.Errorf("%w: its SHA-256 digest is not the one in the manifest", ErrDamaged)
	}
	return nil
}

func decodeObject(object *PlannedObject, stored []byte, identities []age.Identity) (records []byte, err error) {
	if err := object.checkDigest(stored); err != nil {
		return nil, err
	}
	if object.Recipient != "" {
		reader, err := age.Decrypt(bytes.NewReader(stored), identities...)
		if err != nil {
			return nil, fmt.Errorf("%w its recipient %s", ErrNoIdentity, object.Recipient)
		}
		plaintext := bytes.NewBuffer(make([]byte, 0, len(stored)+bytes.MinRead))
		if _, err := io.Copy(plaintext, reader); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		stored = plaintext.Bytes()
	}
	if records, err = s2.Decode(nil, stored); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return records, nil
}
