package httpapi

import (
	"encoding/json"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// SaleReport is what the status page shows of the running sale.
type SaleReport struct {
	// SaleID is empty until the gateway has seen an order with one.
	SaleID string
	// Totals are from a snapshot just after ReadAt. They are nil before the first summary, and after an Error.
	Totals *jorvikv1.SaleFigures
	ReadAt time.Time
	Error  string
}

func (s *Server) serveSaleReport(w http.ResponseWriter, _ *http.Request) {
	report := s.GetRunningSale()
	body := map[string]any{"sale_id": report.SaleID, "error": report.Error}
	if report.Totals != nil {
		totals, _ := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(report.Totals) // It has only integers.
		body["totals"], body["age_ms"] = json.RawMessage(totals), time.Since(report.ReadAt).Milliseconds()
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body)
}
