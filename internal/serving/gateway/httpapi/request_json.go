package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// requiredNumbers has the fields for which 0 is valid and cannot be undone under the same
// ID: a free order, an empty row, or a spent request ID. A nil field is absent or null.
// protojson decodes both as 0, and JavaScript writes NaN as null.
type requiredNumbers struct {
	Amount   *json.RawMessage  `json:"amount"`
	Delta    *json.RawMessage  `json:"delta"`
	Stock    *json.RawMessage  `json:"stock"`
	Balance  *json.RawMessage  `json:"balance"`
	Orders   []requiredNumbers `json:"orders"`
	Items    []requiredNumbers `json:"items"`
	Accounts []requiredNumbers `json:"accounts"`
}

// decodeRequestJSON is protojson.Unmarshal, except that it refuses all invalid JSON, and a request without
// one of its requiredNumbers. Only a request that has a 0 there is decoded twice.
func decodeRequestJSON(data []byte, request proto.Message) error {
	if err := protojson.Unmarshal(data, request); err != nil {
		if path := findInvalidElement(data, request.ProtoReflect()); path != "" {
			return fmt.Errorf("%s: %w", path, err)
		}
		return err
	}
	if !json.Valid(data) { // protojson reads a number with an empty exponent, such as 1e, as 1.
		return json.Unmarshal(data, new(json.RawMessage))
	}
	if block, isBlock := request.(*jorvikv1.SetAccountsBlockedRequest); isBlock && !block.Blocked && proto.Size(request) > 0 {
		return checkBlockedIsGiven(data)
	}
	if !hasZeroInRequiredNumber(request) {
		return nil
	}
	if proto.Size(request) == 0 {
		return nil // Like an empty body, it fails the validation of its ID.
	}
	if _, isReturn := request.(jorvikv1.ReturnRequest); isReturn {
		return checkReturnedAmount(data)
	}
	var given requiredNumbers
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	if field := given.findMissingField(request); field != "" {
		return fmt.Errorf("%s is absent or null; it is required, and may be 0", field)
	}
	if placement, isPlacement := request.(*jorvikv1.PlaceOrderRequest); isPlacement {
		placement.IsFree = true // Its amount is an explicit 0.
	}
	if batch, isBatch := request.(*jorvikv1.BatchPlaceOrdersRequest); isBatch {
		for _, placement := range batch.Orders {
			placement.IsFree = placement.IsFree || placement.Amount == 0
		}
	}
	return nil
}

// checkReturnedAmount refuses a null amount. A refund or release of units alone may omit the field.
func checkReturnedAmount(data []byte) error {
	var given struct {
		Amount json.RawMessage `json:"amount"`
	}
	if err := json.Unmarshal(data, &given); err != nil || string(given.Amount) != "null" {
		return err
	}
	return errors.New("amount is null; give a number, which may be 0")
}

// checkBlockedIsGiven refuses a request that would unblock its accounts by an omission.
func checkBlockedIsGiven(data []byte) error {
	var given struct {
		Blocked *bool `json:"blocked"`
	}
	if err := json.Unmarshal(data, &given); err != nil || given.Blocked != nil {
		return err
	}
	return errors.New("blocked is absent or null; it is required, and may be false")
}

type adjustmentRequest interface{ GetDelta() int64 }

func hasZeroInRequiredNumber(request proto.Message) bool {
	switch request := request.(type) {
	case *jorvikv1.PlaceOrderRequest:
		return request.Amount == 0
	case *jorvikv1.BatchPlaceOrdersRequest:
		return slices.ContainsFunc(request.Orders, func(order *jorvikv1.PlaceOrderRequest) bool { return order.Amount == 0 })
	case jorvikv1.ReturnRequest:
		return request.GetAmount() == 0
	case adjustmentRequest:
		return request.GetDelta() == 0
	case *jorvikv1.CreateItemsRequest:
		return slices.ContainsFunc(request.Items, func(item *jorvikv1.Item) bool { return item.Stock == 0 })
	case *jorvikv1.CreateAccountsRequest:
		return slices.ContainsFunc(request.Accounts, func(account *jorvikv1.Account) bool { return account.Balance == 0 })
	}
	return false
}

// findMissingField returns the path of the first number that request needs and n lacks, if any.
func (n requiredNumbers) findMissingField(request proto.Message) string {
	if _, isOrder := request.(*jorvikv1.PlaceOrderRequest); isOrder && n.Amount == nil {
		return "amount"
	}
	if _, isAdjustment := request.(adjustmentRequest); isAdjustment && n.Delta == nil {
		return "delta"
	}
	if index := slices.IndexFunc(n.Orders, func(order requiredNumbers) bool { return order.Amount == nil }); index >= 0 {
		return fmt.Sprintf("orders[%d].amount", index)
	}
	if index := slices.IndexFunc(n.Items, func(item requiredNumbers) bool { return item.Stock == nil }); index >= 0 {
		return fmt.Sprintf("items[%d].stock", index)
	}
	if index := slices.IndexFunc(n.Accounts, func(account requiredNumbers) bool { return account.Balance == nil }); index >= 0 {
		return fmt.Sprintf("accounts[%d].balance", index)
	}
	return ""
}

// countJSONFields counts the top-level fields, and each element of a top-level array. With hasOrders it also counts
// the lines after each element's first and, apart, the entries of its metadata.
// It stops above budget.MaxFieldCount.
func countJSONFields(data []byte, hasOrders bool) (fieldCount, entryCount int) {
	const lineListDepth = 4
	depth, isInMetadata := 0, false
	for index := 0; index < len(data) && fieldCount <= budget.MaxFieldCount; index++ {
		switch character := data[index]; {
		case character == '"':
			index = findStringEnd(data, index)
		case character == '{' || character == '[':
			if depth++; depth == 1 {
				fieldCount++
			} else if depth == lineListDepth {
				isInMetadata = character == '{'
			}
		case character == '}' || character == ']':
			depth--
		case character == ',' && depth == lineListDepth && isInMetadata:
			entryCount++
		case character == ',' && (depth <= 2 || hasOrders && depth == lineListDepth):
			fieldCount++
		}
	}
	return fieldCount, entryCount
}

// findStringEnd returns the index of the quotation mark that closes the one at start, or len(data).
func findStringEnd(data []byte, start int) int {
	for end := start; ; {
		offset := bytes.IndexByte(data[end+1:], '"')
		if offset < 0 {
			return len(data)
		}
		end += 1 + offset
		backslashCount := 0
		for data[end-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return end
		}
	}
}
