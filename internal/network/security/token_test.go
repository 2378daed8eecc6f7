package security

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createAuthenticator(t testing.TB) (*Authenticator, map[Role]string) {
	path, tokens := filepath.Join(t.TempDir(), "tokens"), map[Role]string{}
	for role := RoleRead; role <= RoleAdmin; role++ {
		token, err := CreateToken(path, Token{Name: role.String() + "-caller", Role: role})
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

func formatTokenLine(token, role string) string {
	return fmt.Sprintf("name %s %x\n", role, sha256.Sum256([]byte(token)))
}

// getGrantedRole returns 0 for a token that is refused.
func getGrantedRole(authenticator *Authenticator, token string) Role {
	role := RoleAdmin
	for role > 0 && authenticator.Authorize("Bearer "+token, role) != nil {
		role--
	}
	return role
}

func TestCreatedTokenTakesEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, tokens := createAuthenticator(t)
		path := authenticator.source.path
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), tokens[RoleRead])

		_, withoutFirstLine, _ := strings.Cut(strings.TrimSpace(string(content)), "\n")
		require.NoError(t, os.WriteFile(path, []byte(withoutFirstLine), 0o600))
		added, err := CreateToken(path, Token{Name: "added", Role: RoleOrder})
		require.NoError(t, err)
		time.Sleep(maxTokenAge)
		require.Zero(t, getGrantedRole(authenticator, tokens[RoleRead]))
		require.Equal(t, RoleOrder, getGrantedRole(authenticator, added))
	})
}

func TestOnlyValidLinesOfChangedTokenFileGrantRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, tokens := createAuthenticator(t)
		path, token := authenticator.source.path, tokens[RoleAdmin]
		adminLine, checkoutLine := formatTokenLine(token, "admin"), formatTokenLine(tokens[RoleOrder], "order")
		for _, test := range []struct {
			lines        string
			expectedRole Role
		}{
			{"invalid\n", 0},
			{"invalid\n" + adminLine, RoleAdmin},
			{"// " + adminLine, 0},
			{adminLine + formatTokenLine(token, "read") + adminLine, RoleRead},
			{formatTokenLine(token, "raed"), 0},
		} {
			require.NoError(t, os.WriteFile(path, []byte(test.lines+checkoutLine), 0o600))
			time.Sleep(maxTokenAge)
			require.Equal(t, test.expectedRole, getGrantedRole(authenticator, token), test.lines)
			require.Equal(t, RoleOrder, getGrantedRole(authenticator, tokens[RoleOrder]), test.lines)
			_, err := Options{}.LoadAuthenticator(path)
			require.ErrorContains(t, err, "line ", "a process does not start on an invalid file")
		}
	})
}

func TestDeletedOrUnreadableTokenFileGrantsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, tokens := createAuthenticator(t)
		path, token := authenticator.source.path, tokens[RoleAdmin]
		requireRole := func(expected Role) {
			time.Sleep(maxTokenAge)
			require.Equal(t, expected, getGrantedRole(authenticator, token))
		}
		require.NoError(t, os.Remove(path))
		requireRole(0)
		require.NoError(t, os.WriteFile(path, []byte("\ufeff# comment\r\n"+formatTokenLine(token, "admin")), 0o600))
		requireRole(RoleAdmin)
		require.NoError(t, authenticator.source.current.Load().err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700)) // Even root cannot read a directory as a file.
		requireRole(0)
	})
}

func TestUnreadableTokenFileKeepsTokensWhileUnchanged(t *testing.T) {
	source := &tokenSource{path: t.TempDir()}
	fileInfo, err := os.Stat(source.path)
	require.NoError(t, err)
	previous := &tokenSnapshot{table: tokenTable{{1}: {Role: RoleRead}}, fileInfo: fileInfo}
	next := source.readFile(previous)
	require.Error(t, next.err)
	require.Equal(t, previous.table, next.table)

	require.NoError(t, os.Chtimes(source.path, time.Time{}, fileInfo.ModTime().Add(time.Hour)))
	require.Empty(t, source.readFile(next).table)
}

func TestRewritingTokenFileRefusesNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, tokens := createAuthenticator(t)
		path, token := authenticator.source.path, tokens[RoleAdmin]
		time.Sleep(maxTokenAge)
		require.NoError(t, os.Truncate(path, 0))
		time.AfterFunc(rereadDelay/2, func() { assert.NoError(t, os.WriteFile(path, []byte(formatTokenLine(token, "admin")), 0o600)) })
		require.Equal(t, RoleAdmin, getGrantedRole(authenticator, token))
	})
}

func TestIdleProcessRefusesRevokedTokenToConcurrentCallers(t *testing.T) {
	authenticator, tokens := createAuthenticator(t)
	require.NoError(t, os.Truncate(authenticator.source.path, 0))
	authenticator.source.current.Load().readAt = time.Now().Add(-time.Hour)
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() { assert.Zero(t, getGrantedRole(authenticator, tokens[RoleAdmin])) })
	}
	callers.Wait()
}

func TestCreateTokenRefusesBadNames(t *testing.T) {
	authenticator, _ := createAuthenticator(t)
	for _, name := range []string{"", "two words", "line\nbreak", "#comment", "read-caller"} {
		_, err := CreateToken(authenticator.source.path, Token{Name: name, Role: RoleRead})
		require.Error(t, err, name)
	}
}

func TestMaxRateMustBeAPositiveInteger(t *testing.T) {
	line := strings.TrimSpace(formatTokenLine("a", "order"))
	table, err := parseTokenFile(line + " max-rate=500 # bots")
	require.NoError(t, err)
	require.Equal(t, 500, table[sha256.Sum256([]byte("a"))].MaxRate)
	for _, field := range []string{"500", "max-rate=0", "max-rate=1.5", "max-rate=", "max-rate=1 max-rate=2"} {
		table, err := parseTokenFile(line + " " + field)
		require.ErrorContains(t, err, "max-rate=N", field)
		require.Empty(t, table)
	}
}

func FuzzParseTokenFile(f *testing.F) {
	f.Add(fmt.Sprintf("# comment\r\ncheckout order %x # note\r\n", sha256.Sum256(nil)))
	f.Add("\ufeff" + formatTokenLine("a", "admin") + formatTokenLine("a", "read"))
	f.Add("# " + formatTokenLine("a", "admin") + formatTokenLine("b", "odrer") + "name read 00\njorvik_PASTED")
	f.Fuzz(func(t *testing.T, content string) {
		table, _ := parseTokenFile(content)
		for hash, record := range table {
			require.Regexp(t, fmt.Sprintf(`(?m)^[^#\n]*%s[^#\n]+(?i)%x`, record.Role, hash), content)
		}
		withInvalidLine, err := parseTokenFile(content + "\njorvik_PASTED")
		require.Error(t, err)
		require.NotContains(t, err.Error(), "PASTED")
		require.Equal(t, table, withInvalidLine)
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

func TestTokenNameMustBeShortText(t *testing.T) {
	for name, isValid := range map[string]bool{
		"müller": true, strings.Repeat("n", 128): true, strings.Repeat("n", 129): false, "m\xfcller": false, "a\x00b": false, "a\x1b[2J": false,
	} {
		table, err := parseTokenFile(fmt.Sprintf("%s admin %064x\n", name, 1))
		require.Equal(t, isValid, err == nil, "%q: %v", name, err)
		require.Equal(t, isValid, len(table) == 1, "%q", name)
	}
}
