package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Role is what a token allows. Each role includes the ones before it.
type Role uint8

// The roles.
const (
	RoleStock Role = iota + 1
	RoleRead
	RoleOrder
	RoleAdmin
)

var (
	roleNames        = []string{RoleStock: "stock", RoleRead: "read", RoleOrder: "order", RoleAdmin: "admin"}
	tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
)

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index > 0 {
		return Role(index), nil
	}
	return 0, fmt.Errorf("role %q is not stock, read, order or admin", name)
}

// tokenHash is what is stored of a token. Tokens are random, so a fast hash is enough.
type tokenHash [sha256.Size]byte

// Token is what a token file says of one token.
type Token struct {
	Name string
	Role Role
	// MaxRate, unless zero, limits the token's order attempts a second at each gateway.
	MaxRate int
}

const (
	maxRatePrefix = "max-rate="
	// maxNameSize applies to a name that was edited in the file. CreateToken is stricter.
	maxNameSize = 128
)

type tokenTable map[tokenHash]Token

func (t tokenTable) containsAll(other tokenTable) bool {
	for hash := range other {
		if _, isPresent := t[hash]; !isPresent {
			return false
		}
	}
	return true
}

// parseTokenFile reads lines of the form "NAME ROLE SHA256 [max-rate=N]". A # starts a comment.
// It returns the tokens of all valid lines, and the error of the first invalid one.
func parseTokenFile(content string) (table tokenTable, firstErr error) {
	table = tokenTable{}
	for index, line := range strings.Split(strings.TrimPrefix(content, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := table.addLine(fields); err != nil && firstErr == nil {
				firstErr = fmt.Errorf("line %d: %w", index+1, err)
			}
		}
	}
	return table, firstErr
}

// addLine's errors do not quote the fields, which may be a token pasted by mistake.
func (t tokenTable) addLine(fields []string) error {
	if len(fields) < 3 || len(fields) > 4 {
		return fmt.Errorf("found %d fields, expected NAME ROLE SHA256 [max-rate=N]", len(fields))
	}
	// The name becomes a metric's label, and a field of ledger entries, which never change.
	if name := fields[0]; len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the first field is not a name of at most %d bytes of UTF-8 without control characters", maxNameSize)
	}
	var maxRate int
	if len(fields) == 4 {
		digits, hasPrefix := strings.CutPrefix(fields[3], maxRatePrefix)
		var err error
		if maxRate, err = strconv.Atoi(digits); !hasPrefix || err != nil || maxRate < 1 {
			return errors.New("the fourth field is not max-rate=N with a positive integer")
		}
	}
	role, err := ParseRole(fields[1])
	if err != nil {
		return errors.New("the second field is not stock, read, order or admin")
	}
	hash, err := hex.DecodeString(fields[2])
	if err != nil || len(hash) != sha256.Size {
		return errors.New("the third field is not a hexadecimal SHA-256 hash")
	}
	earlier, isDuplicate := t[tokenHash(hash)]
	if !isDuplicate || role < earlier.Role {
		t[tokenHash(hash)] = Token{Name: fields[0], Role: role, MaxRate: maxRate}
	}
	if isDuplicate {
		return errors.New("an earlier line has the same hash")
	}
	return nil
}

// CreateToken returns a new token and appends its hash to the file at path,
// which it creates if necessary.
func CreateToken(path string, settings Token) (string, error) {
	name := settings.Name
	if !tokenNamePattern.MatchString(name) {
		return "", fmt.Errorf("token name %q must be 1 to 64 letters, digits or . _ @ -, and start with a letter or digit", name)
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	table, err := parseTokenFile(string(content))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	for _, record := range table {
		if record.Name == name {
			return "", fmt.Errorf("%s already has a token named %q; delete its line to revoke it", path, name)
		}
	}
	token := "jorvik_" + rand.Text()
	line := fmt.Sprintf("%s %s %x", name, settings.Role, sha256.Sum256([]byte(token)))
	if settings.MaxRate > 0 {
		line += " " + maxRatePrefix + strconv.Itoa(settings.MaxRate)
	}
	if len(content) > 0 && content[len(content)-1] != '\n' {
		line = "\n" + line
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(line + "\n")
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", err
	}
	return token, nil
}
