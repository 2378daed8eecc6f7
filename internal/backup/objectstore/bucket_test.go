package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func setMockEndpoint(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock",
	} {
		t.Setenv(name, value)
	}
}

func TestListingThatStallsWithinItsBodyTimesOut(t *testing.T) {
	setMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "<ListBucketResult>")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	store := openStore(t, "s3://bucket/stalled").(bucketStore)
	store.runner.timeout = shortTimeout
	_, err := store.List(t.Context(), "bases", "")
	require.ErrorIs(t, err, ErrTimeout)
}

func TestDeleteAcceptsNoSuchKey(t *testing.T) {
	setMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		code, statusCode := "NoSuchKey", http.StatusNotFound
		if filepath.Base(request.URL.Path) == "denied" {
			code, statusCode = "AccessDenied", http.StatusForbidden
		}
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, "<Error><Code>"+code+"</Code></Error>")
	})
	store := openStore(t, "s3://bucket/shop")
	require.NoError(t, store.Delete(t.Context(), []string{"data/absent"}))
	require.ErrorContains(t, store.Delete(t.Context(), []string{"data/denied"}), "data/denied")
}

// A home that is a file gives an error other than ENOENT, as ProtectHome does, also for root.
func TestNamedCredentialsFileIsUsedBesideAnInaccessibleHome(t *testing.T) {
	authorizations := make(chan string, 1)
	setMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
		writer.WriteHeader(http.StatusNoContent)
	})
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = named\naws_secret_access_key = secret\n"), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_CONFIG_FILE": "", "AWS_SHARED_CREDENTIALS_FILE": path, "HOME": path,
	} {
		t.Setenv(name, value)
	}
	require.NoError(t, openStore(t, "s3://bucket/shop").Delete(t.Context(), []string{"data/1"}))
	require.Contains(t, <-authorizations, "Credential=named/")
}
