package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

const clusterIDVariable = "JORVIK_CLUSTER_ID"

// clusterIDFlag is the text of --cluster-id.
type clusterIDFlag string

func (f *clusterIDFlag) addTo(set *pflag.FlagSet) {
	set.StringVar((*string)(f), "cluster-id", "", "the `ID` that 'jorvik init' has printed (default $"+clusterIDVariable+")")
}

// parse returns zero if neither the flag nor its variable is set.
func (f *clusterIDFlag) parse() (meta.ClusterID, error) {
	text := strings.TrimSpace(cmp.Or(string(*f), os.Getenv(clusterIDVariable)))
	if text == "" {
		return 0, nil
	}
	id, err := meta.ParseClusterID(text)
	if err != nil {
		return 0, newUsageError("--cluster-id or %s: %v", clusterIDVariable, err)
	}
	return id, nil
}

// parseRequired is parse for a command that cannot run without an ID.
func (f *clusterIDFlag) parseRequired() (meta.ClusterID, error) {
	id, err := f.parse()
	if err == nil && id == 0 {
		err = newUsageError("--cluster-id or %s is required; `jorvik init` has printed the ID, `jorvik status` shows it, "+
			"and each server logs it at its start", clusterIDVariable)
	}
	return id, err
}

// newClusterIDPrinter returns a function that prints a new ID as a line of an environment file.
func newClusterIDPrinter(output io.Writer) func(meta.ClusterID) {
	return func(id meta.ClusterID) { fmt.Fprintf(output, "%s=%s\n", clusterIDVariable, id) }
}
