# The HTTP route of each call but PlaceOrders.
type: google.api.Service
config_version: 3

http:
  rules:
    - selector: jorvik.v1.OrderService.PlaceOrder
      post: /v1/orders
      body: "*"
    - selector: jorvik.v1.OrderService.BatchPlaceOrders
      post: /v1/orders:batchPlace
      body: "*"
    - selector: jorvik.v1.OrderService.ResolveOrder
      post: /v1/orders:resolve
      body: "*"
    - selector: jorvik.v1.OrderService.CaptureOrder
      post: /v1/orders:capture
      body: "*"
    - selector: jorvik.v1.OrderService.CancelOrder
      post: /v1/orders:cancel
      body: "*"
    - selector: jorvik.v1.OrderService.RefundOrder
      post: /v1/orders:refund
      body: "*"
    - selector: jorvik.v1.OrderService.ReleaseOrder
      post: /v1/orders:release
      body: "*"
    - selector: jorvik.v1.OrderService.ExtendHold
      post: /v1/orders:extendHold
      body: "*"
    - selector: jorvik.v1.OrderService.BatchCaptureOrders
      post: /v1/orders:batchCapture
      body: "*"
    - selector: jorvik.v1.OrderService.BatchCancelOrders
      post: /v1/orders:batchCancel
      body: "*"
    - selector: jorvik.v1.OrderService.GetOutcome
      get: /v1/outcomes/{order_id}
    - selector: jorvik.v1.OrderService.ReadSnapshot
      post: /v1/snapshot:read
      body: "*"
    - selector: jorvik.v1.OrderService.GetOrder
      get: /v1/orders/{order_id}
    - selector: jorvik.v1.OrderService.ListOrders
      get: /v1/orders
    - selector: jorvik.v1.OrderService.WatchOrders
      get: /v1/orders:watch
    - selector: jorvik.v1.OrderService.ListHolds
      get: /v1/holds
    - selector: jorvik.v1.OrderService.ListLedgerEntries
      get: /v1/ledger
    - selector: jorvik.v1.OrderService.GetSaleSummary
      get: /v1/sales/{sale_id}/summary
    - selector: jorvik.v1.CatalogService.CreateItems
      post: /v1/items
      body: "*"
    - selector: jorvik.v1.CatalogService.CreateAccounts
      post: /v1/accounts
      body: "*"
    - selector: jorvik.v1.CatalogService.CreateCoupons
      post: /v1/coupons
      body: "*"
    - selector: jorvik.v1.CatalogService.RevokeCoupons
      post: /v1/coupons:revoke
      body: "*"
    - selector: jorvik.v1.CatalogService.SetAccountsBlocked
      post: /v1/accounts:setBlocked
      body: "*"
    - selector: jorvik.v1.CatalogService.WatchItems
      get: /v1/items:watch
    - selector: jorvik.v1.CatalogService.AdjustStock
      post: /v1/items:adjust
      body: "*"
    - selector: jorvik.v1.CatalogService.SetAvailability
      post: /v1/items:setAvailability
      body: "*"
    - selector: jorvik.v1.CatalogService.AdjustBalance
      post: /v1/accounts:adjust
      body: "*"
    - selector: jorvik.v1.CatalogService.GetItem
      get: /v1/items/{item_id}
    - selector: jorvik.v1.CatalogService.BatchGetItems
      post: /v1/items:batchGet
      body: "*"
    - selector: jorvik.v1.CatalogService.ListItems
      get: /v1/items
    - selector: jorvik.v1.CatalogService.GetAccount
      get: /v1/accounts/{shopper_id}
    - selector: jorvik.v1.CatalogService.ListAccounts
      get: /v1/accounts
    - selector: jorvik.v1.CatalogService.ListCoupons
      get: /v1/coupons
    - selector: jorvik.v1.AdminService.GetStatus
      get: /v1/status
    - selector: jorvik.v1.AdminService.Backup
      get: /v1/backup
    - selector: jorvik.v1.AdminService.SummarizeRows
      get: /v1/rowSummaries
    - selector: jorvik.v1.AdminService.Restore
      post: /v1/backup:restore
      body: "*"
    - selector: jorvik.v1.AdminService.StartContinuousBackup
      post: /v1/continuousBackup:start
      body: "*"
    - selector: jorvik.v1.AdminService.GetContinuousBackup
      get: /v1/continuousBackup
    - selector: jorvik.v1.AdminService.StopContinuousBackup
      post: /v1/continuousBackup:stop
      body: "*"
    - selector: jorvik.v1.AdminService.RestoreContinuousBackup
      post: /v1/continuousBackup:restore
      body: "*"
    - selector: jorvik.v1.AdminService.ResumeExpiry
      post: /v1/expiry:resume
      body: "*"
