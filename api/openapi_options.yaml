openapiOptions:
  file:
    - file: jorvik/v1/admin.proto
      option: &document
        info:
          title: Jorvik order store
          version: v1
        securityDefinitions:
          security:
            token:
              type: TYPE_API_KEY
              in: IN_HEADER
              name: Authorization
        security:
          - securityRequirement:
              token: {}
    - file: jorvik/v1/order_store.proto
      option: *document
  message:
    - message: jorvik.v1.PlaceOrderRequest
      option: {jsonSchema: {required: [order_id, shopper_id, lines, amount]}}
    - message: jorvik.v1.OrderLine
      option: {jsonSchema: {required: [item_id, quantity]}}
    - message: jorvik.v1.Item
      option: {jsonSchema: {required: [item_id, stock]}}
    - message: jorvik.v1.Account
      option: {jsonSchema: {required: [shopper_id, balance]}}
    - message: jorvik.v1.AdjustStockRequest
      option: {jsonSchema: {required: [request_id, item_id, delta]}}
    - message: jorvik.v1.RefundOrderRequest
      option: {jsonSchema: {required: [request_id, order_id]}}
    - message: jorvik.v1.ReleaseOrderRequest
      option: {jsonSchema: {required: [request_id, order_id]}}
    - message: jorvik.v1.ExtendHoldRequest
      option: {jsonSchema: {required: [order_id, expires_at]}}
    - message: jorvik.v1.SetAvailabilityRequest
      option: {jsonSchema: {required: [request_id, item_ids]}}
    - message: jorvik.v1.AdjustBalanceRequest
      option: {jsonSchema: {required: [request_id, shopper_id, delta]}}
    - message: jorvik.v1.SetAccountsBlockedRequest
      option: {jsonSchema: {required: [request_id, shopper_ids, blocked]}}
