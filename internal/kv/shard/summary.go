package shard

import "github.com/jorvik-market/jorvik/internal/kv"

// summarizePage returns the encoded page that a scan with a SummarySeed or a SummaryGroup has instead of encoded.
func (s *Service) summarizePage(encoded []byte, filter *kv.ScanFilter) ([]byte, error) {
	page, err := kv.DecodePage(encoded)
	if err != nil || len(page.Rows) == 0 {
		return encoded, err
	}
	var summary []byte
	var rowCount int
	if filter.SummaryGroup != "" {
		summary, rowCount = s.config.Grouping.Summarize(filter.SummaryGroup, page.Rows)
	} else {
		summary, rowCount = s.config.SummarizeRows(filter.SummarySeed, page.Rows)
	}
	if rowCount < len(page.Rows) {
		page.Resume = page.Rows[rowCount].Key
	}
	var encoder kv.PageEncoder
	encoder.Begin(1)
	encoder.Add(&kv.Row{Kind: kv.RowValue, Key: page.Rows[0].Key, Value: summary})
	return encoder.Finish(page.Resume), nil
}
