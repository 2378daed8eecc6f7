package gateway

import (
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

func TestStatusPageAsksOnceForAnotherToken(t *testing.T) {
	t.Parallel()
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	passwords := make(chan string, 3)
	for _, token := range []struct {
		name string
		role security.Role
	}{{"too-low", security.RoleStock}, {"revoked", security.RoleRead}, {"valid", security.RoleRead}} {
		password, err := security.CreateToken(tokenFile, security.Token{Name: token.name, Role: token.role})
		require.NoError(t, err)
		passwords <- password
	}
	close(passwords)
	authenticator, err := security.Options{}.LoadAuthenticator(tokenFile)
	require.NoError(t, err)
	f := startGateway(t, startCluster(t, 1), func(config *Config) { config.Authenticator = authenticator })

	page := startBrowser(t)
	var pagePromptCount, fetchPromptCount atomic.Int64
	// A command fails if its request has ended meanwhile.
	require.NoError(t, chromedp.Listen(page.ctx, func(event any) {
		switch event := event.(type) {
		case *fetch.EventRequestPaused:
			go func() {
				_, _ = chromedp.Call(page.ctx, fetch.ContinueRequest, fetch.ContinueRequestParams{RequestID: event.RequestID})
			}()
		case *fetch.EventAuthRequired:
			if event.ResourceType == network.ResourceTypeDocument {
				pagePromptCount.Add(1)
			} else {
				fetchPromptCount.Add(1)
			}
			login := &fetch.AuthChallengeResponse{Response: fetch.AuthChallengeResponseResponseProvideCredentials, Username: "operator", Password: <-passwords}
			go func() {
				_, _ = chromedp.Call(page.ctx, fetch.ContinueWithAuth, fetch.ContinueWithAuthParams{RequestID: event.RequestID, AuthChallengeResponse: login})
			}()
		}
	}))
	_, err = chromedp.Call(page.ctx, fetch.Enable, fetch.EnableParams{HandleAuthRequests: new(true)})
	require.NoError(t, err)
	page.runAction(chromedp.Navigate(f.baseURL))
	page.waitForContent(">1 / 1<")
	require.EqualValues(t, 2, pagePromptCount.Load())

	tokens, err := os.ReadFile(tokenFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(tokenFile+".new", regexp.MustCompile(`.*revoked.*\n`).ReplaceAll(tokens, nil), 0o600))
	require.NoError(t, os.Rename(tokenFile+".new", tokenFile))
	waitUntil(t, func() bool { return pagePromptCount.Load()+fetchPromptCount.Load() > 2 })
	page.waitForContent(">1 / 1<")
	require.Equal(t, []int64{3, 0}, []int64{pagePromptCount.Load(), fetchPromptCount.Load()})
}
