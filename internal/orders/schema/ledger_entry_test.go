package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func FuzzLedgerRow(f *testing.F) {
	requestKey := AppendKey(nil, TableAdjustment, "i")
	entry, err := (&jorvikv1.LedgerEntry{OrderId: "o", ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: "i", Quantity: 1}}}).MarshalVT()
	require.NoError(f, err)
	adjustment := EncodeAdjustment(AdjustmentApplied, TableStock, "i", -1, true)
	f.Add(Subject{TableStock, "i"}.BuildEntryKey(RankLater, requestKey)[len(requestKey):], entry)
	f.Add([]byte{}, adjustment)
	f.Add([]byte{byte(TagRefund)}, EncodeListedRecord(adjustment, 1))
	f.Fuzz(func(t *testing.T, keySuffix, value []byte) {
		const commitTS = keyspace.Timestamp(1 << 40)
		row := kv.Row{Kind: kv.RowValue, Key: append(AppendKey(nil, TableAdjustment, "i"), keySuffix...), Value: value, CommitTS: commitTS}
		stored, err := DecodeLedgerRow(row)
		if stored.LedgerEntry == nil {
			return
		}
		require.NoError(t, err)
		require.EqualValues(t, commitTS, stored.CommitTs)
		require.NotEmpty(t, stored.RequestId)
		if subjectID, tag, suffix := SplitKey(row.Key); tag == TagEntry {
			subject, subjects := Subject{keyspace.Table(suffix[0]), string(subjectID)}, ListSubjects(stored.LedgerEntry)
			require.Contains(t, subjects, subject)
			require.Equal(t, subjects[0] != subject, stored.IsCopy)
		}
	})
}

func TestStoredTokenNameThatIsNotUTF8IsListedAsText(t *testing.T) {
	value, err := (&jorvikv1.LedgerEntry{ItemId: "lamp", TokenName: "m\xfcller"}).MarshalVT()
	require.NoError(t, err)
	key := Subject{TableStock, "lamp"}.BuildEntryKey(RankFirst, AppendKey(nil, TableAdjustment, "restock-1"))
	stored, err := DecodeLedgerRow(kv.Row{Kind: kv.RowValue, Key: key, Value: value, CommitTS: 1 << 40})
	require.NoError(t, err)
	require.Equal(t, "m\ufffdller", stored.TokenName)
}
