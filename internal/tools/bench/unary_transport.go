package bench

import jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

// unaryTransport makes one PlaceOrder call per order. InterfaceStub measures the same calls through grpc-go.
type unaryTransport struct {
	sender  *sender
	client  unaryClient[send]
	order   order
	request jorvikv1.PlaceOrderRequest
	message []byte
}

func newUnaryTransport(owner *sender, gatewayIndex int) *unaryTransport {
	t := &unaryTransport{sender: owner}
	t.client = unaryClient[send]{run: owner.run, method: jorvikv1.OrderService_PlaceOrder_FullMethodName, gatewayIndex: gatewayIndex, handle: t.handleResults}
	return t
}

func (t *unaryTransport) submit(sends []send) { t.client.startCalls(sends, t.encodeRequest) }

// close leaves the connection open for its remaining replies, until the run's context is cancelled.
func (t *unaryTransport) close() {}

func (t *unaryTransport) encodeRequest(s send) []byte {
	t.sender.generate(int64(s.index), &t.order)
	t.sender.fillRequest(&t.order, &t.request)
	t.message = appendMessage(t.message[:0], &t.request)
	return t.message
}

func (t *unaryTransport) handleResults(results []unaryResult[send]) {
	replies := make([]reply, len(results))
	for index := range results {
		result := &results[index]
		var response jorvikv1.PlaceOrderResponse
		result.decode(&response)
		replies[index] = reply{send: result.tag, outcome: response.Outcome, code: result.code, message: result.message}
	}
	t.sender.handleReplies(replies)
}
