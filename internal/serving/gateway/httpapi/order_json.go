package httpapi

import (
	"math"
	"strconv"
	"strings"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The functions here are shortcuts for the plain form of PlaceOrder's JSON. They
// report false for all other input, valid or not, so decodeRequestJSON and protojson
// still define the format and word every error. Fuzz tests compare them with those.

// decodePlainOrder accepts snake_case names, ASCII strings without escapes, and
// unsigned integers. Every decoded string is a substring of text.
func decodePlainOrder(text string, request *jorvikv1.PlaceOrderRequest) bool {
	s := plainScanner{rest: text}
	s.scanOrder(request)
	return s.hasEnded()
}

func (s *plainScanner) hasEnded() bool {
	s.skipWhitespace()
	return !s.hasFailed && s.rest == ""
}

func (s *plainScanner) scanOrder(request *jorvikv1.PlaceOrderRequest) {
	s.scanObject(func(name string) (fieldNumber int) {
		switch name {
		case "order_id":
			request.OrderId = s.scanString()
			return 1
		case "shopper_id":
			request.ShopperId = s.scanString()
			return 2
		case "lines":
			request.Lines = s.scanLines()
			return 3
		case "coupon_code":
			request.CouponCode = s.scanString()
			return 4
		case "amount":
			request.Amount = s.scanInteger()
			return 5
		case "sale_id":
			request.SaleId = s.scanString()
			return 6
		case "hold_timeout_ms":
			timeoutMs := s.scanInteger()
			s.requireCondition(timeoutMs <= math.MaxUint32)
			request.HoldTimeoutMs = uint32(timeoutMs)
			return 7
		case "metadata":
			request.Metadata = s.scanMetadata()
			return 9
		}
		return 0
	})
	s.requireCondition(request.Amount > 0) // An amount of 0 is left to decodeRequestJSON, which sets is_free.
}

// plainScanner consumes no more input once it has failed.
type plainScanner struct {
	rest      string
	hasFailed bool
	// Lines are allocated slabSize at a time.
	slabSize    int
	unusedLines []plainLine
}

// plainLine also has the memory of a list of one line.
type plainLine struct {
	line jorvikv1.OrderLine
	list [1]*jorvikv1.OrderLine
}

func (s *plainScanner) scanLines() (lines []*jorvikv1.OrderLine) {
	s.requireByte('[')
	for hasLine := true; hasLine; hasLine = s.consumeByte(',') {
		taken := takeElement(&s.unusedLines, s.slabSize)
		if lines == nil {
			lines = taken.list[:0]
		}
		line := &taken.line
		lines = append(lines, line)
		s.scanObject(func(name string) (fieldNumber int) {
			switch name {
			case "item_id":
				line.ItemId = s.scanString()
				return 1
			case "quantity":
				line.Quantity = s.scanInteger()
				return 2
			case "per_shopper_limit":
				line.PerShopperLimit = s.scanInteger()
				return 3
			case "amount":
				line.Amount = new(s.scanInteger())
				return 4
			}
			return 0
		})
	}
	s.requireByte(']')
	return lines
}

func (s *plainScanner) scanMetadata() map[string]string {
	metadata := map[string]string{}
	s.requireByte('{')
	for hasEntry := true; hasEntry; hasEntry = s.consumeByte(',') {
		key := s.scanString()
		s.requireByte(':')
		_, isRepeated := metadata[key]
		s.requireCondition(!isRepeated)
		metadata[key] = s.scanString()
	}
	s.requireByte('}')
	return metadata
}

// scanObject fails for a repeated field, and if scanValue returns 0 for an unknown one.
func (s *plainScanner) scanObject(scanValue func(name string) (fieldNumber int)) {
	s.requireByte('{')
	seenFields := 1 << 0
	for hasField := true; hasField; hasField = s.consumeByte(',') {
		name := s.scanString()
		s.requireByte(':')
		field := 1 << scanValue(name)
		s.requireCondition(seenFields&field == 0)
		seenFields |= field
	}
	s.requireByte('}')
}

func (s *plainScanner) scanString() string {
	s.requireByte('"')
	value, rest, isClosed := strings.Cut(s.rest, `"`)
	s.rest = rest
	s.requireCondition(isClosed && isPlainString(value))
	return value
}

func (s *plainScanner) scanInteger() int64 {
	s.skipWhitespace()
	var digits string
	if strings.HasPrefix(s.rest, `"`) {
		digits = s.scanString()
	} else {
		length := 0
		for length < len(s.rest) && '0' <= s.rest[length] && s.rest[length] <= '9' {
			length++
		}
		digits, s.rest = s.rest[:length], s.rest[length:]
	}
	value, err := strconv.ParseUint(digits, 10, 63)
	s.requireCondition(err == nil && (digits[0] != '0' || len(digits) == 1))
	return int64(value)
}

func (s *plainScanner) consumeByte(expected byte) bool {
	s.skipWhitespace()
	isFound := s.rest != "" && s.rest[0] == expected
	if isFound {
		s.rest = s.rest[1:]
	}
	return isFound
}

func (s *plainScanner) requireByte(expected byte) { s.requireCondition(s.consumeByte(expected)) }

func (s *plainScanner) requireCondition(condition bool) {
	if !condition {
		s.rest, s.hasFailed = "", true
	}
}

func (s *plainScanner) skipWhitespace() {
	for s.rest != "" && (s.rest[0] == ' ' || s.rest[0] == '\n' || s.rest[0] == '\t' || s.rest[0] == '\r') {
		s.rest = s.rest[1:]
	}
}

func isPlainString(text string) bool {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			return false
		}
	}
	return true
}

// encodePlainResponse encodes a response whose item_id needs no escape.
func encodePlainResponse(response *jorvikv1.PlaceOrderResponse) ([]byte, bool) {
	const fixedSize = 192
	data := append(make([]byte, 0, fixedSize+len(response.Outcome.ItemId)), `{"outcome":`...)
	data, isPlain := appendPlainOutcome(data, response.Outcome)
	state := jorvikv1.OrderState_name[int32(response.State)]
	return append(append(append(data, `,"state":"`...), state...), `"}`...), isPlain && state != ""
}

func appendPlainOutcome(data []byte, outcome *jorvikv1.Outcome) (extended []byte, isPlain bool) {
	if outcome == nil {
		return append(data, "null"...), true
	}
	status, reason := jorvikv1.OutcomeStatus_name[int32(outcome.Status)], jorvikv1.RejectReason_name[int32(outcome.RejectReason)]
	data = append(append(data, `{"status":"`...), status...)
	data = strconv.AppendUint(append(data, `","commit_ts":"`...), outcome.CommitTs, 10)
	data = append(append(data, `","reject_reason":"`...), reason...)
	data = append(append(data, `","item_id":"`...), outcome.ItemId...)
	return append(data, `"}`...), status != "" && reason != "" && isPlainString(outcome.ItemId)
}
