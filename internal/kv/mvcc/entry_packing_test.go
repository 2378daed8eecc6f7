package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func generateUUIDKey(random *rand.ChaCha8) []byte {
	id := uuid.Must(uuid.NewRandomFromReader(random))
	return slices.Concat(keyspace.AppendPrefix(nil, 1, id.String()), []byte{0x1f}, id[:])
}

func buildEntry(lockCount int, getMutation func(index int) (mutation kv.Mutation, primary []byte)) *Entry {
	built := new(Entry)
	for index := range lockCount {
		mutation, primary := getMutation(index)
		startTS := keyspace.Timestamp(1000 + index)
		built.addLock(kv.LockSlot(index+1), &kv.Attempt{StartTS: startTS, Priority: startTS}, mutation.AppendEncoded(nil, primary))
	}
	built.addUnlock(1)
	return built
}

func buildEntryOfEveryForm() *Entry {
	random := rand.NewChaCha8([32]byte{})
	order, text := generateUUIDKey(random), append(keyspace.AppendPrefix(nil, 2, "alice"), "alice"...)
	orderID := order[keyspace.PrefixSize:]
	keys := [][]byte{order, text, slices.Concat(text, []byte{3}, orderID), keyspace.AppendPrefix(nil, 3, "other"), slices.Concat(text[:5], orderID)}
	values := [][]byte{nil, orderID, []byte("alice")}
	return buildEntry(len(keys)*(len(keys)+1)*len(values), func(index int) (kv.Mutation, []byte) {
		mutation := kv.Mutation{Kind: kv.Put, Key: keys[index%len(keys)], Value: values[index/len(keys)%len(values)]}
		return mutation, append(keys, nil)[index/len(keys)/len(values)]
	})
}

func unpackEntry(packed []byte) (locks []grantedLock, encodedEffects []byte, err error) {
	var unpacker entryUnpacker
	defer unpacker.close()
	for err = unpacker.open(packed); err == nil && unpacker.hasLock(); {
		lock := grantedLock{slot: unpacker.readSlot()}
		if err = unpacker.readLock(&lock.storedLock, new(pageArena)); err == nil {
			locks = append(locks, lock)
		}
	}
	return locks, slices.Clone(unpacker.effects.Rest()), err
}

func TestPackedEntryIsRestoredExactly(t *testing.T) {
	for _, expected := range []*Entry{buildEntry(0, nil), buildEntryOfEveryForm()} {
		locks, encodedEffects, err := unpackEntry(appendPackedEntry(nil, expected))
		require.NoError(t, err)
		require.Equal(t, expected.locks, locks)
		require.Equal(t, expected.data, encodedEffects)
	}
}

func TestPackedEntryWithATruncatedColumnIsMalformed(t *testing.T) {
	for column := range columnCount {
		var packer entryPacker
		packer.setLocks(buildEntryOfEveryForm().locks)
		packer.columns[column] = packer.columns[column][:len(packer.columns[column])-1]
		_, _, err := unpackEntry(packer.appendPacked(nil, nil))
		require.ErrorIs(t, err, wire.ErrMalformed, "column %d", column)
	}
}

func TestPackedEntryHasNoHashAndEachOrderIDOnce(t *testing.T) {
	const lockCount, maxLockSize = 1000, 24
	random := rand.NewChaCha8([32]byte{})
	entry := buildEntry(lockCount, func(index int) (kv.Mutation, []byte) {
		code, primary := fmt.Sprint("coupon-", index), generateUUIDKey(random)
		return kv.Mutation{Kind: kv.Put, Key: append(keyspace.AppendPrefix(nil, 3, code), code...), Value: primary[keyspace.PrefixSize:]}, primary
	})
	require.Less(t, len(appendPackedEntry(nil, entry)), lockCount*maxLockSize)
}

func FuzzUnpackEntry(f *testing.F) {
	f.Add(appendPackedEntry(nil, buildEntryOfEveryForm()))
	f.Fuzz(func(t *testing.T, packed []byte) {
		locks, _, _ := unpackEntry(packed)
		for _, lock := range locks {
			keySize, valueSize, primarySize := lock.mutation.GetFieldSizes()
			require.Len(t, lock.mutation, kv.MutationHeaderSize+keySize+valueSize+primarySize)
		}
	})
}
