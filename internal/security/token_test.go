package security

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createAuthenticator(t testing.TB) (*Authenticator, map[Role]string) {
	path, tokens := filepath.Join(t.TempDir(), "tokens"), map[Role]string{}
	for role := RoleRead; role <= RoleAdmin; role++ {
		token, err := CreateToken(path, role.String()+"-caller", role)
		require.NoError(t, err)
		tokens[role] = token
	}
	authenticator, err := Options{}.LoadAuthenticator(path, "0.0.0.0:7400")
	require.NoError(t, err)
	return authenticator, tokens
}

func TestEachRoleIsRefusedWhatItLacks(t *testing.T) {
	authenticator, tokens := createAuthenticator(t)
	for role, token := range tokens {
		for required := range tokens {
			for _, header := range []string{"Bearer " + token, "bearer " + token, "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+token))} {
				if err := authenticator.Authorize(header, required); role >= required {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, ErrPermissionDenied)
				}
			}
		}
	}
	admin := tokens[RoleAdmin]
	for _, header := range []string{"", "Bearer ", admin, "Basic " + admin, "Bearer " + admin + "x", fmt.Sprintf("Bearer %x", sha256.Sum256([]byte(admin)))} {
		require.ErrorIs(t, authenticator.Authorize(header, RoleRead), ErrUnauthenticated, header)
	}
}

func TestTokenFileChangesTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, tokens := createAuthenticator(t)
		content, err := os.ReadFile(authenticator.path)
		require.NoError(t, err)
		require.NotContains(t, string(content), tokens[RoleRead])

		require.NoError(t, os.WriteFile(authenticator.path, []byte("invalid"), 0o600))
		time.Sleep(tokenReloadInterval)
		require.NoError(t, authenticator.Authorize("Bearer "+tokens[RoleRead], RoleRead), "an invalid file changes nothing")

		_, withoutFirstLine, _ := strings.Cut(strings.TrimSpace(string(content)), "\n")
		require.NoError(t, os.WriteFile(authenticator.path, []byte(withoutFirstLine), 0o600))
		added, err := CreateToken(authenticator.path, "added", RoleOrder)
		require.NoError(t, err)
		time.Sleep(tokenReloadInterval)
		require.ErrorIs(t, authenticator.Authorize("Bearer "+tokens[RoleRead], RoleRead), ErrUnauthenticated)
		require.NoError(t, authenticator.Authorize("Bearer "+added, RoleOrder))
	})
}

func TestCreateTokenRefusesBadNames(t *testing.T) {
	authenticator, _ := createAuthenticator(t)
	for _, name := range []string{"", "two words", "line\nbreak", "#comment", "read-caller"} {
		_, err := CreateToken(authenticator.path, name, RoleRead)
		require.Error(t, err, name)
	}
}

func FuzzParseTokenFile(f *testing.F) {
	f.Add(fmt.Sprintf("# comment\r\ncheckout order %x # note\r\n", sha256.Sum256(nil)))
	f.Fuzz(func(t *testing.T, content string) {
		table, _ := parseTokenFile(content)
		for hash, record := range table {
			require.Contains(t, strings.ToLower(content), fmt.Sprintf("%x", hash))
			require.Contains(t, content, record.role.String())
		}
	})
}

func FuzzAuthorize(f *testing.F) {
	authenticator, _ := createAuthenticator(f)
	f.Add("Bearer jorvik_")
	f.Add("Basic dXNlcjo=")
	f.Fuzz(func(t *testing.T, header string) {
		require.ErrorIs(t, authenticator.Authorize(header, RoleRead), ErrUnauthenticated)
	})
}
