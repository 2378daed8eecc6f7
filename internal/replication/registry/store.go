package registry

import (
	"errors"
	"fmt"
	"io"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

// LoadedStore is the content of a store, on its way from the background to the loop.
type LoadedStore struct {
	Record codec.StateRecord
	View   storage.View
	Size   int64
}

// LoadStore blocks on the disk. The caller releases the result's View.
func LoadStore(store storage.Store) (LoadedStore, error) {
	state, view, err := store.Load()
	if err != nil {
		return LoadedStore{}, err
	}
	loaded := LoadedStore{View: view, Size: store.Size()}
	if state == nil {
		return loaded, nil
	}
	if loaded.Record, err = codec.Decode(state, codec.ReadStateRecord); err != nil {
		view.Release()
		return LoadedStore{}, fmt.Errorf("%w: state record: %w", storage.ErrCorrupt, err)
	}
	if err := store.CheckRange(loaded.Record.Membership.Range); err != nil {
		view.Release()
		return LoadedStore{}, err
	}
	return loaded, nil
}

// VerifyStore reads every block of store.
func VerifyStore(store storage.Store) error {
	stream, err := store.Export()
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stream)
	return errors.Join(err, stream.Close())
}

// CreateEmptyStore blocks on the disk. The new store has record and no rows.
func CreateEmptyStore(engine storage.Engine, directory string, owner storage.Owner, record codec.StateRecord) error {
	store, err := engine.Open(directory, owner)
	if err != nil {
		return err
	}
	view, err := store.Commit(storage.Checkpoint{State: record.Encode()})
	if err == nil {
		view.Release()
	}
	return errors.Join(err, store.Close())
}
