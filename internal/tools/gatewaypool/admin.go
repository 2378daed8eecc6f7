package gatewaypool

import jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

// GetAdminService returns the stub of AdminService on the gateway's connection.
func (g *Gateway) GetAdminService() jorvikv1.AdminServiceClient {
	return jorvikv1.NewAdminServiceClient(g.connection)
}
