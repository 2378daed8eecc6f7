package bench

import (
	"bytes"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// httpBatchTransport sends the orders that are due together as requests to /v1/orders:batchPlace.
type httpBatchTransport struct {
	sender  *sender
	batches *pool[[]send]
}

// httpBatch is the memory of one connection's batches.
type httpBatch struct {
	order    order
	request  jorvikv1.PlaceOrderRequest
	outcomes []jorvikv1.Outcome
	replies  []reply
	expected []byte
}

func newHTTPBatchTransport(owner *sender) *httpBatchTransport {
	t := &httpBatchTransport{sender: owner}
	t.batches = newPool(owner.ctx, &owner.background, maxCallsInFlight, t.sendBatch)
	return t
}

func (t *httpBatchTransport) submit(sends []send) {
	maxLineCount := max(t.sender.Spec.MinLines, t.sender.Spec.MaxLines, 1)
	for batch := range slices.Chunk(slices.Clone(sends), jorvikv1.MaxBatchSize/maxLineCount) {
		t.batches.submit(batch)
	}
}

func (t *httpBatchTransport) close() { t.batches.close() }

func (t *httpBatchTransport) sendBatch(sends []send) {
	s, connections := t.sender, t.sender.httpPool
	c := <-connections.idle
	defer func() { connections.idle <- c }()
	if c.batch == nil {
		c.batch = new(httpBatch)
	}
	c.body = append(c.body[:0], `{"orders":[`...)
	for _, sent := range sends {
		s.generate(int64(sent.index), &c.batch.order)
		s.fillRequest(&c.batch.order, &c.batch.request)
		c.body = append(appendOrderJSON(c.body, &c.batch.request), ',')
	}
	c.body = append(c.body[:len(c.body)-1], "]}"...)
	err := connections.sendRequest(c, "POST /v1/orders:batchPlace")
	if err != nil {
		err = status.Error(codes.Unavailable, err.Error())
	} else if err = c.response.getError(); err == nil && !c.batch.decodeCommits(s, sends, c.response.body) {
		err = c.batch.decodeResults(s, sends, c.response.body)
	}
	if err != nil {
		s.failSends(sends, err)
		return
	}
	s.handleReplies(c.batch.replies)
}

// decodeCommits fills b.replies without protojson if body is exactly a gateway's response to sends, all of which have committed.
func (b *httpBatch) decodeCommits(s *sender, sends []send, body []byte) bool {
	b.outcomes, b.replies = slices.Grow(b.outcomes[:0], len(sends))[:len(sends)], b.replies[:0]
	separator := `{"results":[`
	for index, sent := range sends {
		b.expected = s.appendOrderID(append(append(b.expected[:0], separator...), `{"order_id":"`...), int64(sent.index))
		b.expected = strconv.AppendInt(append(b.expected, `","sequence":"`...), int64(index), 10)
		b.expected = append(append(b.expected, `","outcome":`...), committedOutcomePrefix...)
		commitTS, rest, isCommit := cutCommit(body, b.expected, `,"error_code":0,"error_message":"","state":"ORDER_STATE_HELD"}`)
		if !isCommit {
			return false
		}
		b.outcomes[index].Status, b.outcomes[index].CommitTs = jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, commitTS
		b.replies, body, separator = append(b.replies, reply{send: sent, outcome: &b.outcomes[index]}), rest, ","
	}
	return bytes.Equal(body, []byte("]}"))
}

func (b *httpBatch) decodeResults(s *sender, sends []send, body []byte) error {
	var response jorvikv1.BatchPlaceOrdersResponse
	if err := protojson.Unmarshal(body, &response); err != nil {
		return err
	}
	if len(response.Results) != len(sends) {
		return status.Errorf(codes.Unknown, "a batch of %d orders has %d results", len(sends), len(response.Results))
	}
	b.replies = b.replies[:0]
	for index, result := range response.Results {
		if expected := s.getOrderID(int64(sends[index].index)); result.OrderId != expected {
			s.violations.add("results[%d] has order_id %s, expected %s", index, result.OrderId, expected)
		}
		b.replies = append(b.replies, reply{sends[index], result.Outcome, codes.Code(result.ErrorCode), result.ErrorMessage})
	}
	return nil
}
