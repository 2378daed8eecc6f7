package httpapi

import (
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// MaxSmallBodySize exceeds the body of a usual order.
const MaxSmallBodySize = 4 << 10

var jsonContentType = []string{"application/json"}

// isSmallPlacement selects the requests that bypass the transcoder, whose routing,
// metadata and reflection cost more than the transaction (journal/gateway.md). Only the
// transcoder reads Grpc-Timeout.
func isSmallPlacement(r *http.Request) bool {
	return r.Method == http.MethodPost && r.RequestURI == "/v1/orders" && 0 < r.ContentLength && r.ContentLength <= MaxSmallBodySize &&
		r.Header["Grpc-Timeout"] == nil
}

// servePlacement answers as the transcoder's PlaceOrder route does.
func (s *Server) servePlacement(w http.ResponseWriter, r *http.Request, requestBody []byte) {
	body, err := s.runPlacement(r, requestBody)
	if budget.GetCall(r.Context()).CountCall("PlaceOrder", status.Code(err)); err != nil {
		writeCallError(w, err)
		return
	}
	w.Header()["Content-Type"] = jsonContentType
	_, _ = w.Write(body) // A failed write means that the client has gone.
}

func (s *Server) runPlacement(r *http.Request, body []byte) (responseBody []byte, err error) {
	if err := s.Policy.Authorize(r.Header["Authorization"], security.RoleOrder); err != nil {
		return nil, err
	}
	request := new(jorvikv1.PlaceOrderRequest)
	if !decodePlainOrder(string(body), request) {
		if err := decodeRequestJSON(body, request); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
	}
	response, err := s.PlaceAuthorizedOrder(r.Context(), request)
	if err != nil {
		return nil, err
	}
	if responseBody, isPlain := encodePlainResponse(response); isPlain {
		return responseBody, nil
	}
	return ResponseFormat.Marshal(response)
}
