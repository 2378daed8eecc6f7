package objectstore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/s3test"
)

func TestParseURL(t *testing.T) {
	for text, expected := range map[string]string{
		"file:///mnt/a/../b/":   "file:///mnt/b",
		"file:///mnt/two words": "file:///mnt/two%20words",
		"s3://bucket":           "s3://bucket/",
		"s3://bucket//a/b/":     "s3://bucket/a/b",
	} {
		location, err := ParseURL(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, location.String())
	}
	for _, text := range []string{
		"", "/mnt/a", "file://mnt/a", "file:a", "s3:///a", "gs://bucket/a", "s3://host:9000/bucket",
		"s3://key:secret@bucket/a", "s3://bucket/a?key=secret", "s3://key:secret%@bucket/a", "file:///a#secret",
	} {
		_, err := ParseURL(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "secret")
	}
}

func openStore(t *testing.T, url string) Store {
	store, err := Open(url)
	require.NoError(t, err)
	return store
}

// checkStore takes an empty store.
func checkStore(t *testing.T, store Store, objectCount int) {
	ctx := t.Context()
	entries, err := store.List(ctx, "", "")
	require.NoError(t, err)
	require.Empty(t, entries)
	_, err = store.Get(ctx, "data/absent")
	require.ErrorIs(t, err, ErrNotFound)
	require.ErrorContains(t, err, "data/absent")

	large := bytes.Repeat([]byte("0123456789"), 1<<20)
	require.NoError(t, store.Put(ctx, "header", large))
	var names []string
	for index := range objectCount {
		names = append(names, fmt.Sprintf("data/%04d", index))
		require.NoError(t, store.Put(ctx, names[index], []byte(names[index])))
	}
	contents, err := store.Get(ctx, append([]string{"header"}, names...)...)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, contents[0]))
	require.Equal(t, strings.Join(names, ""), string(bytes.Join(contents[1:], nil)))

	entries, err = store.List(ctx, "", "")
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, []string{"data", "header"}, []string{entries[0].Name, entries[1].Name})
	require.NoError(t, store.Delete(ctx, []string{names[3], "data/absent"}))
	sizes, err := store.GetSizes(ctx, names[2:5])
	require.NoError(t, err)
	require.Equal(t, map[string]int64{names[2]: 9, names[4]: 9}, sizes)
	sizes, err = store.GetSizes(ctx, names[:1])
	require.NoError(t, err)
	require.Equal(t, map[string]int64{names[0]: 9}, sizes)
	entries, err = store.List(ctx, "data", names[1])
	require.NoError(t, err)
	require.Len(t, entries, objectCount-3)
	require.Equal(t, []Entry{{names[2], 9}, {names[4], 9}}, entries[:2])
}

func TestDirectory(t *testing.T) {
	checkStore(t, openStore(t, "file://"+t.TempDir()+"/new/backup"), 10)
}

func TestBucket(t *testing.T) {
	for _, variable := range s3test.Start(t).GetEnvironment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	url := "s3://" + s3test.Bucket + "/shop"
	require.NoError(t, openStore(t, url+"-other").Put(t.Context(), "header", []byte("beside the prefix")))
	checkStore(t, openStore(t, url), 1010) // A listing has 1,000 names a page.

	t.Run("missing bucket", func(t *testing.T) {
		_, err := openStore(t, "s3://absent/shop").Get(t.Context(), "header")
		require.ErrorContains(t, err, "bucket does not exist")
		require.NotErrorIs(t, err, ErrNotFound)
	})
	t.Run("wrong secret", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
		_, err := openStore(t, url).Get(t.Context(), "header")
		require.ErrorContains(t, err, "signature")
		require.NotContains(t, err.Error(), "wrong-secret")
	})
	t.Run("credentials file", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "credentials")
		text := fmt.Sprintf("[shop]\naws_access_key_id = %s\naws_secret_access_key = %s\n", s3test.AccessKey, s3test.SecretKey)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		for name, value := range map[string]string{
			"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SHARED_CREDENTIALS_FILE": path, "AWS_PROFILE": "shop",
		} {
			t.Setenv(name, value)
		}
		_, err := openStore(t, url).Get(t.Context(), "data/0000")
		require.NoError(t, err)
	})
}
