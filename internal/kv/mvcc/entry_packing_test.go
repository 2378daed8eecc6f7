package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func generateUUIDKey(random *rand.ChaCha8) []byte {
	id := uuid.Must(uuid.NewRandomFromReader(random))
	return slices.Concat(keyspace.AppendPrefix(nil, 1, id.String()), []byte{0x1f}, id[:])
}

func buildEntry(lockCount int, getMutation func(index int) (mutation kv.Mutation, primary []byte)) []byte {
	var built effects
	for index := range lockCount {
		mutation, primary := getMutation(index)
		startTS := keyspace.Timestamp(1000 + index)
		built.addLock(kv.LockSlot(index+1), &kv.Attempt{StartTS: startTS, Priority: startTS}, mutation.AppendEncoded(nil, primary))
	}
	built.addUnlock(1)
	return built.take()
}

func buildEntryOfEveryForm() []byte {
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

func TestPackedEntryIsRestoredExactly(t *testing.T) {
	for _, expected := range [][]byte{buildEntry(0, nil), buildEntryOfEveryForm()} {
		actual, err := unpackEntry(appendPackedEntry(nil, expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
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
		if entry, err := unpackEntry(packed); err != nil {
			require.Nil(t, entry)
		}
	})
}
