package shard

import "github.com/jorvik-market/jorvik/internal/kv"

// summarizePage returns the encoded page that a scan with seed as its ScanFilter.SummarySeed has instead of encoded.
func summarizePage(encoded []byte, seed uint64, summarize kv.SummaryFunc) ([]byte, error) {
	page, err := kv.DecodePage(encoded)
	if err != nil || len(page.Rows) == 0 {
		return encoded, err
	}
	summary, rowCount := summarize(seed, page.Rows)
	if rowCount < len(page.Rows) {
		page.Resume = page.Rows[rowCount].Key
	}
	var encoder kv.PageEncoder
	encoder.Begin(1)
	encoder.Add(&kv.Row{Kind: kv.RowValue, Key: page.Rows[0].Key, Value: summary})
	return encoder.Finish(page.Resume), nil
}
