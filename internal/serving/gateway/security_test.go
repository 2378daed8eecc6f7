package gateway

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// noRole stands for a token that the gateway does not know.
const noRole security.Role = 0

func getRequiredRole(method string) security.Role {
	if method == "ListCoupons" {
		return security.RoleAdmin
	}
	if method == "GetItem" || method == "BatchGetItems" || method == "WatchItems" || method == "ListItems" {
		return security.RoleStock
	}
	for prefix, role := range map[string]security.Role{
		"Get": security.RoleRead, "List": security.RoleRead, "Read": security.RoleRead, "Watch": security.RoleRead, "ServerReflection": security.RoleRead,
		"Place": security.RoleOrder, "Resolve": security.RoleOrder, "Capture": security.RoleOrder, "Cancel": security.RoleOrder, "Refund": security.RoleOrder, "Batch": security.RoleOrder,
		"Release": security.RoleOrder, "Extend": security.RoleOrder,
	} {
		if strings.HasPrefix(method, prefix) {
			return role
		}
	}
	return security.RoleAdmin
}

func requireAccess(t *testing.T, role security.Role, method string, isUnauthenticated, isDenied bool) {
	t.Helper()
	require.Equal(t, role == noRole, isUnauthenticated, "role %d, method %s", role, method)
	require.Equal(t, role != noRole && role < getRequiredRole(method), isDenied, "role %d, method %s", role, method)
}

// sendEmptyMessage calls a method of any kind, and returns its first answer's code.
func (f *fixture) sendEmptyMessage(fullMethod, token string) codes.Code {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(f.ctx, "authorization", "Bearer "+token))
	defer cancel()
	stream, err := f.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, fullMethod)
	require.NoError(f.t, err)
	_ = stream.SendMsg(&emptypb.Empty{}) // RecvMsg returns the cause of a failure.
	require.NoError(f.t, stream.CloseSend())
	return status.Code(stream.RecvMsg(&emptypb.Empty{}))
}

func TestEachRoleIsRefusedWhatItLacks(t *testing.T) {
	t.Parallel()
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	tokens := map[security.Role]string{noRole: "unknown"}
	var err error
	for role := security.RoleStock; role <= security.RoleAdmin; role++ {
		tokens[role], err = security.CreateToken(tokenFile, security.Token{Name: role.String(), Role: role})
		require.NoError(t, err)
	}
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		config.Authenticator, err = security.Options{}.LoadAuthenticator(tokenFile)
		require.NoError(t, err)
	})
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	require.NoError(t, json.Unmarshal([]byte(jorvikv1.OpenAPI), &document))
	require.NotEmpty(t, document.Paths)
	services := f.gateway.grpcServer.GetServiceInfo()
	require.Contains(t, services, reflectionpb.ServerReflection_ServiceDesc.ServiceName)
	delete(services, healthpb.Health_ServiceDesc.ServiceName)

	for role, token := range tokens {
		for name, service := range services {
			for _, method := range service.Methods {
				code := f.sendEmptyMessage("/"+name+"/"+method.Name, token)
				requireAccess(t, role, method.Name, code == codes.Unauthenticated, code == codes.PermissionDenied)
			}
		}
		for path, operations := range document.Paths {
			for httpMethod, operation := range operations {
				code := f.sendHTTP(strings.ToUpper(httpMethod), path, "{}", "Authorization", "Bearer "+token, "Grpc-Timeout", "200m").statusCode
				_, method, _ := strings.Cut(operation.OperationID, "_")
				requireAccess(t, role, method, code == http.StatusUnauthorized, code == http.StatusForbidden)
			}
		}
		for _, path := range []string{"/", "/status.js", "/traffic.json", "/sale.json"} {
			code := f.sendHTTP("GET", path, "", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("user:"+token))).statusCode
			require.Equal(t, role >= security.RoleRead, code == http.StatusOK, "role %d, path %s", role, path)
		}
		code := f.sendHTTP("GET", "/debug/pprof/goroutine", "", "Authorization", "Bearer "+token).statusCode
		requireAccess(t, role, "pprof", code == http.StatusUnauthorized, code == http.StatusForbidden)
	}

	requireCode(f, codes.Unauthenticated, f.ListItems, &jorvikv1.ListItemsRequest{})
	require.Contains(t, f.sendHTTP("GET", "/", "").header.Values("Www-Authenticate"), `Basic realm="jorvik"`)
	callOK(f, healthpb.NewHealthClient(f.connection).Check, &healthpb.HealthCheckRequest{})
	require.Equal(t, http.StatusOK, f.sendHTTP("GET", "/healthz", "").statusCode)
}

func TestRevokedTokenEndsItsStream(t *testing.T) {
	t.Parallel()
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	token, err := security.CreateToken(tokenFile, security.Token{Name: "checkout", Role: security.RoleOrder})
	require.NoError(t, err)
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		config.Authenticator, err = security.Options{}.LoadAuthenticator(tokenFile)
		require.NoError(t, err)
	})
	stream, err := f.PlaceOrders(metadata.AppendToOutgoingContext(f.ctx, "authorization", "Bearer "+token))
	require.NoError(t, err)
	sendOrder := func() error {
		_ = stream.Send(&jorvikv1.PlaceOrdersRequest{Orders: newOrders("o", 1)}) // Recv returns the cause of a failure.
		_, err := stream.Recv()
		return err
	}
	require.NoError(t, sendOrder())
	require.NoError(t, os.WriteFile(tokenFile, nil, 0o600))
	waitUntil(t, func() bool { return status.Code(sendOrder()) == codes.Unauthenticated })
}

func TestBothListenersUseTLS(t *testing.T) {
	t.Parallel()
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	serverCredentials, err := options.Load()
	require.NoError(t, err)
	clientTLS, err := security.LoadClientTLS(filepath.Join(options.CertDirectory, "ca.crt"))
	require.NoError(t, err)
	// The seed never answers, so the gateway is not ready.
	seed := freeporttest.Listen(t)
	defer seed.Close()
	config := Config{
		Listener: freeporttest.Listen(t), HTTPListener: freeporttest.Listen(t), Seeds: []keyspace.Address{keyspace.Address(seed.Addr().String())},
		Credentials: serverCredentials, Authenticator: new(security.Authenticator), Logger: testLogger,
	}
	defer Start(config).Close()

	checkHealth := func(transport credentials.TransportCredentials) (*healthpb.HealthCheckResponse, error) {
		connection, err := grpc.NewClient(config.Listener.Addr().String(), grpc.WithTransportCredentials(transport))
		require.NoError(t, err)
		defer connection.Close()
		return healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{})
	}
	health, err := checkHealth(credentials.NewTLS(clientTLS))
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_NOT_SERVING, health.Status)
	_, err = checkHealth(insecure.NewCredentials())
	require.Equal(t, codes.Unavailable, status.Code(err))

	client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}
	for scheme, expected := range map[string]int{"https": http.StatusServiceUnavailable, "http": http.StatusBadRequest} {
		response, err := client.Get(scheme + "://" + config.HTTPListener.Addr().String() + "/readyz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, scheme)
	}

	client.Transport = &http.Transport{TLSClientConfig: clientTLS.Clone(), DisableKeepAlives: true, ForceAttemptHTTP2: true}
	body := strings.NewReader(strings.Repeat(" ", 4*process.HTTP2WindowSize) + `{"misspelt": 1}`)
	response, err := client.Post("https://"+config.HTTPListener.Addr().String()+"/v1/orders", "application/json", body)
	require.NoError(t, err)
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, 2, response.ProtoMajor)
	require.Contains(t, string(message), "misspelt")
}
